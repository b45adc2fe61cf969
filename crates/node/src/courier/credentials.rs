//! Lets a witness at an unknown address show whose it is, while a flood has used up the strangers' checks
//! (`docs/recovery.md`, rule T4).
//!
//! The proof is a hash under the two seats' link keys, so a forgery costs no more to refuse than a letter
//! does to open. It is bound to the token of the witness's address, and so is of no use from any other.

use super::{
    Courier, Token,
    forgers::Forgers,
    letter::{Content, Sender},
};
use crate::peer::Peer;
use lattice_link::Socket;
use lattice_protocol::{Digest, HexBytes, Secret, ValidatorId};
use std::collections::BTreeMap;
use tokio::time::Instant;

#[derive(Default)]
pub struct Credentials {
    secret: Option<Secret>,
    /// Each seat's link key, and what `secret` shares with that. Working it out takes far longer than a hash.
    shared: BTreeMap<ValidatorId, (HexBytes<32>, [u8; 32])>,
}

impl Courier {
    /// That of the node's seat.
    pub fn hold_key(&mut self, secret: Secret) {
        self.credentials = Credentials { secret: Some(secret), ..<_>::default() };
    }

    /// `from` has brought testimony, and names `seat` as its own.
    pub(super) fn ask_for_credential_if_crowded(
        &self,
        (from, seat): (Sender, ValidatorId),
        now: Instant,
        socket: &mut dyn Socket,
    ) {
        let may_be_a_witness = from.is_proven && self.seats().contains(seat) && self.heeds_locks();
        let is_crowded_out = |forgers: &&Forgers| {
            forgers.is_crowded_out(from.peer, now)
                || (!self.queue.is_empty() && forgers.is_a_stranger(from.peer))
        };
        if may_be_a_witness && self.all_forgers().iter().any(is_crowded_out) {
            self.post().send(from, Content::CredentialWanted, socket);
        }
    }

    pub(super) fn all_forgers(&self) -> [&Forgers; 3] {
        [&self.intake.forgers, &self.locks.unreadable, &self.successors.unreadable]
    }

    /// Only an asker at a seat's own address gets one.
    pub(super) fn show_credential(&mut self, to: Sender, socket: &mut dyn Socket) {
        let seat = to.peer.seat().filter(|_| to.is_proven);
        if let Some(tag) = seat.zip(self.me).and_then(|(seat, me)| self.tag(seat, me, to.token)) {
            self.post().send(to, Content::Credential(tag), socket);
        }
    }

    pub(super) fn take_credential(&mut self, (from, seat): (Sender, ValidatorId), tag: Digest) {
        let Peer::At(address) = from.peer else { return };
        if from.is_proven && self.tag(seat, seat, self.token_given_to(from.peer)) == Some(tag) {
            let all = [
                &mut self.intake.forgers,
                &mut self.locks.unreadable,
                &mut self.successors.unreadable,
            ];
            all.into_iter().for_each(|forgers| forgers.charge_to(seat, address));
        }
    }

    fn tag(&mut self, peer: ValidatorId, witness: ValidatorId, token: Token) -> Option<Digest> {
        let key = self.intake.known().current().member(peer)?.identity.link_key;
        let Credentials { secret, shared } = &mut self.credentials;
        if shared.get(&peer).is_none_or(|(known, _)| *known != key) {
            shared.insert(peer, (key, secret.as_ref()?.shared_with(&key)));
        }
        Some(Digest::of(&[b"lattice-credential", &shared[&peer].1, &witness.to_be_bytes(), &token]))
    }
}
