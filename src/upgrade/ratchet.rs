//! Keeps an earlier release off a data folder that a later one has used. It could misread the files,
//! and the votes that the later one has cast.
//!
//! The mark is the name of an empty file, so no crash or damage can make it name another release.

use anyhow::{Context, bail, ensure};
use lattice_node::THIS_RELEASE;
use lattice_protocol::Release;
use std::{fs::File, path::Path};

fn mark_of(Release { protocol, messages }: Release) -> String {
    format!("protocol-{protocol}-messages-{messages}")
}

fn marked_by(name: &str) -> Option<Release> {
    let (protocol, messages) = name.strip_prefix("protocol-")?.split_once("-messages-")?;
    Some(Release { protocol: protocol.parse().ok()?, messages: messages.parse().ok()? })
}

/// Whoever opens the folder reports why it cannot be read.
pub fn latest_in(folder: &Path) -> Option<Release> {
    let files = folder.read_dir().into_iter().flatten().flatten();
    files.filter_map(|file| marked_by(file.file_name().to_str()?)).max()
}

pub fn check(folder: &Path) -> anyhow::Result<()> {
    if let Some(later) = latest_in(folder).filter(|&latest| latest > THIS_RELEASE) {
        bail!(
            "a later release has used {}, as its file `{}` shows, so nothing was changed. There is \
             no going back: run that release",
            folder.display(),
            mark_of(later)
        );
    }
    Ok(())
}

/// For a command that would write the signing record in a form that earlier releases refuse.
pub fn check_taken_over(folder: &Path) -> anyhow::Result<()> {
    ensure!(
        latest_in(folder).is_none_or(|latest| latest >= THIS_RELEASE),
        "{} is still the previous release's, which could not read what this command writes, so \
         nothing was changed. Use that release's program for it, or first start this release's \
         node once",
        folder.display()
    );
    Ok(())
}

/// Call it before this release signs anything.
pub fn advance(folder: &Path) -> anyhow::Result<()> {
    let mark = folder.join(mark_of(THIS_RELEASE));
    if mark.exists() {
        return Ok(());
    }
    let made = File::create(&mark).and_then(|_| File::open(folder)?.sync_all());
    made.with_context(|| format!("cannot make {}", mark.display()))
}
