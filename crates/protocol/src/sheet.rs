//! All of a validator's vouches that the log lacks, under one signature (`journal/sheets.md`).
//!
//! The signature covers a hash chain. So a leader can leave out the front that the log already has,
//! and each sheet replaces all earlier ones: no vouch waits for a sheet to fill.

use crate::{
    BlockReading, BlockRef, Digest, Entry, HexBytes, Reading, Signature, Signed, Statement,
    ValidatorId,
};
use serde::{Deserialize, Serialize};

/// The most lines that a leader takes in one sheet.
pub const MAX_SHEET_LINES: usize = 512;

/// The hash of a sheet up to a line. Only its signer could use a collision, and may sign anything anyway.
pub type Link = HexBytes<20>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Sheet {
    pub validator: ValidatorId,
    /// Stands for the lines that have been dropped.
    pub front: Option<Link>,
    /// Oldest first.
    pub lines: Vec<(BlockRef, Reading)>,
}

fn link(chain: Link, &(block, reading): &(BlockRef, Reading)) -> Link {
    let digest = Digest::of(&[&chain.0, &block.to_bytes(), &reading.to_bytes()]);
    HexBytes(*digest.0.first_chunk().expect("a digest is longer"))
}

impl Sheet {
    pub fn entries(&self) -> impl ExactSizeIterator<Item = Entry> {
        let validator = self.validator;
        let entry =
            move |&(block, reading)| Entry::Vouch(BlockReading { validator, block, reading });
        self.lines.iter().map(entry)
    }

    /// The signature stays right.
    pub fn drop_front(&mut self, lines: usize) {
        for line in self.lines.drain(..lines) {
            self.front = Some(link(self.front.unwrap_or_default(), &line));
        }
    }

    fn end(&self) -> Link {
        self.lines.iter().fold(self.front.unwrap_or_default(), link)
    }

    fn checksum(&self) -> [u8; 8] {
        *self.end().0.first_chunk().expect("a link is longer")
    }
}

impl Statement for Sheet {
    const NAMESPACE: &'static [u8] = b"lattice-sheet";

    fn to_bytes(&self) -> Vec<u8> {
        [&self.validator.to_be_bytes()[..], &self.end().0].concat()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlockName {
    /// The reader looks the digest up in its own ledger.
    Place {
        shard: u16,
        slot: u32,
    },
    Whole(BlockRef),
}

/// A signed sheet on its way to a leader, in a third of the bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BriefSheet {
    pub validator: ValidatorId,
    /// Rises with each of its author's, since one can overtake another. It is not signed.
    pub serial: u64,
    pub front: Option<Link>,
    pub lines: Vec<(BlockName, Reading)>,
    /// A producer can sign two blocks for a place, and have each logged on one branch. An honest
    /// sheet about the other must not pass for a forgery.
    checksum: [u8; 8],
    pub signature: Signature,
}

impl BriefSheet {
    /// It names by their places the blocks that its reader `will_know`.
    pub fn of(signed: &Signed<Sheet>, serial: u64, will_know: impl Fn(BlockRef) -> bool) -> Self {
        let Signed { message: sheet, signature } = signed;
        let name = |block: BlockRef| match will_know(block) {
            true => BlockName::Place { shard: block.shard, slot: block.slot },
            false => BlockName::Whole(block),
        };
        Self {
            validator: sheet.validator,
            serial,
            front: sheet.front,
            lines: sheet.lines.iter().map(|&(block, reading)| (name(block), reading)).collect(),
            checksum: sheet.checksum(),
            signature: *signature,
        }
    }

    /// `None` unless `block_at` gives the blocks that its author meant. The signature is not checked.
    pub fn in_full(
        &self,
        block_at: impl Fn(u16, u32) -> Option<BlockRef>,
    ) -> Option<Signed<Sheet>> {
        let line = |&(name, reading)| match name {
            BlockName::Place { shard, slot } => Some((block_at(shard, slot)?, reading)),
            BlockName::Whole(block) => Some((block, reading)),
        };
        let lines = self.lines.iter().map(line).collect::<Option<_>>()?;
        let message = Sheet { validator: self.validator, front: self.front, lines };
        (message.checksum() == self.checksum)
            .then_some(Signed { message, signature: self.signature })
    }
}
