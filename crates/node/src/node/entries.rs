//! Entries on their way to the log: from the lane, from clients, and from peers to a leader.

use super::Node;
use crate::{Message, NodeError, handle::Submission, record::Record};
use lattice_execution::Output;
use lattice_ordering::TERM_VIEWS;
use lattice_protocol::{Digest, Entry, Hello, Pass, Report, ValidatorId};
use std::time::Duration;
use tokio::time::Instant;

/// How often the outbox is looked at while nothing changes, for the sake of retries.
const TENDED_AT_LEAST_EVERY: Duration = Duration::from_millis(350);
/// How long the lane gets to say a hello that is due. Its probe is fresher than the last one.
const HELLO_PATIENCE: Duration = Duration::from_secs(5);

/// All that decides what becomes of the outbox's entries, but for time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Situation {
    settled: Digest,
    tip: Digest,
    next_proposal: u64,
    leader: Option<ValidatorId>,
    pending: usize,
}

impl Node {
    /// The lane works from the newest executed batch. Waiting for it to be final would cost every
    /// step of a block's life two more rounds of votes, and a report is true on any branch.
    pub(super) fn show_lane(&mut self) {
        let tip = self.chain.tip();
        if tip.digest != self.shown && self.is_ready() {
            self.shown = tip.digest;
            self.worker.observe(&tip.ledger, &tip.planner);
        }
    }

    pub(super) fn on_output(&mut self, first: Output) -> Result<(), NodeError> {
        let (mut next, now_us) = (Some(first), self.chain.tip().header.time_us);
        while let Some(output) = next {
            if let Output::Hello { probe_ns } = output {
                self.last_probe_ns = Some(probe_ns);
            }
            if let Some(entry) = self.sign(output, now_us) {
                self.memory.append(&Record::Signed(entry));
                self.outbox.add_own(entry, now_us);
            }
            next = self.outputs.try_recv().ok();
        }
        self.may_advance = true;
        self.memory.sync()
    }

    /// `None` for a block that this validator has already answered in that way.
    fn sign(&self, output: Output, seen_us: u64) -> Option<Entry> {
        let is_repeat = self.outbox.own().any(|own| match (own, &output) {
            (Entry::Report(own), Output::Report(block, _)) => own.message.block == *block,
            (Entry::Pass(own), Output::Pass(block)) => own.message.block == *block,
            _ => false,
        });
        // After a restart the lane may be running a block again while its first report is counted
        // and leaves the outbox. A second version would be kept as evidence against us.
        let is_counted = [self.chain.settled(), self.chain.tip()].iter().any(|state| {
            let Output::Report(block, _) = output else { return false };
            let open = state.ledger.open_block(block.shard, block.slot);
            open.is_some_and(|open| open.reference == block && open.has_reported(self.me))
        });
        let (network, secret, validator) = (self.committee.id(), &self.secret, self.me);
        (!is_repeat && !is_counted).then(|| match output {
            Output::Report(block, reading) => {
                Entry::Report(secret.sign(network, Report { validator, block, reading }))
            }
            Output::Pass(block) => Entry::Pass(secret.sign(network, Pass { validator, block })),
            Output::Hello { probe_ns } => {
                Entry::Hello(secret.sign(network, Hello { validator, seen_us, probe_ns }))
            }
        })
    }

    /// Looks up every pending entry in the ledger, which in a storm is too dear for every tick.
    pub(super) fn tend_entries(&mut self, now: Instant) -> Result<(), NodeError> {
        let is_current =
            |(situation, at)| situation == self.situation() && now - at < TENDED_AT_LEAST_EVERY;
        if !self.tended.is_some_and(is_current) {
            self.review_outbox(now)?;
            self.offer_entries(now);
            self.tended = Some((self.situation(), now));
        }
        Ok(())
    }

    fn situation(&self) -> Situation {
        Situation {
            settled: self.chain.settled().digest,
            tip: self.chain.tip().digest,
            next_proposal: self.overlay.next_proposal(),
            leader: self.overlay.leader(self.overlay.next_proposal()),
            pending: self.outbox.len(),
        }
    }

    pub(super) fn on_submission(&mut self, Submission { entry, reply }: Submission) {
        self.outbox.add_from_client(entry, reply, self.chain.tip().header.time_us);
        self.may_advance = true;
    }

    fn review_outbox(&mut self, now: Instant) -> Result<(), NodeError> {
        if !self.is_ready() {
            return Ok(());
        }
        self.outbox.review(&self.chain.settled().ledger, &self.chain.tip().ledger);
        self.repeat_hello_if_overdue(now)
    }

    /// The lane says hello only when it sees one become due. That hello can grow too old while the
    /// node is cut off, and a node that jumps ahead can show the lane no gap between two absences.
    fn repeat_hello_if_overdue(&mut self, now: Instant) -> Result<(), NodeError> {
        let tip = &self.chain.tip().ledger;
        let is_missing = tip.awaits_hello(self.me) && !self.outbox.has_own_hello();
        self.hello_missed = is_missing.then(|| self.hello_missed.unwrap_or(now));
        let is_overdue = self.hello_missed.is_some_and(|since| now - since >= HELLO_PATIENCE);
        match self.last_probe_ns.filter(|_| is_overdue) {
            Some(probe_ns) => self.on_output(Output::Hello { probe_ns }),
            None => Ok(()),
        }
    }

    fn offer_entries(&mut self, now: Instant) {
        if !self.leads_soon() {
            self.pool.clear();
        }
        if !self.is_ready() {
            return;
        }
        let (settled, tip) = (self.chain.settled(), self.chain.tip());
        // After an abandoned term the tip may be lost, and with it the entries that it holds.
        let view = self.overlay.next_proposal();
        let parent = if tip.header.view + 2 >= view { tip } else { settled };
        let Some(leader) = self.overlay.leader(view) else { return };
        let entries = self.outbox.due(leader, &parent.ledger, now);
        if !entries.is_empty() {
            self.network.send(vec![leader], Message::Entries(entries));
        }
    }

    pub(super) fn on_entries(&mut self, from: ValidatorId, entries: Vec<Entry>) {
        if self.leads_soon() {
            self.pool.add(from, entries);
        }
    }

    fn leads_soon(&self) -> bool {
        let view = self.overlay.progress().view;
        [view, view + TERM_VIEWS].iter().any(|&view| self.overlay.leader(view) == Some(self.me))
    }
}
