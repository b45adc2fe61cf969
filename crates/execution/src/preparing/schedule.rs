//! Which code is prepared next, and which is given up on.
//!
//! A shard is charged for each try, as it is for wasted lane time. While it is, it takes turns with other
//! such shards in the *background*: one try at a time, at the lowest priority.
//!
//! No one knows how long new code will take. So code that finds all places taken gets *short* tries beside
//! them, in which most code is done, however many shards have slow code.

use super::{Key, Setback};
use crate::{charges::Charges, job::COSTLY_US, trouble::Trouble};
use lattice_protocol::Content;
use std::{collections::BTreeMap, time::Duration};

/// For how long code that has exceeded a limit is not tried again. The first time it was too slow, this
/// machine may have had a slow spell.
const REMEMBERED_US: u64 = 600_000_000;
const FIRST_REMEMBERED_US: u64 = 30_000_000;
/// Between a shard's tries that fail in any other way, each of which may cost a process.
const REST_US: u64 = 1_000_000;
const FORESIGHTS_REST_US: u64 = 10_000_000;
/// The parts of the limit that a code's short tries have. The manual asks chains to keep within the last.
const SHORT_PARTS: [u32; 2] = [10, 2];

/// The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    Dispute,
    Duty,
    /// No lane could use it yet. But an open block names it, so one will most likely do so soon.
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
pub(super) enum Stand {
    Front,
    Short,
    Background,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Try {
    pub key: Key,
    pub need: Need,
    pub limit: Duration,
    pub stand: Stand,
}

/// A code's tries since it last had a success.
#[derive(Default)]
struct Record {
    /// The latest that failed, with its number among all that did.
    setback: Option<(Setback, u64)>,
    at_us: u64,
    /// Until then its setback holds for any block.
    holds_until_us: u64,
    short_tries: usize,
}

pub(super) struct Schedule {
    limit: Duration,
    /// For tries at the front.
    places: usize,
    tries: Vec<Try>,
    records: BTreeMap<Content, Record>,
    setbacks: u64,
    /// Until when, by shard and by whether it was foresight that found nothing.
    rests: BTreeMap<(u16, bool), u64>,
    charges: Charges,
}

impl Schedule {
    pub fn new(limit: Duration, places: usize) -> Self {
        let (tries, records, setbacks, rests, charges) = Default::default();
        Self { limit, places, tries, records, setbacks, rests, charges }
    }

    /// A dispute needs a quorum, so code that some prepared just in time must not be too slow for the rest.
    fn limit_for(&self, want: &Want) -> Duration {
        let ratio = want.ratio.clamp(0.1, 10.0);
        self.limit.mul_f64(ratio * if want.need == Need::Dispute { 2.0 } else { 1.0 })
    }

    /// Why it is no use to wait for this code.
    pub fn finding(&self, want: &Want, now_us: u64) -> Option<&Setback> {
        let Record { setback, holds_until_us, .. } = self.records.get(&want.key.code)?;
        let (setback, _) = setback.as_ref()?;
        let has_more_time =
            matches!(setback, Setback::TooSlow(limit) if self.limit_for(want) > *limit * 3 / 2);
        (now_us < *holds_until_us && !has_more_time).then_some(setback)
    }

    /// The code's latest failure other than by a limit, with its number. It says nothing of a block that came later.
    pub fn mishap(&self, code: &Content) -> Option<&(Setback, u64)> {
        self.records
            .get(code)?
            .setback
            .as_ref()
            .filter(|(it, _)| it.trouble() != Trouble::Excessive)
    }

    /// The tries to begin now, each of which [`Self::note_end`] must follow. `room` says for how many the
    /// shelf has room.
    pub fn begin(
        &mut self,
        mut wants: Vec<Want>,
        room: impl Fn(Need) -> usize,
        now_us: u64,
    ) -> Vec<Try> {
        wants.retain(|want| {
            let rest = self.rests.get(&(want.key.shard, want.need == Need::Foresight));
            self.finding(want, now_us).is_none() && rest.is_none_or(|&us| us <= now_us)
        });
        wants.sort_by_cached_key(|Want { key, need, .. }| {
            let tried_us = self.records.get(&key.code).map(|it| it.at_us);
            (*need, self.charges.last_until_us(key.shard, now_us), tried_us)
        });
        let under_way = self.tries.len();
        for want in wants {
            let new = self.place(&want, now_us).filter(|_| self.tries.len() < room(want.need));
            self.tries.extend(new);
        }
        self.tries[under_way..].into()
    }

