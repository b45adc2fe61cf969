//! The reference probe and every validator's profile, as the log shows them (C2 to C6).

use crate::calibration::Calibration;
use crate::calibration::Profile;
use crate::calibration::is_near_length;
use crate::calibration::is_same_hardware;
use crate::calibration::median_trim_v3;
use crate::v7::{OpenBlock, SECOND_US, baselines::Baselines, suspicion::Suspicion, tempo::Tempos};
use lattice_protocol::{BlockReading, Finding, Reading, Rules, Seats, ValidatorId};
use lattice_rules::Log2;
use serde::{Deserialize, Serialize};

/// After this, hellos from more than a third will do, since the faulty may never send theirs.
const START_PATIENCE_US: u64 = 10 * SECOND_US;
/// For this long the reference is set anew whenever a first probe comes or is refuted: the first
/// to speak may be unusual, or lying.
const WARM_UP_US: u64 = 300 * SECOND_US;
const REVIEW_INTERVAL_US: u64 = 10 * SECOND_US;
const LESSON_REACH: Log2 = Log2::of_fraction(2, 1);
/// The alarm is raised at the first distance, and armed again at the second.
const ADRIFT: (Log2, Log2) = (Log2::of_fraction(5, 4), Log2::of_fraction(11, 10));

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ratios {
    /// `None` until the network has started.
    pub reference: Option<Reference>,
    /// `None` until the validator has given a probe.
    pub profiles: Vec<Option<Profile>>,
    pub suspicions: Vec<Suspicion>,
    /// A first probe has come or been refuted since the reference was last looked at.
    pub has_news: bool,
    /// Each validator's first probe, until the warm-up ends. Later probes would make
    /// each new setting of the reference a jump to the latest upgrades.
    pub first_probes: Vec<FirstProbe>,
    /// The reference that the genesis has fixed.
    pub pinned: Option<Log2>,
    pub baselines: Baselines,
    pub tempos: Tempos,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reference {
    probe: Log2,
    started_us: u64,
    reviewed_us: u64,
    adrift: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstProbe {
    validator: ValidatorId,
    probe: Log2,
    /// The shard and slot of its last reading that came sooner than a machine so slow could send it.
    too_soon_on: Option<(u16, u32)>,
    is_refuted: bool,
}

impl Reference {
    fn is_warming_up(&self, now_us: u64) -> bool {
        now_us < self.started_us + WARM_UP_US
    }
}

impl Ratios {
    pub(crate) fn new(seats: &Seats) -> Self {
        let count = seats.id_space();
        Self {
            reference: None,
            profiles: vec![None; count],
            suspicions: vec![Suspicion::default(); count],
            first_probes: Vec::new(),
            has_news: false,
            pinned: None,
            baselines: Baselines::default(),
            tempos: Tempos::default(),
        }
    }

    pub(crate) fn make_room(&mut self, seats: &Seats) {
        self.profiles.resize(seats.id_space(), None);
        self.suspicions.resize(seats.id_space(), Suspicion::default());
    }

    pub(crate) fn pin(&mut self, probe_ns: Option<u32>) {
        self.pinned = probe_ns.map(|probe_ns| Log2::of(probe_ns.into()));
    }

    pub(crate) fn reference(&self) -> Option<Log2> {
        self.reference.map(|reference| reference.probe)
    }

    pub(crate) fn calibration(
        &self,
        validator: ValidatorId,
        reference: Option<Log2>,
    ) -> Option<Calibration> {
        let profile = (*self.profiles.get(usize::from(validator))?)?;
        Some(Calibration { reference: reference?, profile })
    }

    pub(crate) fn is_suspected(&self, rules: &Rules, validator: ValidatorId, now_us: u64) -> bool {
        self.suspicions.get(usize::from(validator)).is_some_and(|it| it.is_raised(now_us))
            || self.tempos.lags(rules, validator)
    }

    /// The seat's operator has left, and its machine with it.
    pub(crate) fn forget(&mut self, validator: ValidatorId) {
        let index = usize::from(validator);
        (self.profiles[index], self.suspicions[index]) = <_>::default();
        self.baselines.forget(validator);
        self.tempos.forget(validator);
        self.first_probes.retain(|first| first.validator != validator);
    }

    pub(crate) fn note_probe(&mut self, validator: ValidatorId, probe_ns: u32, now_us: u64) {
        let (index, probe) = (usize::from(validator), Log2::of(probe_ns.into()));
        if self.profiles[index].is_none() {
            self.first_probes.push(FirstProbe {
                validator,
                probe,
                too_soon_on: None,
                is_refuted: false,
            });
            self.has_news = true;
        }
        let profile = self.profiles[index].get_or_insert(Profile::new(probe));
        let (usual, is_reset) = (profile.probe, profile.note_probe(probe));
        self.suspicions[index].note_probe(usual, probe, is_reset, now_us);
    }

    pub(crate) fn note_reading(
        &mut self,
        rules: &Rules,
        open: &OpenBlock,
        read: &BlockReading,
        now_us: u64,
    ) {
        let calibration = self.calibration(read.validator, open.reference_probe);
        if Suspicion::is_implausible(open, read.reading, calibration, now_us) {
            self.suspicions[usize::from(read.validator)].strike(now_us);
        }
        self.tempos.note(rules, read.validator, read.reading, now_us - open.logged_us);
        self.note_haste(open, read, now_us);
        self.note_probe(read.validator, read.reading.probe_ns, now_us);
    }

    /// C4. Each `time ÷ probe` measures the block in probes, whatever the hardware and however its
    /// author scales time and probe together.
    pub(crate) fn learn_trims(&mut self, rules: &Rules, accepted: &OpenBlock, length: Log2) {
        let Some(reference) = accepted.reference_probe else { return };
        let profiles = &self.profiles;
        let measure = |(&validator, reading): (&ValidatorId, &Reading)| {
            let (index, probe) = (usize::from(validator), Log2::of(reading.probe_ns.into()));
            profiles[index]?.trim_at(probe).map(|_| (index, Log2::of(reading.time_us) - probe))
        };
        let finished = accepted.readings.iter().filter(|(_, it)| it.finding == Finding::Valid);
        let lengths: Vec<(usize, Log2)> = finished.filter_map(measure).collect();
        let agreed = length - reference;
        self.refute_first_probes(accepted, &lengths, agreed);
        if length < Log2::of(rules.floor_us) {
            return;
        }
        // Lies that far off would drag their trims, and the centre of all trims with them.
        for (index, length) in
            lengths.into_iter().filter(|it| it.1.distance(agreed) <= LESSON_REACH)
        {
            self.profiles[index].iter_mut().for_each(|profile| profile.learn(length - agreed));
        }
    }

    /// C5. Only a claim of slowness can be refuted, and only in a validator's first readings. Else
    /// liars could move the reference at will, by refuting probes that were true.
    fn note_haste(&mut self, open: &OpenBlock, read: &BlockReading, now_us: u64) {
        let is_new = self.profiles[usize::from(read.validator)].is_some_and(|p| !p.is_settled());
        if !is_new || read.reading.time_us <= now_us - open.logged_us {
            return;
        }
        let probe = Log2::of(read.reading.probe_ns.into());
        let is_refutable = |first: &&mut FirstProbe| {
            first.validator == read.validator
                && !first.is_refuted
                && is_same_hardware(first.probe, probe)
                && Some(first.probe) > open.reference_probe
        };
        if let Some(first) = self.first_probes.iter_mut().find(is_refutable) {
            first.too_soon_on = Some((open.block.shard, open.block.slot));
        }
    }

    /// C5. A reading that came too soon and yet has the block's length right was measured on a
    /// faster machine than it claims. One is enough: a false reference rejects good blocks.
    fn refute_first_probes(
        &mut self,
        accepted: &OpenBlock,
        lengths: &[(usize, Log2)],
        agreed: Log2,
    ) {
        let is_refuted = |first: &FirstProbe| {
            first.too_soon_on == Some((accepted.block.shard, accepted.block.slot))
                && lengths.iter().any(|&(index, length)| {
                    index == usize::from(first.validator) && is_near_length(length, agreed)
                })
        };
        for first in self.first_probes.iter_mut().filter(|first| is_refuted(first)) {
            (first.is_refuted, self.has_news) = (true, true);
        }
    }

    /// C4. Liars who choose which blocks teach could otherwise push all honest trims one way, and
    /// with them every estimate.
    fn recentre_trims(&mut self) {
        let trims = self.profiles.iter().flatten().map(|profile| profile.trim);
        let median = median_trim_v3(trims.collect());
        self.profiles.iter_mut().flatten().for_each(|profile| profile.recentre(median));
    }

    fn usual_probes(&self) -> Vec<(ValidatorId, Log2)> {
        (0..).zip(&self.profiles).filter_map(|(id, it)| Some((id, it.as_ref()?.probe))).collect()
    }

    fn note_baselines(&mut self, reference: Log2) {
        for (validator, probe) in self.usual_probes() {
            self.baselines.note(validator, probe, reference);
        }
    }

    /// C5: whether the network has started now.
    pub(crate) fn try_to_start(&mut self, rules: &Rules, now_us: u64) -> bool {
        let (greeted, quorum) = (self.first_probes.len(), rules.quorum());
        let faulty_max = usize::from(rules.validators) - quorum;
        if greeted >= quorum || (greeted > faulty_max && now_us >= START_PATIENCE_US) {
            let start =
                |probe| Reference { probe, started_us: now_us, reviewed_us: now_us, adrift: false };
            self.reference = self.pinned.or(self.first_median()).map(start);
            if let Some(reference) = self.reference().filter(|_| self.pinned.is_none()) {
                self.note_baselines(reference);
            }
        }
        self.has_news = false;
        self.reference.is_some()
    }

    /// The refuted are faster than they claim. Leaving them out would be right if they were a random
    /// lot, and counting them as the fastest if they were that, so this goes halfway.
    fn first_median(&self) -> Option<Log2> {
        let standing = self.first_probes.iter().filter(|first| !first.is_refuted);
        let mut probes: Vec<Log2> = standing.map(|first| first.probe).collect();
        let (fastest, refuted) = (*probes.iter().min()?, self.first_probes.len() - probes.len());
        probes.extend(std::iter::repeat_n(fastest, refuted / 2));
        Log2::median(probes)
    }

    /// C5: whether the reference has just come adrift.
    pub(crate) fn review_reference(&mut self, rules: &Rules, now_us: u64) -> bool {
        let Some(mut reference) = self.reference else { return false };
        if !reference.is_warming_up(now_us) {
            self.first_probes.clear();
        }
        let resets = std::mem::take(&mut self.has_news) && reference.is_warming_up(now_us);
        let elapsed_us = now_us - reference.reviewed_us;
        if !resets && elapsed_us < REVIEW_INTERVAL_US {
            return false;
        }
        self.recentre_trims();
        let all = self.usual_probes();
        let trusted = Vec::from_iter(
            all.iter().copied().filter(|it| !self.is_suspected(rules, it.0, now_us)),
        );
        let median =
            Log2::median(trusted.iter().map(|it| it.1).collect()).unwrap_or(reference.probe);
        if self.pinned.is_none() {
            match resets.then(|| self.first_median()).flatten() {
                Some(reset) => (reference.probe, self.baselines) = (reset, Baselines::default()),
                None => {
                    reference.probe = reference.probe
                        + self.baselines.step(reference.probe, &trusted, all.len(), elapsed_us)
                }
            }
            self.note_baselines(reference.probe);
        }
        reference.reviewed_us = now_us;

        let was_adrift = reference.adrift;
        let limit = if was_adrift { ADRIFT.1 } else { ADRIFT.0 };
        reference.adrift = median.distance(reference.probe) > limit;
        self.reference = Some(reference);
        reference.adrift && !was_adrift
    }
}
