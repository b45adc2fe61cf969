//! Fetches a share of the bytes of blocks that were run while this node's folder did not look on.
//!
//! A wiped or restored node cannot tell which blocks it had run, since an undisputed verdict names no one.
//! Without this, wiping all nodes one after another would lose every block's bytes.

use super::Keeping;
use crate::Handle;
use lattice_carrier::{Folder, Key, Purpose};
use lattice_ledger::Ledger;
use lattice_protocol::{Decision, Digest, ValidatorId};
use std::{collections::BTreeMap, ops::Range, time::Duration};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

/// About as many as run a block in a large network. In a smaller one, each takes all.
const HOLDERS: u64 = 35;
const VERDICTS_A_READ: u64 = 1000;
const FETCHES_AT_ONCE: usize = 8;
/// After that the others have their turn, and this one is tried again.
const FETCH_PATIENCE: Duration = Duration::from_secs(20);
const TRIES_APART: Duration = Duration::from_secs(1);

fn is_drawn(key: &Key, me: ValidatorId, validators: u16) -> bool {
    let lot = Digest::of(&[b"lattice-restock", &key.content.root.0, &me.to_be_bytes()]);
    let lot = u64::from_be_bytes(*lot.0.first_chunk().expect("a digest is longer"));
    lot % u64::from(validators) < HOLDERS
}

/// What keeps some bytes.
#[derive(Clone, Copy)]
pub enum Claim {
    /// A verdict does, until this log time.
    Until(u64),
    /// The block in this slot of their shard does, which had no verdict when the node last looked.
    Undecided(u32),
}

/// Of the blocks without a verdict, which no lane will fetch again. An open one shows who has run it, and
/// one that waits for its parent does not.
pub fn lacking_of_the_undecided(node: &Handle, ledger: &Ledger) -> Vec<(Key, Claim)> {
    let (me, keeping) = (node.validator(), Keeping::of(node.archive()));
    let claims = |block| Key::all_of(block).map(|key| (key, Claim::Undecided(block.slot)));
    let open = ledger.open_blocks().chain(ledger.waiting_disputes());
    let run = open.filter(|open| open.was_run_by(me)).flat_map(|open| claims(&open.block));
    let waiting = ledger.waiting_blocks().flat_map(|it| claims(&it.block));
    let drawn = waiting.filter(|(key, _)| is_drawn(key, me, ledger.rules().validators));
    run.chain(drawn).filter(|(key, _)| !keeping.has(key)).collect()
}

/// Ends once the folder has these, and its share of what the `unseen` verdicts keep, or their time is over.
pub async fn restock(node: Handle, undecided: Vec<(Key, Claim)>, unseen: Range<u64>) {
    let folder = node.archive().blocks();
    let share = share_of(&node, unseen).await.into_iter();
    let mut owed = Vec::from_iter(share.map(|(key, us)| (key, Claim::Until(us))).chain(undecided));
    while !owed.is_empty() {
        let (mut fetches, mut failed) = (JoinSet::new(), Vec::new());
        while !(owed.is_empty() && fetches.is_empty()) {
            folder.note_owed((owed.len() + fetches.len() + failed.len()) as u64);
            if let Some((key, claim)) = owed.pop_if(|_| fetches.len() < FETCHES_AT_ONCE) {
                fetches.spawn(fetch(node.clone(), key, claim));
            } else if let Some(Ok(Err(again))) = fetches.join_next().await {
                failed.push(again);
            }
        }
        owed = failed;
        if !owed.is_empty() {
            sleep(TRIES_APART).await;
        }
    }
    folder.note_owed(0);
}

async fn fetch(node: Handle, key: Key, claim: Claim) -> Result<(), (Key, Claim)> {
    let (keeping, again) = (Keeping::of(node.archive()), (key, claim));
    if !keeping.has(&key) && renewed(&node, key, claim).await?.is_some() {
        // As for a client, so that it never holds up a lane.
        let bytes = timeout(FETCH_PATIENCE, node.carrier().fetch(key, Purpose::Client)).await;
        keeping.write(key, bytes.ok().flatten().ok_or(again)?).await.map_err(|_| again)?;
    }
    // The folder itself reads any verdict that comes after the file.
    if let Some(Claim::Until(until_us)) = renewed(&node, key, claim).await? {
        node.archive().blocks().keep(&(key.shard, key.content), until_us);
    }
    Ok(())
}

/// The claim as it stands now. `None` if its time is over, or its block was rejected or has lapsed.
async fn renewed(node: &Handle, key: Key, claim: Claim) -> Result<Option<Claim>, (Key, Claim)> {
    let ledger = node.settled().ledger.clone();
    let until_us = match claim {
        Claim::Until(until_us) => Some(until_us),
        Claim::Undecided(slot) if ledger.undecided_line(key.shard, slot).next().is_some() => {
            return Ok(Some(claim));
        }
        Claim::Undecided(slot) => {
            let archive = node.archive().clone();
            let found = Keeping::of(node.archive()).later(move |_| archive.find(key.shard, slot));
            let verdict = found.await.and_then(Result::ok).ok_or((key, claim))?;
            let accepted = verdict.filter(|it| it.decision == Decision::Accept);
            accepted.map(|it| ledger.kept_until_us(it.closed_us))
        }
    };
    Ok(until_us.filter(|&until_us| ledger.now_us() < until_us).map(Claim::Until))
}

/// Each with the log time until which it is kept. It reads from the latest verdict back.
async fn share_of(node: &Handle, mut unseen: Range<u64>) -> BTreeMap<Key, u64> {
    let (mut share, began_us) = (BTreeMap::<_, u64>::new(), node.settled().ledger.now_us());
    while !unseen.is_empty() {
        let (reader, range) = (node.clone(), unseen.clone());
        let read = Keeping::of(node.archive()).later(move |_| {
            let latest = range.rev().take(VERDICTS_A_READ as usize);
            let verdicts = latest.map_while(|it| reader.archive().get(it).ok().flatten());
            (Vec::from_iter(verdicts), reader.retention())
        });
        let (verdicts, retention) = read.await.unwrap_or_default();
        let ledger = node.settled().ledger.clone();
        let is_over = |closed_us| retention.is_all_over(&ledger, closed_us);
        if is_over(began_us) {
            break;
        } else if verdicts.is_empty() {
            // The node has yet to fetch the next.
            sleep(TRIES_APART).await;
        }
        for verdict in verdicts {
            if is_over(verdict.closed_us) {
                return share;
            }
            unseen.end -= 1;
            let block = verdict.statement().filter(|_| verdict.decision == Decision::Accept);
            for key in block.iter().flat_map(Key::all_of) {
                if is_drawn(&key, node.validator(), ledger.rules().validators) {
                    let until_us = share.entry(key).or_default();
                    *until_us = retention.until_us(&ledger, verdict.closed_us).max(*until_us);
                }
            }
        }
    }
    share
}

#[test]
fn all_take_a_block_in_a_small_network_and_about_35_in_a_large_one() {
    let key = Key { shard: 0, content: lattice_protocol::Content::of(b"data").unwrap() };
    let takers = |validators| (0..validators).filter(|&me| is_drawn(&key, me, validators)).count();
    assert_eq!([4, 35].map(takers), [4, 35]);
    assert!((18..=55).contains(&takers(900)), "{}", takers(900));
}
