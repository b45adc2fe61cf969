//! Whether what release 0.1.0 or 0.2.0 left is the original. It names no file, so only times can tell.
//!
//! All validators upgrade together, and the log must go on with two-thirds of them. Otherwise every
//! such record would be taken for a copy, and this file deleted (`journal/backups-in-place.md`).

use crate::{DataFile, folder::LOCK};
use std::{
    fs::{File, Metadata},
    os::unix::fs::MetadataExt,
    path::Path,
    time::{Duration, SystemTime},
};

/// A copy of a small file is written within this time of its birth.
const COPIED_WITHIN: Duration = Duration::from_millis(500);
const JOURNALS: [DataFile; 2] = [DataFile::JournalEven, DataFile::JournalOdd];
const ARCHIVE: [DataFile; 3] = [DataFile::Verdicts, DataFile::Tree, DataFile::Index];

/// A record that was written back by itself has the times of an original. So the journal must be one
/// too: it then holds all that the record may have forgotten. Release 0.1.0's record is empty.
pub fn is_original(record: &Metadata, data: &Path) -> bool {
    let of = |file: DataFile| data.join(file.name()).metadata().ok();
    // Those releases never write to the lock, so a restore has, or a node that knew of one.
    let lock = data.join(LOCK).metadata();
    if lock.is_ok_and(|lock| written_after(&lock, lock.created().ok()) > COPIED_WITHIN) {
        return false;
    }
    let has_been_in_use = written_after(record, record.created().ok()) > COPIED_WITHIN;
    if record.len() > 0 && !(is_unchanged(record) && has_been_in_use) {
        return false;
    }
    // A node makes its files at once and writes them for long. A copy makes each in its turn.
    let made = JOURNALS.into_iter().chain([DataFile::Verdicts]).filter_map(of);
    let births = Vec::from_iter(made.filter_map(|file| file.created().ok()));
    let (first, last) = (births.iter().min().copied(), births.iter().max().copied());
    let in_use_after = COPIED_WITHIN.max(2 * between(first, last));
    let mut journals = Vec::from_iter(JOURNALS.into_iter().filter_map(of));
    journals.sort_by_key(|journal| journal.modified().ok());
    let Some(in_use) = journals.pop() else { return false };
    // It writes one journal at every height, and the other files every 64. A restore in place keeps
    // the births, but writes them one after another.
    let others = ARCHIVE.into_iter().filter_map(of).chain(journals).filter(|file| file.len() > 0);
    let rested_since = others.filter_map(|file| file.modified().ok()).chain(last).max();
    is_unchanged(&in_use)
        && written_after(&in_use, last) > in_use_after
        && written_after(&in_use, rested_since) > COPIED_WITHIN
}

/// A start rewrites the journal before it saves the record. If it ended in between, a copy would
/// have the times of an original. This sets the time of `lock`, and needs only the right to write.
pub fn mark_as_copy(data: &Path) {
    let lock = File::options().write(true).open(data.join(LOCK));
    // Without the mark this start is still in doubt, so a failure need not stop it.
    _ = lock.and_then(|lock| lock.set_len(lock.metadata()?.len()).and_then(|()| lock.sync_all()));
}

/// A tool that sets the time of the last write changes the file after it.
fn is_unchanged(file: &Metadata) -> bool {
    (file.mtime(), file.mtime_nsec()) == (file.ctime(), file.ctime_nsec())
}

fn written_after(file: &Metadata, then: Option<SystemTime>) -> Duration {
    between(then, file.modified().ok())
}

fn between(from: Option<SystemTime>, to: Option<SystemTime>) -> Duration {
    from.zip(to).and_then(|(from, to)| to.duration_since(from).ok()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{fs, thread};

    const FILES: [&str; 5] = ["lock", "record", "verdicts", "journal-0", "journal-1"];

    /// A node has made its files and written some of them for a while. Then `restore` runs.
    fn is_original_after(written: &[&str], restore: fn(&Path)) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path();
        FILES.iter().for_each(|name| fs::write(data.join(name), "").unwrap());
        FILES[2..].iter().for_each(|name| fs::write(data.join(name), "a height").unwrap());
        thread::sleep(8 * COPIED_WITHIN);
        written.iter().for_each(|name| fs::write(data.join(name), "a vote").unwrap());
        restore(data);
        is_original(&data.join("record").metadata().unwrap(), data)
    }

    /// As `cp -r` does.
    fn overwrite(data: &Path) {
        for path in FILES.map(|name| data.join(name)) {
            fs::write(&path, fs::read(&path).unwrap()).unwrap();
        }
    }

    fn download(data: &Path) {
        for path in FILES[2..].iter().map(|name| data.join(name)) {
            fs::remove_file(&path).unwrap();
            fs::write(&path, "a").unwrap();
            thread::sleep(COPIED_WITHIN * 3 / 2);
            fs::write(&path, "a vote").unwrap();
        }
    }

    #[test]
    fn a_file_that_is_overwritten_in_place_is_no_original() {
        for written in [&["journal-1"][..], &["journal-1", "record"]] {
            assert!(is_original_after(written, |_| ()));
            assert!(!is_original_after(written, overwrite), "a backup passes as the original");
        }
    }

    /// In whichever order, and however long its verdicts take.
    #[test]
    fn nor_is_it_if_the_lock_is_left_alone() {
        fn rewrite(data: &Path, names: [&str; 4]) {
            for path in names.map(|name| data.join(name)) {
                if path.ends_with("verdicts") {
                    thread::sleep(2 * COPIED_WITHIN);
                }
                fs::write(&path, fs::read(&path).unwrap()).unwrap();
            }
        }
        let restores: [fn(&Path); 3] = [
            |data| rewrite(data, ["journal-0", "journal-1", "verdicts", "record"]),
            |data| rewrite(data, ["record", "journal-0", "verdicts", "journal-1"]),
            |data| rewrite(data, ["verdicts", "journal-1", "journal-0", "record"]),
        ];
        for restore in restores {
            let is_original = is_original_after(&["journal-1", "record"], restore);
            assert!(!is_original, "a backup passes as the original");
        }
    }

    #[test]
    fn a_lone_record_is_no_original_beside_a_journal_that_is_lost_or_copied() {
        let lose =
            |data: &Path| FILES[2..].iter().for_each(|it| fs::remove_file(data.join(it)).unwrap());
        for restore in [lose, download] {
            assert!(
                !is_original_after(&["journal-1", "record"], restore),
                "it passes as the original"
            );
        }
    }

    #[test]
    fn a_journal_that_is_copied_slowly_is_no_original() {
        assert!(!is_original_after(&["journal-1"], download));
    }
}
