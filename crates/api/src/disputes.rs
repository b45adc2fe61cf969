//! Finds disputes in the archive, which has no index of them. It reads only as far back as someone
//! asks, a little with each request, and remembers where they were.

use crate::wire::ErrorBody;
use lattice_ledger::Ledger;
use lattice_protocol::{ValidatorId, Verdict};
use std::{collections::BTreeMap, ops::Range};

/// Verdicts in a chunk.
const CHUNK: u64 = 4096;

/// Its verdicts are named by their offset in it.
#[derive(Default)]
struct Chunk {
    read: u16,
    disputed: Vec<u16>,
    slashes: Vec<(u16, ValidatorId)>,
}

#[derive(Clone, Copy)]
pub struct DisputeQuery {
    /// Only verdicts whose sequence is below this.
    pub before: u64,
    /// Only those that slashed this validator.
    pub slashing: Option<ValidatorId>,
    pub limit: usize,
}

impl DisputeQuery {
    /// The ledger counts disputes and slashes, so a search can end with the last that there is.
    pub(crate) fn within(self, ledger: &Ledger) -> Self {
        let closed = ledger.dispute_count() - ledger.disputes().count() as u64;
        let most = self.slashing.map_or(closed, |id| ledger.validator(id).slashes.into());
        Self { limit: self.limit.min(most as usize), ..self }
    }
}

pub struct Found<T> {
    /// Newest first.
    pub disputes: Vec<T>,
    /// The verdicts that there was no time to search. Asking again goes on with them.
    pub unsearched: Range<u64>,
}

#[derive(Default)]
pub struct DisputeIndex(BTreeMap<u64, Chunk>);

impl DisputeIndex {
    /// `read` gives `None` once time is up.
    pub fn find(
        &mut self,
        query: DisputeQuery,
        mut read: impl FnMut(u64) -> Result<Option<Verdict>, ErrorBody>,
    ) -> Result<Found<u64>, ErrorBody> {
        let (mut disputes, mut end) = (Vec::new(), query.before);
        while end > 0 && disputes.len() < query.limit {
            let start = (end - 1) / CHUNK * CHUNK;
            let chunk = self.0.entry(start).or_default();
            for sequence in start + u64::from(chunk.read)..end {
                let Some(verdict) = read(sequence)? else {
                    return Ok(Found { disputes, unsearched: 0..end });
                };
                chunk.add(&verdict);
            }
            let sequences = chunk.offsets(query.slashing).into_iter().rev();
            let sequences = sequences.map(|offset| start + u64::from(offset));
            disputes.extend(sequences.filter(|&sequence| sequence < end));
            end = start;
        }
        disputes.truncate(query.limit);
        Ok(Found { disputes, unsearched: 0..0 })
    }
}

impl Chunk {
    fn add(&mut self, verdict: &Verdict) {
        let offset = self.read;
        self.disputed.extend(verdict.disputed.then_some(offset));
        self.slashes.extend(verdict.slashed.iter().map(|&validator| (offset, validator)));
        self.read += 1;
    }

    fn offsets(&self, slashing: Option<ValidatorId>) -> Vec<u16> {
        let Some(validator) = slashing else { return self.disputed.clone() };
        self.slashes.iter().filter(|slash| slash.1 == validator).map(|slash| slash.0).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::verdict;

    /// Every thousandth is disputed, and every third of those slashes validator 7.
    fn stored(sequence: u64) -> Verdict {
        let slashed = if sequence.is_multiple_of(3000) { vec![7] } else { Vec::new() };
        Verdict { disputed: sequence.is_multiple_of(1000), slashed, ..verdict(sequence, 0) }
    }

    /// Asks until the search is done, with time for 1,500 reads each. Gives the reads in all too.
    fn search(index: &mut DisputeIndex, query: DisputeQuery) -> (Vec<u64>, u64) {
        let mut reads = 0;
        loop {
            let allowed = reads + 1500;
            let read = |sequence| {
                let has_time = reads < allowed;
                reads += u64::from(has_time);
                Ok(has_time.then(|| stored(sequence)))
            };
            let found = index.find(query, read).unwrap();
            if found.unsearched.is_empty() {
                return (found.disputes, reads);
            }
        }
    }

    #[test]
    fn a_history_without_disputes_is_not_searched() {
        let all = DisputeQuery { before: 1_000_000, slashing: None, limit: 20 };
        let query = all.within(&Ledger::new(&<_>::default()));
        assert_eq!(search(&mut DisputeIndex::default(), query), (vec![], 0));
    }

    #[test]
    fn a_search_goes_on_where_it_stopped_and_reads_no_verdict_twice() {
        let index = &mut DisputeIndex::default();
        let latest = DisputeQuery { before: 10_000, slashing: None, limit: 2 };
        assert_eq!(search(index, latest), (vec![9000, 8000], 10_000 - CHUNK));
        assert_eq!(search(index, DisputeQuery { before: 8000, ..latest }), (vec![7000, 6000], 0));
        let slashes = DisputeQuery { before: 12_001, slashing: Some(7), limit: 9 };
        assert_eq!(search(index, slashes), (vec![12_000, 9000, 6000, 3000, 0], 2001 + CHUNK));
        assert_eq!(search(index, DisputeQuery { slashing: Some(8), ..slashes }), (vec![], 0));
    }
}
