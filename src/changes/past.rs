//! What has become of motions that are no longer listed, so that a command can be repeated.

use super::{
    network::{Network, subjects_of},
    shown::{Fate, Shown},
};
use crate::exit::Declined;
use anyhow::ensure;
use lattice_protocol::{Change, Digest, MAX_MOTION_CHANGES, Motion};

/// Some seconds of hashing.
const MOST_GUESSES: usize = 5_000_000;

pub fn ensure_none(dropped: &[Digest]) -> Result<(), Declined> {
    let line =
        |id| format!("motion {id} is not pending, and not in force: it was dropped, or never was");
    let lines = Vec::from_iter(dropped.iter().map(line));
    if lines.is_empty() { Ok(()) } else { Err(Declined(lines.join("; "))) }
}

impl Network {
    /// Takes motions that are not pending. Gives those in force, and the ids of the rest.
    pub async fn sort_out(&self, gone: Vec<Digest>) -> anyhow::Result<(Vec<Shown>, Vec<Digest>)> {
        let (mut in_force, mut dropped) = (Vec::new(), Vec::new());
        for id in gone {
            match self.enacted(&id).await? {
                Some(shown) => in_force.push(shown),
                None => dropped.push(id),
            }
        }
        Ok((in_force, dropped))
    }

    /// `None` if it is not in force. A handover has its motions' changes and not their ids, so this
    /// tries each run of changes, the newest first, with every serial that a seat has used.
    async fn enacted(&self, id: &Digest) -> anyhow::Result<Option<Shown>> {
        let (handovers, mut authorships) = (self.succession.handovers(), Vec::new());
        let seats = if handovers.is_empty() { 0 } else { self.committee().seats().id_space() };
        for validator in (0..).take(seats) {
            authorships.extend((0..self.next_serial(validator).await?).map(|it| (validator, it)));
        }
        let mut guesses = 0;
        for (era, handover) in handovers.iter().enumerate().rev() {
            for run in (1..=MAX_MOTION_CHANGES).flat_map(|length| handover.changes.windows(length))
            {
                guesses += authorships.len();
                ensure!(
                    guesses <= MOST_GUESSES,
                    "motion {id} is not pending, and this network has had too many changes to tell whether it is in force"
                );
                let mut motion = Motion { validator: 0, serial: 0, changes: run.to_vec() };
                for &authorship in &authorships {
                    (motion.validator, motion.serial) = authorship;
                    if motion.id() == *id {
                        let earlier = handovers[..era].iter().flat_map(|it| &it.changes);
                        let rules = self.succession.first().rules().after(earlier);
                        let fate = Fate::InForce { height: handover.header.height };
                        return Ok(Some(Shown::new(&motion, &rules).at(fate, 0, rules.quorum())));
                    }
                }
            }
        }
        Ok(None)
    }

    /// Whether these changes have passed together, and no later one has undone any.
    pub fn has_made(&self, changes: &[Change]) -> bool {
        let made = self.succession.handovers().iter().flat_map(|it| &it.changes);
        let passed = Vec::from_iter(made.chain(self.coming_changes()));
        let subjects = Vec::from_iter(changes.iter().flat_map(subjects_of));
        let is_same = |run: &[&Change]| run.iter().copied().eq(changes);
        passed.windows(changes.len().max(1)).rposition(is_same).is_some_and(|at| {
            let mut later = passed[at + changes.len()..].iter().copied().flat_map(subjects_of);
            !later.any(|subject| subjects.contains(&subject))
        })
    }
}
