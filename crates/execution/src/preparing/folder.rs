//! Prepared code on the disk, which spares a restarted node the compiling. It can all be made again, so
//! nothing is synced, and a file that fails its checksum is only deleted.

use super::Prepared;
use crate::{Sealed, procfs::processor_fields};
use lattice_protocol::{Content, Digest};
use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

/// What names a processor's instructions in `/proc/cpuinfo`, on x86 and on Arm.
const FEATURE_FIELDS: [&str; 2] = ["flags", "Features"];
/// A checksum, and whether the code is valid.
const HEAD_BYTES: usize = 33;

pub(super) struct Folder {
    path: PathBuf,
    /// Stands for all that the output of `prepare` may depend on besides the code.
    maker: Digest,
}

/// A release that forgets to change its version, or a folder that is moved to another processor, would
/// otherwise run machine code that was not made for it.
pub(super) fn maker(release: &str) -> io::Result<Digest> {
    let program = Digest::of(&[&fs::read("/proc/self/exe")?]);
    let processor = Digest::of(&[processor_fields(&FEATURE_FIELDS).as_bytes()]);
    Ok(Digest::of(&[&program.0, &processor.0, release.as_bytes()]))
}

impl Folder {
    /// With the codes that it has and their sizes, the oldest first. It deletes all other files.
    pub fn open(path: &Path, maker: Digest) -> io::Result<(Self, Vec<(Content, u64)>)> {
        fs::create_dir_all(path)?;
        let (folder, mut stored) = (Self { path: path.into(), maker }, Vec::new());
        for file in fs::read_dir(path)? {
            let file = file?;
            let code = file.file_name().to_str().and_then(code_in);
            match code.filter(|code| folder.file(code) == file.path()) {
                Some(code) => stored.push((code, file.metadata()?)),
                None => _ = fs::remove_file(file.path()),
            }
        }
        stored.sort_by_key(|(_, about)| about.modified().ok());
        Ok((
            folder,
            stored
                .into_iter()
                .map(|(code, about)| (code, about.len().saturating_sub(HEAD_BYTES as u64)))
                .collect(),
        ))
    }

    pub fn write(&self, code: &Content, prepared: &Prepared) -> io::Result<()> {
        let (is_valid, bytes) = ([prepared.is_some().into()], prepared.as_deref().unwrap_or(&[]));
        let mut file = File::create(self.file(code))?;
        let parts = [&self.checksum(code, &is_valid, bytes).0[..], &is_valid, bytes];
        parts.iter().try_for_each(|part| file.write_all(part)).inspect_err(|_| self.delete(code))
    }

    pub fn read(&self, code: &Content) -> io::Result<Prepared> {
        let all = fs::read(self.file(code))?;
        match all.split_first_chunk::<HEAD_BYTES>() {
            Some(([checksum @ .., is_valid], bytes))
                if self.checksum(code, &[*is_valid], bytes).0 == *checksum =>
            {
                (*is_valid == 1).then(|| Sealed::copy_of(bytes)).transpose()
            }
            _ => Err(io::Error::other("the file is damaged")),
        }
    }

    pub fn delete(&self, code: &Content) {
        _ = fs::remove_file(self.file(code));
    }

    /// It covers the name, so that no file can stand in for another.
    fn checksum(&self, code: &Content, is_valid: &[u8; 1], bytes: &[u8]) -> Digest {
        Digest::of(&[self.name(code).as_bytes(), is_valid, bytes])
    }

    fn name(&self, code: &Content) -> String {
        format!("{}-{}-{}", code.length, code.root, self.maker)
    }

    fn file(&self, code: &Content) -> PathBuf {
        self.path.join(self.name(code))
    }
}

fn code_in(name: &str) -> Option<Content> {
    let [length, root, _] = Vec::from_iter(name.split('-'))[..] else { return None };
    Some(Content { length: length.parse().ok()?, root: root.parse().ok()? })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn code(number: u8) -> Content {
        Content::of(&[number]).unwrap()
    }

    #[test]
    fn what_was_written_is_read_again_but_only_by_its_maker() {
        let (path, maker) = (tempfile::tempdir().unwrap(), maker("1.0").unwrap());
        let (folder, _) = Folder::open(path.path(), maker).unwrap();
        let kinds = [None, Some(&b""[..]), Some(b"machine code")];
        for (number, bytes) in (0..).zip(kinds) {
            folder.write(&code(number), &bytes.map(|it| Sealed::copy_of(it).unwrap())).unwrap();
        }
        let (folder, stored) = Folder::open(path.path(), maker).unwrap();
        assert_eq!(stored.len(), 3);
        for (number, bytes) in (0..).zip(kinds) {
            assert_eq!(folder.read(&code(number)).unwrap().as_deref(), bytes);
        }
        assert_eq!(Folder::open(path.path(), super::maker("1.1").unwrap()).unwrap().1, []);
        assert_eq!(fs::read_dir(path.path()).unwrap().count(), 0);
    }

    #[test]
    fn no_damaged_or_misnamed_file_is_believed() {
        let path = tempfile::tempdir().unwrap();
        let (folder, _) = Folder::open(path.path(), Digest::default()).unwrap();
        folder.write(&code(0), &Some(Sealed::copy_of(b"machine code").unwrap())).unwrap();
        let sound = fs::read(folder.file(&code(0))).unwrap();
        for at in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[at] ^= 1;
            for damaged in [&flipped, &sound[..at]] {
                fs::write(folder.file(&code(0)), damaged).unwrap();
                assert!(folder.read(&code(0)).is_err(), "at {at}");
            }
        }
        fs::write(folder.file(&code(1)), sound).unwrap();
        assert!(folder.read(&code(1)).is_err());
    }
}
