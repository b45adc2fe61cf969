//! Which code is prepared next, and which is given up on.
//!
//! A shard is charged for each try, as it is for wasted lane time. While it is, it takes turns with other
//! such shards in the *background*: one try at a time, at the lowest priority.

use super::{Failure, Key};
use crate::{charges::Charges, job::COSTLY_US};
use std::{collections::BTreeMap, time::Duration};

/// After that a code gets new tries, since this machine may have been at fault.
const REMEMBERED_US: u64 = 600_000_000;
/// Between a shard's tries that fail for this machine's sake, each of which may cost a process.
const REST_US: u64 = 1_000_000;
const FORESIGHTS_REST_US: u64 = 10_000_000;

/// The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    Dispute,
    Duty,
    /// An open block names it, so one that this validator must run will most likely do so too.
    Foresight,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Want {
    pub key: Key,
    pub need: Need,
    /// This machine's slowness against the reference machine.
    pub ratio: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Try {
    pub key: Key,
    pub need: Need,
    pub limit: Duration,
    pub is_background: bool,
}

struct Setback {
    failure: Failure,
    at_us: u64,
    /// A first crash may have come from outside.
    is_final: bool,
}

pub(super) struct Schedule {
    limit: Duration,
    /// For tries outside the background.
    places: usize,
    tries: Vec<Try>,
    setbacks: BTreeMap<Key, Setback>,
    /// Until when, by shard and by whether it was foresight that found nothing.
    rests: BTreeMap<(u16, bool), u64>,
    charges: Charges,
}

impl Schedule {
    pub fn new(limit: Duration, places: usize) -> Self {
        let (tries, setbacks, rests, charges) = Default::default();
        Self { limit, places, tries, setbacks, rests, charges }
    }

    /// A dispute needs a quorum, so code that some prepared just in time must not be too slow for the rest.
    fn limit_for(&self, want: &Want) -> Duration {
        let ratio = want.ratio.clamp(0.1, 10.0);
        self.limit.mul_f64(ratio * if want.need == Need::Dispute { 2.0 } else { 1.0 })
    }

    /// Why it is no use to wait for this code.
    pub fn failure(&self, want: &Want, now_us: u64) -> Option<&Failure> {
        let Setback { failure, at_us, is_final } = self.setbacks.get(&want.key)?;
        let has_more_time =
            matches!(failure, Failure::TooSlow(limit) if self.limit_for(want) > *limit * 3 / 2);
        (*is_final && !has_more_time && now_us < at_us + REMEMBERED_US).then_some(failure)
    }

    /// The tries to begin now, each of which [`Self::note_end`] must follow.
    pub fn begin(&mut self, mut wants: Vec<Want>, now_us: u64) -> Vec<Try> {
        wants.retain(|want| self.failure(want, now_us).is_none());
        wants.sort_by_cached_key(|Want { key, need, .. }| {
            let tried_us = self.setbacks.get(key).map(|it| it.at_us);
            (*need, self.charges.last_until_us(key.shard, now_us), tried_us)
        });
        let under_way = self.tries.len();
        for want @ Want { key, need, .. } in wants {
            let is_charged = self.charges.last_until_us(key.shard, now_us).is_some();
            let (is_background, limit) =
                (is_charged && need != Need::Dispute, self.limit_for(&want));
            let new = Try { key, need, limit, is_background };
            let rests_until_us = self.rests.get(&(key.shard, need == Need::Foresight));
            if self.has_room_for(&new) && rests_until_us.is_none_or(|&us| us <= now_us) {
                self.tries.push(new);
            }
        }
        self.tries[under_way..].into()
    }

    fn has_room_for(&self, new: &Try) -> bool {
        let beside = self.tries.iter().filter(|it| it.is_background == new.is_background).count();
        // Neither a dispute nor another shard with equal code waits for a try that may get no core.
        let is_in_the_way = |old: &Try| {
            let is_own = old.key.shard == new.key.shard;
            (is_own && !(old.is_background && new.need == Need::Dispute))
                || (old.key.code == new.key.code && !old.is_background)
        };
        !self.tries.iter().any(is_in_the_way)
            && match new.need {
                Need::Foresight => !new.is_background && beside == 0,
                _ => beside < if new.is_background { 1 } else { self.places },
            }
    }

    /// Says whether the failure is news.
    pub fn note_end(
        &mut self,
        ended: Try,
        failure: Option<Failure>,
        cost_us: u64,
        now_us: u64,
    ) -> bool {
        self.tries.retain(|it| *it != ended);
        self.setbacks.retain(|_, it| now_us < it.at_us + REMEMBERED_US);
        let (shard, is_missing) = (ended.key.shard, matches!(failure, Some(Failure::Missing(_))));
        if !is_missing || cost_us >= COSTLY_US {
            self.charges.add(shard, now_us, cost_us);
        }
        if is_missing {
            let is_foresight = ended.need == Need::Foresight;
            let rest_us = if is_foresight { FORESIGHTS_REST_US } else { REST_US };
            self.rests.insert((shard, is_foresight), now_us + rest_us);
        }
        let earlier = self.setbacks.remove(&ended.key).map(|it| it.failure);
        let Some(failure) = failure else { return false };
        let is_final = match failure {
            Failure::Missing(_) => false,
            Failure::Crashed(_) => matches!(earlier, Some(Failure::Crashed(_))),
            Failure::TooSlow(_) | Failure::TooLarge(_) => true,
        };
        let is_news = is_final || earlier.as_ref() != Some(&failure);
        self.setbacks.insert(ended.key, Setback { failure, at_us: now_us, is_final });
        is_news
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::Content;

    const SECOND_US: u64 = 1_000_000;

    fn want(shard: u16, code: u8, need: Need) -> Want {
        let code = Content::of(&[shard as u8, code]).unwrap();
        Want { key: Key { shard, code }, need, ratio: 1.0 }
    }

    fn schedule(places: usize) -> Schedule {
        Schedule::new(Duration::from_secs(10), places)
    }

    fn shards(tries: &[Try]) -> Vec<(u16, bool)> {
        tries.iter().map(|it| (it.key.shard, it.is_background)).collect()
    }

    /// One try at `now_us` that costs a second.
    fn try_one(schedule: &mut Schedule, want: Want, failure: Option<Failure>, now_us: u64) -> Try {
        let [begun] = schedule.begin(vec![want], now_us)[..] else { panic!("{want:?} waits") };
        schedule.note_end(begun, failure, SECOND_US, now_us);
        begun
    }

    #[test]
    fn a_shard_has_one_try_at_a_time_and_disputes_go_first() {
        let duties =
            [(0, 0), (0, 1), (1, 0), (2, 0)].map(|(shard, it)| want(shard, it, Need::Duty));
        let wants = [&duties[..], &[want(3, 0, Need::Dispute)]].concat();
        let mut schedule = schedule(3);
        assert_eq!(shards(&schedule.begin(wants.clone(), 0)), [(3, false), (0, false), (1, false)]);
        assert_eq!(schedule.begin(wants, 0), []);
    }

    #[test]
    fn shards_that_keep_sending_new_code_take_turns_and_leave_the_places_to_others() {
        let mut schedule = schedule(1);
        (0..3).for_each(|shard| _ = try_one(&mut schedule, want(shard, 0, Need::Duty), None, 0));
        for turn in 1..=9 {
            let now_us = u64::from(turn) * SECOND_US;
            let wants = Vec::from_iter((0..3).map(|shard| want(shard, turn, Need::Duty)));
            let begun = schedule.begin(wants, now_us);
            assert_eq!(shards(&begun), [(u16::from(turn - 1) % 3, true)]);
            schedule.note_end(begun[0], None, SECOND_US, now_us + SECOND_US);
        }
        let wants = vec![want(0, 99, Need::Duty), want(7, 0, Need::Duty)];
        assert_eq!(shards(&schedule.begin(wants, 10 * SECOND_US)), [(7, false), (0, true)]);
    }

    #[test]
    fn a_dispute_does_not_wait_for_the_background() {
        let mut schedule = schedule(1);
        try_one(&mut schedule, want(0, 0, Need::Duty), None, 0);
        assert_eq!(shards(&schedule.begin(vec![want(0, 1, Need::Duty)], 1)), [(0, true)]);
        assert_eq!(shards(&schedule.begin(vec![want(0, 1, Need::Dispute)], 2)), [(0, false)]);
        assert_eq!(schedule.begin(vec![want(0, 1, Need::Dispute)], 3), []);
    }

    #[test]
    fn equal_code_waits_for_another_shards_try_unless_that_is_in_the_background() {
        let first = want(0, 1, Need::Duty);
        let twin = Want { key: Key { shard: 1, ..first.key }, ..first };
        assert_eq!(shards(&schedule(2).begin(vec![first, twin], 0)), [(0, false)]);
        let mut schedule = schedule(2);
        try_one(&mut schedule, want(0, 0, Need::Duty), None, 0);
        assert_eq!(shards(&schedule.begin(vec![first], 1)), [(0, true)]);
        assert_eq!(shards(&schedule.begin(vec![twin], 2)), [(1, false)]);
    }

    /// A new program discards all prepared code. Each of twenty shards then has its own, of 3.5 s.
    #[test]
    #[should_panic(expected = "a block is late")]
    fn known_issue_k80_a_new_release_prepares_all_shards_code_within_the_minute() {
        let mut wants = Vec::from_iter((0..20).map(|shard| want(shard, 0, Need::Duty)));
        let (mut schedule, mut now_us, cost_us) = (schedule(1), 0, 3_500_000);
        while !wants.is_empty() {
            let begun = schedule.begin(wants.clone(), now_us);
            now_us += cost_us;
            for ended in begun {
                schedule.note_end(ended, None, cost_us, now_us);
                wants.retain(|want| want.key != ended.key);
            }
        }
        assert!(now_us <= 20 * cost_us, "it has grown worse");
        assert!(now_us <= 60 * SECOND_US, "a block is late");
    }

    #[test]
    fn foresight_takes_one_place_and_serves_no_charged_shard() {
        let mut schedule = schedule(4);
        try_one(&mut schedule, want(0, 0, Need::Duty), None, 0);
        let wants = Vec::from_iter((0..3).map(|shard| want(shard, 1, Need::Foresight)));
        assert_eq!(shards(&schedule.begin(wants, 1)), [(1, false)]);
    }

    #[test]
    fn the_limit_follows_the_machine_and_a_dispute_has_twice_as_long() {
        let (mut schedule, slow) = (schedule(1), Want { ratio: 2.5, ..want(0, 0, Need::Duty) });
        let too_slow = |seconds| Failure::TooSlow(Duration::from_secs(seconds));
        assert_eq!(try_one(&mut schedule, slow, Some(too_slow(25)), 0).limit.as_secs(), 25);
        assert_eq!(schedule.failure(&Want { ratio: 2.7, ..slow }, 1), Some(&too_slow(25)));
        assert_eq!(schedule.begin(vec![slow], 1), []);
        let disputed = Want { need: Need::Dispute, ..slow };
        assert_eq!(try_one(&mut schedule, disputed, Some(too_slow(50)), 2).limit.as_secs(), 50);
        assert_eq!(schedule.failure(&disputed, 3), Some(&too_slow(50)));
        assert_eq!(schedule.failure(&slow, 2 + REMEMBERED_US), None);
    }

    #[test]
    fn a_crash_gets_a_second_try_and_missing_code_any_number() {
        let (mut schedule, crash) = (schedule(1), Failure::Crashed("killed".into()));
        let (crashing, missing) = (want(0, 0, Need::Duty), want(1, 0, Need::Duty));
        for _ in 0..2 {
            assert_eq!(schedule.failure(&crashing, 0), None);
            try_one(&mut schedule, crashing, Some(crash.clone()), 0);
        }
        assert_eq!(schedule.failure(&crashing, 0), Some(&crash));
        for now_us in (0..50).map(|turn| turn * REST_US) {
            try_one(&mut schedule, missing, Some(Failure::Missing("no file".into())), now_us);
            assert_eq!(schedule.failure(&missing, now_us), None);
            assert_eq!(schedule.begin(vec![missing], now_us + REST_US - 1), []);
        }
    }

    #[test]
    fn missing_code_holds_up_neither_its_shards_other_code_nor_a_later_duty() {
        let (mut schedule, missing) = (schedule(1), Some(Failure::Missing("no file".into())));
        try_one(&mut schedule, want(0, 0, Need::Foresight), missing.clone(), 0);
        try_one(&mut schedule, want(0, 0, Need::Duty), missing, 1);
        let wants = [0, 1].map(|code| want(0, code, Need::Duty));
        assert_eq!(schedule.begin(wants.into(), 1 + REST_US)[0].key, wants[1].key);
    }
}
