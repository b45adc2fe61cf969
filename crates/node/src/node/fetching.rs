//! Both sides of catching up: asking peers, and answering them.

use super::Node;
use crate::{
    Fetch, Fetched, Message, NodeError,
    catch_up::{Gap, PIECE_BYTES, Piece},
    chain::Snapshot,
};
use bytes::Bytes;
use lattice_ordering::Batch;
use lattice_protocol::{Digest, ValidatorId};
use rand::seq::IteratorRandom;
use tokio::time::Instant;

const MAX_PAGE_VERDICTS: usize = 2000;

impl Node {
    pub(super) fn fetch(&mut self, gap: Option<Gap>, now: Instant) {
        // The signers of our newest certificate hold all that leads up to it.
        let signers = self.overlay.proofs().last().map(|quorum| &quorum.certificate.signers);
        let any_peer = || {
            let peers = signers.into_iter().flat_map(|signers| signers.iter());
            peers.filter(|&peer| peer != self.me).choose(&mut self.rng).unwrap_or(self.me)
        };
        if let Some((peer, fetch)) =
            self.catch_up.next(gap, &self.chain, self.archive.len(), any_peer, now)
        {
            tracing::debug!(peer, ?fetch, "fetching");
            self.network.send(vec![peer], Message::Fetch(fetch));
        }
        if let Some(anchor) = self.catch_up.anchor() {
            self.chain.forget_before(anchor.view);
        }
    }

    pub(super) fn on_fetched(
        &mut self,
        from: ValidatorId,
        fetched: Fetched,
        now: Instant,
    ) -> Result<(), NodeError> {
        match fetched {
            Fetched::Batches(batches) => {
                self.catch_up
                    .check_batches(batches)
                    .into_iter()
                    .for_each(|batch| self.hold(batch, now));
            }
            Fetched::Verdicts { verdicts, path } => {
                if self.catch_up.check_verdicts(from, &verdicts, &path, self.archive.frontier()) {
                    self.archive.append(&verdicts)?;
                    self.may_advance = true;
                }
            }
            Fetched::Snapshot { offset, piece, is_last } => {
                match self.catch_up.add_piece(from, offset, &piece, is_last, now) {
                    Piece::More(fetch) => self.network.send(vec![from], Message::Fetch(fetch)),
                    Piece::Whole(bytes) => self.install(bytes, now)?,
                    Piece::Useless => {}
                }
            }
        }
        Ok(())
    }

    fn install(&mut self, bytes: Bytes, now: Instant) -> Result<(), NodeError> {
        let anchor = self.catch_up.anchor().and_then(|header| self.chain.batch(&header.digest()));
        let Some(batch) = anchor.cloned() else { return Ok(()) };
        tracing::info!(height = batch.header.height, "installing a snapshot");
        self.chain.install(Snapshot { batch, bytes }, now)?;
        self.stats.snapshots_installed += 1;
        self.may_advance = true;
        // The old journal cannot rebuild this state, and votes will soon rest on it.
        self.restart_journal()
    }

    pub(super) fn on_fetch(
        &mut self,
        from: ValidatorId,
        fetch: Fetch,
        now: Instant,
    ) -> Result<(), NodeError> {
        if !self.serving.allows(from, now) {
            return Ok(());
        }
        let answer = match fetch {
            Fetch::Batches { newest, above } => self.batches(&newest, above),
            Fetch::Verdicts { from, size } => self.verdicts(from, size)?,
            Fetch::Snapshot { digest, offset } => self.snapshot_piece(&digest, offset),
        };
        if let Some(answer) = answer {
            self.network.send(vec![from], Message::Fetched(answer));
        }
        Ok(())
    }

    fn batches(&self, newest: &Digest, above: u64) -> Option<Fetched> {
        let parent = |batch: &&Batch| self.chain.batch(&batch.header.parent);
        let mut bytes = 0;
        let is_wanted = |batch: &&Batch| {
            let had_room = bytes < PIECE_BYTES;
            bytes += batch.body.len() + size_of_val(&batch.header);
            had_room && batch.header.height > above
        };
        let lineage = std::iter::successors(self.chain.batch(newest), parent);
        let batches: Vec<_> = lineage.take_while(is_wanted).cloned().collect();
        (!batches.is_empty()).then_some(Fetched::Batches(batches))
    }

    fn verdicts(&self, from: u64, size: u64) -> Result<Option<Fetched>, NodeError> {
        if from >= size || size > self.archive.len() {
            return Ok(None);
        }
        let limit = (size - from).min(MAX_PAGE_VERDICTS as u64) as usize;
        let verdicts = self.archive.page(from, limit, PIECE_BYTES)?;
        let Some(last) = verdicts.last() else { return Ok(None) };
        Ok(Some(Fetched::Verdicts { path: self.archive.path(last.sequence, size)?, verdicts }))
    }

    fn snapshot_piece(&self, digest: &Digest, offset: usize) -> Option<Fetched> {
        let Snapshot { bytes, .. } =
            self.chain.snapshots().find(|snapshot| snapshot.batch.header.snapshot == *digest)?;
        let rest = bytes.get(offset..)?;
        let piece = bytes.slice_ref(&rest[..rest.len().min(PIECE_BYTES)]);
        Some(Fetched::Snapshot { offset, is_last: piece.len() == rest.len(), piece })
    }
}
