//! For how long each accepted block's bytes were promised: by the rules that were in force at its verdict.
//!
//! The ledger knows only a bound on that. By it, a longer `data_kept` would call for files that are long deleted.

use lattice_ledger::Ledger;
use lattice_protocol::Change;
use lattice_store::StoredSuccession;

#[derive(Clone, Debug, Default)]
pub struct Retention {
    /// Each `data_kept` that has ended, with the log time of its last height. Oldest first.
    past: Vec<(u64, u64)>,
    /// The one since then.
    kept_us: Option<u64>,
    eras_read: u64,
    /// False while a handover cannot be read.
    is_whole: bool,
}

impl Retention {
    /// Reads the handovers that are new.
    pub(crate) fn follow(&mut self, succession: &StoredSuccession) {
        let first = succession.first().genesis().data.unwrap_or_default();
        let mut kept_us = self.kept_us.unwrap_or(first.kept_us());
        for handover in succession.handovers(self.eras_read..u64::MAX).map_while(Result::ok) {
            if let Some(rules) = handover.changes.iter().rev().find_map(Change::new_data_rules) {
                self.past.push((kept_us, handover.header.time_us));
                kept_us = rules.kept_us();
            }
            self.eras_read += 1;
        }
        self.kept_us = Some(kept_us);
        self.is_whole = self.eras_read >= succession.current().era();
    }

    /// For a block that was accepted at `closed_us`.
    pub fn until_us(&self, ledger: &Ledger, closed_us: u64) -> u64 {
        let past = self.past.iter().find(|&&(_, ended_us)| closed_us <= ended_us);
        let kept_us = past.map(|&(kept_us, _)| kept_us).or(self.kept_us.filter(|_| self.is_whole));
        kept_us.map_or_else(|| ledger.kept_until_us(closed_us), |kept_us| closed_us + kept_us)
    }

    /// Whether the time of that block is over, and of all earlier ones, which longer rules may have kept.
    pub(crate) fn is_all_over(&self, ledger: &Ledger, closed_us: u64) -> bool {
        let ends_us = self.past.iter().map(|&(_, ended_us)| ended_us.min(closed_us));
        ends_us.chain([closed_us]).all(|at_us| self.until_us(ledger, at_us) <= ledger.now_us())
    }
}
