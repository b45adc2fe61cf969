//! What has become of motions that are no longer listed, so that a command can be repeated.

use super::{
    network::{Network, subjects_of},
    shown::{Fate, Shown},
};
use crate::{exit::Declined, remote::persist};
use anyhow::ensure;
use lattice_protocol::{
    Change, Digest, Handover, MAX_MOTION_CHANGES, Motion, Rules, StakeChange, ValidatorId,
};
use std::collections::HashSet;

/// Some seconds of hashing.
const MOST_GUESSES: usize = 5_000_000;
/// Past so many, a dropped motion is called that, whoever has made its changes.
const MOST_GUESSES_FOR_ANOTHER: usize = 500_000;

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

    /// `None` if it is not in force.
    async fn enacted(&self, id: &Digest) -> anyhow::Result<Option<Shown>> {
        let mut named = HashSet::new();
        for (era, handover) in self.succession.handovers().iter().enumerate() {
            for motion in handover.motions() {
                if motion.id() == *id {
                    return Ok(Some(self.in_force(&motion, era)));
                }
                named.insert((motion.validator, motion.serial));
            }
        }
        self.guess(id, &named).await
    }

    fn rules_in(&self, era: usize) -> Rules {
        let earlier = self.succession.handovers()[..era].iter().flat_map(|it| &it.changes);
        self.succession.first().rules().after(earlier)
    }

    /// Since the end of this era.
    fn in_force(&self, motion: &Motion, era: usize) -> Shown {
        let (rules, height) = (self.rules_in(era), self.succession.handovers()[era].header.height);
        Shown::new(motion, &rules).at(Fate::InForce { height }, 0, rules.quorum())
    }

    /// For a motion that no index names. It may be in a handover from before there were any, or another's
    /// motion may have made its changes. So this tries the [`candidates`], the newest first, with every author
    /// and serial that is not `named`.
    async fn guess(
        &self,
        id: &Digest,
        named: &HashSet<(ValidatorId, u32)>,
    ) -> anyhow::Result<Option<Shown>> {
        let (handovers, mut authorships) = (self.succession.handovers(), Vec::new());
        let seats = if handovers.is_empty() { 0 } else { self.committee().seats().id_space() };
        let mut authors = Vec::new();
        for validator in (0..).take(seats) {
            let author = persist(async || self.client.validator(validator).await).await?;
            let used = (0..author.next_serial).map(|serial| (validator, serial));
            authorships.extend(used.filter(|it| !named.contains(it)));
            authors.push(author);
        }
        let has_made_it = |motion: &Motion, height| {
            authors[usize::from(motion.validator)].enacted.get(&motion.serial) == Some(&height)
        };
        let is_forgotten = |motion: &Motion| {
            let author = &authors[usize::from(motion.validator)];
            author.enacted_from.is_none_or(|from| motion.serial < from)
        };
        let (mut guesses, mut guesses_for_another, mut is_in_doubt) = (0, 0, false);
        for (era, handover) in handovers.iter().enumerate().rev() {
            for run in &candidates(handover) {
                match handover.has_index() {
                    true if guesses_for_another > MOST_GUESSES_FOR_ANOTHER => break,
                    true => guesses_for_another += authorships.len().max(1),
                    false => guesses += authorships.len(),
                }
                ensure!(
                    guesses <= MOST_GUESSES,
                    "motion {id} is not pending, and has not passed under release 0.7.0 or later. This network had too many changes before that to tell whether it passed then"
                );
                let mut motion = Motion { validator: 0, serial: 0, changes: run.to_vec() };
                for &authorship in &authorships {
                    (motion.validator, motion.serial) = authorship;
                    if motion.id() != *id {
                        continue;
                    }
                    is_in_doubt = !handover.has_index() && is_forgotten(&motion);
                    let rules = self.rules_in(era);
                    let later =
                        Vec::from_iter(handovers[era + 1..].iter().flat_map(|it| &it.changes));
                    // Another's motion with the same changes serves as well, for as long as they stand.
                    let height = handover.header.height;
                    if has_made_it(&motion, height) || self.has_made(run) {
                        return Ok(Some(self.in_force(&motion, era)));
                    }
                    ensure!(
                        !is_in_doubt || !run.iter().any(|it| has_effect_left(it, &rules, &later)),
                        "motion {id} is not pending, and is too old to tell whether it passed: its changes were made after height {height}, by it or by another motion, and they still stand in part"
                    );
                }
            }
        }
        ensure!(
            !is_in_doubt,
            Declined(format!(
                "motion {id} is not pending, and its changes are not in force: they were made once, by it or by another motion, and a later change has undone them"
            ))
        );
        Ok(None)
    }

    /// Whether these changes have passed together, and no later one has undone any.
    pub fn has_made(&self, changes: &[Change]) -> bool {
        let made = self.succession.handovers().iter().flat_map(|it| &it.changes);
        stand_among(changes, &Vec::from_iter(made.chain(self.coming_changes())))
    }
}

