//! Asking peers how far the log has got, for clients that need the last word.

use super::Node;
use crate::Message;
use lattice_ordering::Message::Ask;
use lattice_protocol::ValidatorId;
use tokio::time::Instant;

impl Node {
    pub(super) fn inquire(&mut self, now: Instant) {
        if !self.clients.handle.is_horizon_awaited() {
            return self.clients.inquiry.abandon();
        }
        let (committee, progress) = (&self.seat.committee, self.replica.progress());
        if let Some((nonce, peers)) = self.clients.inquiry.ask(committee, progress.notarized, now) {
            self.network.send(peers, Message::Ordering(Ask { nonce, progress, withdraws: false }));
        }
        self.conclude_inquiry();
    }

    /// The replica has just taken the certificates of the answer that claims `notarized`.
    pub(super) fn on_claim(&mut self, from: ValidatorId, notarized: u64) {
        self.clients.inquiry.note_answer(from, notarized.min(self.replica.progress().notarized));
        self.conclude_inquiry();
    }

    fn conclude_inquiry(&mut self) {
        if let Some(horizon) = self.clients.inquiry.conclude(&self.seat.committee) {
            self.clients.handle.show_horizon(horizon);
        }
    }
}
