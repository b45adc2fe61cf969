//! Keeps a node from timing blocks by another probe than the one that its network's limits are in.

#[cfg(test)]
mod tests;
mod weighing;

use crate::{Meter, check_cpu_clocks};
use lattice_protocol::Weighing;
use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};
use weighing::{OTHERS_TOLERANCE, OWN_TOLERANCE, Scales, change, covers};

/// The rounds that show a probe to be as it was, and those that later starts are compared with.
const ROUNDS_TO_PASS: usize = 6;
const ROUNDS_TO_KEEP: usize = 24;
/// A probe that seems to have changed is weighed for this long, in which a busy host has a calm moment.
const PATIENCE: Duration = Duration::from_secs(5);

/// Where a node keeps its [`Weighing`] from one start to the next.
pub trait ProbeRecord: Send + 'static {
    /// What an operator knows it by.
    fn name(&self) -> String;

    fn read(&self) -> Option<Weighing>;

    fn write(&mut self, weighing: &Weighing);
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error(
    "the executor's probe does about {factor:.2} times the work that it did, which would move the \
     network's time limits. Run the chain's last program, or one whose `Executor::probe_weight` has \
     been measured anew (docs/integration.md, \"Changing the probe\"). If you know that only the \
     machine differs, delete {compared_with}"
)]
pub struct ProbeChanged {
    pub factor: f64,
    compared_with: String,
}

/// For a new genesis file.
pub fn weigh_probe(meter: &mut impl Meter) -> Weighing {
    let mut scales = Scales::default();
    (0..ROUNDS_TO_KEEP).for_each(|_| scales.take_round(meter));
    scales.weighing()
}

/// A validator's lanes share one. The default admits any probe.
#[derive(Clone, Default)]
pub struct ProbeCheck(Arc<Mutex<State>>);

#[derive(Default)]
enum State {
    Weighing(Box<Progress>),
    #[default]
    Passed,
    Failed(ProbeChanged),
}

struct Progress {
    record: Box<dyn ProbeRecord>,
    own: Option<Weighing>,
    of_genesis: Option<Weighing>,
    scales: Scales,
    spent: Duration,
}

impl ProbeCheck {
    pub fn against(record: impl ProbeRecord, of_genesis: Option<Weighing>) -> Self {
        // Such a validator times no block, and can still vote.
        if check_cpu_clocks().is_err() {
            return Self::default();
        }
        let (own, scales, spent) = (record.read(), Scales::default(), Duration::ZERO);
        let progress = Progress { record: Box::new(record), own, of_genesis, scales, spent };
        Self(Arc::new(Mutex::new(State::Weighing(Box::new(progress)))))
    }

    /// Says whether the meter is ready to time blocks. Until that is known, it weighs the probe.
    pub fn admits(&self, meter: &mut impl Meter) -> Result<bool, ProbeChanged> {
        while meter.is_ready() {
            let mut state = self.state();
            match &mut *state {
                State::Passed => return Ok(true),
                State::Failed(changed) => return Err(changed.clone()),
                State::Weighing(progress) => {
                    if let Some(outcome) = progress.go_on(meter) {
                        *state = outcome;
                    }
                }
            }
        }
        Ok(false)
    }

    pub(crate) fn failure(&self) -> Option<ProbeChanged> {
        if let State::Failed(changed) = &*self.state() { Some(changed.clone()) } else { None }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic under this lock ends the node")
    }
}

impl Progress {
    fn go_on(&mut self, meter: &mut impl Meter) -> Option<State> {
        let began = Instant::now();
        self.scales.take_round(meter);
        self.spent += began.elapsed();
        let rounds = self.scales.rounds();
        let now = rounds.is_multiple_of(ROUNDS_TO_PASS).then(|| self.scales.weighing())?;
        if let Some(changed) = self.change(&now) {
            let is_sure = rounds >= ROUNDS_TO_KEEP && self.spent >= PATIENCE;
            return is_sure.then_some(State::Failed(changed));
        }
        // The first weighing stays for as long as it serves, or small changes would add up.
        if !self.own.as_ref().is_some_and(|own| covers(own, &now)) {
            (rounds >= ROUNDS_TO_KEEP).then(|| self.record.write(&now))?;
        }
        Some(State::Passed)
    }

    fn change(&self, now: &Weighing) -> Option<ProbeChanged> {
        let own = self.own.as_ref();
        if let Some(factor) = own.and_then(|own| change(own, now, OWN_TOLERANCE)) {
            return Some(ProbeChanged { factor, compared_with: self.record.name() });
        }
        let is_new_machine = own.is_none_or(|own| own.processor != now.processor);
        let of_genesis = self.of_genesis.as_ref().filter(|_| is_new_machine)?;
        let factor = change(of_genesis, now, OTHERS_TOLERANCE)?;
        Some(ProbeChanged { factor, compared_with: "`probe` from this node's genesis file".into() })
    }
}
