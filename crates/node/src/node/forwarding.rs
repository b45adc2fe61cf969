//! What was meant for this node as a leader, and came after its term.
//!
//! A peer whose round trip is longer than a term reaches every leader too late. So each passes on
//! what it gets, for a while. It checks that first, since the next leader would shun it for a forgery.

use super::Node;
use crate::{
    Message,
    author::in_brief,
    petitions,
    timers::{FAR_BY, FORWARDED_AFTER, FORWARDED_UNTIL},
};
use lattice_protocol::{Entry, MAX_SHEET_LINES, ValidatorId};
use std::time::Duration;
use tokio::time::Instant;

/// Of one message. A far peer sends the rest again.
const MOST_FORWARDED: usize = 128;
/// What checking costs, in pieces of a [`crate::budget::Budget`].
const SIGNATURE_COST: usize = 16;
const CHANGE_COST: usize = 1000;
const LINES_A_PIECE: usize = 4;

impl Node {
    pub(super) fn note_leading(&mut self, now: Instant) {
        if self.leads_soon() {
            self.leading.led_at = Some(now);
        }
    }

    /// Whether an offer from this peer misses this node's last proposal.
    pub(super) fn comes_too_late(&self, from: ValidatorId) -> bool {
        !self.leads_soon() || (self.replica.has_led() && self.is_far(from))
    }

    /// A nearer peer will reach the next leader in time by itself.
    fn is_far(&self, peer: ValidatorId) -> bool {
        let link = &self.network.link;
        peer != self.seat.me && link.round_trip(peer) >= link.usual_round_trip() + FAR_BY
    }

    pub(super) fn forward(&mut self, from: ValidatorId, offer: Message, now: Instant) {
        let after = if self.is_far(from) { Duration::ZERO } else { FORWARDED_AFTER };
        let is_due = |led_at| (after..FORWARDED_UNTIL).contains(&(now - led_at));
        let leader = self.replica.leader(self.replica.next_proposal());
        if let Some(leader) = leader.filter(|&leader| leader != from && from != self.seat.me)
            && self.leading.led_at.is_some_and(is_due)
            && self.leading.forwarding.allows(from, now)
            && let Some(offer) = self.worth_forwarding(from, offer, now)
        {
            self.network.send(vec![leader], offer);
        }
    }

    fn worth_forwarding(
        &mut self,
        from: ValidatorId,
        mut offer: Message,
        now: Instant,
    ) -> Option<Message> {
        let (ledger, committee) = (&self.chain.tip().ledger, &self.seat.committee);
        let (count, changes, is_signed) = match &mut offer {
            Message::Entries(entries) => {
                entries.retain(|entry| ledger.may_want(entry));
                entries.truncate(MOST_FORWARDED);
                (entries.len(), 0, committee.verify_entries(entries))
            }
            Message::Sheet(brief) if brief.lines.len() <= MAX_SHEET_LINES => {
                self.leading.forwarding.spend(from, brief.lines.len() / LINES_A_PIECE);
                let mut sheet = brief.in_full(|shard, slot| ledger.block_at(shard, slot))?;
                let first_wanted = sheet.message.entries().position(|it| ledger.wants(&it))?;
                sheet.message.drop_front(first_wanted);
                *brief = in_brief(&sheet, brief.serial, ledger);
                (1, 0, committee.verify_statement(brief.validator, &sheet).is_ok())
            }
            Message::Waiting(blocks) => {
                blocks.retain(|&(block, _)| ledger.admissibility(&Entry::Block(block)).may_count());
                blocks.truncate(MOST_FORWARDED);
                let entries = Vec::from_iter(blocks.iter().map(|&(block, _)| Entry::Block(block)));
                (blocks.len(), 0, committee.verify_entries(&entries))
            }
            Message::Petitions(all) if petitions::fit_a_batch(all) => {
                all.retain(|petition| ledger.wants_petition(petition) == Ok(true));
                let changes = all.iter().map(|petition| petition.changes().len()).sum();
                (all.len(), changes, all.iter().all(|it| petitions::check(committee, it).is_ok()))
            }
            _ => return None,
        };
        self.leading.forwarding.spend(from, SIGNATURE_COST * count + CHANGE_COST * changes);
        if !is_signed {
            self.network.shun(from, "forged an entry", now);
        }
        (is_signed && count > 0).then_some(offer)
    }
}
