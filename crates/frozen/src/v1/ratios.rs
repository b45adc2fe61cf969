//! The reference probe and every validator's profile, as the log shows them (C2 to C6).

use super::{
    AlarmKind, Effects, Ledger, OpenBlock, SECOND_US,
    calibration::{Calibration, Profile, block_length, reference_step},
    suspicion::Suspicion,
};
use lattice_protocol::{BlockRef, Evidence, Finding, Rules, ValidatorId};
use lattice_rules::Log2;
use serde::{Deserialize, Serialize};

/// After this, hellos from more than a third will do, since the faulty may never send theirs.
const START_PATIENCE_US: u64 = 10 * SECOND_US;
/// For this long a newcomer's hello sets the reference anew: the first to speak may be unusual.
const WARM_UP_US: u64 = 300 * SECOND_US;
const REVIEW_INTERVAL_US: u64 = 10 * SECOND_US;
/// The alarm is raised at the first distance, and armed again at the second.
const ADRIFT: (Log2, Log2) = (Log2::of_fraction(5, 4), Log2::of_fraction(11, 10));

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ratios {
    /// `None` until the network has started.
    pub reference: Option<Reference>,
    /// `None` until the validator has given a probe.
    pub profiles: Vec<Option<Profile>>,
    pub suspicions: Vec<Suspicion>,
    has_newcomers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reference {
    pub probe: Log2,
    pub started_us: u64,
    pub reviewed_us: u64,
    pub adrift: bool,
}

impl Ratios {
    pub(crate) fn new(rules: &Rules) -> Self {
        let count = rules.validators.into();
        let (profiles, suspicions) = (vec![None; count], vec![Suspicion::default(); count]);
        Self { reference: None, profiles, suspicions, has_newcomers: false }
    }

    pub(crate) fn reference(&self) -> Option<Log2> {
        self.reference.map(|reference| reference.probe)
    }

    fn calibration(&self, validator: ValidatorId, reference: Option<Log2>) -> Option<Calibration> {
        Some(Calibration { reference: reference?, profile: self.profiles[usize::from(validator)]? })
    }

    pub(crate) fn note_probe(&mut self, validator: ValidatorId, probe_ns: u32, now_us: u64) {
        let (index, probe) = (usize::from(validator), Log2::of(probe_ns.into()));
        self.has_newcomers |= self.profiles[index].is_none();
        if self.profiles[index].get_or_insert(Profile::new(probe)).note_probe(probe) {
            self.suspicions[index].strike(now_us);
        }
    }

    fn probes(&self) -> Vec<Log2> {
        self.profiles.iter().flatten().map(|profile| profile.probe).collect()
    }
}

impl Ledger {
    /// How a validator would work out its ratio for a new block.
    fn calibration(&self, validator: ValidatorId) -> Option<Calibration> {
        self.ratios.calibration(validator, self.ratios.reference())
    }

    pub(crate) fn calibration_for(&self, open: &OpenBlock, me: ValidatorId) -> Option<Calibration> {
        self.ratios.calibration(me, open.reference_probe)
    }

    /// The ratio at the validator's usual probe. `None` before the start or its hello.
    pub(crate) fn ratio_ppm(&self, validator: ValidatorId) -> Option<u32> {
        let calibration = self.calibration(validator)?;
        let ratio_ppm = calibration.ratio(calibration.profile.probe).scale(1_000_000);
        Some(ratio_ppm.try_into().unwrap_or(u32::MAX))
    }

    pub(crate) fn note_reading(&mut self, block: &BlockRef, report: &Evidence) {
        let open = &self.open[&(block.shard, block.slot)];
        let calibration = self.calibration_for(open, report.validator);
        if Suspicion::is_implausible(open, report, calibration, self.now_us) {
            self.ratios.suspicions[usize::from(report.validator)].strike(self.now_us);
        }
        self.ratios.note_probe(report.validator, report.probe_ns, self.now_us);
    }

    /// C3 and C4. Each `time ÷ probe` measures the block in probes, whatever the hardware and
    /// however its author scales time and probe together.
    pub(crate) fn learn_trims(&mut self, accepted: &OpenBlock) {
        // Colluders would hold too many seats.
        if 6 * self.roster.absent_count() > usize::from(self.rules.validators) {
            return;
        }
        let profiles = &mut self.ratios.profiles;
        let measure = |report: &Evidence| {
            let (index, probe) = (usize::from(report.validator), Log2::of(report.probe_ns.into()));
            profiles[index]?.trim_at(probe).map(|_| (index, Log2::of(report.time_us) - probe))
        };
        let finished = accepted.evidence.iter().filter(|report| report.finding == Finding::Valid);
        let lengths: Vec<(usize, Log2)> = finished.filter_map(measure).collect();
        let agreed = block_length(lengths.iter().map(|&(_, length)| length).collect());
        let Some((agreed, reference)) = agreed.zip(accepted.reference_probe) else { return };
        if agreed + reference < Log2::of(self.rules.floor_us) {
            return;
        }
        for (index, length) in lengths {
            profiles[index].iter_mut().for_each(|profile| profile.learn(length - agreed));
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
        let step = reference_step(reference.probe, median, &probes, probes.len(), elapsed_us);
        reference.probe = if resets { median } else { reference.probe + step };
        reference.reviewed_us = self.now_us;

        let was_adrift = reference.adrift;
        let limit = if was_adrift { ADRIFT.1 } else { ADRIFT.0 };
        reference.adrift = median.distance(reference.probe) > limit;
        if reference.adrift && !was_adrift {
            self.raise(AlarmKind::ReferenceAdrift, None, effects);
        }
        self.ratios.reference = Some(reference);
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
