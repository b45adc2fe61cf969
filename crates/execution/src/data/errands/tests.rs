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
    BlocksItsThread,
    Spins,
    HoldsALock,
}

#[derive(Clone, Copy, Debug)]
struct Story {
    harm: Harm,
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
        Self { harm, bad_blocks: 1, harm_s: 1, fetch_s: 5, opening_s: 1, is_blocking: false }
    }

    fn is_bad(self, block: &Block) -> bool {
        block.shard == 0 && (2..2 + self.bad_blocks).contains(&block.slot)
    }

    /// `None` if the call does not return.
    fn outcome(self, block: &Block, process: &mut Process) -> Option<Result<(), String>> {
        let (is_bad, was_harmed) = (self.is_bad(block), process.is_harmed);
        process.is_harmed |= is_bad;
        match self.harm {
            Harm::Poisons if was_harmed => Some(Err(format!("{PANICKED}: PoisonError {{ .. }}"))),
            Harm::LeaksFiles if was_harmed => Some(Err(rustix::io::Errno::MFILE.to_string())),
            Harm::HoldsALock if was_harmed => None,
            Harm::LeaksFiles => Some(Ok(())),
            _ if !is_bad => Some(Ok(())),
            Harm::Panics | Harm::Poisons => Some(Err(format!("{PANICKED}: a malformed header"))),
            Harm::IsMissing => Some(Err("not found".into())),
            _ => None,
        }
    }

    /// A bad block is tried for 30 s, which an abort begins anew. A good one is tried until it comes.
    fn play(self) -> Ending {
        let (mut errands, mut process) = (Errands::default(), Process::default());
        let ((answered, answers), mut wishes) = (mpsc::channel(), Vec::<(Block, _)>::new());
        let (mut ending, mut opens_at, mut due) = (Ending::default(), 0, Vec::new());
        for (slot, shard) in (0..20_u32).flat_map(|slot| (0..20).map(move |it| (slot, it))) {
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
                errands.add(Errand { subject, call, cancel, tell: Box::new(drop), then });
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
            match self.outcome(&block, process) {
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
                let story = Story { harm, bad_blocks, harm_s, fetch_s, opening_s: 1, is_blocking };
                let ending = story.play();
                assert!(ending.longest_wait_s < 55, "{story:?}: {ending:?}");
            }
        }
    }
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

/// Until its deadline, it looks like a blocking client that waits for a slow store.
#[test]
#[should_panic(expected = "good blocks are overdue")]
fn known_issue_a_fetch_that_hangs_under_a_lock_is_found_before_others_are_due() {
    let wait_s = Story::of(Harm::HoldsALock).play().longest_wait_s;
    assert!(wait_s < 35, "good blocks are overdue: {wait_s} s");
}

/// One crash may have come from outside, so it takes two to blame a block.
#[test]
#[should_panic(expected = "other shards are late")]
fn known_issue_an_abort_costs_no_minute_however_slowly_the_source_opens() {
    let wait_s = Story { opening_s: 30, ..Story::of(Harm::Aborts) }.play().longest_wait_s;
    assert!(wait_s < 75, "it has grown worse: {wait_s} s");
    assert!(wait_s < 60, "other shards are late: {wait_s} s");
}