    fn place(&self, want @ &Want { key, need, .. }: &Want, now_us: u64) -> Option<Try> {
        // Neither a dispute nor another shard with equal code waits for a try that may get no core.
        let is_in_the_way = |old: &Try| match old.stand {
            Stand::Background => old.key.shard == key.shard && need != Need::Dispute,
            _ => old.key.shard == key.shard || old.key.code == key.code,
        };
        let at = |stand| self.tries.iter().filter(|it| it.stand == stand).count();
        let is_charged = self.charges.last_until_us(key.shard, now_us).is_some();
        let short_tries = self.records.get(&key.code).map_or(0, |it| it.short_tries);
        let (stand, part) = match need {
            _ if self.tries.iter().any(is_in_the_way) => None,
            Need::Foresight => (!is_charged && at(Stand::Front) == 0).then_some((Stand::Front, 1)),
            Need::Duty if is_charged => {
                (at(Stand::Background) == 0).then_some((Stand::Background, 1))
            }
            _ if at(Stand::Front) < self.places => Some((Stand::Front, 1)),
            _ if at(Stand::Short) == 0 => {
                SHORT_PARTS.get(short_tries).map(|&it| (Stand::Short, it))
            }
            _ => None,
        }?;
        Some(Try { key, need, limit: self.limit_for(want) / part, stand })
    }

