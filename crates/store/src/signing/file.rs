//! The signing record on a real file system, where no tool can copy a file's number and birth time.

use super::{
    COPIES, FileId, Found, KeptHandovers, SIGNING_BLOCK, Saved, SigningDisk,
    stamp::{self, Count, SEAL, STAMP},
};
use crate::{Disk, StoreError, folder::sync_names};
use lattice_protocol::{Digest, ValidatorId};
use rustix::{
    fs::{AtFlags, StatxAttributes, StatxFlags, statfs, statx},
    io::Errno,
};
use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::UNIX_EPOCH,
};

const MACHINE_ID: &str = "/etc/machine-id";
/// The magic numbers of tmpfs, ramfs, and overlayfs, which is a container's root.
const PASSING_FILE_SYSTEMS: [u32; 3] = [0x0102_1994, 0x8584_58f6, 0x794c_7630];
/// Stands for a block that cannot be read. It parses as damage.
const UNREADABLE: [u8; SIGNING_BLOCK] = [0xff; SIGNING_BLOCK];

#[derive(Debug)]
pub struct SigningFile {
    path: PathBuf,
    file: File,
    id: FileId,
    portable_id: FileId,
    does_machine_id_last: bool,
    /// The file itself, past any link, if its folder will last as long as it does.
    own_home: Option<PathBuf>,
    data_home: Option<PathBuf>,
    /// The home that this run has sealed.
    home: OnceLock<PathBuf>,
    is_for_command: bool,
}

impl SigningFile {
    /// The network and validator whose record lies at `path`, or `None` if it is missing, blank or
    /// damaged. Any other file is refused as [`io::ErrorKind::InvalidData`]. It changes nothing.
    pub fn signer(path: &Path) -> io::Result<Option<(Digest, ValidatorId)>> {
        let mut has_stamp = false;
        for stamp in [path.into()].into_iter().chain(path.canonicalize()).flat_map(stamp::paths) {
            has_stamp |= exists_within(&stamp, stamp::BYTES)?;
        }
        if !exists_within(path, (COPIES * SIGNING_BLOCK) as u64)? {
            return Ok(None);
        }
        // Nothing in a damaged record says what it is, so its name or its stamp must.
        let is_marked = has_stamp || path.extension().is_some_and(|it| it == "signed");
        match Saved::parse(&read_blocks(path)?) {
            Ok(saved) => Ok(Some((saved.network, saved.validator))),
            Err(Found::Damage) if !is_marked => Err(foreign(path)),
            Err(_) => Ok(None),
        }
    }

    /// Whether `path` is lost with the machine's memory, or with its container.
    pub fn is_passing(path: &Path) -> bool {
        statfs(path).is_ok_and(|system| PASSING_FILE_SYSTEMS.contains(&(system.f_type as u32)))
    }

