//! Which release each validator runs, as a node that has yet to choose its own can learn it.
//!
//! The question is a call from an era that no node is in, which any node answers at its source. The
//! answer echoes a token that only its seat was given, so no one can answer for others.

use super::{
    Courier, Sender, Testimony,
    letter::{Call, Content, Letter, Post},
    released::NO_ERA,
};
use crate::{
    NodeError, node::finalization_of, peer::Peer, seat::show_stored_lock, stored_succession,
};
use lattice_link::Socket;
use lattice_ordering::CertifiedBallot;
use lattice_protocol::{Committee, Finality, Handover, PROTOCOL_VERSION, Secret, ValidatorId};
use lattice_store::{Disk, NO_SEAT, SigningDisk, StoredSuccession};
use std::{net::SocketAddr, sync::Arc};
use tokio::time::Instant;

/// What a seat's node runs. It travels as a call's `doublings`, which a running node leaves at zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stance {
    /// This release, for good.
    Upgraded = 0,
    /// Nothing yet, and it could run either release.
    Either = 1,
    /// Nothing yet, and it could run only this release.
    Waiting = 2,
    /// The previous release, by itself or as a child.
    Previous = 3,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CensusAnswer {
    pub seat: ValidatorId,
    pub stance: Stance,
    /// The latest that its own files know.
    pub era: u64,
}

/// It also learns later handovers from nodes of this release, and passes them on.
pub struct Census {
    courier: Courier,
    /// The node's signing record has no vote for a later view. `None` if it says nothing.
    voted: Option<u64>,
    has_first_record: bool,
    is_upgraded_without_folder: bool,
    /// A peer has shown a true draft of this release.
    has_heard_new_draft: bool,
}

/// Stands for a seat. Its token then needs neither the seat's era nor the answer's source.
fn alias_of(seat: ValidatorId) -> SocketAddr {
    ([0; 4], seat).into()
}

impl Census {
    /// It adds to the `handovers`. `seed` is random, and new for each census.
    pub fn new(
        genesis: &Arc<Committee>,
        handovers: Arc<dyn Disk>,
        seed: [u8; 32],
    ) -> Result<Self, NodeError> {
        let mut courier =
            Courier::new(None, stored_succession(genesis, handovers)?, seed, Instant::now());
        // A child hears other testimony itself, but cannot read these.
        courier.heed_drafts();
        Ok(Self {
            courier,
            voted: None,
            has_first_record: false,
            is_upgraded_without_folder: false,
            has_heard_new_draft: false,
        })
    }

    pub fn succession(&self) -> &StoredSuccession {
        self.courier.succession()
    }

    /// Takes what a client has proved, and shows it to callers of either release.
    pub fn hear(&mut self, handovers: Vec<Handover>, finality: Option<Finality>) {
        self.courier.hear(Testimony { handovers, finality });
    }

    /// The same for what the node's own files prove, since it may be the only one whose disk has not gone
    /// back. From now on it hears other witnesses too.
    pub fn testify(
        &mut self,
        folder: Arc<dyn Disk>,
        signing: Arc<dyn SigningDisk>,
        keys: impl FnOnce() -> Vec<Secret>,
    ) {
        let recalled = show_stored_lock(&mut self.courier, folder, &signing, keys);
        let begun_after = recalled.is_first.then(|| self.succession().first().anchored_view());
        self.voted = Some(recalled.voted).filter(|&it| it > 0).max(begun_after);
        self.has_first_record = recalled.is_first;
        self.is_upgraded_without_folder = recalled.is_upgraded_without_folder;
        self.courier.heed_locks(true);
    }

    /// Whether the node's signing record is as `init` has left it.
    pub fn has_first_record(&self) -> bool {
        self.has_first_record
    }

    /// Whether this release has used the node's signing record, with a folder that is gone.
    pub fn is_upgraded_without_folder(&self) -> bool {
        self.is_upgraded_without_folder
    }

    fn has_heard(&self, is_such: impl Fn(&CertifiedBallot) -> bool) -> bool {
        let ending = self.succession().last().map(finalization_of);
        self.courier.heard().chain(&ending).any(is_such)
    }

    /// Whether it has been shown a quorum's draft under this release. No node of the previous one can
    /// read that, so none would stop for it.
    pub fn has_heard_new_draft(&self) -> bool {
        self.has_heard_new_draft
    }

