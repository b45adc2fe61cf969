//! Both sides of a [canvass](crate::canvass).

use super::Node;
use crate::{
    Message, NodeError,
    canvass::{Canvass, MOST_ANSWERS},
    chain::State,
    timers::CANVASSED_AHEAD_FROM,
};
use lattice_ledger::speaks_for;
use lattice_protocol::{BlockRef, Digest, Entry, ValidatorId};
use tokio::time::Instant;

impl Node {
    /// On slow heights the minute has no round trip to spare, so it passes while `state` is certified.
    pub(super) fn canvass_ahead(&mut self, state: &State, now: Instant) {
        if self.network.link.usual_round_trip() >= CANVASSED_AHEAD_FROM {
            self.begin_canvass(state.digest, state.ledger.soon_given_up().collect(), now);
        }
    }

    /// Whether the proposal that leads to `state` has heard the missing. `None` until that is known.
    pub(super) fn hears_the_missing(&mut self, state: &State, now: Instant) -> Option<bool> {
        let blocks = Vec::from_iter(state.effects.given_up());
        let is_repeat =
            self.overlay.notarization().is_some_and(|it| it.ballot.header == state.digest);
        let parent = self.chain.state(&state.header.parent).cloned();
        let Some(parent) = parent.filter(|_| !blocks.is_empty() && !is_repeat) else {
            return Some(true);
        };
        self.begin_canvass(parent.digest, blocks.clone(), now);
        let (canvass, committee) = (self.canvass.as_mut()?, &self.seat.committee);
        let is_left_out = |entry: &Entry| {
            speaks_for(entry, &blocks)
                && parent.ledger.wants(entry)
                && !state.entries.contains(entry)
        };
        let is_over = canvass.conclude(now);
        let found = canvass.find_left_out(is_left_out, |it| committee.verify_entry(it).is_ok());
        let Some(answer) = found else { return is_over.then_some(true) };
        let (view, validator) = (state.header.view, answer.validator());
        tracing::info!(view, validator, "a proposal would reject a block without an answer for it");
        // Its author may be a liar who shows it only to voters.
        self.author.outbox.add_from_peer(answer, parent.header.time_us);
        Some(false)
    }

    fn begin_canvass(&mut self, parent: Digest, blocks: Vec<BlockRef>, now: Instant) {
        let is_covered = self.canvass.as_ref().is_some_and(|it| it.covers(&parent, &blocks));
        if !blocks.is_empty() && !is_covered {
            let round_trip = self.network.link.usual_round_trip();
            self.canvass = Some(Canvass::new(parent, blocks, round_trip, now));
            self.ask_the_missing(now);
        }
    }

    pub(super) fn ask_the_missing(&mut self, now: Instant) {
        let due = self.canvass.as_mut().and_then(|canvass| canvass.take_due_ask(now));
        let Some((parent, blocks)) = due else { return };
        let Some(ledger) = self.chain.state(&parent).map(|state| &state.ledger) else { return };
        let open =
            Vec::from_iter(blocks.iter().filter_map(|it| ledger.open_block(it.shard, it.slot)));
        let is_missing = |&id: &_| open.iter().any(|open| !open.has_reported(id));
        let missing = ledger.seats().ids().filter(is_missing).collect();
        self.network.send(missing, Message::Canvass(blocks));
    }

    pub(super) fn on_canvass(
        &mut self,
        from: ValidatorId,
        blocks: &[BlockRef],
    ) -> Result<(), NodeError> {
        self.sign_outputs()?;
        let answers = self.author.outbox.own().filter(|entry| speaks_for(entry, blocks));
        let answers = Vec::from_iter(answers.copied().take(MOST_ANSWERS));
        if !answers.is_empty() {
            self.network.send(vec![from], Message::Unlogged(answers));
        }
        Ok(())
    }

    pub(super) fn on_unlogged(&mut self, from: ValidatorId, answers: Vec<Entry>) {
        if let Some(canvass) = &mut self.canvass {
            canvass.note_answers(from, answers);
        }
    }
}