/// The changes that a motion may have, if it is to be in force by this handover. A head is never among
/// them: accepted blocks move it, so no handover shows whether it stands.
fn candidates(handover: &Handover) -> Vec<Vec<Change>> {
    if handover.has_index() {
        let sets_no_head = |it: &Vec<Change>| it.iter().all(|change| change.new_head().is_none());
        return handover.motions().map(|it| it.changes).filter(sets_no_head).collect();
    }
    let runs = (1..=MAX_MOTION_CHANGES).flat_map(|length| handover.changes.windows(length));
    runs.map(<[_]>::to_vec).collect()
}

fn stand_among(changes: &[Change], passed: &[&Change]) -> bool {
    // A command does not say which revision of a stake it means.
    let as_stated = |change: &Change| {
        change.stake().map_or_else(|| change.clone(), |it| StakeChange { revision: 0, ..it }.into())
    };
    let is_same =
        |run: &[&Change]| run.iter().copied().map(as_stated).eq(changes.iter().map(as_stated));
    passed.windows(changes.len().max(1)).rposition(is_same).is_some_and(|at| {
        let mut later = passed[at + changes.len()..].iter();
        !later.any(|later| changes.iter().any(|change| undoes(later, change)))
    })
}

/// Changes of stake add up, so one in the same direction undoes nothing.
fn undoes(later: &Change, change: &Change) -> bool {
    let Some(StakeChange { validator, amount, .. }) = change.stake() else {
        return subjects_of(later).any(|subject| subjects_of(change).any(|it| it == subject));
    };
    let reverses =
        |it: StakeChange| it.validator == validator && it.amount.signum() != amount.signum();
    later.stake().is_some_and(reverses) || later.unseats() == Some(validator)
}

/// Whether the network still owes something to a change that was made under the rules `before`.
fn has_effect_left(change: &Change, before: &Rules, later: &[&Change]) -> bool {
    let mut later = later.iter().copied();
    if let Some(StakeChange { validator, amount, .. }) = change.stake() {
        let paid = later.clone().filter_map(Change::stake).filter(|it| it.validator == validator);
        let left = paid.fold(amount, |sum, it| sum.saturating_add(it.amount));
        return left.signum() == amount.signum() && later.all(|it| it.unseats() != Some(validator));
    }
    match *change {
        Change::Rules(_) => {
            let set = before.after([change]);
            let now = set.after(later);
            let [before, set, now] = [before, &set, &now].map(|it| serde_json::json!(it));
            let mut rules = set.as_object().into_iter().flatten();
            rules.any(|(name, value)| before[name] != *value && now[name] == *value)
        }
        Change::Seat { validator, .. } | Change::AddSeat { validator, .. } => {
            later.all(|it| it.unseats() != Some(validator))
        }
        Change::AddShard { shard, .. } => later.all(|it| *it != Change::RetireShard { shard }),
        _ => later.all(|it| !undoes(it, change)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payment_has_an_effect_until_all_of_it_is_reversed() {
        let pay = |amount| Change::from(StakeChange { validator: 3, revision: 0, amount });
        let rules = Rules::default();
        for (later, is_left) in [(-1, true), (-499, true), (-500, false), (-501, false), (1, true)]
        {
            for sign in [1, -1] {
                assert_eq!(
                    has_effect_left(&pay(500 * sign), &rules, &[&pay(later * sign)]),
                    is_left
                );
            }
        }
    }

    #[test]
    fn a_rule_has_an_effect_until_that_same_rule_is_changed() {
        let before = Rules::default();
        let set =
            |window_us, checkers| Change::Rules(Rules { window_us, checkers, ..before.clone() });
        let change = set(30, before.checkers);
        assert!(has_effect_left(&change, &before, &[&set(30, before.checkers + 1)]));
        assert!(!has_effect_left(&change, &before, &[&set(31, before.checkers)]));
    }

    #[test]
    fn a_change_of_stake_stands_until_it_is_reversed_or_its_operator_leaves() {
        let pay =
            |validator, revision, amount| Change::from(StakeChange { validator, revision, amount });
        for amount in [7, -7] {
            let changes = [Change::RetireShard { shard: 0 }, pay(1, 0, amount)];
            for (later, stands) in [
                (pay(2, 0, -amount), true),
                (pay(1, 1, amount), true),
                (pay(1, 1, -amount), false),
                (pay(1, 1, -amount / 2), false),
                (Change::VacateSeat { validator: 2 }, true),
                (Change::VacateSeat { validator: 1 }, false),
            ] {
                let mut passed = Vec::from_iter(changes.iter().chain([&later]));
                assert_eq!(stand_among(&changes, &passed), stands, "{later:?}");
                passed.extend(&changes);
                assert!(stand_among(&changes, &passed));
            }
        }
    }
}
