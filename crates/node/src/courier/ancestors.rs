//! A witness for nodes whose disks have gone back to before the network was continued, genesis file and
//! all (`docs/recovery.md`, rule A6).
//!
//! They can read nothing that is sealed or signed under the new id. But the anchor was signed under
//! theirs, and exposes those who have forgotten it.
//!
//! - **A6** A snapshot may bring back an earlier genesis file. Nodes and followers show such a node
//!   the anchor that ended its history, under that history's id. A node whose log stands still also
//!   calls under it.

use super::{
    Courier,
    letter::{Call, Content, Letter, Post, SEAL_VERSION, Sender},
};
use crate::node::finalization_of;
use lattice_link::Socket;
use lattice_ordering::{Ballot, CertifiedBallot};
use lattice_protocol::{Anchor, Certificate, Header, Notarized, VoteKind, era_of};
use std::net::SocketAddr;
use tokio::time::Instant;

/// A call from a later era makes its recipient call back, with the caller's token.
const LATER_ERA: u64 = u64::MAX;

impl Courier {
    /// Those of each earlier history in each release that has a hold, with the place of the anchor that
    /// ended it.
    fn ancestral_posts(&self) -> impl Iterator<Item = (Post<'_>, usize)> {
        let genesis = self.succession().first();
        genesis.histories().iter().zip(0..genesis.genesis().anchors.len()).flat_map(
            |(history, at)| {
                [self.post(), self.released_post()].map(|post| (Post { history, ..post }, at))
            },
        )
    }

    /// It may not know where this node is now.
    pub(super) fn call_in_earlier_histories(&self, to: Sender, socket: &mut dyn Socket) {
        if self.shows_a_lock() {
            self.ancestral_posts().for_each(|(post, _)| invite(&post, to, socket));
        }
    }

    /// Takes any bytes.
    pub(super) fn answer_earlier_history(
        &mut self,
        (datagram, source): (&[u8], SocketAddr),
        now: Instant,
        socket: &mut dyn Socket,
    ) -> Option<()> {
        let Letter { era, content, .. } = Letter::unchecked(datagram)?;
        if era == LATER_ERA || !matches!(content, Content::Call(Call { is_passed_on: false, .. })) {
            return None;
        }
        let open = |(nth, (post, _)): (_, (Post, _))| Some((nth, post.open(datagram, source)?.0));
        let (nth, caller) = self.ancestral_posts().enumerate().find_map(open)?;
        if caller.is_proven {
            self.budget.allows(caller.peer, now).then(|| self.budget.spend(caller.peer, 3))?;
        }
        let (post, anchor) = self.ancestral_posts().nth(nth)?;
        if !caller.is_proven {
            invite(&post, caller, socket);
            return Some(());
        }
        for lock in self.kept_of_era(&self.succession().first().genesis().anchors[anchor], era) {
            let letter = post.write(caller, era, Content::Lock(Box::new(lock.into())));
            post.deliver(caller.peer, &letter, socket);
        }
        let shown = self.continuation_after(anchor).filter(|_| post.version == SEAL_VERSION)?;
        post.send_if_it_fits(caller, era, Content::Continued(Box::new(shown)), socket);
        Some(())
    }

    /// The last certificates of `era` that the anchor keeps.
    fn kept_of_era(&self, anchor: &Anchor, era: u64) -> Vec<CertifiedBallot> {
        if era < era_of(anchor.view) {
            let ending = self.succession().handovers(era..era + 1).flatten();
            return ending.map(|it| finalization_of(&it)).collect();
        }
        let (Anchor { header, notarized, .. }, finalized) = (anchor, finalization_at(anchor));
        let notarized =
            notarized.iter().filter(|it| it.header.verdict_count > header.verdict_count);
        // It comes last, since it fails its check if its kind is not known.
        let is_last = self.succession().first().genesis().anchors.last() == Some(anchor);
        let kind =
            if is_last && self.ends_in_a_draft() { VoteKind::Draft } else { VoteKind::Notarize };
        let notarized = notarized.map(|it| certified_as(kind, it));
        [finalized]
            .into_iter()
            .chain(notarized)
            .filter(|it| era_of(it.ballot.view) == era)
            .collect()
    }

    /// An anchor does not say so. Its keys are the present ones until the new history has begun, and from
    /// then on that is proof enough.
    fn ends_in_a_draft(&self) -> bool {
        let (genesis, committee) = (self.succession().first(), self.succession().current());
        *self.ends_in_a_draft.get_or_init(|| {
            let last = genesis.genesis().anchors.last().and_then(|it| it.notarized.as_ref());
            let draft = last.map(|it| certified_as(VoteKind::Draft, it));
            draft.zip(genesis.histories().iter().nth_back(1)).is_some_and(|(it, history)| {
                committee.verify_certificate(&it.ballot.message(history), &it.certificate)
            })
        })
    }
}

fn certified_as(kind: VoteKind, it: &Notarized) -> CertifiedBallot {
    certified(kind, &it.header, [it.view, it.parent_view], &it.certificate)
}

fn invite(post: &Post, to: Sender, socket: &mut dyn Socket) {
    post.deliver(to.peer, &post.write(to, LATER_ERA, Content::Call(Call::default())), socket);
}

pub(super) fn finalization_at(anchor: &Anchor) -> CertifiedBallot {
    let Anchor { header, view, parent_view, certificate, .. } = anchor;
    certified(VoteKind::Finalize, header, [*view, *parent_view], certificate)
}

fn certified(
    kind: VoteKind,
    header: &Header,
    [view, parent_view]: [u64; 2],
    certificate: &Certificate,
) -> CertifiedBallot {
    let ballot = Ballot { kind, view, ..Ballot::notarize(header, parent_view) };
    CertifiedBallot { ballot, certificate: certificate.clone() }
}
