//! Making batches final, and showing the result to other threads.

use super::Node;
use crate::{Applied, NodeError, Settled, Stats, Wait, catch_up::Gap, chain::Lineage};
use lattice_ordering::Quorum;
use lattice_protocol::Finality;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

const REFUSAL_SHOWN_FOR: Duration = Duration::from_secs(10);

impl Node {
    /// Settles all that the latest finalization covers, or says what is missing.
    pub(super) fn settle(&mut self) -> Result<Option<Gap>, NodeError> {
        // A snapshot settles its height without a certificate, which is still to be shown.
        let (settled, shown) = (self.chain.settled().header.view, self.shown_view());
        let is_new = |quorum: &&Quorum| quorum.ballot.view >= settled.max(shown + 1);
        let Some(quorum) = self.overlay.finalization().filter(is_new).cloned() else {
            return Ok(None);
        };
        let way = match self.chain.lineage(quorum.ballot.header) {
            Lineage::Whole(way) => way,
            Lineage::Broken { missing, anchor } => return Ok(Some(Gap { missing, anchor })),
            Lineage::Stale => return Err(NodeError::Forked(quorum.ballot.view)),
        };
        let mut states = Vec::new();
        for digest in &way {
            let state = self.chain.execute_certified(digest)?;
            self.archive.append(&state.effects.verdicts)?;
            states.push((state.header, state.entries.clone(), state.effects.clone()));
            self.chain.settle(state);
        }
        self.publish_finality(quorum);
        for (header, entries, effects) in states {
            self.author.outbox.note_final(&entries, &effects.standings);
            self.handle.announce(Applied { header, effects });
        }
        Ok(None)
    }

    /// `quorum` finalizes the settled state.
    fn publish_finality(&self, Quorum { ballot, certificate }: Quorum) {
        let state = self.chain.settled();
        let finality =
            Finality { header: state.header, parent_view: ballot.parent_view, certificate };
        let settled = Settled { finality: Some(finality), ledger: state.ledger.clone() };
        self.handle.published().settled = Arc::new(settled);
    }

    /// A finalization from after the start covers all that any client was shown before it.
    pub(super) fn is_ready(&self) -> bool {
        self.catch_up.anchor().is_none()
            && self.overlay.joined().is_some_and(|joined| self.shown_view() >= joined)
    }

    fn shown_view(&self) -> u64 {
        self.handle.settled().finality.as_ref().map_or(0, |finality| finality.header.view)
    }

    pub(super) fn publish(&mut self, now: Instant) {
        let (view, traffic) = (self.overlay.progress().view, self.network.link.traffic());
        let (is_ready, height) = (self.is_ready(), self.chain.settled().header.height);
        let mut published = self.handle.published();
        if std::mem::replace(&mut published.is_ready, is_ready) != is_ready {
            tracing::info!(height, "{}", if is_ready { "caught up" } else { "catching up" });
        }
        published.refusal = self.network.link.refusal(REFUSAL_SHOWN_FOR, now);
        let needed = self.committee.rules().quorum() as u64;
        let joining = |answered| Wait::Quorum { answered: answered as u64, needed };
        let wait = self.overlay.answers().map(joining).or(self.standstill.wait(now));
        if let Some(wait @ Wait::History { .. }) = wait.filter(|_| published.wait != wait) {
            tracing::warn!("{wait}");
        }
        published.wait = wait;
        self.memory.fill_in(&mut self.stats);
        published.stats = Stats {
            height,
            view,
            leader: self.overlay.leader(view).map_or(published.stats.leader, u64::from),
            voting: is_ready.into(),
            final_age_us: self.standstill.final_age(now).as_micros() as u64,
            bytes_sent: traffic.bytes_sent,
            bytes_received: traffic.bytes_received,
            datagrams_dropped: traffic.datagrams_dropped,
            datagrams_relayed: traffic.datagrams_relayed,
            send_errors: self.network.send_errors(),
            peers_silent: traffic.peers_silent,
            peers_detoured: traffic.peers_detoured,
            peers_shunned: self.network.peers_shunned,
            entries_pending: self.author.outbox.len() as u64,
            ..self.stats
        };
    }
}
