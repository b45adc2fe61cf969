//! Reads a journal back, and tells a torn tail from damage to synced data.
//!
//! A batch is written only once the one before is synced. So a broken batch is a torn tail if
//! nothing later is on disk, and corruption if something is.

use super::{Journal, Owner, file_of};
use crate::{
    DataFile, Disk, StoreError,
    page::{self, Label, PAGE},
};
use std::sync::Arc;

type Records = Vec<Vec<u8>>;

/// The label of each of a file's pages, if the page is whole.
struct Survey<'a> {
    disk: &'a dyn Disk,
    file: DataFile,
    labels: Vec<Option<Label>>,
}

impl<'a> Survey<'a> {
    fn new(disk: &'a dyn Disk, file: DataFile) -> Result<Self, StoreError> {
        let mut survey = Self { disk, file, labels: Vec::new() };
        for index in 0..disk.len(file).map_err(StoreError::io(file))? as usize / PAGE {
            let page = survey.page(index)?;
            if index == 0 {
                page::check_format(file, &page)?;
            }
            survey.labels.push(Label::of(&page));
        }
        Ok(survey)
    }

    fn page(&self, index: usize) -> Result<[u8; PAGE], StoreError> {
        let mut page = [0; PAGE];
        let read = self.disk.read_at(self.file, (index * PAGE) as u64, &mut page);
        read.map(|()| page).map_err(StoreError::io(self.file))
    }

    /// The generation and first page of the last batch that left any trace.
    fn last_batch(&self) -> (u64, u64) {
        let batches =
            self.labels.iter().flatten().map(|label| (label.generation, label.first_page));
        batches.max().unwrap_or_default()
    }

    fn whole_batch(&self, generation: u64, first_page: usize) -> Option<Label> {
        let label = (*self.labels.get(first_page)?)?;
        let pages = self.labels.get(first_page..first_page + label.pages())?;
        let is_here = (label.generation, label.first_page) == (generation, first_page as u64);
        let is_whole = !pages.is_empty() && pages.iter().all(|own| *own == Some(label));
        (is_here && is_whole).then_some(label)
    }

    /// A generation's records, none if its first batch was torn, and the page after them.
    fn read(&self, generation: u64) -> Result<(Records, u64), StoreError> {
        let (mut records, mut next) = (Vec::new(), 0);
        let damaged = |page| {
            StoreError::corrupt(self.file, format!("the synced batch at page {page} is damaged"))
        };
        while let Some(label) = self.whole_batch(generation, next) {
            let mut batch = Vec::with_capacity(label.pages() * PAGE);
            for index in next..next + label.pages() {
                batch.extend(page::payload(&self.page(index)?));
            }
            batch.truncate(label.batch_len as usize);
            let is_intact = crc32fast::hash(&batch) == label.batch_checksum;
            records.extend(split(&batch).filter(|_| is_intact).ok_or_else(|| damaged(next))?);
            next += label.pages();
        }
        if self.last_batch() > (generation, next as u64) {
            return Err(damaged(next));
        }
        Ok((records, next as u64))
    }
}

fn split(mut batch: &[u8]) -> Option<Records> {
    let mut records = Vec::new();
    while let Some((len, rest)) = batch.split_first_chunk() {
        let record;
        (record, batch) = rest.split_at_checked(u32::from_be_bytes(*len) as usize)?;
        records.push(record.to_vec());
    }
    batch.is_empty().then_some(records)
}

impl Journal {
    /// `None` if no journal was ever completely created.
    pub(crate) fn recover(
        disk: Arc<dyn Disk>,
        owner: Owner,
    ) -> Result<Option<(Self, Records)>, StoreError> {
        let surveys = [Survey::new(&*disk, file_of(0))?, Survey::new(&*disk, file_of(1))?];
        let survey = |generation: u64| &surveys[generation as usize % 2];
        let mut generation = surveys[0].last_batch().max(surveys[1].last_batch()).0;
        if generation > 0 && survey(generation - 1).labels.is_empty() {
            return Err(StoreError::corrupt(file_of(generation - 1), "it is missing or empty"));
        }
        let (mut records, mut next_page) = survey(generation).read(generation)?;
        if records.is_empty() {
            if generation <= 1 {
                return Ok(None);
            }
            generation -= 1;
            (records, next_page) = survey(generation).read(generation)?;
        }

        let file = file_of(generation);
        let found = records.first().and_then(|record| Owner::from_bytes(record));
        let found = found.ok_or_else(|| StoreError::corrupt(file, "its first batch is damaged"))?;
        if found.network != owner.network {
            return Err(StoreError::OtherNetwork { found: found.network, expected: owner.network });
        }
        if found.validator != owner.validator {
            let (found, expected) = (found.validator, owner.validator);
            return Err(StoreError::OtherValidator { found, expected });
        }
        // A killed process can leave a whole batch in the page cache only.
        disk.sync(file).map_err(StoreError::io(file))?;
        Ok(Some((Self::at(disk, owner, generation, next_page), records.split_off(1))))
    }
}
