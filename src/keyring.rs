//! A validator's key file, and those that rotations put beside it.
//!
//! A new key is durable as `KEY.next` before anything is signed for it, and takes the name `KEY` only
//! once it is in force and the old one is durable as `KEY.retired-…`. So wherever a rotation stops,
//! every key that the seat could have is in one of these files. If the key file is a symbolic link,
//! all this happens where it points: the link itself may be made anew at every deploy.

use crate::{files, key_files};
use anyhow::{Context, bail, ensure};
use lattice_protocol::{Committee, Digest, HexBytes, Identity, Secret, ValidatorId};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use std::{
    collections::BTreeSet,
    fs::{self, File, TryLockError},
    path::{Path, PathBuf},
};

const NEXT: &str = "next";
const RETIRED: &str = "retired-";

#[derive(Clone)]
pub struct KeyFiles(PathBuf);

impl KeyFiles {
    pub fn beside(key: &Path) -> Self {
        Self(key.into())
    }

    /// Looked up each time, since a deploy may point the link elsewhere while the node runs.
    fn target(&self) -> PathBuf {
        let target = self.0.is_symlink().then(|| self.0.canonicalize().ok());
        target.flatten().unwrap_or(self.0.clone())
    }

    pub fn next_file(&self) -> PathBuf {
        self.target().with_added_extension(NEXT)
    }

    /// Where `keygen` would have put the public file, under either of a linked key's names.
    pub fn public_files(&self) -> BTreeSet<PathBuf> {
        [self.target(), self.0.clone()].map(|key| key.with_extension("pub")).into()
    }

    /// The files named `KEY.` and then `start`. Release 0.2.0 put them, and the staged key, beside a link.
    fn neighbours(&self, start: &str) -> Vec<PathBuf> {
        let mut found = Vec::new();
        for key in BTreeSet::from([self.target(), self.0.clone()]) {
            let stem =
                [key.file_name().unwrap_or_default().as_encoded_bytes(), b".", start.as_bytes()]
                    .concat();
            let entries = fs::read_dir(files::folder_of(&key)).into_iter().flatten().flatten();
            let files = entries.filter(|it| it.file_name().as_encoded_bytes().starts_with(&stem));
            found.extend(files.map(|file| file.path()));
        }
        found
    }

    /// Without links. A piped key has none.
    pub fn real_paths(&self) -> Vec<PathBuf> {
        let all = [vec![self.0.clone()], self.neighbours(NEXT), self.neighbours(RETIRED)].concat();
        all.iter().flat_map(fs::canonicalize).collect()
    }

    /// The named key first. Only that one must be readable.
    pub fn secrets(&self) -> anyhow::Result<Vec<Secret>> {
        // In the order in which a key moves through the names, so that none slips past.
        let next = [self.next_file(), self.0.with_added_extension(NEXT)];
        let next = next.map(|file| key_files::read_secret(&file).ok()).into_iter().flatten();
        let named = key_files::read_secret(&self.0)?;
        let retired =
            self.neighbours(RETIRED).into_iter().flat_map(|file| key_files::read_secret(&file));
        Ok([named].into_iter().chain(next).chain(retired).collect())
    }

    /// The one that holds a seat in this committee.
    pub fn seated(&self, committee: &Committee) -> anyhow::Result<Option<(ValidatorId, Secret)>> {
        let mut secrets = self.secrets()?.into_iter();
        Ok(secrets.find_map(|secret| Some((committee.validator_of(&secret)?, secret))))
    }

    /// The first digits of the other networks' ids whose signing records lie beside the key.
    pub fn other_networks(&self, network: &Digest) -> BTreeSet<String> {
        let names = self.neighbours("").into_iter().filter_map(|file| {
            let id = Path::new(file.to_str()?.strip_suffix(".signed")?).extension()?.to_str()?;
            (id.len() == 8 && id.chars().all(|it| it.is_ascii_hexdigit())).then(|| id.to_owned())
        });
        names.filter(|id| !network.to_string().starts_with(id)).collect()
    }