    pub fn has_seal(path: &Path) -> bool {
        path.with_added_extension(SEAL).exists()
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Creates the file if need be, and holds it against other processes until dropped.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, StoreError> {
        let path = path.as_ref().to_path_buf();
        let unusable = |cause| StoreError::SigningFile { path: path.clone(), cause };
        Self::signer(&path).map_err(unusable)?;
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = file.map_err(unusable)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StoreError::KeyInUse(path.clone()),
            TryLockError::Error(cause) => unusable(cause),
        })?;
        // A killed run may have left a block on its way, and a save must not put both at risk.
        file.sync_data().and_then(|()| sync_names(&path.with_file_name("."))).map_err(unusable)?;
        // A disk's snapshot keeps numbers and times, so it shows only on another machine.
        let machine = fs::read(MACHINE_ID).unwrap_or_default();
        let opened = Self::on_machine(path.clone(), file, &machine).map_err(unusable)?;
        Ok(Self { does_machine_id_last: outlasts_a_boot(Path::new(MACHINE_ID)), ..opened })
    }

    fn on_machine(path: PathBuf, file: File, machine: &[u8]) -> io::Result<Self> {
        let (id, portable_id) = (id_of(&file, machine)?, id_of(&file, &[])?);
        let (own_home, home) = (lasting_home(&path)?, OnceLock::new());
        Ok(Self {
            path,
            file,
            id,
            portable_id,
            does_machine_id_last: true,
            own_home,
            data_home: None,
            home,
            is_for_command: false,
        })
    }

    /// Names the node's data folder, which takes the seal if the record's folder cannot.
    pub fn with_data_folder(mut self, data: &Path) -> Self {
        self.data_home = Some(data.join("record"));
        self
    }

    /// Returns where the copy is, once it is durable. With no data folder it lies beside the record.
    pub fn copy_to_data_folder(&self, extension: &str) -> io::Result<PathBuf> {
        let copy = self.data_home.as_ref().unwrap_or(&self.path).with_added_extension(extension);
        fs::write(&copy, self.read()?)?;
        File::open(&copy)?.sync_all()?;
        sync_names(&copy.with_file_name(".")).map(|()| copy)
    }

    fn is_of_this_release(&self) -> io::Result<bool> {
        Ok(Saved::parse(&self.read()?).is_ok_and(|it| !it.is_released()))
    }

    /// A command may see other mounts and have other rights than the node, so it leaves the seal where it is.
    pub fn for_command(self) -> Self {
        Self { is_for_command: true, ..self }
    }

    /// Renames the record, within its file system. It replaces no record, and is whole under one
    /// of the two names wherever this stops.
    pub fn move_to(&mut self, path: &Path) -> io::Result<()> {
        if Self::signer(path)?.is_some() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        for (old, new) in stamp::paths(&self.path).iter().zip(stamp::paths(path)) {
            _ = fs::remove_file(&new);
            if old.exists() {
                fs::hard_link(old, new)?;
            }
        }
        sync_names(&path.with_file_name("."))?;
        fs::rename(&self.path, path)?;
        let old = std::mem::replace(&mut self.path, path.into());
        self.own_home = Some(path.into());
        stamp::paths(&old).into_iter().for_each(|stamp| _ = fs::remove_file(stamp));
        sync_names(&path.with_file_name("."))
    }

    /// What stamps and seals may be named after, the best first.
    fn homes(&self) -> impl Iterator<Item = &PathBuf> {
        let as_named = Some(&self.path).filter(|&path| Some(path) != self.own_home.as_ref());
        self.own_home.iter().chain(&self.data_home).chain(as_named)
    }

    fn counts(&self, kinds: &[&str]) -> Vec<Count> {
        let in_home = |home| kinds.iter().filter_map(move |kind| stamp::read(home, kind));
        self.homes().map(PathBuf::as_path).flat_map(in_home).collect()
    }

    /// What stays there is never made anew, so it would show nothing.
    fn clear_homes_besides(&self, sealed: &Path) {
        // Two names may lead to one folder.
        let seal_in = |home: &Path| {
            let seal = home.with_added_extension(SEAL).metadata();
            seal.map(|seal| (seal.dev(), seal.ino())).ok()
        };
        for home in self.homes().filter(|home| seal_in(home) != seal_in(sealed)) {
            stamp::paths(home).into_iter().for_each(|spare| _ = fs::remove_file(spare));
        }
    }

    fn seal(&self, saves: u64) -> io::Result<&PathBuf> {
        let mut homes = Vec::from_iter(self.homes());
        homes.sort_by_key(|home| self.is_for_command && !Self::has_seal(home));
        let mut causes = Vec::new();
        for home in homes {
            match stamp::seal(home, saves) {
                Ok(()) => return Ok(home),
                Err(cause) => causes.push(format!("{}.{SEAL}: {cause}", home.display())),
            }
        }
        let causes = causes.join("; ");
        Err(io::Error::other(format!("cannot make the seal by which a restore shows: {causes}")))
    }
}

/// The folder of a link may be made anew at each deploy, and that of a mounted file with its container.
fn lasting_home(record: &Path) -> io::Result<Option<PathBuf>> {
    let record = record.canonicalize()?;
    let found = statx(rustix::fs::CWD, &record, AtFlags::empty(), StatxFlags::empty());
    // Kernels before 5.8 do not say, and then only a mount from another device shows.
    let is_mounted = found.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
        || record.metadata()?.dev() != record.with_file_name(".").metadata()?.dev();
    Ok((!is_mounted).then_some(record))
}

/// On a read-only root systemd mounts a new id at each boot.
fn outlasts_a_boot(machine_id: &Path) -> bool {
    !SigningFile::is_passing(machine_id) && lasting_home(machine_id).is_ok_and(|it| it.is_some())
}

fn read_blocks(path: &Path) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    readable_blocks(|block, at| file.read_at(block, at))
}

/// Each holds the whole record. A drive replaces a bad one when it is next written.
fn readable_blocks(read_at: impl Fn(&mut [u8], u64) -> io::Result<usize>) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    for at in (0..COPIES).map(|nth| (nth * SIGNING_BLOCK) as u64) {
        let mut block = [0; SIGNING_BLOCK];
        match read_at(&mut block, at) {
            Ok(length) => bytes.extend(&block[..length]),
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                bytes.extend(UNREADABLE)
            }
            Err(error) => return Err(error),
        }
    }
    Ok(bytes)
}