    /// Whether it has been shown that the network was continued. The previous release cannot read that
    /// either.
    pub fn is_history_given_up(&self) -> bool {
        self.courier.is_history_given_up()
    }

    /// Whether a quorum has signed under this release since the node's files were written.
    pub fn shows_a_missed_upgrade(&self) -> bool {
        let own = self.courier.own_ballot();
        own.is_none_or(|it| it.protocol < PROTOCOL_VERSION)
            && self.courier.heeds_locks()
            && (self.has_heard_new_draft
                || self.has_heard(|it| it.ballot.protocol >= PROTOCOL_VERSION))
    }

    /// Whether it has been shown a vote of that seat's which the node's signing record lacks.
    pub fn shows_a_forgotten_vote(&self, me: ValidatorId) -> bool {
        self.voted.is_some_and(|voted| {
            self.has_heard(|it| it.ballot.view > voted && it.certificate.signers.contains(me))
        })
    }

    /// Asks the next seat in turn.
    pub fn seek_handovers(&mut self, socket: &mut dyn Socket) -> Result<(), NodeError> {
        self.courier.settled(Instant::now())?;
        self.courier.call_the_silent(|_| true, true, Instant::now(), socket);
        Ok(())
    }

    /// One in this release's seal, and one in the previous release's.
    pub fn questions(&self, seat: ValidatorId) -> [Vec<u8>; 2] {
        let to = Sender { peer: Peer::At(alias_of(seat)), ..Sender::unheard(seat) };
        [self.courier.post(), self.courier.released_post()]
            .map(|post| post.write(to, NO_ERA, Content::Call(Call::default())))
    }

    /// Takes any bytes. Another node's question gets the `own` answer.
    pub fn receive(
        &mut self,
        (datagram, source): (&[u8], SocketAddr),
        own: CensusAnswer,
        socket: &mut dyn Socket,
    ) -> Option<CensusAnswer> {
        let post = Post { me: Some(own.seat), ..self.courier.post() };
        if let Some((asker, Letter { era: NO_ERA, content: Content::Call(_), .. })) =
            post.open(datagram, source)
        {
            let answer = Content::Call(Call { doublings: own.stance as u8, ..Call::default() });
            socket.reply(source, &post.write(asker, own.era, answer));
            return None;
        }
        self.courier.receive((datagram, source), Instant::now(), socket);
        let is_wanted = |it: &CertifiedBallot| {
            !self.has_heard_new_draft && it.ballot.protocol >= PROTOCOL_VERSION
        };
        self.has_heard_new_draft |= self.courier.take_draft(is_wanted, Instant::now()).is_some();
        let (answer, sender) = self.read_answer(datagram)?;
        // That node may know no address at which its own calls are heard.
        if answer.stance == Stance::Previous {
            let to = Sender { peer: Peer::At(source), ..sender };
            self.courier.send_released_locks(to, answer.era, socket);
        } else if answer.stance != Stance::Either && !self.courier.heeds_locks() {
            // A witness calls only the node's own port, which a child has.
            let to = Sender { peer: answer.seat.into(), ..sender };
            self.courier.post().send(to, Content::LockWanted, socket);
        }
        Some(answer)
    }

    fn read_answer(&self, datagram: &[u8]) -> Option<(CensusAnswer, Sender)> {
        let Letter { from, era, content: Content::Call(call), .. } = Letter::unchecked(datagram)?
        else {
            return None;
        };
        let as_answer_of = |seat| {
            let sender_under = |post: Post| {
                post.open(datagram, alias_of(seat)).map(|(it, _)| it).filter(|it| it.is_proven)
            };
            let (stance, sender) = if let Some(sender) = sender_under(self.courier.post()) {
                let stances = [Stance::Upgraded, Stance::Either, Stance::Waiting];
                (stances.into_iter().find(|&it| it as u8 == call.doublings)?, sender)
            } else {
                // A witness of this release uses the previous one's seal too, but names no era.
                (
                    Stance::Previous,
                    sender_under(self.courier.released_post()).filter(|_| era != NO_ERA)?,
                )
            };
            Some((CensusAnswer { seat, stance, era }, sender))
        };
        match from {
            // A new operator of this release cannot learn its seat from the previous one.
            NO_SEAT => self.courier.seats().ids().find_map(as_answer_of),
            seat => as_answer_of(seat),
        }
    }
}