    /// Keeps other rotations out while the result lives.
    pub fn lock(&self) -> anyhow::Result<File> {
        let name = self.0.display();
        let file = File::open(&self.0).with_context(|| format!("cannot read {name}"))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another `lattice rotate` is at work on {name}"),
            locked => locked.map(|()| file).with_context(|| format!("cannot lock {name}")),
        }
    }

    /// Fails if a new file of the same name would not reach the place where the key is kept.
    pub fn check_replaceable(&self) -> anyhow::Result<()> {
        let name = self.0.display();
        let file = statx(CWD, &self.0, AtFlags::empty(), StatxFlags::NLINK)
            .with_context(|| format!("cannot read {name}"))?;
        ensure!(
            !file.stx_attributes.contains(StatxAttributes::MOUNT_ROOT),
            "{name} is mounted from elsewhere, so a new key would be lost with this folder. Mount \
             the folder that holds it, or rotate the key where it is kept"
        );
        ensure!(self.0.is_file(), "{name} is no plain file, so a new key cannot take its place");
        ensure!(
            file.stx_nlink == 1,
            "{name} has another hard link, which would keep the old key. Make one a symbolic link"
        );
        Ok(())
    }

    /// The key that an unfinished rotation has made, since the log may yet take it. Else a new one.
    pub fn stage(&self) -> anyhow::Result<Secret> {
        if !self.next_file().exists() {
            self.write(&self.next_file(), &Secret::generate())?;
        }
        key_files::read_secret(&self.next_file())
    }

    /// Stages a new key in place of one that cannot be used. That one is kept, since a motion that
    /// was signed for it could still be logged.
    pub fn stage_another(&self) -> anyhow::Result<Secret> {
        self.retire(&self.next_file())?;
        fs::remove_file(self.next_file())?;
        self.stage()
    }

    fn retire(&self, file: &Path) -> anyhow::Result<PathBuf> {
        let old = key_files::read_secret(file)?;
        let tag = &old.signing_key().to_string()[..16];
        let retired = self.target().with_added_extension(format!("{RETIRED}{tag}"));
        if !key_files::read_secret(&retired).is_ok_and(|kept| kept.seed() == old.seed()) {
            self.write(&retired, &old)?;
        }
        Ok(retired)
    }

    pub fn retired_file_of(&self, signing_key: &HexBytes<32>) -> Option<PathBuf> {
        let holds = |file: &PathBuf| {
            key_files::read_secret(file).is_ok_and(|it| it.signing_key() == *signing_key)
        };
        self.neighbours(RETIRED).into_iter().find(holds)
    }

    /// Gives the staged key the key file's name. Returns where the old one is kept.
    pub fn promote(&self) -> anyhow::Result<PathBuf> {
        let (retired, key) = (self.retire(&self.0)?, self.target());
        let renamed = fs::rename(self.next_file(), &key).and_then(|()| files::sync_folder(&key));
        renamed.with_context(|| format!("cannot rename {}", self.next_file().display()))?;
        Ok(retired)
    }

    /// With the key file's rights, so that a service can read what root has written.
    fn write(&self, path: &Path, secret: &Secret) -> anyhow::Result<()> {
        key_files::write_secret(path, secret, Some(&self.0))
    }
}

impl lattice_node::Keyring for KeyFiles {
    fn find(&mut self, identity: &Identity) -> Option<Secret> {
        self.secrets().ok()?.find(identity)
    }

