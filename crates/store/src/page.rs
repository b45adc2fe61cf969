//! The journal's unit on disk. One sync writes one batch, on pages that hold nothing else, so a
//! torn write cannot damage an earlier batch. Every page is labelled, so that records' content
//! is never mistaken for a label and stale pages need no erasing.

use crate::{FORMAT_VERSION, StoreError};

pub const PAGE: usize = 4096;
pub const PAYLOAD: usize = PAGE - LABEL - 4;
pub const MAGIC: &[u8; 6] = b"LATJNL";
const LABEL: usize = 32;

/// What every page of a batch carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub generation: u64,
    pub first_page: u64,
    pub batch_len: u32,
    /// Tells a batch from a torn one that lay in the same place.
    pub batch_checksum: u32,
}

impl Label {
    pub fn pages(&self) -> usize {
        (self.batch_len as usize).div_ceil(PAYLOAD)
    }

    pub fn write_page(&self, payload: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        out.extend(MAGIC);
        out.extend(FORMAT_VERSION.to_be_bytes());
        out.extend(self.generation.to_be_bytes());
        out.extend(self.first_page.to_be_bytes());
        out.extend(self.batch_len.to_be_bytes());
        out.extend(self.batch_checksum.to_be_bytes());
        out.extend(payload);
        out.resize(start + LABEL + PAYLOAD, 0);
        out.extend(crc32fast::hash(&out[start..]).to_be_bytes());
    }

    /// `None` unless the page is whole.
    pub fn of(page: &[u8]) -> Option<Self> {
        let (content, checksum) = page.split_last_chunk()?;
        let is_whole =
            page.starts_with(MAGIC) && crc32fast::hash(content).to_be_bytes() == *checksum;
        is_whole.then_some(Self {
            generation: u64::from_be_bytes(*page[8..].first_chunk()?),
            first_page: u64::from_be_bytes(*page[16..].first_chunk()?),
            batch_len: u32::from_be_bytes(*page[24..].first_chunk()?),
            batch_checksum: u32::from_be_bytes(*page[28..].first_chunk()?),
        })
    }
}

pub fn payload(page: &[u8]) -> &[u8] {
    &page[LABEL..LABEL + PAYLOAD]
}

/// A file's first sector is blank or names its format, even after a torn write.
pub fn begins_journal(content: &[u8]) -> Result<bool, StoreError> {
    match content.first_chunk::<8>() {
        None | Some([0, 0, 0, 0, 0, 0, 0, 0]) => Ok(true),
        Some([magic @ .., high, low]) if magic == MAGIC => {
            match u16::from_be_bytes([*high, *low]) {
                FORMAT_VERSION => Ok(true),
                _ if is_whole_but_for_its_version(content) => Ok(false),
                other => Err(StoreError::Version(other)),
            }
        }
        Some(_) => Ok(false),
    }
}

fn is_whole_but_for_its_version(page: &[u8]) -> bool {
    Label::of(&[&MAGIC[..], &FORMAT_VERSION.to_be_bytes(), &page[8..]].concat()).is_some()
}
