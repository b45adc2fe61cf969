//! Whether what release 0.1.0 or 0.2.0 left is the original. It names no file, so only times can tell.
//!
//! All validators upgrade together, and the log must go on with two-thirds of them. Otherwise every
//! such record would be taken for a copy, and this file deleted (`journal/backups-in-place.md`).

use crate::{
    DataFile, StoreError,
    folder::{LOCK, sync_names},
};
use lattice_protocol::Digest;
use std::{
    fs::{self, File, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    time::{Duration, SystemTime},
};

/// A copy of a small file is written within this time of its birth.
const COPIED_WITHIN: Duration = Duration::from_millis(500);
const JOURNALS: [DataFile; 2] = [DataFile::JournalEven, DataFile::JournalOdd];
const ARCHIVE: [DataFile; 3] = [DataFile::Verdicts, DataFile::Tree, DataFile::Index];
/// What the first start made of the folder: nothing for a copy, or the original's [`fingerprint`].
const JUDGEMENT: &str = "lattice-upgrade";

pub fn is_original(record: &Metadata, data: &Path) -> bool {
    match fs::read(data.join(JUDGEMENT)) {
        Ok(kept) if kept.is_empty() => false,
        Ok(kept) => {
            fingerprint(record, data).is_ok_and(|now| now == kept) || times_agree(record, data)
        }
        Err(error) => error.kind() == io::ErrorKind::NotFound && times_agree(record, data),
    }
}

/// A start writes the journal and then the index before it saves the record. If it ended after the
/// first, a copy would have the times of an original, and after the second an original those of a copy.
pub fn keep_judgement(is_original: bool, record: &Metadata, data: &Path) -> Result<(), StoreError> {
    let is_empty = |file: DataFile| data.join(file.name()).metadata().is_ok_and(|it| it.len() == 0);
    if record.len() == 0 && JOURNALS.into_iter().all(is_empty) {
        return Ok(());
    }
    let path = data.join(JUDGEMENT);
    let judgement = if is_original { fingerprint(record, data) } else { Ok(Vec::new()) };
    let kept = judgement.and_then(|judgement| {
        if fs::read(&path).ok().as_ref() != Some(&judgement) {
            // A start that ended between making and writing it would leave the mark of a copy.
            let next = path.with_added_extension("next");
            fs::write(&next, judgement)?;
            File::open(&next)?.sync_all()?;
            fs::rename(next, &path)?;
        }
        File::open(&path)?.sync_all()?;
        sync_names(data)
    });
    match kept {
        // Without it the worst that can come is doubt.
        Err(_) if is_original => _ = fs::remove_file(&path),
        kept => kept.map_err(StoreError::unusable(data, JUDGEMENT))?,
    }
    Ok(())
}

/// What a start leaves alone until it saves the record. A restore changes it, and so does the old
/// release if it runs on.
fn fingerprint(record: &Metadata, data: &Path) -> io::Result<Vec<u8>> {
    let mut journals = JOURNALS.map(|file| data.join(file.name()));
    journals.sort_by_key(|journal| journal.metadata().and_then(|it| it.modified()).ok());
    let [resting, in_use] = journals;
    let verdicts = data.join(DataFile::Verdicts.name()).metadata()?;
    let changes = [record, &resting.metadata()?, &verdicts]
        .map(|file| [file.ino() as i64, file.ctime(), file.ctime_nsec()].map(i64::to_be_bytes));
    Ok(Digest::of(&[changes.as_flattened().as_flattened(), &fs::read(in_use)?]).0.into())
}

/// A record that was written back by itself has the times of an original. So the journal must be one
/// too: it then holds all that the record may have forgotten. Release 0.1.0's record is empty.
fn times_agree(record: &Metadata, data: &Path) -> bool {
    let of = |file: DataFile| data.join(file.name()).metadata().ok();
    // Those releases never write to the lock, so a restore has.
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
    use std::thread;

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
    fn a_kept_judgement_outlasts_a_start_and_not_a_restore() {
        fn start(data: &Path) {
            let record = data.join("record").metadata().unwrap();
            keep_judgement(is_original(&record, data), &record, data).unwrap();
            fs::write(data.join("journal-1"), fs::read(data.join("journal-1")).unwrap()).unwrap();
            fs::write(data.join("index.redb"), "opened").unwrap();
        }
        fn start_and_rewrite(data: &Path, name: &str, contents: &str) {
            start(data);
            fs::write(data.join(name), contents).unwrap();
        }
        assert!(is_original_after(&["journal-1"], |data| (0..2).for_each(|_| start(data))));
        let restores: [fn(&Path); 4] = [
            |data| start_and_rewrite(data, "journal-0", "a height"),
            |data| start_and_rewrite(data, "journal-1", "a height"),
            |data| start_and_rewrite(data, "verdicts", "a height"),
            |data| start_and_rewrite(data, "record", ""),
        ];
        for restore in restores {
            assert!(!is_original_after(&["journal-1"], restore), "a backup passes as the original");
        }
    }

    /// As `rsync -rc --delete` does after a first start that was killed in its sync of the journal.
    #[test]
    #[should_panic(expected = "a backup passes as the original")]
    fn known_issue_a_copy_stays_one_if_a_second_restore_deletes_its_judgement() {
        let is_original = is_original_after(&["journal-1"], |data| {
            overwrite(data);
            fs::remove_file(data.join("lock")).unwrap();
            keep_judgement(false, &data.join("record").metadata().unwrap(), data).unwrap();
            fs::write(data.join("lock"), "").unwrap();
            fs::write(data.join("record"), "").unwrap();
            thread::sleep(8 * COPIED_WITHIN);
            fs::write(data.join("journal-1"), "a vote").unwrap();
            fs::remove_file(data.join(JUDGEMENT)).unwrap();
        });
        assert!(!is_original, "a backup passes as the original");
    }

    #[test]
    fn a_judgement_is_never_written_in_place() {
        assert!(is_original_after(&["journal-1"], |data| {
            fs::write(data.join(JUDGEMENT), "earlier").unwrap();
            let earlier = File::open(data.join(JUDGEMENT)).unwrap();
            keep_judgement(true, &data.join("record").metadata().unwrap(), data).unwrap();
            assert_eq!(io::read_to_string(earlier).unwrap(), "earlier");
        }));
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
