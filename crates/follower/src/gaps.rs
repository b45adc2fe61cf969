//! Gets past verdicts that no upstream has, and takes any of them that comes back.
//!
//! Where hashes are lost too, a certificate stands in for them. It does not show which side of a fork it
//! is from, so it counts only while neither the follower nor an upstream knows of one.

use crate::{
    follower::{Follower, blocking},
    upstream::{Upstream, json},
};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use lattice_api::following::{Part, Stretch, StretchQuery};
use lattice_protocol::{Header, merkle::Frontier};
use lattice_store::{ProvedLeaf, Remnant, StoreError};
use serde::{Deserialize, de::IgnoredAny};

/// How an upstream's tree follows the verdicts that it lacks. Nothing of it is checked.
pub struct Leap {
    pub tie: Tie,
    /// The whole tree, if the upstream has none of its later verdicts either.
    pub tree: Option<Frontier>,
}

pub enum Tie {
    /// The follower has no verdict.
    Needless,
    /// The hash of its last verdict, proved in the upstream's tree.
    Leaf(ProvedLeaf),
    /// No one has that proof.
    Lost,
}

/// The upstream has refused `query`. The stretch's page, if it has one, may begin anywhere.
pub async fn leap(
    follower: &Follower,
    upstream: &Upstream,
    query: StretchQuery,
) -> Option<(Stretch, Leap)> {
    let mut from = query.from;
    let (stretch, tip) = loop {
        let until = from + StretchQuery::SEARCHED_VERDICTS;
        let search = StretchQuery { from, until: Some(until), ..query };
        let stretch = upstream.stretch(search).await.ok()?;
        let tip = *stretch.tip()?;
        if stretch.page.is_some() || tip.verdict_count <= until {
            break (stretch, tip);
        }
        from = until;
    };
    let tree = match stretch.page {
        Some(_) => None,
        None => upstream.part(Part::Peaks, 0..0, tip.verdict_count).await.ok().flatten(),
    };
    let tie = match query.from.checked_sub(1) {
        Some(last) => seek_tie(follower, last, &tip).await?,
        None => Tie::Needless,
    };
    Some((stretch, Leap { tie, tree }))
}

/// As for a validator, it is lost only once two-thirds say so. Else one liar could hide a fork.
async fn seek_tie(follower: &Follower, last: u64, tip: &Header) -> Option<Tie> {
    let Header { verdict_count: size, verdict_root: root, .. } = *tip;
    let upstreams = follower.upstreams.iter();
    let asked = upstreams.map(|it| it.part::<ProvedLeaf>(Part::Leaf, last..last + 1, size));
    let (mut answers, mut lacking) = (FuturesUnordered::from_iter(asked), 0);
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(Some(leaf)) if leaf.check(last, size, root).is_some() => {
                return Some(Tie::Leaf(leaf));
            }
            Ok(None) => lacking += 1,
            _ => {}
        }
    }
    let is_lost = 3 * lacking >= 2 * follower.upstreams.len();
    (is_lost && !is_fork_known(follower).await).then_some(Tie::Lost)
}

async fn is_fork_known(follower: &Follower) -> bool {
    #[derive(Deserialize)]
    struct Status {
        fork: Option<IgnoredAny>,
    }
    let statuses = follower.upstreams.iter().map(|it| json::<Status>(it.get("/v1/status")));
    let is_reported = join_all(statuses).await.into_iter().flatten().any(|it| it.fork.is_some());
    is_reported || follower.held().fork.is_some()
}

/// Asks for the next verdicts from `from` on that the follower lacks. Returns where to go on, or `None`
/// at the end.
pub async fn fill(follower: &Follower, from: u64) -> Result<Option<u64>, StoreError> {
    let archive = follower.archive.clone();
    let Some(lack) = blocking(move || archive.lacking_from(from)).await else { return Ok(None) };
    let asked = follower.upstreams.iter().filter(|_| !lack.sequences.is_empty());
    let asked =
        asked.map(|it| it.part::<Remnant>(Part::Remnant, lack.sequences.clone(), lack.tree_size));
    let mut answers = FuturesUnordered::from_iter(asked);
    while let Some(answer) = answers.next().await {
        let Ok(Some(remnant)) = answer else { continue };
        let may_vouch = remnant.voucher.is_some() && !is_fork_known(follower).await;
        let (archive, held, lack) = (follower.archive.clone(), follower.held(), lack.clone());
        let is_final = move |it: &_| may_vouch && held.succession.is_final(it);
        if blocking(move || archive.salvage(remnant, &lack, is_final)).await? {
            return Ok(Some(from));
        }
    }
    Ok(Some(lack.sequences.end))
}