    fn latest(&self) -> Vec<Secret> {
        self.secrets().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_node::Keyring;

    #[test]
    fn every_key_is_found_wherever_a_rotation_stops() {
        let folder = tempfile::tempdir().unwrap();
        let (path, first) = (folder.path().join("a.key"), Secret::generate());
        key_files::write_secret(&path, &first, None).unwrap();
        let (mut keys, mut all) = (KeyFiles::beside(&path), vec![first]);
        for _ in 0..3 {
            let staged = keys.stage().unwrap();
            assert_eq!(keys.stage().unwrap().seed(), staged.seed(), "a second try keeps the key");
            all.push(staged.clone());
            assert!(all.iter().all(|secret| keys.find(&secret.identity()).is_some()));

            // As if it had stopped once between retiring the old key and renaming the new.
            let aside = folder.path().join("aside");
            fs::rename(keys.next_file(), &aside).unwrap();
            keys.promote().unwrap_err();
            fs::rename(&aside, keys.next_file()).unwrap();

            keys.promote().unwrap();
            assert_eq!(key_files::read_secret(&path).unwrap().seed(), staged.seed());
            assert!(all.iter().all(|secret| keys.find(&secret.identity()).is_some()));
        }
        assert_eq!(fs::read_dir(&folder).unwrap().count(), all.len());
    }

    #[test]
    fn a_staged_key_that_is_given_up_can_still_be_found() {
        let folder = tempfile::tempdir().unwrap();
        let mut keys = KeyFiles::beside(&folder.path().join("a.key"));
        key_files::write_secret(&keys.0, &Secret::generate(), None).unwrap();
        let (first, second) = (keys.stage().unwrap(), keys.stage_another().unwrap());
        assert_ne!(first.seed(), second.seed());
        assert_eq!(keys.stage().unwrap().seed(), second.seed());
        assert!(keys.find(&first.identity()).is_some());
    }

    #[test]
    fn a_linked_key_is_replaced_where_it_is_kept() {
        let [vault, deploy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (kept, link) = (vault.path().join("a.key"), deploy.path().join("b.key"));
        let old = Secret::generate();
        key_files::write_secret(&kept, &old, None).unwrap();
        std::os::unix::fs::symlink(&kept, &link).unwrap();
        let mut keys = KeyFiles::beside(&link);
        keys.check_replaceable().unwrap();
        let new = keys.stage().unwrap();
        assert!(keys.find(&new.identity()).is_some());
        keys.promote().unwrap();
        assert_eq!(key_files::read_secret(&kept).unwrap().seed(), new.seed());
        assert!(link.is_symlink() && fs::read_dir(&deploy).unwrap().count() == 1);
        assert!(keys.find(&old.identity()).is_some());

        fs::hard_link(&kept, deploy.path().join("c.key")).unwrap();
        assert!(keys.check_replaceable().unwrap_err().to_string().contains("hard link"));
    }

    #[test]
    fn a_new_key_is_lent_to_whom_the_old_one_was() {
        use rustix::fs::{XattrFlags, getxattr, setxattr};
        const NAME: &str = "system.posix_acl_access";
        let folder = tempfile::tempdir().unwrap();
        let keys = KeyFiles::beside(&folder.path().join("a.key"));
        key_files::write_secret(&keys.0, &Secret::generate(), None).unwrap();
        // What `setfacl -m u:ID:r` leaves: a version, and then each entry's tag, rights and id.
        let (id, none) = (rustix::process::geteuid().as_raw(), u32::MAX);
        let words = [2, 0x4_0001, none, 0x4_0002, id, 0x4, none, 0x4_0010, none, 0x20, none];
        let acl = words.map(u32::to_le_bytes).concat();
        setxattr(&keys.0, NAME, &acl, XattrFlags::empty()).unwrap();
        keys.write(&keys.next_file(), &Secret::generate()).unwrap();
        let mut copied = [0; 44];
        getxattr(keys.next_file(), NAME, &mut copied).unwrap();
        assert_eq!(copied[..], acl);
    }

    #[test]
    fn a_mount_point_is_not_replaceable() {
        let refusal = KeyFiles::beside("/proc".as_ref()).check_replaceable().unwrap_err();
        assert!(refusal.to_string().contains("mounted from elsewhere"), "{refusal}");
    }

    #[test]
    fn two_rotations_of_one_key_cannot_overlap() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let keys = KeyFiles::beside(file.path());
        let _held = keys.lock().unwrap();
        assert!(keys.lock().unwrap_err().to_string().contains("another `lattice rotate`"));
    }
}