fn exists_within(path: &Path, most_bytes: u64) -> io::Result<bool> {
    match path.metadata() {
        Ok(file) if file.is_file() && file.len() <= most_bytes => Ok(true),
        Ok(_) => Err(foreign(path)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        Err(error) => Err(error),
    }
}

fn foreign(path: &Path) -> io::Error {
    let cause = format!("{} is no part of a signing record, and was left as it is", path.display());
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

/// Device numbers are left out, since they change from one boot or container to the next.
pub(super) fn id_of(file: &File, machine: &[u8]) -> io::Result<FileId> {
    let metadata = file.metadata()?;
    let born = metadata.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    let born = born.unwrap_or_default().as_nanos().to_be_bytes();
    let digest = Digest::of(&[&metadata.ino().to_be_bytes(), &born, machine]);
    Ok(*digest.0.first_chunk().expect("32 bytes"))
}

impl SigningDisk for SigningFile {
    fn read(&self) -> io::Result<Vec<u8>> {
        read_blocks(&self.path)
    }

    fn write(&self, at: [usize; 2], block: &[u8], saves: u64) -> io::Result<()> {
        // A crash must not leave a new or upgraded record without a seal. Any other that lacks one is in
        // doubt, and must say so itself before it gets one.
        if !self.is_sealed() && !self.is_of_this_release()? {
            self.seal(saves - 1)?;
        }
        at.into_iter().try_for_each(|at| self.mirror(at, block))?;
        self.file.sync_data()?;
        let home = match self.home.get() {
            Some(home) => home,
            None => {
                let home = self.seal(saves)?;
                self.clear_homes_besides(home);
                self.home.get_or_init(|| home.clone())
            }
        };
        // It only adds to the seal, for backups that were made during this run.
        _ = stamp::stamp(home, saves);
        Ok(())
    }

    fn mirror(&self, at: usize, block: &[u8]) -> io::Result<()> {
        self.file.write_all_at(block, at as u64)
    }

    fn handovers(&self) -> io::Result<Option<Arc<dyn Disk>>> {
        let kept = self.own_home.as_deref().map(KeptHandovers::open).transpose()?.flatten();
        Ok(kept.map(|kept| Arc::new(kept) as _))
    }

    fn id(&self) -> FileId {
        self.id
    }

    fn portable_id(&self) -> FileId {
        self.portable_id
    }

    fn does_id_last(&self) -> bool {
        self.does_machine_id_last
    }

    fn has_copied_evidence(&self) -> bool {
        // The node cannot remove one that root has left in its own folder. A later run has dealt with it.
        let seals = self.counts(&[SEAL]).into_iter().filter(|seal| seal.is_original);
        let last_run = seals.map(|seal| seal.saves).max().unwrap_or(0);
        self.counts(&[SEAL, STAMP])
            .iter()
            .any(|count| !count.is_original && count.saves >= last_run)
    }

    fn known_saves(&self) -> u64 {
        self.counts(&[SEAL, STAMP]).iter().map(|count| count.saves).max().unwrap_or(0)
    }

    fn is_sealed(&self) -> bool {
        self.home.get().is_some() || !self.counts(&[SEAL]).is_empty()
    }

    fn is_stamped(&self) -> bool {
        self.counts(&[STAMP]).iter().any(|count| count.is_original)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Found, SigningStore};
    use std::{process::Command, time::Duration};

    /// Whether the record counts as intact after a backup, one more save, and `script`.
    fn is_intact_after(script: &str) -> bool {
        let home = tempfile::tempdir().unwrap();
        let shell = |script: &str| {
            let status = Command::new("sh").args(["-ec", script]).current_dir(&home).status();
            assert!(status.unwrap().success(), "{script}");
            // Birth times move on only with the kernel's tick.
            std::thread::sleep(Duration::from_millis(20));
        };
        let open = || {
            let file = SigningFile::open(home.path().join("live/record")).unwrap();
            SigningStore::open(Arc::new(file), &Digest::default(), 0).unwrap()
        };
        shell("mkdir live");
        let (mut store, _) = open();
        store.save(vec![1]).unwrap();
        shell("cp -a live backup; tar -cf backup.tar live");
        store.save(vec![2]).unwrap();
        drop(store);
        shell(script);
        matches!(open().1, Found::Record(_))
    }

    /// Unlike `open` it takes no lock, which another test's child might hold for a moment.
    fn open_unlocked(path: PathBuf, machine: &[u8]) -> SigningFile {
        let file = File::options().write(true).create(true).truncate(false).open(&path).unwrap();
        SigningFile::on_machine(path, file, machine).unwrap()
    }

    fn store_in(file: SigningFile) -> (SigningStore, Found) {
        SigningStore::open(Arc::new(file), &Digest::default(), 0).unwrap()
    }

    #[test]
    fn the_seal_outlives_the_folder_of_a_link_to_the_record() {
        let folder = tempfile::tempdir().unwrap();
        let deploy = || {
            let deploy = tempfile::tempdir().unwrap();
            let link = deploy.path().join("link");
            std::os::unix::fs::symlink(folder.path().join("record"), &link).unwrap();
            (store_in(open_unlocked(link, b"")), deploy)
        };
        deploy().0.0.save(vec![1]).unwrap();
        assert_eq!(deploy().0.1, Found::Record(vec![1]));
    }

    #[test]
    fn a_record_that_is_written_back_beside_a_later_stamp_is_known_to_be_behind() {
        let folder = tempfile::tempdir().unwrap();
        let record = folder.path().join("v.signed");
        let open = || store_in(open_unlocked(record.clone(), b""));
        let (mut store, _) = open();
        store.save(vec![1]).unwrap();
        let backup = fs::read(&record).unwrap();
        store.save(vec![2]).unwrap();
        fs::write(&record, backup).unwrap();
        assert_eq!(open().1, Found::Behind(vec![1]));
    }

    #[test]
    fn a_spare_seal_in_the_data_folder_accuses_the_record_only_once() {
        let folder = tempfile::tempdir().unwrap();
        let (record, data) = (folder.path().join("v.signed"), folder.path());
        let open = || store_in(open_unlocked(record.clone(), b"").with_data_folder(data));
        open().0.save(vec![1]).unwrap();
        fs::copy(record.with_added_extension(SEAL), data.join("record.seal")).unwrap();
        open().0.save(vec![2]).unwrap();
        assert_eq!(open().1, Found::Record(vec![2]));
    }

    #[test]
    fn so_does_one_that_the_node_can_neither_replace_nor_remove() {
        let folder = tempfile::tempdir().unwrap();
        let (record, data) = (folder.path().join("v.signed"), folder.path());
        let open = || store_in(open_unlocked(record.clone(), b"").with_data_folder(data));
        open().0.save(vec![1]).unwrap();
        let (seal, spare) = (record.with_added_extension(SEAL), data.join("record.seal"));
        fs::copy(&seal, data.join("kept")).unwrap();
        let (backup, leave) =
            (fs::read(&record).unwrap(), || fs::hard_link(data.join("kept"), &spare).unwrap());
        leave();
        assert_ne!(open().1, Found::Record(vec![1]));
        open().0.save(vec![2]).unwrap();
        leave();
        assert_eq!(open().1, Found::Record(vec![2]));
        fs::write(&record, backup).unwrap();
        assert_eq!(open().1, Found::Behind(vec![1]));
    }

    #[test]
    fn a_seal_that_went_to_the_data_folder_comes_back_with_the_node_and_not_with_a_command() {
        let folder = tempfile::tempdir().unwrap();
        let (record, data) = (folder.path().join("v.signed"), folder.path());
        let open = || open_unlocked(record.clone(), b"").with_data_folder(data);
        store_in(open()).0.save(vec![1]).unwrap();
        fs::rename(record.with_added_extension(SEAL), data.join("record.seal")).unwrap();
        store_in(open().for_command()).0.save_for_node(vec![2]).unwrap();
        assert!(!SigningFile::has_seal(&record));
        store_in(open()).0.save(vec![3]).unwrap();
        assert!(SigningFile::has_seal(&record) && !data.join("record.seal").exists());
    }

    #[test]
    fn one_readable_block_will_do() {
        let (network, origin) = (Digest::default(), super::super::Origin::Unnamed);
        let whole = Saved { saves: 9, network, validator: 0, record: vec![1], origin }.to_block();
        for good in [0, 1, 2].map(|nth| nth * SIGNING_BLOCK as u64) {
            let bytes = readable_blocks(|block, at| {
                block.copy_from_slice(&whole);
                (at == good).then_some(SIGNING_BLOCK).ok_or(Errno::IO.into())
            });
            assert_eq!(Saved::parse(&bytes.unwrap()).unwrap().record, [1]);
        }
        assert!(readable_blocks(|_, _| Err(io::ErrorKind::Other.into())).is_err());
    }

    #[test]
    fn a_record_whose_blocks_are_unreadable_counts_as_damaged() {
        let bytes = readable_blocks(|_, _| Err(Errno::IO.into())).unwrap();
        assert!(matches!(Saved::parse(&bytes), Err(Found::Damage)));
    }

    #[test]
    fn a_machine_id_that_is_new_at_each_boot_makes_no_record_a_copy() {
        let (folder, memory) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        let (record, id) = (folder.path().join("record"), memory.path().join("machine-id"));
        fs::write(&id, "").unwrap();
        // As an earlier release saved it, during the first of these boots.
        store_in(open_unlocked(record.clone(), b"first")).0.save(vec![1]).unwrap();
        for machine in [&b"first"[..], b"second", b"third"] {
            let file = open_unlocked(record.clone(), machine);
            let (mut store, found) =
                store_in(SigningFile { does_machine_id_last: outlasts_a_boot(&id), ..file });
            assert_eq!(found, Found::Record(vec![1]));
            store.save(vec![1]).unwrap();
        }
    }

    #[test]
    fn what_is_mounted_by_itself_has_no_folder_of_its_own() {
        assert_eq!(lasting_home(Path::new("/proc")).unwrap(), None);
    }

    #[test]
    fn only_a_stamp_speaks_for_a_record_of_the_third_release_and_it_moves_with_it() {
        let folder = tempfile::tempdir().unwrap();
        let [old, new] = ["old", "new"].map(|name| folder.path().join(name));
        let open = |path: &Path| open_unlocked(path.into(), b"");
        let (network, origin) = (Digest::default(), super::super::Origin::Unsealed(open(&old).id));
        let saved = Saved { saves: 9, network, validator: 0, record: vec![1], origin };
        fs::write(&old, saved.to_block()[..512].repeat(2)).unwrap();
        assert_eq!(store_in(open(&old)).1, Found::Unproven(vec![1]));
        stamp::stamp(&old, 9).unwrap();
        open(&old).move_to(&new).unwrap();
        assert_eq!(store_in(open(&new)).1, Found::Record(vec![1]));
    }

    #[test]
    fn only_a_record_is_opened_however_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let opens = |name: &str, length: usize| {
            fs::write(folder.path().join(name), vec![7; length]).unwrap();
            SigningFile::open(folder.path().join(name)).is_ok()
        };
        assert!(!opens("v.key", 80) && !opens("sectors", 1024) && !opens("long.signed", 12_289));
        assert!(opens("empty", 0) && opens("cut.signed", 80) && opens("garbled.signed", 12_288));
    }

    #[test]
    fn a_commands_word_holds_in_the_nodes_container_but_not_in_a_copy() {
        let folder = tempfile::tempdir().unwrap();
        let open =
            |name, machine: &[u8]| store_in(open_unlocked(folder.path().join(name), machine));
        open("record", b"host").0.save(vec![1]).unwrap();
        assert_eq!(open("record", b"").1, Found::Doubtful(vec![1]));
        open("record", b"host").0.save_for_node(vec![2]).unwrap();
        assert_eq!(open("record", b"").1, Found::Record(vec![2]));
        fs::copy(folder.path().join("record"), folder.path().join("copy")).unwrap();
        fs::hard_link(folder.path().join("record.seal"), folder.path().join("copy.seal")).unwrap();
        assert_eq!(open("copy", b"").1, Found::Doubtful(vec![2]));
    }

    // One test, since a child of another thread would hold this one's lock until its `exec`.
    #[test]
    fn a_record_has_one_user_and_every_way_of_restoring_it_shows() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("record.signed");
        let first = SigningFile::open(&path).unwrap();
        first.write([0; 2], b"saved", 1).unwrap();
        assert!(matches!(SigningFile::open(&path), Err(StoreError::KeyInUse(_))));
        assert_eq!(first.read().unwrap(), b"saved");

        for restore in [
            "rm -r live; cp -a backup live",
            "rm -r live; mv backup live",
            "rm -r live; tar -xf backup.tar",
            "tar -xf backup.tar",
            "tar -xf backup.tar --overwrite",
            "cp -a backup/. live",
            "cp backup/record live",
            "rm live/*; cp backup/record live",
            "rm live/record.*; cp backup/record live",
        ] {
            assert!(!is_intact_after(restore), "{restore}");
        }
        for harmless in [
            "true",
            "chmod -R g+rw live; chown -R $(id -u) live; touch live/*",
            "mv live moved; mkdir live; mv moved/* live",
            "cp -al live linked",
            ": > live/record.stamp",
            "rm live/record.stamp",
        ] {
            assert!(is_intact_after(harmless), "{harmless}");
        }
    }
}
