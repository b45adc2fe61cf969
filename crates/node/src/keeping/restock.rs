//! Fetches a share of the bytes of blocks that were accepted while this node's folder did not look on.
//!
//! A wiped or restored node cannot tell which blocks it had run, since an undisputed verdict names no one.
//! Without this, wiping all nodes one after another would lose every block's bytes.

use super::Keeping;
use crate::Handle;
use lattice_carrier::{Folder, Key, Purpose};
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

/// Ends once the folder has its share of what these verdicts keep, or their time is over.
pub async fn restock(node: Handle, unseen: Range<u64>) {
    let (folder, now_us) = (node.archive().blocks(), || node.settled().ledger.now_us());
    let mut owed = Vec::from_iter(share_of(&node, unseen).await);
    while !owed.is_empty() {
        let (mut fetches, mut failed) = (JoinSet::new(), Vec::new());
        while !(owed.is_empty() && fetches.is_empty()) {
            folder.note_owed((owed.len() + fetches.len() + failed.len()) as u64);
            if let Some((key, until_us)) = owed.pop_if(|_| fetches.len() < FETCHES_AT_ONCE) {
                if now_us() < until_us {
                    fetches.spawn(fetch(node.clone(), key, until_us));
                }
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

async fn fetch(node: Handle, key: Key, until_us: u64) -> Result<(), (Key, u64)> {
    let (keeping, part) = (Keeping::of(node.archive()), (key.shard, key.content));
    if !keeping.has(&key) {
        // As for a client, so that it never holds up an open block.
        let bytes = timeout(FETCH_PATIENCE, node.carrier().fetch(key, Purpose::Client)).await;
        let bytes = bytes.ok().flatten().ok_or((key, until_us))?;
        keeping.write(key, bytes).await.map_err(|_| (key, until_us))?;
    }
    node.archive().blocks().keep(&part, until_us);
    Ok(())
}

/// Each with the log time until which it is kept. It reads from the latest verdict back.
async fn share_of(node: &Handle, mut unseen: Range<u64>) -> BTreeMap<Key, u64> {
    let (mut share, began_us) = (BTreeMap::new(), node.settled().ledger.now_us());
    while !unseen.is_empty() {
        let (archive, range) = (node.archive().clone(), unseen.clone());
        let read = Keeping::of(node.archive()).later(move |_| {
            let latest = range.rev().take(VERDICTS_A_READ as usize);
            Vec::from_iter(latest.map_while(|sequence| archive.get(sequence).ok().flatten()))
        });
        let (verdicts, ledger) = (read.await.unwrap_or_default(), node.settled().ledger.clone());
        // After a change of the rules, an older block may be kept for longer than a newer one.
        let is_over = |closed_us| closed_us + ledger.longest_kept_us() <= ledger.now_us();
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
                    share.entry(key).or_insert(ledger.kept_until_us(verdict.closed_us));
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
