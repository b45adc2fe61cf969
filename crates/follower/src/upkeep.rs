//! Flushes the archive, looks for damage, and repairs it from upstreams.

use crate::{
    follower::{Follower, blocking},
    gaps,
    timers::{FLUSHES_APART, REST_AFTER_FAILURE, SCRUBS_APART, SEARCHES_APART},
};
use futures::{FutureExt, future::select_ok};
use lattice_api::following::StretchQuery;
use lattice_store::{Lack, Page, StoreError};
use std::{convert::Infallible, sync::Arc};
use tokio::time::{Instant, sleep};

pub async fn keep_up(follower: &Arc<Follower>) -> Result<Infallible, StoreError> {
    // From a random place, or a follower that restarts often would never scrub to the end.
    let (mut scrubbed, mut flushed_at) = (rand::random::<[u64; 2]>(), Instant::now());
    loop {
        let (archive, succession) = (follower.archive.clone(), follower.held().succession.clone());
        let is_due = flushed_at.elapsed() >= FLUSHES_APART;
        if is_due {
            flushed_at = Instant::now();
        }
        let step = blocking(move || {
            is_due.then(|| archive.flush()).transpose()?;
            Ok([archive.scrub(scrubbed[0]), succession.scrub(scrubbed[1])])
        });
        scrubbed = step.await?;
        follower.write(|vault| vault.tidy()).await?;
        let began = Instant::now();
        while began.elapsed() < SCRUBS_APART
            && follower.archive.needs_repair()
            && repair(follower).await?
        {}
        sleep(SCRUBS_APART.saturating_sub(began.elapsed())).await;
    }
}

/// One step. Returns false if it needs verdicts that no upstream has supplied.
async fn repair(follower: &Follower) -> Result<bool, StoreError> {
    let archive = follower.archive.clone();
    let Some(lack) = blocking(move || archive.repair()).await? else { return Ok(true) };
    let Some(page) = fetch(follower, &lack).await else { return Ok(false) };
    let archive = follower.archive.clone();
    blocking(move || archive.restore(page)).await.map(|()| true)
}

async fn fetch(follower: &Follower, lack: &Lack) -> Option<Page> {
    let (from, size, root) = (lack.sequences.start, lack.tree_size, lack.root);
    let query =
        StretchQuery { from, known_handovers: u64::MAX, size: Some(size), ..<_>::default() };
    let pages = follower.upstreams.iter().map(|upstream| {
        let page =
            async move { upstream.stretch(query).await.ok()?.page?.check(from..size, size, root) };
        page.map(|page| page.ok_or(())).boxed()
    });
    select_ok(pages).await.ok().map(|(page, _)| page)
}

/// Goes through all that the archive lacks, over and over.
pub async fn fill_gaps(follower: &Follower) -> Result<Infallible, StoreError> {
    loop {
        sleep(SEARCHES_APART).await;
        let mut from = 0;
        while let Some(next) = gaps::fill(follower, from).await? {
            if std::mem::replace(&mut from, next) < next {
                sleep(REST_AFTER_FAILURE).await;
            }
        }
    }
}
