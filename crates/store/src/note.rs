//! One small value that is overwritten and never synced. It costs no wait, and outlasts the
//! process, but a power cut may leave an older value or none.

use crate::{DataFile, Disk, StoreError};
use std::sync::Arc;

pub struct Note(pub(crate) Arc<dyn Disk>, pub(crate) DataFile);

impl Note {
    /// The one that names the last finalization which clients were shown.
    pub fn last_final(disk: Arc<dyn Disk>) -> Self {
        Self(disk, DataFile::Note)
    }

    pub fn write(&self, value: &[u8]) -> Result<(), StoreError> {
        let head = [value.len() as u32, crc32fast::hash(value)].map(u32::to_be_bytes);
        self.0
            .write_at(self.1, 0, &[head.as_flattened(), value].concat())
            .map_err(StoreError::io(self.1))
    }

    /// `None` unless a whole value is there.
    pub fn read(&self) -> Option<Vec<u8>> {
        let mut bytes = vec![0; self.0.len(self.1).ok()? as usize];
        self.0.read_at(self.1, 0, &mut bytes).ok()?;
        let (len, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let value = rest.get(..u32::from_be_bytes(*len) as usize)?;
        (crc32fast::hash(value).to_be_bytes() == *checksum).then(|| value.to_vec())
    }
}
