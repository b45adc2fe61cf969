//! Sources that fail, in simulated time. Shard 0 has the bad data, and each shard a block every 6 s.

use super::*;
use crate::data::call::PANICKED;
use lattice_protocol::{Block, Digest};
use std::sync::mpsc;

const TICKS_PER_S: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Aborts,
    /// While its fetch waits at an `.await`.
    AbortsOnAnotherThread,
    Panics,
    Poisons,
    LeaksFiles,
    IsMissing,
    /// No process has room for it, and from its second try on it is missing.
    IsOversizedAtFirst,
    BlocksItsThread,
    Spins,
    HoldsALock,
}

#[derive(Clone, Copy, Debug)]
struct Story {
    harm: Harm,
    shards: u8,
    bad_blocks: u32,
    /// How long a fetch takes until it does the harm, and how long a good one takes.
    harm_s: u64,
    fetch_s: u64,
    opening_s: u64,
    /// Its fetches never come to an `.await`.
    is_blocking: bool,
}

#[derive(Debug, Default)]
struct Ending {
    /// Of the other shards' blocks.
    longest_wait_s: u64,
    reopenings: u32,
}

#[derive(Default)]
struct Process {
    /// With the tick at which each ends.
    calls: Vec<(CallId, Block, u64)>,
    is_harmed: bool,
}

impl Story {
    fn of(harm: Harm) -> Self {
        Self {
            harm,
            shards: 20,
            bad_blocks: 1,
            harm_s: 1,
            fetch_s: 5,
            opening_s: 1,
            is_blocking: false,
        }
    }

    fn is_bad(self, block: &Block) -> bool {
        block.shard == 0 && (2..2 + self.bad_blocks).contains(&block.slot)
    }

    /// `None` if the call does not return.
    fn outcome(self, block: &Block, process: &mut Process, now: u64) -> Option<Result<(), String>> {
        let (is_bad, was_harmed) = (self.is_bad(block), process.is_harmed);
        process.is_harmed |= is_bad;
        match self.harm {
            Harm::Poisons if was_harmed => Some(Err(format!("{PANICKED}: PoisonError {{ .. }}"))),
            Harm::LeaksFiles if was_harmed => Some(Err(rustix::io::Errno::MFILE.to_string())),
            Harm::HoldsALock if was_harmed => None,
            Harm::LeaksFiles => Some(Ok(())),
            _ if !is_bad => Some(Ok(())),
            Harm::Panics | Harm::Poisons => Some(Err(format!("{PANICKED}: a malformed header"))),
            Harm::IsOversizedAtFirst if now < block.units + 2 * TICKS_PER_S => {
                Some(Err("memory allocation failed".into()))
            }
            Harm::IsMissing | Harm::IsOversizedAtFirst => Some(Err("not found".into())),
            _ => None,
        }
    }

    /// A bad block is tried for 30 s, which an abort begins anew. A good one is tried until it comes.
    fn play(self) -> Ending {
        let (mut errands, mut process) = (Errands::default(), Process::default());
        let ((answered, answers), mut wishes) = (mpsc::channel(), Vec::<(Block, _)>::new());
        let (mut ending, mut opens_at, mut due) = (Ending::default(), 0, Vec::new());
        for (slot, shard) in (0..20_u32).flat_map(|slot| (0..self.shards).map(move |it| (slot, it)))
        {
            let salt = Digest::of(&[&slot.to_be_bytes(), &[shard]]);
            let at = 60 * u64::from(slot) + 3 * u64::from(shard);
            // Its units say when it came.
            due.push((at, Block { shard: shard.into(), slot, units: at, salt, result: salt }));
        }
        let mut lacking = due.iter().filter(|it| !self.is_bad(&it.1)).count();
        for now in 0..1000 * TICKS_PER_S {
            let is_spared = |it: &Block| !self.is_bad(it) || ABORTS.contains(&self.harm);
            wishes.retain(|(it, _)| is_spared(it) || now < it.units + 30 * TICKS_PER_S);
            errands.let_pass(Duration::from_secs(1) / TICKS_PER_S as u32);
            for (_, block) in due.extract_if(.., |it| it.0 <= now) {
                let (answered, (wish, cancel)) = (answered.clone(), Cancel::new());
                wishes.push((block, wish));
                let then = Box::new(move |outcome| _ = answered.send((block, outcome)));
                let subject = Subject { block: Some(block.reference()), salt: block.salt };
                let call = Call::Fetch(block, Vec::new());
                assert!(self.is_bad(&block) || !errands.triage.is_banned(subject), "{self:?}");
                errands.add(Errand { subject, call, cancel, then });
            }
            if now == opens_at {
                errands.note_opening(Duration::from_secs(self.opening_s));
            }
            if now >= opens_at
                && let Some(has_died) = self.tick(&mut errands, &mut process, now)
            {
                errands.note_end(has_died);
                (process, opens_at) = (Process::default(), now + self.opening_s * TICKS_PER_S);
                ending.reopenings += 1;
            }
            for (block, outcome) in answers.try_iter() {
                let wait_s = (now - block.units) / TICKS_PER_S;
                if outcome.is_ok() && !self.is_bad(&block) {
                    lacking -= 1;
                    ending.longest_wait_s =
                        ending.longest_wait_s.max(wait_s * u64::from(block.shard > 0));
                } else if outcome.is_err() && (wait_s < 30 || !self.is_bad(&block)) {
                    due.push((now + TICKS_PER_S, block));
                }
            }
            if lacking == 0 {
                return ending;
            }
        }
        panic!("{lacking} blocks never come: {self:?}");
    }

