//! Faults that strike as an era ends. That takes a second or two, which others seldom hit.

use crate::{
    Millis, Rng,
    machine::Machine,
    plan::{Aftermath, Crash, Fault, Moment},
    witness::Fuse,
};
use lattice_protocol::VoteKind;
use rand::{RngExt, seq::IndexedRandom};

#[derive(Default)]
pub struct Ambush {
    /// The last height that one was laid for.
    height: u64,
    laid: Vec<(Millis, Fault)>,
}

impl Ambush {
    /// What strikes now.
    pub fn faults(&mut self, machines: &[Machine], rng: &mut Rng, now: Millis) -> Vec<Fault> {
        if let Some(last) = machines.iter().filter_map(ending_era).find(|&last| last > self.height)
        {
            (self.height, self.laid) = (last, lay(machines, rng, now));
        }
        self.laid.extract_if(.., |(at, _)| *at <= now).map(|(_, fault)| fault).collect()
    }
}

/// The era's last height, if that is the next that this machine will settle.
pub fn ending_era(machine: &Machine) -> Option<u64> {
    let settled = machine.serving()?.handle.settled();
    let last = settled.ledger.scheduled().first()?.height;
    (settled.finality.as_ref()?.header.height + 1 == last).then_some(last)
}

fn lay(machines: &[Machine], rng: &mut Rng, now: Millis) -> Vec<(Millis, Fault)> {
    let (all, share) = (0..machines.len(), rng.random_range(0.0..1.5_f64).min(1.0));
    let struck: Vec<usize> =
        all.clone().filter(|&i| machines[i].is_honest() && rng.random_bool(share)).collect();
    let (at, mut faults) = (now + rng.random_range(200..1200), Vec::new());
    if rng.random_bool(0.3) {
        let pairs = all.clone().flat_map(|from| all.clone().map(move |to| (from, to)));
        let cut = pairs.filter(|(from, to)| struck.contains(from) != struck.contains(to)).collect();
        return vec![(at, Fault::Partition { cut, lasts: rng.random_range(2000..9000) })];
    }
    let votes = [VoteKind::Notarize, VoteKind::Finalize].map(|kind| Moment::Send(Fuse::Vote(kind)));
    let moment = *[votes[0], votes[1], Moment::Now, Moment::Write(2)].choose(rng).expect("moments");
    for machine in struck {
        let aftermath =
            if rng.random_bool(0.15) { Aftermath::EmptyFolder } else { Aftermath::PowerCut };
        faults.push((
            at,
            Fault::Crash(machine, Crash { moment, aftermath, down_for: rng.random_range(0..6000) }),
        ));
    }
    faults
}
