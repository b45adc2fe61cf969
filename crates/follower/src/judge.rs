//! What an upstream's answer proves, beside what the follower holds. Nothing is written here.

use crate::{
    certified::Certified,
    gaps::{Leap, Tie},
    vault::Held,
};
use lattice_api::following::Stretch;
use lattice_protocol::{
    Committee, Digest, Handover, Header, ProofError, Verdict,
    merkle::{Frontier, Subtree},
};
use lattice_store::{Archive, ProvedPage, StoreError};

/// What follows the history that is held, all of it checked.
pub struct Addition {
    pub handovers: Vec<Handover>,
    /// It comes before the verdicts.
    pub gap: Option<Gap>,
    pub verdicts: Vec<Verdict>,
    /// Its tree begins with the archive's verdicts and these, or is a start of the archive's. Past lost
    /// hashes, nothing shows otherwise.
    pub tip: Certified,
}

/// Verdicts that are passed over.
pub struct Gap {
    /// Those that lead from the archive's verdicts to later roots. `None` if they are lost.
    pub hashes: Option<Vec<(Subtree, Digest)>>,
    pub end: Frontier,
}

/// The first verdict that was asked for. Other upstreams may have supplied more since.
pub enum Start {
    At(u64),
    /// The upstream lacks that one.
    Past(u64, Leap),
}

pub enum Objection {
    /// It is of an era that has ended, or ends among verdicts that were passed over. It conflicts with
    /// nothing that is held.
    Outdated,
    /// Another upstream has supplied more meanwhile.
    Overtaken,
    /// No honest node would send it.
    False(&'static str),
    /// A certificate is false, unless other handovers than the follower's lead to it.
    Unsigned(ProofError),
    /// A quorum has signed this, and it conflicts with what is held.
    Rival(Box<Certified>),
    /// The same, if it is true. That is slow to check, since its era has ended.
    Suspect(Box<Certified>),
    /// The follower could not read what it must compare the answer with.
    Store(StoreError),
}

impl From<StoreError> for Objection {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Missing => Self::Outdated,
            other => Self::Store(other),
        }
    }
}

pub fn judge(
    held: &Held,
    archive: &Archive,
    start: Start,
    stretch: Stretch,
) -> Result<Addition, Objection> {
    let Stretch { mut handovers, finality, page, .. } = stretch;
    let tip = finality.map(Certified::Final).or(handovers.last().cloned().map(Certified::Ending));
    let tip = tip.ok_or(Objection::False("it has sent no certificate"))?;
    let conflict = |with: &Certified| Err(Objection::Rival(with.clone().into()));
    let mut committee = held.succession.current().clone();
    if let Some(ending) = held.succession.handovers(tip.era()..tip.era() + 1).next() {
        let fits = !tip.conflicts_with(&Certified::Ending(ending?))
            && fits_archive(archive, tip.header())?;
        return Err(if fits { Objection::Outdated } else { Objection::Suspect(tip.into()) });
    }

    handovers.retain(|handover| handover.era() >= committee.era());
    let anchors = &committee.genesis().anchors;
    if handovers.iter().any(|handover| anchors.iter().any(|it| it.rules_out(handover))) {
        return Err(Objection::False("its handovers do not lead to the genesis file's anchor"));
    }
    if !handovers.is_empty() {
        Committee::follow_true(&mut committee, &handovers).map_err(Objection::Unsigned)?;
    }
    let is_checked = match &tip {
        Certified::Ending(ending) => handovers.last() == Some(ending),
        Certified::Final(_) => handovers.is_empty() && held.newest.as_ref() == Some(&tip),
    };
    if !is_checked {
        tip.verify(&committee).map_err(Objection::Unsigned)?;
    }
    for each in handovers.iter().cloned().map(Certified::Ending).chain([tip.clone()]) {
        if held.newest.as_ref().is_some_and(|newest| newest.conflicts_with(&each)) {
            return conflict(&each);
        }
    }
    let (ours, header) = (archive.frontier(), tip.header());
    let news = match start {
        _ if header.verdict_count <= ours.size() => {
            fits_archive(archive, header)?.then(<_>::default)
        }
        Start::At(from) => new_verdicts(ours, header, from, page)?.map(|it| (None, it)),
        Start::Past(from, _) if from < ours.size() => return Err(Objection::Overtaken),
        Start::Past(_, leap) => past_a_gap(archive, header, leap, page)?,
    };
    match news {
        Some((gap, verdicts)) => Ok(Addition { handovers, gap, verdicts, tip }),
        None => conflict(&tip),
    }
}

