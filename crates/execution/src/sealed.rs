//! Bytes that a node hands to its workers without a copy.

use memmap2::{Mmap, MmapOptions};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, memfd_create};
use std::{
    fmt,
    fs::File,
    io::{self, Write},
    ops::Deref,
    sync::Arc,
};

const SEALS: SealFlags =
    SealFlags::WRITE.union(SealFlags::GROW).union(SealFlags::SHRINK).union(SealFlags::SEAL);

/// What goes to another process beside a message: a block's data, and its code.
pub type Enclosed = [Option<Sealed>; 2];

/// A file in memory that the kernel lets no one change. Clones share it.
#[derive(Clone)]
pub struct Sealed(Arc<(File, Mmap)>);

impl Sealed {
    pub fn copy_of(bytes: &[u8]) -> io::Result<Self> {
        let mut file = Self::blank()?;
        file.write_all(bytes)?;
        Self::seal(file)
    }

    /// For a virtual machine that maps its code itself. All workers share the file's position, so do
    /// not read from it.
    pub fn file(&self) -> &File {
        &self.0.0
    }

    pub(crate) fn files(enclosed: &Enclosed) -> [Option<&File>; 2] {
        enclosed.each_ref().map(|it| it.as_ref().map(Self::file))
    }

    pub(crate) fn of_files([first, second]: [Option<File>; 2]) -> io::Result<Enclosed> {
        Ok([first.map(Self::seal).transpose()?, second.map(Self::seal).transpose()?])
    }

    /// A file that can be filled and then sealed.
    pub(crate) fn blank() -> io::Result<File> {
        Ok(memfd_create(c"lattice", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?.into())
    }

    /// It may be sealed already.
    #[expect(unsafe_code, reason = "a mapping has no safe interface")]
    pub(crate) fn seal(file: File) -> io::Result<Self> {
        if !fcntl_get_seals(&file)?.contains(SEALS) {
            fcntl_add_seals(&file, SEALS)?;
        }
        // SAFETY: The seals keep every process from changing or shortening the file.
        let map = unsafe { MmapOptions::new().map_copy_read_only(&file)? };
        Ok(Self(Arc::new((file, map))))
    }
}

impl Deref for Sealed {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0.1
    }
}

impl fmt::Debug for Sealed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Sealed({} bytes)", self.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::FileExt;

    #[test]
    fn whoever_has_the_file_cannot_change_it() {
        for bytes in [&b""[..], b"code"] {
            let sealed = Sealed::copy_of(bytes).unwrap();
            let theirs = sealed.file().try_clone().unwrap();
            assert!(theirs.write_at(b"x", 0).is_err() && theirs.set_len(1).is_err());
            assert_eq!(&*Sealed::seal(theirs).unwrap(), bytes);
        }
    }
}
