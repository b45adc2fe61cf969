//! The reference probe and every validator's profile, as the log shows them (C2 to C6).

use crate::{AlarmKind, Effects, Ledger, OpenBlock, SECOND_US, suspicion::Suspicion};
use lattice_protocol::{BlockRef, Evidence, Finding, Rules, ValidatorId};
use lattice_rules::{
    Calibration, Log2,
    calibration::{Profile, reference_step, rival},
};
use serde::{Deserialize, Serialize};

/// After this, hellos from more than a third will do, since the faulty may never send theirs.
const START_PATIENCE_US: u64 = 10 * SECOND_US;
/// For this long a newcomer's hello sets the reference anew: the first to speak may be unusual.
const WARM_UP_US: u64 = 300 * SECOND_US;
const REVIEW_INTERVAL_US: u64 = 10 * SECOND_US;
/// The alarm is raised at the first distance, and armed again at the second.
const ADRIFT: (Log2, Log2) = (Log2::of_fraction(5, 4), Log2::of_fraction(11, 10));
/// The median of fewer reports is too much any one of them.
const REPORTS_TO_LEARN_FROM: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ratios {
    /// `None` until the network has started.
    reference: Option<Reference>,
    /// `None` until the validator has given a probe.
    profiles: Vec<Option<Profile>>,
    suspicions: Vec<Suspicion>,
    has_newcomers: bool,
    centre: Log2,
    shard_trims: Vec<std::sync::Arc<Vec<(Log2, u8)>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Reference {
    probe: Log2,
    started_us: u64,
    reviewed_us: u64,
    adrift: bool,
}

impl Ratios {
    pub(crate) fn new(rules: &Rules) -> Self {
        let count = rules.validators.into();
        let (profiles, suspicions) = (vec![None; count], vec![Suspicion::default(); count]);
        Self {
            reference: None,
            profiles,
            suspicions,
            has_newcomers: false,
            centre: Log2(0),
            shard_trims: vec![vec![(Log2(0), 0); count].into(); rules.shards.into()],
        }
    }

    pub(crate) fn reference(&self) -> Option<Log2> {
        self.reference.map(|reference| reference.probe)
    }

    fn calibration(
        &self,
        validator: ValidatorId,
        shard: u16,
        reference: Option<Log2>,
    ) -> Option<Calibration> {
        let mut profile = self.profiles[usize::from(validator)]?;
        profile.trim =
            profile.trim + self.shard_trims[usize::from(shard)][usize::from(validator)].0;
        Some(Calibration { reference: reference?, profile })
    }

    pub(crate) fn note_probe(&mut self, validator: ValidatorId, probe_ns: u32, now_us: u64) {
        let (index, probe) = (usize::from(validator), Log2::of(probe_ns.into()));
        self.has_newcomers |= self.profiles[index].is_none();
        if self.profiles[index].get_or_insert(Profile::new(probe)).note_probe(probe) {
            self.suspicions[index].strike(now_us);
            if rival("per-shard") {
                self.shard_trims
                    .iter_mut()
                    .for_each(|trims| std::sync::Arc::make_mut(trims)[index] = (Log2(0), 0));
            }
        }
    }

    fn probes(&self) -> Vec<Log2> {
        self.profiles.iter().flatten().map(|profile| profile.probe).collect()
    }

    /// C4: trims are learned against each other, so they would drift together without an anchor.
    fn centre_trims(&mut self) {
        let trims = self.profiles.iter().flatten().map(|profile| profile.trim).collect();
        let median = Log2::median(trims).unwrap_or_default();
        if rival("recentred") {
            self.profiles.iter_mut().flatten().for_each(|profile| profile.shift(-median));
        } else if rival("anchored") {
            self.centre = median;
        }
    }
}

impl Ledger {
    /// The probe time that stands for a ratio of 1. `None` until the network has started.
    pub fn reference_probe_ns(&self) -> Option<u64> {
        self.ratios.reference().map(|reference| reference.scale(1))
    }

    /// How a validator would work out its ratio for a new block.
    pub fn calibration(&self, validator: ValidatorId) -> Option<Calibration> {
        self.calibration_on(validator, 0)
    }

    pub fn calibration_on(&self, validator: ValidatorId, shard: u16) -> Option<Calibration> {
        self.ratios.calibration(validator, shard, self.ratios.reference())
    }

    pub(crate) fn calibration_for(&self, open: &OpenBlock, me: ValidatorId) -> Option<Calibration> {
        self.ratios.calibration(me, open.block.shard, open.reference_probe)
    }

    /// The ratio at the validator's usual probe. `None` before the start or its hello.
    pub fn ratio_ppm(&self, validator: ValidatorId) -> Option<u32> {
        let calibration = self.calibration(validator)?;
        let ratio_ppm = calibration.ratio(calibration.profile.probe).scale(1_000_000);
        Some(ratio_ppm.try_into().unwrap_or(u32::MAX))
    }

    /// C6. This is for operators to look into, and has no effect on the validator.
    pub fn is_suspected_co_scaler(&self, validator: ValidatorId) -> bool {
        self.ratios.suspicions[usize::from(validator)].is_raised(self.now_us)
    }

    pub(crate) fn note_reading(&mut self, block: &BlockRef, report: &Evidence) {
        let open = &self.open[&(block.shard, block.slot)];
        let calibration = self.calibration_for(open, report.validator);
        if Suspicion::is_implausible(open, report, calibration, self.now_us) {
            self.ratios.suspicions[usize::from(report.validator)].strike(self.now_us);
        }
        self.ratios.note_probe(report.validator, report.probe_ns, self.now_us);
    }

    /// C3. Each `time ÷ probe ÷ trim` measures the block in probes, whatever the hardware and
    /// however its author scales time and probe together.
    pub(crate) fn learn_trims(&mut self, accepted: &OpenBlock) {
        // Colluders would hold too many seats.
        if !rival("plain")
            && !rival("no-absence-gate")
            && 6 * self.roster.absent_count() > usize::from(self.rules.validators)
        {
            return;
        }
        let Some(reference) = accepted.reference_probe else { return };
        let (profiles, centre) = (&mut self.ratios.profiles, self.ratios.centre);
        let shard_trims = &mut self.ratios.shard_trims[usize::from(accepted.block.shard)];
        let finished = accepted.evidence.iter().filter(|report| report.finding == Finding::Valid);
        // Each report's author, its time in trimmed probes, and what it adds to the median.
        let measure = |report: &Evidence| {
            let (index, probe) = (usize::from(report.validator), Log2::of(report.probe_ns.into()));
            let (time, profile) = (Log2::of(report.time_us), profiles[index]?);
            let trimmed = time - probe - profile.trim_at(probe)? - shard_trims[index].0;
            let peer = if rival("plain") || rival("probed-average") {
                time - reference
            } else if rival("recentred") || rival("anchored") {
                trimmed
            } else {
                time - probe
            };
            Some((
                index,
                if rival("plain") { time - profile.first_probe - profile.trim } else { trimmed },
                peer,
            ))
        };
        let measures: Vec<_> = finished.filter_map(measure).collect();
        let Some(median) = Log2::median(measures.iter().map(|m| m.2).collect()) else { return };
        let is_noise = median + reference < Log2::of(self.rules.floor_us);
        if is_noise || measures.len() < REPORTS_TO_LEARN_FROM {
            return;
        }
        let agreeing = measures.iter().filter(|m| m.2.distance(median) <= Log2::of_fraction(4, 3));
        if rival("agreement-gate") && 3 * agreeing.count() < 2 * measures.len() {
            return;
        }
        let near =
            measures.iter().map(|m| m.2).filter(|m| m.distance(median) <= Log2::of_fraction(3, 2));
        let median =
            if rival("two-pass") { Log2::median(near.collect()).unwrap_or(median) } else { median };
        for (index, trimmed, _) in measures {
            let (error, profile) = (trimmed - median - centre, profiles[index].as_mut().unwrap());
            if rival("plain") {
                let ratio = (950_000 + error.scale(50_000)).min(2_000_000);
                profile.trim = profile.trim + Log2::of_fraction(ratio, 1_000_000);
                continue;
            }
            let before = profile.trim;
            profile.learn(error + shard_trims[index].0);
            if rival("per-shard") {
                let (trim, lessons) = &mut std::sync::Arc::make_mut(shard_trims)[index];
                let rest = (error - (profile.trim - before)).within(Log2::of_fraction(4, 3));
                *trim = (*trim + rest / i32::from(*lessons + 2)).within(Log2::of_fraction(3, 2));
                *lessons = (*lessons + 1).min(6);
            }
        }
    }

    /// C5
    pub(crate) fn advance_reference(&mut self, effects: &mut Effects) {
        let has_newcomers = std::mem::take(&mut self.ratios.has_newcomers);
        let Some(mut reference) = self.ratios.reference else { return self.try_to_start() };
        let elapsed_us = self.now_us - reference.reviewed_us;
        let resets = has_newcomers && self.now_us < reference.started_us + WARM_UP_US;
        if !resets && elapsed_us < REVIEW_INTERVAL_US {
            return;
        }
        let probes = self.ratios.probes();
        let median = Log2::median(probes.clone()).unwrap_or(reference.probe);
        let step = reference_step(reference.probe, median, &probes, elapsed_us);
        reference.probe = if resets {
            median
        } else {
            if rival("plain") || rival("probed-average") {
                reference.probe
            } else {
                reference.probe + step
            }
        };
        reference.reviewed_us = self.now_us;

        let was_adrift = reference.adrift;
        let limit = if was_adrift { ADRIFT.1 } else { ADRIFT.0 };
        reference.adrift = median.distance(reference.probe) > limit;
        if reference.adrift && !was_adrift {
            self.raise(AlarmKind::ReferenceAdrift, None, effects);
        }
        self.ratios.reference = Some(reference);
        self.ratios.centre_trims();
    }

    fn try_to_start(&mut self) {
        let (probes, quorum, now_us) = (self.ratios.probes(), self.rules.quorum(), self.now_us);
        let faulty_max = usize::from(self.rules.validators) - quorum;
        if probes.len() >= quorum || (probes.len() > faulty_max && now_us >= START_PATIENCE_US) {
            let start =
                |probe| Reference { probe, started_us: now_us, reviewed_us: now_us, adrift: false };
            self.ratios.reference = Log2::median(probes).map(start);
            self.roster.mark_strangers_absent(now_us);
        }
    }
}
