//! Reads a journal back, and tells a torn tail from damage to synced data.
//!
//! A batch is written only once the one before is synced. So a broken batch is a torn tail if
//! nothing later is on disk, and damage if something is. Either way the batches before it are
//! kept, which is what the journal held at some earlier time.

use super::{Journal, file_of};
use crate::{
    DataFile, Disk, Owner, StoreError,
    page::{self, Label, PAGE},
};
use lattice_protocol::{Digest, ValidatorId};
use std::{cmp::Reverse, sync::Arc};

type Records = Vec<Vec<u8>>;

/// The label of each of a file's pages, if the page is whole.
struct Survey<'a> {
    disk: &'a dyn Disk,
    file: DataFile,
    labels: Vec<Option<Label>>,
    begins_wrongly: bool,
    unreadable: Vec<usize>,
}

/// A generation, as far as it is whole.
struct Prefix {
    records: Records,
    last_label: Label,
    last_batch: Vec<u8>,
}

impl Prefix {
    /// The generation and the page at which the next batch would be.
    fn end(&self) -> (u64, u64) {
        (self.last_label.generation, self.last_label.first_page + self.last_label.pages() as u64)
    }
}

impl<'a> Survey<'a> {
    fn new(disk: &'a dyn Disk, file: DataFile) -> Result<Self, StoreError> {
        let mut survey =
            Self { disk, file, labels: Vec::new(), begins_wrongly: false, unreadable: Vec::new() };
        for index in 0..disk.len(file).map_err(StoreError::io(file))? as usize / PAGE {
            // Giving a page up loses the batches after it, so a passing error must not.
            let page = survey.page(index).or_else(|_| survey.page(index)).unwrap_or_else(|_| {
                survey.unreadable.push(index);
                [0; PAGE]
            });
            if index == 0 {
                survey.begins_wrongly = !page::begins_journal(&page)?;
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

    /// `None` if the file's first batch is broken.
    fn read(&self) -> Result<Option<Prefix>, StoreError> {
        let Some(&Some(Label { generation, .. })) = self.labels.first() else { return Ok(None) };
        let (mut records, mut last, mut next) = (Vec::new(), None, 0);
        while let Some(label) = self.whole_batch(generation, next) {
            let mut batch = Vec::with_capacity(label.pages() * PAGE);
            for index in next..next + label.pages() {
                batch.extend(page::payload(&self.page(index)?));
            }
            batch.truncate(label.batch_len as usize);
            let is_intact = crc32fast::hash(&batch) == label.batch_checksum;
            let Some(more) = split(&batch).filter(|_| is_intact) else { break };
            records.extend(more);
            (last, next) = (Some((label, batch)), next + label.pages());
        }
        let last = last.filter(|_| file_of(generation) == self.file);
        Ok(last.map(|(last_label, last_batch)| Prefix { records, last_label, last_batch }))
    }

    /// What shows that batches were synced after those that end at `end`.
    fn damage(&self, end: (u64, u64)) -> Option<StoreError> {
        let torn = if file_of(end.0) == self.file { end } else { (end.0 + 1, 0) };
        let detail = if self.labels.is_empty() && end.0 > 0 {
            "it is missing or empty".to_owned()
        } else if let Some(page) = self.unreadable.first() {
            format!("page {page} cannot be read")
        } else if self.begins_wrongly {
            "it does not begin like a journal".to_owned()
        } else if self.last_batch() > torn {
            format!("the synced batch at page {} is broken", torn.1)
        } else {
            return None;
        };
        Some(StoreError::corrupt(self.file, detail))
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

/// Both files, and the newest generation that begins whole.
fn survey(disk: &dyn Disk) -> Result<([Survey<'_>; 2], Option<Prefix>), StoreError> {
    let mut surveys = [Survey::new(disk, file_of(0))?, Survey::new(disk, file_of(1))?];
    surveys.sort_by_key(|survey| {
        Reverse(survey.labels.first().copied().flatten().map(|label| label.generation))
    });
    let prefix = surveys.iter().find_map(|survey| survey.read().transpose()).transpose()?;
    Ok((surveys, prefix))
}

/// What a journal holds, and whose it is.
pub struct Journaled {
    pub validator: ValidatorId,
    pub records: Records,
}

impl Journaled {
    /// Writes nothing. `None` if no generation begins whole. Another network's is refused.
    pub fn read(disk: &dyn Disk, network: &Digest) -> Result<Option<Self>, StoreError> {
        let of = |prefix: Prefix| Self::of(prefix.records, prefix.last_label.generation, network);
        survey(disk)?.1.map(of).transpose()
    }

    /// Whether it has lost records that were synced.
    pub fn is_cut_short(disk: &dyn Disk) -> Result<bool, StoreError> {
        let (surveys, prefix) = survey(disk)?;
        let end = prefix.as_ref().map_or((0, 0), Prefix::end);
        Ok(surveys.iter().any(|survey| survey.damage(end).is_some()))
    }

    fn of(mut records: Records, generation: u64, network: &Digest) -> Result<Self, StoreError> {
        let found = records.first().and_then(|record| Owner::from_bytes(record));
        let found =
            found.ok_or_else(|| StoreError::corrupt(file_of(generation), "it names no owner"))?;
        if found.network != *network {
            return Err(StoreError::OtherNetwork { found: found.network, expected: *network });
        }
        records.remove(0);
        Ok(Self { validator: found.validator, records })
    }
}

impl Journal {
    /// The journal, its records, and the damage that may have cut them short. It creates one on an
    /// empty disk.
    pub(crate) fn recover(
        disk: Arc<dyn Disk>,
        owner: Owner,
    ) -> Result<(Self, Records, Option<StoreError>), StoreError> {
        let (surveys, prefix) = survey(&*disk)?;
        let end @ (generation, _) = prefix.as_ref().map_or((0, 0), Prefix::end);
        let mut damage = surveys.iter().find_map(|survey| survey.damage(end));
        // Past every stale page, and such that the next generation spares the file that was read.
        let newest = surveys[0].last_batch().max(surveys[1].last_batch()).0;
        let past_all = newest + (newest + generation) % 2;
        let begin_anew = |generation, records: &[Vec<u8>]| {
            let journal = Self::after(generation, disk.clone(), owner, records)?;
            surveys.iter().try_for_each(|survey| journal.blank_unreadable(survey)).map(|()| journal)
        };

        let Some(Prefix { records, last_label, last_batch }) = prefix else {
            let verdicts =
                disk.len(DataFile::Verdicts).map_err(StoreError::io(DataFile::Verdicts))?;
            if verdicts > 0 {
                damage.get_or_insert(StoreError::corrupt(
                    file_of(1),
                    "it is empty, but verdicts exist",
                ));
            }
            let generation = if damage.is_some() { past_all } else { 0 };
            return Ok((begin_anew(generation, &[])?, Vec::new(), damage));
        };
        let Journaled { validator, records } = Journaled::of(records, generation, &owner.network)?;
        owner.must_be(Owner { validator, ..owner })?;
        if damage.is_some() {
            return Ok((begin_anew(past_all, &records)?, records, damage));
        }
        // If its sync failed, the last batch is in the page cache only and marked clean, so that
        // syncing is not enough. Each earlier one was synced before the next was written.
        let mut journal = Self::at(disk.clone(), owner, generation, last_label.first_page);
        journal.write(&last_batch).map_err(StoreError::io(file_of(generation)))?;
        if validator != owner.validator {
            journal.restart(&records)?;
        }
        Ok((journal, records, None))
    }

    /// A disk replaces a bad sector when it is written.
    fn blank_unreadable(&self, survey: &Survey) -> Result<(), StoreError> {
        let in_use = if survey.file == file_of(self.generation) { self.next_page } else { 0 };
        for page in survey.unreadable.iter().map(|&page| page as u64).filter(|&page| page >= in_use)
        {
            let written = self.disk.write_at(survey.file, page * PAGE as u64, &[0; PAGE]);
            written
                .and_then(|()| self.disk.sync(survey.file))
                .map_err(StoreError::io(survey.file))?;
        }
        Ok(())
    }
}
