//! Verdicts that a folder has beyond the ledger from which its network is continued, as when its journal
//! has lost them (`docs/recovery.md`, rule A4).

use super::{Archive, flushed::Flushed, index::Checkpoint, scrub::Unopened};
use crate::{Disk, StoreError};
use lattice_protocol::{Header, merkle::Frontier};
use std::sync::Arc;

impl Archive {
    /// How many verdicts a folder lists after those of `header`. It writes nothing.
    pub fn verdicts_after(disk: Arc<dyn Disk>, header: &Header) -> u64 {
        Unopened::new(disk).len().saturating_sub(header.verdict_count)
    }

    /// Ends a stopped node's archive with the verdicts of `header`, if it is known to begin with those.
    /// The later ones stay in their file, where nothing is written over them.
    pub fn cut_back(disk: Arc<dyn Disk>, header: &Header) -> Result<(), StoreError> {
        let (flushed, count) = (Flushed::open(disk)?, header.verdict_count);
        let checkpoint = flushed.checkpoint.lock().clone();
        let is_cut_in_a_hole = checkpoint.holes.iter().any(|it| it.sequences().end > count);
        if flushed.len() <= count || is_cut_in_a_hole {
            return Ok(());
        }
        let frontier = Frontier::load(count, |at| flushed.hash(at));
        let Some(frontier) = frontier.ok().filter(|it| it.root() == header.verdict_root) else {
            return Ok(());
        };
        let Checkpoint { unchecked, mut spare, mut vouchers, .. } = checkpoint.clone();
        spare.retain(|&at, _| super::last_leaf(at) < count);
        vouchers.retain(|&size, _| size <= count);
        let unchecked = unchecked.start.min(count)..unchecked.end.min(count);
        // The tree comes first, since an index that is lost meanwhile is made from that.
        flushed.tree.cut(count)?;
        flushed.replace_index(Checkpoint { frontier, unchecked, spare, vouchers, ..checkpoint })
    }
}
