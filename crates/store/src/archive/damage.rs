//! What readers have found damaged, until it is repaired.

use crate::{DataFile, StoreError};
use parking_lot::Mutex;
use std::{collections::BTreeSet, ops::Range};

/// The latest parts are forgotten past this, and found again once the earlier ones are repaired.
const REMEMBERED_PARTS: usize = 1024;

/// In the order of repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Index,
    Listing(u64),
    Verdict(u64),
    /// Its listing, or one on its way to the root, is whole and may be another history's.
    Untied(u64),
}

impl Part {
    pub fn sequence(self) -> Option<u64> {
        match self {
            Self::Index => None,
            Self::Listing(at) | Self::Verdict(at) | Self::Untied(at) => Some(at),
        }
    }

    pub fn error(self) -> StoreError {
        match self {
            Self::Index => StoreError::corrupt(DataFile::Index, "it is being rebuilt"),
            Self::Listing(sequence) => StoreError::corrupt(
                DataFile::Tree,
                format!("the listing of verdict {sequence} fails its checksum"),
            ),
            Self::Verdict(sequence) => StoreError::corrupt(
                DataFile::Verdicts,
                format!("verdict {sequence} does not match its hash"),
            ),
            Self::Untied(sequence) => StoreError::corrupt(
                DataFile::Tree,
                format!("it does not prove verdict {sequence}, and may be another history's"),
            ),
        }
    }
}

#[derive(Default)]
pub struct Damage(Mutex<State>);

#[derive(Default)]
struct State {
    parts: BTreeSet<Part>,
    found: u64,
}

impl Damage {
    /// Returns the error for the reader.
    pub fn note(&self, part: Part) -> StoreError {
        let mut state = self.0.lock();
        // Wide damage makes one line, however many read it.
        if state.parts.is_empty() {
            tracing::error!("{}", part.error());
            state.found += 1;
        }
        state.parts.insert(part);
        if state.parts.len() > REMEMBERED_PARTS {
            state.parts.pop_last();
        }
        part.error()
    }

    pub fn clear(&self, is_repaired: impl Fn(Part) -> bool) {
        let mut state = self.0.lock();
        let had_any = !state.parts.is_empty();
        state.parts.retain(|&part| !is_repaired(part));
        if had_any && state.parts.is_empty() {
            tracing::info!("repaired the data folder");
        }
    }

    pub fn parts(&self) -> Vec<Part> {
        self.0.lock().parts.iter().copied().collect()
    }

    /// From the first damaged verdict to past the last, which is unknown once some are forgotten.
    pub fn span(&self) -> Option<Range<u64>> {
        let parts = &self.0.lock().parts;
        let sequences = parts.iter().filter_map(|part| part.sequence());
        let span = sequences.clone().min()?..sequences.max()? + 1;
        Some(if parts.len() < REMEMBERED_PARTS { span } else { 0..u64::MAX })
    }

    pub fn describe(&self) -> Option<String> {
        self.0.lock().parts.first().map(|part| part.error().to_string())
    }

    pub fn found(&self) -> u64 {
        self.0.lock().found
    }
}
