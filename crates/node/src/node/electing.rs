//! Giving an elected set the history, and holding the era's end back until it has that (`docs/changes.md`, rule G14).

use super::Node;
use crate::{
    Item, Message, NodeError,
    catch_up::Uploads,
    chain::State,
    reception::{Answer, Keepers, Note, Reminder, Request, Stored, stays_after},
    timers::{LACK_TOLD_AFTER, WELCOMES_AWAITED_FOR},
};
use lattice_protocol::{Digest, Signed, ValidatorId};
use std::sync::Arc;
use tokio::time::Instant;

pub struct Electing {
    /// Secret, and new with each run.
    salt: [u8; 32],
    /// Apart from the validators', so that a leaver cannot use up its newcomer's share.
    uploads: Uploads,
    keepers: Keepers,
    reminder: Reminder,
    /// Since when only newcomers' welcomes have kept this node from its finalize vote.
    stored_since: Option<Instant>,
}

impl Electing {
    pub fn new(salt: [u8; 32], now: Instant) -> Self {
        let (keepers, reminder, stored_since) = <_>::default();
        Self { salt, uploads: Uploads::new(now), keepers, reminder, stored_since }
    }
}

impl Node {
    /// The newest notarized batch, if it would hand the network over to an elected set.
    fn awaiting_the_elected(&self) -> Option<Arc<State>> {
        let state = self.chain.state(&self.replica.notarization()?.ballot.header)?;
        (state.ledger.ends_in_an_election() && self.ends_era(state)).then(|| state.clone())
    }

    /// A newcomer that gets its seat without a welcome is in doubt, and the new set may need it intact. But
    /// too few may be able to welcome it, so that is awaited only for a while.
    pub(super) fn may_finalize(&self) -> bool {
        let Electing { keepers, stored_since, .. } = &self.electing;
        let has_waited = stored_since.is_some_and(|it| it.elapsed() >= WELCOMES_AWAITED_FOR);
        self.awaiting_the_elected().is_none_or(|last| {
            keepers.are_a_welcomed_quorum(&last) || (has_waited && keepers.are_a_quorum(&last))
        })
    }

    /// A welcome is this node's word that the key has had no seat yet. The ledger after an election's last
    /// batch cannot tell. But if `f + 1` have not voted to finalize that batch, the seat is still to come.
    pub(super) fn may_welcome(&self) -> bool {
        let tip = self.chain.tip();
        match tip.ledger.ends_in_an_election() {
            true => {
                self.chain.settled().digest != tip.digest
                    && self.ends_era(tip)
                    && self.replica.has_never_finalized(tip.digest)
            }
            false => self.standing().is_ready,
        }
    }

    pub(super) fn tend_election(&mut self, now: Instant) -> Result<(), NodeError> {
        self.electing.uploads.prune(now);
        let awaited = self.awaiting_the_elected();
        // No one is welcomed during a hold.
        let is_stored = self.replica.covering_view().is_some()
            && awaited.as_ref().is_some_and(|last| self.electing.keepers.are_a_quorum(last));
        self.electing.stored_since = is_stored.then(|| self.electing.stored_since.unwrap_or(now));
        self.show_the_silent(awaited.as_deref(), now);
        let is_due = |last: &Arc<State>| self.electing.reminder.take_due(last.digest, now);
        let Some(last) = awaited.filter(is_due) else { return Ok(()) };
        let voters = self.seat.committee.seats();
        if let Some((to, words)) = self.electing.keepers.next_relay(&last, (self.seat.me, voters)) {
            self.network.send(vec![to], Message::Relayed(words));
        }
        if stays_after(&last, self.seat.me) {
            if self.storage.has_unsynced() {
                self.storage.sync()?;
            }
            let voters = self.seat.committee.seats().ids().collect();
            self.network.send(voters, Message::Stored(last.digest));
        }
        Ok(())
    }

    fn show_the_silent(&mut self, awaited: Option<&State>, now: Instant) {
        let has_lasted = self.clients.standstill.final_age(now) >= LACK_TOLD_AFTER;
        let awaited = awaited.filter(|_| has_lasted);
        let silent = awaited.and_then(|last| self.electing.keepers.name_the_silent(last));
        let shown = &mut self.clients.shown.awaited_elected;
        if let Some(silent) = silent.as_ref().filter(|_| shown.is_none()) {
            tracing::warn!("{silent}");
        }
        *shown = silent;
    }

    pub(super) fn on_stored(&mut self, from: ValidatorId, batch: Digest) {
        self.electing.keepers.note_seated(from, batch);
        self.may_advance |= self.awaiting_the_elected().is_some() && self.may_finalize();
    }

    /// It need not be ready. After a restart, it becomes so only by a finalization that may wait for them.
    pub(super) fn on_candidates_note(&mut self, note: Note, now: Instant) {
        match note {
            Note::Request(request) => self.answer_candidate(request, now),
            Note::Stored(stored) => self.on_newcomers_words(vec![stored]),
            _ => {}
        }
    }

    pub(super) fn on_newcomers_words(&mut self, words: Vec<Signed<Stored>>) {
        if let Some(last) = self.awaiting_the_elected() {
            self.electing.keepers.note_newcomers(words, &last, self.seat.committee.id());
            self.may_advance |= self.may_finalize();
        }
    }

    /// Only at the address that a quorum has approved. Until a request shows the token that was sent
    /// there, anyone may have made it, and it draws no more bytes than it has.
    fn answer_candidate(&mut self, Request { key, nonce, token, fetch }: Request, now: Instant) {
        let tip = self.chain.tip().clone();
        let Some((seat, address)) = tip.ledger.elected(&key) else { return };
        let own_token = Digest::of(&[&self.electing.salt, &key.0, address.as_bytes()]);
        let answers = match fetch {
            _ if token != own_token => vec![Answer::Token(own_token)],
            None => {
                let finalization = self.replica.finalization().cloned();
                vec![Answer::Certificates(
                    [finalization, self.replica.notarization().cloned()].into(),
                )]
            }
            Some(fetch) => {
                let encode = |item: &Item| item.encode(&self.chain, &self.archive);
                let pieces = self.electing.uploads.answer(seat.into(), fetch, encode, now);
                pieces.into_iter().map(Answer::Fetched).collect()
            }
        };
        for answer in answers {
            let note = Note::Answer { from: self.seat.me, nonce, answer };
            self.network.send_note(seat, address, &note);
        }
    }
}