    /// If the process ends, says whether it has died.
    fn tick(self, errands: &mut Errands, process: &mut Process, now: u64) -> Option<bool> {
        let Ok(requests) = errands.requests(|_| self.harm != Harm::Spins) else {
            return Some(false);
        };
        for request in requests {
            let Request::Make(id, Call::Fetch(block, _)) = request else { continue };
            let time_s = if self.is_bad(&block) { self.harm_s } else { self.fetch_s };
            errands.note_work(id, self.is_blocking.then_some(1));
            process.calls.push((id, block, now + time_s * TICKS_PER_S));
        }
        for (id, block, _) in Vec::from_iter(process.calls.extract_if(.., |it| it.2 <= now)) {
            if self.harm != Harm::AbortsOnAnotherThread {
                errands.note_work(id, Some(1));
            }
            match self.outcome(&block, process, now) {
                Some(outcome) => errands.note_outcome(id, outcome),
                None if ABORTS.contains(&self.harm) => return Some(true),
                None => {}
            }
        }
        None
    }
}

const ABORTS: [Harm; 2] = [Harm::Aborts, Harm::AbortsOnAnotherThread];

#[test]
fn a_fetch_that_aborts_costs_two_openings() {
    for (harm_s, fetch_s, opening_s) in [(0, 1, 1), (5, 5, 1), (0, 25, 1), (15, 15, 1), (5, 5, 20)]
    {
        let story = Story { harm_s, fetch_s, opening_s, ..Story::of(Harm::Aborts) };
        let Ending { longest_wait_s, reopenings } = story.play();
        assert_eq!(reopenings, 2, "{story:?}");
        assert!(longest_wait_s <= 2 * (fetch_s + opening_s) + harm_s, "{story:?}");
    }
}

#[test]
fn other_shards_keep_their_minute_however_often_and_obscurely_one_shards_data_aborts() {
    for (harm, is_blocking) in ABORTS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for (harm_s, fetch_s) in [(0, 1), (1, 1), (0, 5), (2, 5), (5, 5), (5, 1)] {
            for bad_blocks in [1, 2, 18] {
                let story = Story { bad_blocks, harm_s, fetch_s, is_blocking, ..Story::of(harm) };
                let ending = story.play();
                assert!(ending.longest_wait_s < 55, "{story:?}: {ending:?}");
            }
        }
    }
}

#[test]
#[should_panic(expected = "other shards are late")]
fn known_issue_k19_so_they_do_if_their_fetches_take_long() {
    let waits_s = ABORTS.map(|harm| {
        let story = Story { shards: 2, bad_blocks: 18, harm_s: 7, fetch_s: 18, ..Story::of(harm) };
        story.play().longest_wait_s
    });
    assert!(waits_s.iter().all(|&it| it < 110), "it has grown worse: {waits_s:?}");
    assert!(waits_s.iter().all(|&it| it < 60), "other shards are late: {waits_s:?}");
}

#[test]
fn a_source_that_still_serves_others_stays_open() {
    for harm in [Harm::Panics, Harm::IsMissing, Harm::BlocksItsThread] {
        for (fetch_s, opening_s) in [(1, 1), (18, 1), (28, 70)] {
            let story =
                Story { bad_blocks: 18, fetch_s, opening_s, is_blocking: true, ..Story::of(harm) };
            let Ending { longest_wait_s, reopenings } = story.play();
            assert_eq!((longest_wait_s, reopenings), (fetch_s, 0), "{story:?}");
        }
    }
}

#[test]
fn one_that_a_block_has_spoilt_is_replaced() {
    for (harm, most_s) in
        [(Harm::Poisons, 30), (Harm::LeaksFiles, 20), (Harm::Spins, 15), (Harm::HoldsALock, 50)]
    {
        let ending = Story::of(harm).play();
        assert!(
            (1..=2).contains(&ending.reopenings) && ending.longest_wait_s < most_s,
            "{harm:?}: {ending:?}"
        );
    }
}

#[test]
fn a_shard_cannot_poison_every_new_process_first() {
    for fetch_s in [1, 5, 10] {
        let ending = Story { bad_blocks: 18, fetch_s, ..Story::of(Harm::Poisons) }.play();
        assert!(ending.longest_wait_s < 55, "{fetch_s} s: {ending:?}");
    }
}