/// False if the archive has as many verdicts as the header, and they are others.
pub fn fits_archive(archive: &Archive, header: &Header) -> Result<bool, StoreError> {
    let count = header.verdict_count;
    Ok(count > archive.len() || archive.frontier_at(count)?.root() == header.verdict_root)
}

/// Those of the page that follow `ours`. `None` if the header's tree begins with other verdicts.
fn new_verdicts(
    ours: Frontier,
    header: &Header,
    from: u64,
    page: Option<ProvedPage>,
) -> Result<Option<Vec<Verdict>>, Objection> {
    let Header { verdict_count, verdict_root, .. } = *header;
    let page = page.ok_or(Objection::False("it withholds the verdicts under its certificate"))?;
    // Such a page does not show whether the tree has the follower's latest verdicts.
    if !page.verdicts.is_empty() && from + (page.verdicts.len() as u64) < ours.size() {
        return Err(Objection::Overtaken);
    }
    let page = page.check(from..verdict_count, verdict_count, verdict_root);
    let mut page =
        page.ok_or(Objection::False("its verdicts are not the next under its certificate"))?;
    let known = page.verdicts.drain(..(ours.size() - from) as usize);
    known.for_each(|verdict| page.before.push(verdict.leaf(), |_, _| {}));
    if !page.verdicts.iter().zip(ours.size()..).all(|(verdict, place)| verdict.sequence == place) {
        return Err(Objection::False("its certificate covers verdicts that are misnumbered"));
    }
    Ok((page.before == ours).then_some(page.verdicts))
}

type News = (Option<Gap>, Vec<Verdict>);

/// `None` if the header's tree begins with other verdicts than the archive's.
fn past_a_gap(
    archive: &Archive,
    header: &Header,
    Leap { tie, tree }: Leap,
    page: Option<ProvedPage>,
) -> Result<Option<News>, Objection> {
    let (ours, Header { verdict_count: size, verdict_root: root, .. }) =
        (archive.frontier(), *header);
    let unproved = || Objection::False("its verdicts are not under its certificate");
    let hashes = match tie {
        Tie::Needless => Some(Vec::new()),
        Tie::Lost => None,
        Tie::Leaf(tie) => {
            let (mut theirs, onward) =
                tie.check(ours.size() - 1, size, root).ok_or_else(unproved)?;
            theirs.push(tie.leaf, |_, _| {});
            if theirs != ours {
                return Ok(None);
            }
            Some(onward)
        }
    };
    let (end, verdicts) = match (page, tree) {
        (Some(page), _) => {
            let start = page.verdicts.first().map_or(0, |it| it.sequence).clamp(ours.size(), size);
            let end = page.clone().check(start..size, size, root).ok_or_else(unproved)?.before;
            (end.clone(), new_verdicts(end, header, start, Some(page))?)
        }
        (None, Some(tree)) if tree.is(size, root) => (tree, Some(Vec::new())),
        (None, Some(_)) => return Err(unproved()),
        (None, None) => return Ok(Some(News::default())),
    };
    let verdicts = verdicts.filter(|_| !archive.contradicts(&end));
    Ok(verdicts.map(|it| ((end.size() > ours.size()).then_some(Gap { hashes, end }), it)))
}
