//! The stock together with the calls of a source whose client blocks its threads.

use super::{
    super::{
        call::{Call, Cancel, Subject},
        errands::{Errand, Errands},
        process,
    },
    *,
};
use lattice_protocol::Entry;
use std::{collections::BTreeMap, sync::mpsc, time::Duration};

/// Like [`longest_wait_s`], but no fetch heeds its cancellation, and blocks are logged as they come.
fn longest_blocking_wait_s(store: Store, blocks: impl Fn(u64) -> Vec<Block>) -> u64 {
    play_blocking(store, blocks).longest_wait_if_right_s(store)
}

fn play_blocking(store: Store, blocks: impl Fn(u64) -> Vec<Block>) -> Ending {
    let (mut net, mut planner) = (Net::new(4, 1, 3), Planner::default());
    let mut validators = [0, 1, 2, 3]
        .map(|id| (id, Stock::new(id), Errands::default(), Vec::new(), BTreeMap::new()));
    // Dropping one cancels its fetch.
    let mut wishes = BTreeMap::new();
    let ((told, progress), (answered, answers)) = (mpsc::channel(), mpsc::channel());
    let (mut entries, mut open, mut longest_s) = (Vec::new(), BTreeMap::new(), 0);
    let mut passed_on = BTreeSet::new();
    for now_s in 0..600 {
        open.extend(blocks(now_s).into_iter().map(|it| (it.reference(), (it, now_s))));
        // The ledger takes only so many of a shard's blocks at once.
        let sent = open.values().map(|&(block, _)| block);
        let unlogged = sent.filter(|it| net.ledger.open_block(it.shard, it.slot).is_none());
        entries.extend(unlogged.map(|block| Entry::Block(signed(block))));
        let effects = net.after(1_000_000, &std::mem::take(&mut entries));
        planner.follow(&net.ledger, &effects);
        for verdict in &effects.verdicts {
            longest_s = longest_s.max(now_s - open.remove(&verdict.block()).unwrap().1);
        }
        for (id, stock, errands, requests, calls) in &mut validators {
            stock.follow(&net.ledger, planner.agenda(&net.ledger, *id));
            errands.let_pass(Duration::from_secs(1));
            for action in stock.actions() {
                match action {
                    Action::Fetch { block, holders } => {
                        let (told, answered) = (told.clone(), answered.clone());
                        let ((wish, cancel), reference) = (Cancel::new(), block.reference());
                        wishes.insert((*id, reference), (wish, now_s));
                        errands.add(Errand {
                            subject: Subject { block: Some(reference), salt: block.salt },
                            call: Call::Fetch(block, holders),
                            cancel,
                            tell: Box::new(move |it| _ = told.send((reference, it))),
                            then: Box::new(move |it| _ = answered.send((reference, it))),
                        });
                    }
                    Action::Cancel(block) => drop(wishes.remove(&(*id, block))),
                    Action::Pass(block) => {
                        passed_on.extend((!store.hangs_on(block)).then_some(block));
                        entries.push(unable(*id, block));
                    }
                    Action::Release(_) => stock.note_release(),
                }
            }
            wishes.retain(|&(owner, block), (_, began_s)| {
                !(owner == *id && now_s >= *began_s + 30 && stock.times_out(block))
            });
            let asked = errands.requests(|_| true).unwrap_or_else(|_| {
                requests.clear();
                errands.note_end(false);
                errands.note_opening(Duration::from_secs(1));
                Vec::new()
            });
            for request in asked {
                let process::Request::Make(call, Call::Fetch(block, _)) = request else { continue };
                errands.note_work(call, Some(1));
                calls.insert((block.reference(), now_s), call);
                requests.push(Request { block: block.reference(), began_s: now_s, served: 0.0 });
            }
            store.serve_for_a_second(requests);
            for ended in requests.extract_if(.., |it| it.served >= 1.0) {
                errands.note_outcome(calls[&(ended.block, ended.began_s)], Ok(()));
            }
            progress.try_iter().for_each(|(block, it)| stock.note_progress(block, it));
            answers.try_iter().for_each(|(block, it)| stock.note_fetch(block, it.map(drop), 0));
            let ready = stock.ready_agenda().duties.into_iter();
            entries.extend(ready.map(|duty| read(*id, duty.reference, valid(20))));
        }
    }
    assert!(open.is_empty(), "{} blocks are still open: {store:?}", open.len());
    Ending { longest_wait_s: longest_s, passed_on, ..Ending::default() }
}

/// It looks like a call that hangs under a lock, so the source is opened again.
#[test]
fn an_outage_behind_a_blocking_client_makes_no_rejection_late() {
    let wait_s = longest_blocking_wait_s(Store::FallingSilent(1), |now_s| {
        let shards = (0..16).filter(|_| now_s % 6 == 0 && now_s < 60);
        Vec::from_iter(shards.map(|shard| block(shard, 3 + now_s as u32 / 6)))
    });
    assert!(wait_s < 60, "a rejection is late: {wait_s} s");
}

#[test]
fn a_blocking_client_loses_none_of_a_burst_on_a_shared_line() {
    for store in (1..=12).flat_map(|it| [Store::SharingALine(it), Store::InTurn(it)]) {
        longest_blocking_wait_s(store, |now_s| {
            Vec::from_iter((0..20).filter(|_| now_s == 0).map(|slot| block(0, slot)))
        });
    }
}

#[test]
fn a_fetch_that_hangs_under_a_lock_costs_no_other_block_its_verdict_or_its_minute() {
    for (shards, apart_s) in (1..=3).flat_map(|it| [1, 2].map(|apart_s| (it, apart_s))) {
        let blocks = |now_s: u64| {
            let due = (0..shards).filter(|&it| now_s < 90 && now_s % 6 == u64::from(it) * apart_s);
            Vec::from_iter(due.map(|shard| block(shard, now_s as u32 / 6)))
        };
        let store = Store::JammedByOne;
        let waits_s = [longest_blocking_wait_s(store, blocks), longest_wait_s(store, 90, blocks)];
        assert!(waits_s.iter().all(|&it| it < 60), "{shards} shards: {waits_s:?}");
    }
}

/// Twenty shards, whose fetches take 5 s side by side until then.
#[test]
#[should_panic(expected = "good blocks are passed on")]
fn known_issue_a_fetch_that_hangs_under_a_lock_costs_no_verdict_on_a_distant_store() {
    let endings = [0, 1, 2].map(|apart_s| {
        let blocks = |now_s: u64| {
            let due = (0..20).filter(|&it| now_s < 120 && now_s % 6 == u64::from(it) * apart_s % 6);
            Vec::from_iter(due.map(|shard| block(shard, now_s as u32 / 6)))
        };
        let store = Store::DistantUntilJammed(5);
        [play_blocking(store, blocks), play(Net::new(4, 1, 3), 0..4, store.into(), 120, blocks)]
    });
    let figures = endings.map(|both| both.map(|it| (it.passed_on.len(), it.longest_wait_s)));
    // Of 400 blocks.
    let is_bounded = |[blocking, other]: &[(usize, u64); 2]| {
        blocking.0 < 350 && blocking.1 < 140 && other.0 < 80 && other.1 < 60
    };
    assert!(figures.iter().all(is_bounded), "it has grown worse: {figures:?}");
    let figures = figures.as_flattened();
    assert!(figures.iter().all(|&it| it.0 == 0), "good blocks are passed on: {figures:?}");
    assert!(figures.iter().all(|&it| it.1 < 60), "a block is late: {figures:?}");
}
