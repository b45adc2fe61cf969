//! The stock together with the calls of a source whose client blocks its threads.

use super::{
    super::{
        call::{Call, Cancel, Subject},
        errands::{Errand, Errands},
        process,
    },
    *,
};
use std::{sync::mpsc, time::Duration};

/// Like [`longest_wait_s`], but no fetch heeds its cancellation.
fn longest_blocking_wait_s(store: Store, seconds: u64, blocks: impl Fn(u64) -> Vec<Block>) -> u64 {
    let mut chain = Chain::new(Net::new(4, 1, 3), store);
    let mut validators =
        [0, 1, 2, 3].map(|id| (id, Stock::new(id), Errands::default(), Vec::new()));
    // Dropping a wish cancels its fetch.
    let (mut wishes, mut calls) = (BTreeMap::new(), BTreeMap::new());
    let (answered, answers) = mpsc::channel();
    for now_s in 0..2000 {
        chain.extend(now_s, if now_s < seconds { blocks(now_s) } else { Vec::new() });
        if chain.is_done() && now_s >= seconds {
            return chain.longest_wait_s;
        }
        for (id, stock, errands, requests) in &mut validators {
            chain.show(*id, stock);
            errands.let_pass(Duration::from_secs(1));
            for action in stock.actions() {
                match action {
                    Action::Fetch { block, holders } => {
                        let ((wish, cancel), reference) = (Cancel::new(), block.reference());
                        let answered = answered.clone();
                        wishes.insert((*id, reference), wish);
                        errands.add(Errand {
                            subject: Subject { block: Some(reference), salt: block.salt },
                            call: Call::Fetch(block.block(), holders),
                            cancel,
                            then: Box::new(move |it| _ = answered.send((reference, it))),
                        });
                    }
                    Action::Cancel(block) => drop(wishes.remove(&(*id, block))),
                    Action::SayNoData(block) => chain.answers.push(lacks(*id, block)),
                    Action::Release(salt) => stock.note_release(&salt),
                }
            }
            let asked = errands.requests(|_| true).unwrap_or_else(|_| {
                requests.clear();
                errands.note_end(false);
                errands.note_opening(Duration::from_secs(1));
                Vec::new()
            });
            for request in asked {
                let process::Request::Make(call, Call::Fetch(block, _)) = request else { continue };
                errands.note_work(call, Some(1));
                calls.insert((*id, block.reference(), now_s), call);
                requests.push(Request { block: block.reference(), began_s: now_s, served: 0.0 });
            }
            store.serve_for_a_second(requests);
            for ended in requests.extract_if(.., |it| it.served >= 1.0) {
                errands.note_outcome(calls[&(*id, ended.block, ended.began_s)], Ok(()));
            }
            answers.try_iter().for_each(|(block, it)| stock.note_fetch(block, it.map(drop), 0));
            chain.run_the_fetched(*id, stock);
        }
    }
    panic!("{} blocks are still open: {store:?}", chain.undecided.len());
}

#[test]
fn a_blocking_client_loses_none_of_a_burst_on_a_shared_line() {
    for each_s in 1..=12 {
        for store in [Store::SharingALine(each_s), Store::InTurn(each_s)] {
            let wait_s = longest_blocking_wait_s(store, 1, |_| burst(0, 20));
            assert!(wait_s <= 3 * 20 * each_s, "{store:?}: {wait_s} s");
        }
    }
}

/// With a client that blocks, and with one that does not. The third block of shard 0 hangs under the lock.
fn beside_a_jam_s(store: Store, shards: u16, apart_s: u64) -> [u64; 2] {
    let blocks = |now_s: u64| {
        let due = (0..shards).filter(|&it| now_s % 6 == u64::from(it) * apart_s % 6);
        Vec::from_iter(due.map(|shard| block(shard, now_s as u32 / 6)))
    };
    [longest_blocking_wait_s(store, 120, blocks), longest_wait_s(store, 120, blocks)]
}

#[test]
#[should_panic(expected = "a block is late")]
fn known_issue_k8_a_fetch_that_hangs_under_a_lock_costs_no_other_block_its_minute() {
    let cases = (1..=3).flat_map(|it| [1, 2].map(|apart_s| (it, apart_s)));
    let waits_s =
        Vec::from_iter(cases.map(|(shards, it)| beside_a_jam_s(Store::JammedByOne, shards, it)));
    let is_within =
        |most_s: [u64; 2]| waits_s.iter().all(|it| it[0] < most_s[0] && it[1] < most_s[1]);
    assert!(is_within([90, 60]), "it has grown worse: {waits_s:?}");
    assert!(is_within([60, 60]), "a block is late: {waits_s:?}");
}

/// Twenty shards, whose fetches take 5 s side by side until then.
#[test]
#[should_panic(expected = "a block is late")]
fn known_issue_k8_nor_does_it_on_a_distant_store() {
    let waits_s = [0, 1].map(|apart_s| beside_a_jam_s(Store::DistantUntilJammed(5), 20, apart_s));
    assert!(
        waits_s.iter().all(|it| it[0] < 1000 && it[1] < 140),
        "it has grown worse: {waits_s:?}"
    );
    assert!(waits_s.as_flattened().iter().all(|&it| it < 60), "a block is late: {waits_s:?}");
}
