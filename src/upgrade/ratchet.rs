//! Keeps an earlier release off the files that a later one has used. It could misread them, and the
//! votes that the later one has cast.
//!
//! The mark is the name of an empty file, so no crash or damage can make it name another release. The
//! data folder has one, and so has the signing record, which outlives that folder.

use crate::files;
use anyhow::{Context, bail, ensure};
use lattice_node::THIS_RELEASE;
use lattice_protocol::Release;
use std::{
    fs::File,
    path::{Path, PathBuf},
};

/// A mark that a release has left.
pub struct Mark {
    pub release: Release,
    file: PathBuf,
    /// The data folder or the signing record.
    subject: PathBuf,
}

impl Mark {
    pub fn refusal(&self) -> String {
        format!(
            "a later release has used {}, as the file {} shows, so nothing was changed. There is no \
             going back: run that release",
            self.subject.display(),
            self.file.display()
        )
    }
}

fn name_of(Release { protocol, messages }: Release) -> String {
    format!("protocol-{protocol}-messages-{messages}")
}

fn named_by(name: &str) -> Option<Release> {
    let (protocol, messages) = name.strip_prefix("protocol-")?.split_once("-messages-")?;
    Some(Release { protocol: protocol.parse().ok()?, messages: messages.parse().ok()? })
}

/// Whoever opens the folder reports why it cannot be read.
fn latest(subject: &Path, folder: &Path, prefix: &[u8]) -> Option<Mark> {
    let marks = folder.read_dir().into_iter().flatten().flatten().filter_map(|file| {
        let name = file.file_name();
        let release =
            named_by(str::from_utf8(name.as_encoded_bytes().strip_prefix(prefix)?).ok()?)?;
        Some(Mark { release, file: file.path(), subject: subject.into() })
    });
    marks.max_by_key(|mark| mark.release)
}

fn latest_in(folder: &Path) -> Option<Mark> {
    latest(folder, folder, b"")
}

/// That of the latest release after this one that has used the folder or the record.
pub fn later(folder: &Path, record: Option<&Path>) -> Option<Mark> {
    last_user(folder, record).filter(|mark| mark.release > THIS_RELEASE)
}

/// That of the latest release that has used the folder or the record.
pub fn last_user(folder: &Path, record: Option<&Path>) -> Option<Mark> {
    let beside = |record: &Path| {
        let prefix = [record.file_name()?.as_encoded_bytes(), b"."].concat();
        latest(record, files::folder_of(record), &prefix)
    };
    let marks = record.and_then(beside).into_iter().chain(latest_in(folder));
    marks.max_by_key(|mark| mark.release)
}

pub fn check(folder: &Path) -> anyhow::Result<()> {
    later(folder, None).map_or(Ok(()), |mark| bail!(mark.refusal()))
}

/// For a command that would write the signing record in a form that earlier releases refuse.
pub fn check_taken_over(folder: &Path) -> anyhow::Result<()> {
    ensure!(
        latest_in(folder).is_none_or(|latest| latest.release >= THIS_RELEASE),
        "{} is still the previous release's, which could not read what this command writes, so \
         nothing was changed. Use that release's program for it, or first start this release's \
         node once",
        folder.display()
    );
    Ok(())
}

/// Call it before this release signs anything.
pub fn advance(folder: &Path) -> anyhow::Result<()> {
    leave(&folder.join(name_of(THIS_RELEASE)))
}

/// The node warns by itself of a record whose folder takes no other file.
pub fn advance_record(record: &Path) {
    _ = leave(&record.with_added_extension(name_of(THIS_RELEASE)));
}

fn leave(mark: &Path) -> anyhow::Result<()> {
    if mark.exists() {
        return Ok(());
    }
    let made = File::create(mark).and_then(|_| files::sync_folder(mark));
    made.with_context(|| format!("cannot make {}", mark.display()))
}
