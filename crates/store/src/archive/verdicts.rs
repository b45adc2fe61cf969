//! The verdicts' encodings, end to end. Each flush starts on a new page.

use super::packing::unpack;
use crate::{DataFile, Disk, StoreError, page::PAGE};
use lattice_protocol::Verdict;
use std::{ops::Range, sync::Arc};

const FILE: DataFile = DataFile::Verdicts;
const WRITE_BYTES: usize = 256 << 10;
/// A search reads this much of a verdict, and more only if it goes on. The last fits any dispute.
const SEARCHED_BYTES: [u64; 3] = [128, 96 << 10, 8 << 20];
/// Only the mark of packing and the version come before the sequence.
const SEQUENCE_WITHIN: usize = 18;

pub fn next_page(offset: u64) -> u64 {
    offset.next_multiple_of(PAGE as u64)
}

pub struct Verdicts(pub Arc<dyn Disk>);

impl Verdicts {
    pub fn len(&self) -> Result<u64, StoreError> {
        self.0.len(FILE).map_err(StoreError::io(FILE))
    }

    pub fn bytes(&self, place: &Range<u64>) -> Option<Vec<u8>> {
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.0.read_at(FILE, place.start, &mut bytes).ok().map(|()| bytes)
    }

    /// What passes for verdict `sequence`, if the one before ends at `after`. Only its hash can
    /// tell whether it is. If both places pass, the one that ends later is right: the other is the
    /// tail of it, or a broken copy that a torn flush left in the padding.
    pub fn search(&self, sequence: u64, after: u64, len: u64) -> Option<(Verdict, Range<u64>)> {
        let found = [next_page(after), after].map(|start| self.at(sequence, start, len));
        found.into_iter().flatten().max_by_key(|(_, place)| place.end)
    }

    fn at(&self, sequence: u64, start: u64, len: u64) -> Option<(Verdict, Range<u64>)> {
        let number = postcard::to_stdvec(&sequence).expect("a number always encodes");
        for size in SEARCHED_BYTES {
            let bytes = self.bytes(&(start..len.min(start + size).max(start)))?;
            // Other bytes can seem to begin a very long verdict, and are slow to rule out.
            bytes.windows(number.len()).take(SEQUENCE_WITHIN).find(|&part| part == number)?;
            match unpack(&bytes) {
                Ok((verdict, rest)) => {
                    let end = start + (bytes.len() - rest.len()) as u64;
                    let is_it = verdict.sequence == sequence && is_plausible(&verdict);
                    return is_it.then_some((verdict, start..end));
                }
                Err(postcard::Error::DeserializeUnexpectedEnd) => {}
                Err(_) => return None,
            }
        }
        None
    }

    pub fn write<'a>(
        &self,
        mut offset: u64,
        encodings: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<(), StoreError> {
        let (mut encodings, mut buffer) = (encodings.into_iter().peekable(), Vec::new());
        while let Some(encoded) = encodings.next() {
            buffer.extend_from_slice(encoded);
            if buffer.len() >= WRITE_BYTES || encodings.peek().is_none() {
                self.0.write_at(FILE, offset, &buffer).map_err(StoreError::io(FILE))?;
                offset += buffer.len() as u64;
                buffer.clear();
            }
        }
        Ok(())
    }

    pub fn sync(&self) -> Result<(), StoreError> {
        self.0.sync(FILE).map_err(StoreError::io(FILE))
    }
}

/// Bytes in the middle of another verdict can decode by chance, but hardly ever to this.
fn is_plausible(verdict: &Verdict) -> bool {
    verdict.logged_us <= verdict.closed_us
        && verdict.disputed == verdict.disputed_us.is_some()
        && (verdict.disputed || verdict.reports.is_empty())
}
