//! Giving the history away as a leaver, and taking it from leavers.

use super::Node;
use crate::{
    NodeError,
    courier::Sender,
    keeping::time_to_keep,
    leavers::{Confirmation, Departure, Extent, Word},
};
use tokio::time::Instant;

impl Node {
    pub(super) fn on_word(
        &mut self,
        from: Sender,
        word: Word,
        now: Instant,
    ) -> Result<(), NodeError> {
        let (is_dormant, network) = (self.dormancy().is_some(), self.seat.committee.id());
        match word {
            Word::Notice => self.network.tell(from, Word::Invitation),
            Word::Invitation | Word::Fetch(_) if !is_dormant => {}
            Word::Invitation if !from.is_proven => self.network.tell(from, Word::Notice),
            _ if !from.is_proven => {}
            Word::Invitation => {
                let offer = self.bequest.offer(from.token, &self.seat.secret, network);
                self.network.tell(from, Word::Offer(offer));
            }
            Word::Offer(offer) => {
                let token = self.network.courier.token_given_to(from.peer);
                if self.leavers.admit((from, token), &offer, &self.seat.committee, now) {
                    let (validator, extent) = (self.seat.me, offer.message.extent);
                    let confirmation =
                        Confirmation { validator, extent, is_held: self.holds(extent) };
                    self.network.tell(
                        from,
                        Word::Confirmation(self.seat.secret.sign(network, confirmation)),
                    );
                }
            }
            Word::Confirmation(confirmation) if is_dormant => {
                self.bequest.note(&confirmation, &self.seat.committee)
            }
            Word::Confirmation(_) => {}
            Word::Fetch(fetch) => {
                for answer in self.answer_fetch(from.peer, fetch, now) {
                    self.network.tell(from, Word::Fetched(answer));
                }
            }
            Word::Fetched(fetched) if from.peer.seat().is_none() => {
                self.on_fetched(from.peer, fetched, now)?;
            }
            Word::Fetched(_) => {}
            Word::Slip(slip) if is_dormant && from.peer.seat().is_some() => {
                let guest = self.network.guests.admit(from);
                self.network.dock.take_slip(guest, slip, now);
            }
            Word::Slip(slip) => {
                if let Some(guest) = self.network.guests.number_of(from.peer) {
                    self.network.dock.take_slip(guest, slip, now);
                }
            }
        }
        Ok(())
    }

    /// Whether a crash would leave this node every handover and every final verdict. The journal
    /// has those that the archive has yet to flush.
    pub(super) fn holds_all_history(&self) -> bool {
        self.standing().is_ready && self.archive.missing() == 0 && self.archive.damage().is_none()
    }

    fn holds(&self, Extent { era, verdicts, root, time_us, .. }: Extent) -> bool {
        self.holds_all_history()
            && (!self.chain.settled().ledger.may_keep_bytes()
                || self.clients.handle.arrears().spare(era, time_us))
            && era <= self.seat.committee.era()
            && verdicts <= self.archive.flushed_len()
            && self.archive.frontier_at(verdicts).is_ok_and(|tree| tree.root() == root)
    }

    /// Call it on every tick.
    pub(super) fn seek_leavers(&mut self, now: Instant) {
        self.catch_up.set_leavers(self.leavers.present(now));
        if self.catch_up.is_at_a_loss(now) {
            for (seat, address) in
                self.leavers.draw_old_addresses(self.network.courier.succession())
            {
                self.network.tell_at(seat, &address, Word::Invitation);
            }
        }
    }

    /// Call it on every tick of a dormant node.
    pub(super) fn offer_history(&mut self, now: Instant) {
        let (known, seat) = (self.network.courier.succession(), &self.seat);
        let reach = (&self.archive.frontier(), self.chain.settled().ledger.now_us());
        self.bequest.review(known, reach, (seat.me, seat.secret.signing_key()));
        let keeping = || time_to_keep(self.archive.blocks(), &self.chain.settled().ledger);
        let departure = self.bequest.departure(known.current(), keeping, now);
        let before = std::mem::replace(&mut self.clients.shown.departure, departure);
        let stage = |it: &Departure| (it.holders >= it.needed, it.is_safe());
        let is_news = |new: &Departure| before.is_none_or(|old| stage(&old) != stage(new));
        departure.filter(is_news).inspect(|departure| tracing::warn!("{departure}"));
        departure.inspect(|_| self.lane.worker.leave());
        if let Some(seat) = self.bequest.next_to_notify(seat.committee.seats(), now) {
            self.network.tell(Sender::unheard(seat), Word::Notice);
        }
    }
}