    /// Says whether the setback is news.
    pub fn note_end(
        &mut self,
        ended: Try,
        setback: Option<Setback>,
        cost_us: u64,
        now_us: u64,
    ) -> bool {
        self.tries.retain(|it| *it != ended);
        self.records.retain(|_, it| now_us < it.at_us + REMEMBERED_US);
        let Key { shard, code } = ended.key;
        let record = self.records.entry(code).or_default();
        record.at_us = now_us;
        if ended.stand == Stand::Short && matches!(setback, Some(Setback::TooSlow(_))) {
            record.short_tries += 1;
            return false;
        }
        let trouble = setback.as_ref().map(Setback::trouble);
        if trouble != Some(Trouble::Unserved) || cost_us >= COSTLY_US {
            self.charges.add(shard, now_us, cost_us);
        }
        let Some(setback) = setback else {
            self.records.remove(&code);
            return false;
        };
        match setback {
            Setback::TooSlow(_) if record.holds_until_us == 0 => {
                record.holds_until_us = now_us + FIRST_REMEMBERED_US;
            }
            Setback::TooSlow(_) | Setback::TooLarge(_) => {
                record.holds_until_us = now_us + REMEMBERED_US;
            }
            Setback::Other(_) => {
                record.holds_until_us = 0;
                let is_foresight = ended.need == Need::Foresight;
                let rest_us = if is_foresight { FORESIGHTS_REST_US } else { REST_US };
                self.rests.insert((shard, is_foresight), now_us + rest_us);
            }
        }
        self.setbacks += 1;
        let earlier = record.setback.replace((setback.clone(), self.setbacks));
        earlier.is_none_or(|(earlier, _)| earlier != setback)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_US: u64 = 1_000_000;

    fn want(shard: u16, code: u8, need: Need) -> Want {
        let code = Content::of(&[shard as u8, code]).unwrap();
        Want { key: Key { shard, code }, need, ratio: 1.0 }
    }

    fn schedule(places: usize) -> Schedule {
        Schedule::new(Duration::from_secs(10), places)
    }

    impl Schedule {
        fn go(&mut self, wants: Vec<Want>, now_us: u64) -> Vec<Try> {
            self.begin(wants, |_| usize::MAX, now_us)
        }
    }

    fn shards(tries: &[Try]) -> Vec<(u16, Stand)> {
        tries.iter().map(|it| (it.key.shard, it.stand)).collect()
    }

    /// When each of these codes, of so many ms, is done with. All are wanted at once, on one lane.
    fn ends_s(costs_ms: &[u64]) -> Vec<u64> {
        let mut wants =
            Vec::from_iter((0..costs_ms.len()).map(|it| want(it as u16, 0, Need::Duty)));
        let (mut schedule, mut now_us, mut running) = (schedule(1), 0, Vec::new());
        let (mut ends_s, cost_us) =
            (vec![0; wants.len()], |it: &Try| 1000 * costs_ms[usize::from(it.key.shard)]);
        while !wants.is_empty() {
            let spent_us = |it: &Try| cost_us(it).min(it.limit.as_micros() as u64);
            running.extend(
                schedule.go(wants.clone(), now_us).iter().map(|it| (now_us + spent_us(it), *it)),
            );
            running.sort_by_key(|&(end_us, _)| end_us);
            let ended;
            (now_us, ended) = running.remove(0);
            let setback =
                (spent_us(&ended) < cost_us(&ended)).then_some(Setback::TooSlow(ended.limit));
            if setback.is_none() || ended.stand != Stand::Short {
                wants.retain(|want| want.key != ended.key);
                ends_s[usize::from(ended.key.shard)] = now_us / SECOND_US;
            }
            schedule.note_end(ended, setback, spent_us(&ended), now_us);
        }
        ends_s
    }

    #[test]
    fn good_code_does_not_wait_for_the_whole_tries_of_slow_code() {
        for (good_ms, most_s) in [(10, 10), (3000, 50)] {
            let ends_s = ends_s(&[&[99_000; 10][..], &[good_ms]].concat());
            assert!(ends_s[10] <= most_s, "{ends_s:?}");
        }
    }

    #[test]
    fn no_try_begins_without_room_for_what_it_may_give() {
        let wants = Vec::from_iter((0..4).map(|shard| want(shard, 0, Need::Duty)));
        assert_eq!(schedule(4).begin(wants, |_| 2, 0).len(), 2);
    }

    /// One try at `now_us` that costs a second.
    fn try_one(schedule: &mut Schedule, want: Want, failure: Option<Setback>, now_us: u64) -> Try {
        let [begun] = schedule.go(vec![want], now_us)[..] else { panic!("{want:?} waits") };
        schedule.note_end(begun, failure, SECOND_US, now_us);
        begun
    }

    #[test]
    fn a_shard_has_one_try_at_a_time_and_disputes_go_first() {
        let duties =
            [(0, 0), (0, 1), (1, 0), (2, 0)].map(|(shard, it)| want(shard, it, Need::Duty));
        let wants = [&duties[..], &[want(3, 0, Need::Dispute)]].concat();
        let mut schedule = schedule(3);
        assert_eq!(
            shards(&schedule.go(wants.clone(), 0)),
            [(3, Stand::Front), (0, Stand::Front), (1, Stand::Front), (2, Stand::Short)]
        );
        assert_eq!(schedule.go(wants, 0), []);
    }

    #[test]
    fn shards_that_keep_sending_new_code_take_turns_and_leave_the_places_to_others() {
        let mut schedule = schedule(1);
        (0..3).for_each(|shard| _ = try_one(&mut schedule, want(shard, 0, Need::Duty), None, 0));
        for turn in 1..=9 {
            let now_us = u64::from(turn) * SECOND_US;
            let wants = Vec::from_iter((0..3).map(|shard| want(shard, turn, Need::Duty)));
            let begun = schedule.go(wants, now_us);
            assert_eq!(shards(&begun), [(u16::from(turn - 1) % 3, Stand::Background)]);
            schedule.note_end(begun[0], None, SECOND_US, now_us + SECOND_US);
        }
        let wants = vec![want(0, 99, Need::Duty), want(7, 0, Need::Duty)];
        assert_eq!(
            shards(&schedule.go(wants, 10 * SECOND_US)),
            [(7, Stand::Front), (0, Stand::Background)]
        );
    }

    #[test]
    fn a_dispute_does_not_wait_for_the_background() {
        let mut schedule = schedule(1);
        try_one(&mut schedule, want(0, 0, Need::Duty), None, 0);
        assert_eq!(shards(&schedule.go(vec![want(0, 1, Need::Duty)], 1)), [(0, Stand::Background)]);
        assert_eq!(shards(&schedule.go(vec![want(0, 1, Need::Dispute)], 2)), [(0, Stand::Front)]);
        assert_eq!(schedule.go(vec![want(0, 1, Need::Dispute)], 3), []);
    }

    #[test]
    fn equal_code_waits_for_another_shards_try_unless_that_is_in_the_background() {
        let first = want(0, 1, Need::Duty);
        let twin = Want { key: Key { shard: 1, ..first.key }, ..first };
        assert_eq!(shards(&schedule(2).go(vec![first, twin], 0)), [(0, Stand::Front)]);
        let mut schedule = schedule(2);
        try_one(&mut schedule, want(0, 0, Need::Duty), None, 0);
        assert_eq!(shards(&schedule.go(vec![first], 1)), [(0, Stand::Background)]);
        assert_eq!(shards(&schedule.go(vec![twin], 2)), [(1, Stand::Front)]);
    }

    #[test]
    fn a_new_release_prepares_the_code_of_twenty_shards_within_the_minute() {
        assert!(ends_s(&[3500; 20]).iter().all(|&end_s| end_s < 60));
    }

    /// A new program discards all prepared code. Each of forty shards then has its own, of 3.5 s.
    #[test]
    #[should_panic(expected = "a block is late")]
    fn known_issue_k80_a_new_release_prepares_all_shards_code_within_the_minute() {
        let last_s = ends_s(&[3500; 40]).into_iter().max().unwrap();
        assert!(last_s <= 90, "it has grown worse: {last_s} s");
        assert!(last_s <= 60, "a block is late");
    }

    #[test]
    fn foresight_takes_one_place_and_serves_no_charged_shard() {
        let mut schedule = schedule(4);
        try_one(&mut schedule, want(0, 0, Need::Duty), None, 0);
        let wants = Vec::from_iter((0..3).map(|shard| want(shard, 1, Need::Foresight)));
        assert_eq!(shards(&schedule.go(wants, 1)), [(1, Stand::Front)]);
    }

    #[test]
    fn the_limit_follows_the_machine_and_a_dispute_has_twice_as_long() {
        let (mut schedule, slow) = (schedule(1), Want { ratio: 2.5, ..want(0, 0, Need::Duty) });
        let too_slow = |seconds| Setback::TooSlow(Duration::from_secs(seconds));
        assert_eq!(try_one(&mut schedule, slow, Some(too_slow(25)), 0).limit.as_secs(), 25);
        assert_eq!(schedule.finding(&Want { ratio: 2.7, ..slow }, 1), Some(&too_slow(25)));
        assert_eq!(schedule.go(vec![slow], 1), []);
        let disputed = Want { need: Need::Dispute, ..slow };
        assert_eq!(try_one(&mut schedule, disputed, Some(too_slow(50)), 2).limit.as_secs(), 50);
        assert_eq!(schedule.finding(&disputed, 3), Some(&too_slow(50)));
        assert_eq!(schedule.finding(&slow, 2 + REMEMBERED_US), None);
    }

    #[test]
    fn code_that_was_too_slow_once_gets_another_try_soon() {
        let (mut schedule, slow) = (schedule(1), want(0, 0, Need::Duty));
        let too_slow = Setback::TooSlow(schedule.limit);
        for now_us in [0, FIRST_REMEMBERED_US] {
            try_one(&mut schedule, slow, Some(too_slow.clone()), now_us);
        }
        assert_eq!(schedule.finding(&slow, REMEMBERED_US), Some(&too_slow));
    }

    #[test]
    fn any_other_failure_is_followed_by_a_rest_and_another_try() {
        for trouble in [Trouble::Crashed, Trouble::Declined, Trouble::Stalled, Trouble::Unserved] {
            let (mut schedule, failing) = (schedule(1), want(0, 0, Need::Duty));
            for now_us in (0..50).map(|turn| turn * REST_US) {
                try_one(&mut schedule, failing, Some(trouble.because("why").into()), now_us);
                assert_eq!(schedule.finding(&failing, now_us), None);
                assert_eq!(schedule.go(vec![failing], now_us + REST_US - 1), []);
            }
        }
    }

    #[test]
    fn missing_code_holds_up_neither_its_shards_other_code_nor_a_later_duty() {
        let (mut schedule, missing) =
            (schedule(1), Some(Trouble::Unserved.because("no file").into()));
        try_one(&mut schedule, want(0, 0, Need::Foresight), missing.clone(), 0);
        try_one(&mut schedule, want(0, 0, Need::Duty), missing, 1);
        let wants = [0, 1].map(|code| want(0, code, Need::Duty));
        assert_eq!(schedule.go(wants.into(), 1 + REST_US)[0].key, wants[1].key);
    }
}
