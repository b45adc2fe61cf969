//! Reading verdicts to find damage before a client does: a few at a time always, and all that known
//! damage may have reached. Those are in the checkpoint, so that a restart does not forget them.

use super::{
    Archive, damage::Part, flushed::Flushed, index::Checkpoint, packing::unpack, tree::Tree,
    verdicts::Verdicts,
};
use crate::{Disk, StoreError};
use lattice_protocol::{Digest, Verdict, merkle::Subtree};
use std::{ops::Range, sync::Arc};

const SCRUBBED_VERDICTS: usize = 32;
const SCRUBBED_BYTES: usize = 64 << 10;
/// These keep one step of checking to a few milliseconds.
const CHECKED_VERDICTS: usize = 1024;
const CHECKED_BYTES: usize = 1 << 20;
/// Checked on either side of damage, so that a long stretch of it needs few commits.
const MARGIN: u64 = 4096;

impl Archive {
    /// How many of the first `count` verdicts cannot be read from a folder. It writes nothing.
    pub fn unreadable_in(disk: Arc<dyn Disk>, count: u64) -> u64 {
        let folder = Unopened::new(disk);
        (0..count).filter(|&sequence| folder.verdict(sequence).is_none()).count() as u64
    }
}

/// An archive that is read without its index, and so without a write.
pub(super) struct Unopened(Tree, Verdicts);

impl Unopened {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self(Tree(disk.clone()), Verdicts(disk))
    }

    pub fn len(&self) -> u64 {
        self.0.last().ok().flatten().map_or(0, |last| last.sequence + 1)
    }

    pub fn verdict(&self, sequence: u64) -> Option<Verdict> {
        let listing = self.0.listing(sequence)?;
        let (verdict, _) = unpack(&self.1.bytes(&listing.place)?).ok()?;
        (verdict.leaf() == listing.hashes[0]).then_some(verdict)
    }

    pub fn hash(&self, subtree: Subtree) -> Option<Digest> {
        self.0.hash(subtree)
    }
}

impl Flushed {
    pub fn scrub(&self, from: u64) -> u64 {
        let held = self.held_from(from.checked_rem(self.len()).unwrap_or(0));
        let (mut next, mut bytes) = (held.start, 0);
        for sequence in held.take(SCRUBBED_VERDICTS) {
            if let Ok((verdict, size)) = self.read(sequence) {
                // One look-up reads a page that many verdicts share, and costs more than the rest.
                if bytes == 0
                    && let Ok(None) = self.find((verdict.shard, verdict.slot))
                {
                    self.index.read().condemn();
                    self.damage.note(Part::Index);
                }
                bytes += size;
            }
            next += 1;
            if bytes >= SCRUBBED_BYTES {
                break;
            }
        }
        next
    }

    /// Durably notes that these verdicts must be read before the archive counts as sound.
    pub(super) fn suspect(&self, sequences: Range<u64>) -> Result<(), StoreError> {
        let checkpoint = self.checkpoint.lock().clone();
        let (old, len) = (checkpoint.unchecked.clone(), checkpoint.frontier.size());
        let (start, end) = (sequences.start, sequences.end.min(len));
        if start >= end || (old.start <= start && end <= old.end) {
            return Ok(());
        }
        let new = start.saturating_sub(MARGIN)..len.min(end + MARGIN);
        let unchecked =
            if old.is_empty() { new } else { old.start.min(new.start)..old.end.max(new.end) };
        self.commit(&[], Checkpoint { unchecked, ..checkpoint })
    }

    /// Reads on through the suspected verdicts, as far as the next that is damaged.
    pub(super) fn check_suspects(&self) -> Result<(), StoreError> {
        let mut checkpoint = self.checkpoint.lock().clone();
        let Range { start, end } = checkpoint.unchecked;
        if start >= end {
            return Ok(());
        }
        let held = self.held_from(start);
        let (mut next, mut bytes) = (held.start, 0);
        for sequence in (held.start..held.end.min(end)).take(CHECKED_VERDICTS) {
            let Ok((_, size)) = self.read(sequence) else { break };
            (next, bytes) = (next + 1, bytes + size);
            if bytes >= CHECKED_BYTES {
                break;
            }
        }
        if next < end {
            // The next commit keeps it. Until then, a restart only reads these again.
            self.checkpoint.lock().unchecked.start = next;
            return Ok(());
        }
        checkpoint.unchecked = 0..0;
        self.commit(&[], checkpoint)
    }

    pub fn describe_unchecked(&self) -> Option<String> {
        let Range { start, end } = self.checkpoint.lock().unchecked;
        (start < end).then(|| {
            format!(
                "the data folder was damaged, and verdicts {start} to {} are yet to be checked",
                end - 1
            )
        })
    }
}
