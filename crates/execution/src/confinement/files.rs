//! What a confined process may read.

use crate::LocalError;
use landlock::{
    ABI, Access, AccessFs, CompatLevel, Compatible, PathBeneath, Ruleset, RulesetAttr,
    RulesetCreatedAttr, RulesetError,
};
use rustix::fs::{Mode, OFlags};
use std::{
    fs::{File, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::{self, Path, PathBuf},
};

/// What the standard libraries read by themselves, as to load a library or to print a backtrace.
const SYSTEM: [&str; 16] = [
    "/lib",
    "/lib64",
    "/usr/lib",
    "/usr/lib64",
    "/usr/share/zoneinfo",
    "/etc/ld.so.cache",
    "/etc/localtime",
    "/dev/null",
    "/dev/random",
    "/dev/urandom",
    "/dev/zero",
    "/proc/cpuinfo",
    "/proc/meminfo",
    "/proc/self",
    "/proc/self/exe",
    "/sys/devices/system/cpu",
];

/// A device and an inode. Landlock's rules are on those, by whichever name they are reached.
type Identity = (u64, u64);

fn identity(metadata: &Metadata) -> Identity {
    (metadata.dev(), metadata.ino())
}

fn identity_at(path: &Path) -> Option<Identity> {
    path.metadata().ok().as_ref().map(identity)
}

/// Whether one of the file's names lies beneath this folder.
fn has_link_to(folder: &Path, file: &Metadata) -> bool {
    folder.read_dir().into_iter().flatten().flatten().any(|entry| {
        entry.metadata().is_ok_and(|it| {
            identity(&it) == identity(file) || (it.is_dir() && has_link_to(&entry.path(), file))
        })
    })
}

struct Grant {
    path: PathBuf,
    /// `None` if nothing is there. It stays open, or the kernel could make a part of `/proc` anew,
    /// without its rule.
    opened: Option<(File, Metadata)>,
}

impl Grant {
    fn open(path: PathBuf) -> io::Result<Self> {
        let file = rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let opened = file.ok().map(File::from).map(|it| it.metadata().map(|about| (it, about)));
        Ok(Self { path, opened: opened.transpose()? })
    }

    fn identity(&self) -> Option<Identity> {
        self.opened.as_ref().map(|(_, metadata)| identity(metadata))
    }
}

pub struct Grants {
    named: Vec<Grant>,
    system: Vec<Grant>,
}

impl Grants {
    pub fn open(named: Vec<PathBuf>) -> io::Result<Self> {
        // An empty path stands for the working folder when a name is joined to it.
        let named = named.into_iter().map(|it| if it == Path::new("") { ".".into() } else { it });
        let system = SYSTEM.into_iter().map(|path| Grant::open(path.into()));
        Ok(Self {
            named: named.map(Grant::open).collect::<io::Result<_>>()?,
            system: system.collect::<io::Result<_>>()?,
        })
    }

    pub fn check_apart_from(&self, private: &[PathBuf]) -> Result<(), LocalError> {
        for path in private {
            // What is yet to be made will be in the nearest folder that exists.
            let real = path::absolute(path)?.ancestors().find_map(|it| it.canonicalize().ok());
            let holders = real.iter().flat_map(|it| it.ancestors()).filter_map(identity_at);
            let holders = Vec::from_iter(holders);
            let holds = |it: &&Grant| it.identity().is_some_and(|it| holders.contains(&it));
            let linked = path.metadata().ok().filter(|it| it.is_file() && it.nlink() > 1);
            let links =
                |it: &&Grant| linked.as_ref().is_some_and(|file| has_link_to(&it.path, file));
            if let Some(grant) = self.all().find(holds).or_else(|| self.named.iter().find(links)) {
                let (readable, path) = (grant.path.display(), path.display());
                return Err(format!(
                    "a block's code could read {path}, since it may read `{readable}`. Keep the \
                     keys, the signing record and the data folder outside the system's libraries \
                     and all that `Executor::readable` names"
                )
                .into());
            }
        }
        Ok(())
    }

    /// It needs only Landlock's first version, so that all kernels behave alike. What later ones
    /// restrict, seccomp forbids altogether.
    pub fn enforce(&self) -> Result<(), LocalError> {
        let ruleset = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
        let ruleset = ruleset.handle_access(AccessFs::from_all(ABI::V1)).map_err(|_| {
            "this machine has no Landlock. That needs Linux 5.13 or later, `landlock` among the \
             kernel's security modules, and a container or service that allows its calls"
        })?;
        let rules = self.all().flat_map(|it| &it.opened).map(|(file, metadata)| {
            let rights = match metadata.is_dir() {
                true => AccessFs::ReadFile | AccessFs::ReadDir,
                false => AccessFs::ReadFile.into(),
            };
            Ok::<_, RulesetError>(PathBeneath::new(file, rights))
        });
        ruleset.create()?.add_rules(rules)?.restrict_self()?;
        Ok(())
    }

    pub fn is_outdated(&self) -> bool {
        self.named.iter().any(|grant| identity_at(&grant.path) != grant.identity())
    }

    fn all(&self) -> impl Iterator<Item = &Grant> {
        self.named.iter().chain(&self.system)
    }
}