#[test]
fn an_abort_costs_no_minute_however_slowly_the_source_opens() {
    for opening_s in 11..=40 {
        let wait_s = Story { opening_s, ..Story::of(Harm::Aborts) }.play().longest_wait_s;
        assert!(wait_s < 60, "other shards are late: {wait_s} s at {opening_s} s");
    }
}

#[test]
fn nor_does_one_that_comes_after_a_long_fetch() {
    for (harm_s, fetch_s) in (6..30).flat_map(|it| [(it, 0), (it, 18)]) {
        let story = Story { harm_s, fetch_s, ..Story::of(Harm::Aborts) };
        let wait_s = story.play().longest_wait_s;
        assert!(wait_s <= 2 + 2 * fetch_s + harm_s.min(fetch_s), "{story:?}: {wait_s} s");
    }
}

/// With a blocking client all calls are at work, so the one to blame has to end a process alone.
#[test]
#[should_panic(expected = "other shards are late")]
fn known_issue_k20_an_abort_behind_a_blocking_client_costs_no_minute_however_slow_the_source_is() {
    let story = Story { opening_s: 30, is_blocking: true, ..Story::of(Harm::Aborts) };
    let wait_s = story.play().longest_wait_s;
    assert!(wait_s < 110, "it has grown worse: {wait_s} s");
    assert!(wait_s < 60, "other shards are late: {wait_s} s");
}

#[test]
fn data_that_no_process_has_room_for_costs_only_one() {
    let (mut errands, mut reopenings) = (Errands::default(), 0);
    // Another shard's fetches take 8 s, and come one after another.
    let mut other = (fetch(&mut errands, 1, 0), 0);
    for now_s in 0..120 {
        errands.let_pass(Duration::from_secs(1));
        if now_s == other.1 + 8 {
            errands.note_outcome(other.0.0, Ok(()));
            other = (fetch(&mut errands, 1, now_s), now_s);
        }
        if errands.requests(|_| true).is_err() {
            errands.note_end(false);
            errands.note_opening(Duration::from_secs(1));
            errands.requests(|_| true).unwrap();
            (other.0.0, other.1, reopenings) = (errands.latest_id, now_s, reopenings + 1);
        }
        let (oversized, _wish) = fetch(&mut errands, 0, now_s / 30);
        errands.note_outcome(oversized, Err("memory allocation failed".into()));
    }
    assert_eq!(reopenings, 1);
}

/// Only a block that is short in two processes shows that it is no leak.
#[test]
#[should_panic(expected = "other shards are late")]
fn known_issue_k19_so_does_data_that_is_oversized_only_for_a_moment() {
    let story =
        Story { shards: 2, bad_blocks: 18, fetch_s: 12, ..Story::of(Harm::IsOversizedAtFirst) };
    let ending = story.play();
    assert!(ending.longest_wait_s < 150, "it has grown worse: {ending:?}");
    assert!(ending.longest_wait_s < 60, "other shards are late: {ending:?}");
}

#[test]
fn a_source_that_leaks_on_each_miss_is_replaced_though_no_fetch_has_succeeded() {
    let mut errands = Errands::default();
    for error in ["not found".into(), rustix::io::Errno::MFILE.to_string()] {
        let (call, _wish) = fetch(&mut errands, 0, 0);
        errands.note_outcome(call, Err(error));
    }
    errands.let_pass(Duration::from_secs(3));
    assert_eq!(errands.requests(|_| true).err(), Some("it lacks memory or files"));
}

/// Replacing the process sooner would cost the other shards their fetches every 35 s.
#[test]
#[should_panic(expected = "it takes the lanes' cores")]
fn known_issue_k21_a_fetch_that_computes_for_ever_is_ended_within_a_minute() {
    let mut errands = Errands::default();
    let ((spinner, wish), _other) = (fetch(&mut errands, 0, 0), fetch(&mut errands, 1, 0));
    errands.note_work(spinner, Some(1));
    errands.note_work(spinner + 1, None);
    drop(wish);
    let ended_s = (1..100).find(|_| {
        errands.let_pass(Duration::from_secs(1));
        errands.requests(|_| false).is_err()
    });
    assert!(ended_s.expect("it has grown worse") < 60, "it takes the lanes' cores");
}

/// It begins at once, and is wanted until the second value is dropped.
fn fetch(errands: &mut Errands, shard: u16, slot: u32) -> (CallId, impl Sized + use<>) {
    let (salt, (wish, cancel)) = (Digest::default(), Cancel::new());
    let block = Block { shard, slot, units: 0, salt, result: salt };
    let (subject, call) =
        (Subject { block: Some(block.reference()), salt }, Call::Fetch(block, Vec::new()));
    errands.add(Errand { subject, call, cancel, then: Box::new(drop) });
    assert_eq!(errands.requests(|_| true).unwrap().len(), 1);
    (errands.latest_id, wish)
}
