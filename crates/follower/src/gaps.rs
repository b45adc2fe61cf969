//! Gets past verdicts that no upstream has, and takes any of them that comes back.

use crate::{
    follower::{Follower, blocking},
    upstream::Upstream,
};
use futures::{FutureExt, future::select_ok};
use lattice_api::following::{Stretch, StretchQuery};
use lattice_store::{Lack, ProvedLeaf, ProvedPage, Remnant, StoreError};

/// What an upstream has after verdicts that it lacks. Nothing of it is checked.
pub struct Leap {
    /// Its page, if it has one, may begin anywhere.
    pub stretch: Stretch,
    /// The hash of the follower's last verdict, proved in the same tree. It may lack that verdict too.
    pub tie: Option<ProvedLeaf>,
}

/// The upstream has refused `query`.
pub async fn leap(upstream: &Upstream, query: StretchQuery) -> Option<Leap> {
    let mut from = query.from;
    let (stretch, size) = loop {
        let until = from + StretchQuery::SEARCHED_VERDICTS;
        let search = StretchQuery { from, until: Some(until), ..query };
        let stretch = upstream.stretch(search).await.ok()?;
        let size = stretch.tip()?.verdict_count;
        if stretch.page.is_some() || size <= until {
            break (stretch, size);
        }
        from = until;
    };
    let Some(last) = query.from.checked_sub(1) else { return Some(Leap { stretch, tie: None }) };
    Some(Leap { stretch, tie: Some(upstream.leaf(last, size).await?) })
}

/// Asks for the next verdicts from `from` on that the follower lacks. Returns where to go on, or `None`
/// at the end.
pub async fn fill(follower: &Follower, from: u64) -> Result<Option<u64>, StoreError> {
    let archive = follower.archive.clone();
    let Some(lack) = blocking(move || archive.lacking_from(from)).await else { return Ok(None) };
    let (archive, end) = (follower.archive.clone(), lack.sequences.end);
    let Some(page) = fetch(follower, &lack).await else { return Ok(Some(end)) };
    let is_taken = blocking(move || match archive.frontier_at(lack.tree_size) {
        Ok(tree) => archive.salvage(Remnant { page, tree, voucher: None }, &lack, |_| false),
        Err(_) => Ok(false),
    });
    Ok(Some(if is_taken.await? { from } else { end }))
}

async fn fetch(follower: &Follower, lack: &Lack) -> Option<ProvedPage> {
    let &Lack { ref sequences, tree_size, root } = lack;
    let (from, until, size) = (sequences.clone().next()?, Some(sequences.end), Some(tree_size));
    let query = StretchQuery { from, until, size, known_handovers: u64::MAX, ..<_>::default() };
    let pages = follower.upstreams.iter().map(|upstream| {
        let page = async move {
            let page = upstream.stretch(query).await.ok()?.page?;
            let start = page.verdicts.first()?.sequence.clamp(from, sequences.end);
            page.clone().check(start..sequences.end, tree_size, root).and(Some(page))
        };
        page.map(|page| page.ok_or(())).boxed()
    });
    select_ok(pages).await.ok().map(|(page, _)| page)
}
