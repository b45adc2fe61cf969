//! The folder in which an operator puts later releases' programs, under any names.

use super::{
    handoff,
    ratchet::Mark,
    rights,
    trial::{self, Card, Trial},
};
use anyhow::{Context, bail, ensure};
use lattice_node::{Outdated, Staging};
use lattice_protocol::{Digest, PROTOCOL_VERSION};
use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs::{self, Metadata},
    io::ErrorKind,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    time::{Duration, Instant},
};

/// The cause may lie outside the file: in its folder's rights, the settings, or a journal being rewritten.
const TRIED_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// What a start needs can change under a running node, and not all of it is among the inputs.
const PASS_HOLDS_FOR: Duration = Duration::from_secs(600);

/// When a file or its rights last changed, and which file that is.
type Stamp = (i64, i64, u64, u64);

fn stamp_of(file: &Metadata) -> Stamp {
    (file.ctime(), file.ctime_nsec(), file.ino(), file.len())
}

struct Tried {
    stamp: Stamp,
    inputs: Vec<Option<Stamp>>,
    at: Instant,
    outcome: anyhow::Result<Trial>,
}

impl Tried {
    /// An earlier switch leaves its program there, which may refuse today's files.
    fn refusal(&self) -> Option<String> {
        match &self.outcome {
            Ok(trial) => {
                trial.objection.clone().filter(|_| trial.release.protocol > PROTOCOL_VERSION)
            }
            Err(cause) => Some(format!("{cause:#}")),
        }
    }
}

/// One that may be executed as long as it does not change.
#[derive(Clone)]
pub struct Program {
    path: PathBuf,
    stamp: Stamp,
    network: Digest,
}

impl Program {
    /// Returns only if that fails. The process keeps its id, so no supervisor sees a stop.
    pub fn execute(&self, ready_at: Option<u64>) -> anyhow::Result<Infallible> {
        let name = self.path.display();
        rights::check(&self.path)?;
        ensure!(stamp_of(&fs::metadata(&self.path)?) == self.stamp, "{name} has just changed");
        let (command, input) = handoff::command(&self.path, self.network, ready_at)?;
        tracing::info!(program = %name, "executing the staged program");
        lattice_process::replace_with(&command, input)
            .with_context(|| format!("cannot execute {name}"))
    }
}

pub struct Staged {
    folder: PathBuf,
    /// The settings, the key and the genesis file, which the next program reads anew.
    inputs: Vec<PathBuf>,
    own: Card,
    network: Digest,
    tried: BTreeMap<PathBuf, Tried>,
    is_unreadable: Option<String>,
}

impl Staged {
    pub fn at(folder: PathBuf, inputs: Vec<PathBuf>, own: Card, network: Digest) -> Self {
        Self { folder, inputs, own, network, tried: BTreeMap::new(), is_unreadable: None }
    }

    /// Tries what is new there, and all again once an input has changed.
    pub fn look(&mut self) {
        let stamp_at = |path| Some(stamp_of(&fs::metadata(path).ok().filter(Metadata::is_file)?));
        let inputs = Vec::from_iter(self.inputs.iter().map(stamp_at));
        let mut earlier = std::mem::take(&mut self.tried);
        let entries = fs::read_dir(&self.folder);
        let failure = entries.as_ref().err().filter(|it| it.kind() != ErrorKind::NotFound);
        self.is_unreadable =
            failure.map(|it| format!("cannot read {}: {it}", self.folder.display()));
        let entries = entries.into_iter().flatten().flatten();
        // Copying tools and mounted volumes keep their own files under such names.
        for entry in entries.filter(|it| !it.file_name().as_encoded_bytes().starts_with(b".")) {
            let path = entry.path();
            let Ok(file) = fs::metadata(&path).or_else(|_| entry.metadata()) else { continue };
            let stamp = stamp_of(&file);
            let holds = |it: &Tried| {
                let lasts = if it.refusal().is_none() { PASS_HOLDS_FOR } else { TRIED_AGAIN_AFTER };
                (it.stamp, &it.inputs) == (stamp, &inputs) && it.at.elapsed() < lasts
            };
            let try_it = || Tried {
                stamp,
                inputs: inputs.clone(),
                outcome: trial::run(&path, self.own, self.network),
                at: Instant::now(),
            };
            let tried = match earlier.remove(&path) {
                Some(tried) if holds(&tried) => tried,
                // A signal that a passing fault withdrew would lose its place in the wait for stragglers.
                Some(tried) if tried.stamp == stamp && tried.refusal().is_none() => {
                    Some(try_it()).filter(|it| it.refusal().is_none()).unwrap_or_else(try_it)
                }
                _ => try_it(),
            };
            self.tried.insert(path, tried);
        }
    }

    fn trials(&self) -> impl Iterator<Item = (Program, &Trial)> {
        self.tried.iter().filter_map(|(path, Tried { stamp, outcome, .. })| {
            Some((
                Program { path: path.clone(), stamp: *stamp, network: self.network },
                outcome.as_ref().ok()?,
            ))
        })
    }

    /// The newest file of each later protocol that has passed its trial.
    fn fit(&self) -> BTreeMap<u16, (Program, &Trial)> {
        let mut fit = Vec::from_iter(self.trials().filter(|(_, it)| it.objection.is_none()));
        fit.sort_by_key(|(program, _)| program.stamp);
        let by_protocol = fit.into_iter().map(|it| (it.1.release.protocol, it));
        by_protocol.filter(|&(protocol, _)| protocol > PROTOCOL_VERSION).collect()
    }

    pub fn programs(&self) -> BTreeMap<u16, Program> {
        self.fit().into_iter().map(|(protocol, (program, _))| (protocol, program)).collect()
    }

    pub fn staging(&self) -> Staging {
        let refused = self.tried.iter().find_map(|(path, tried)| {
            Some(format!("the staged file {} is ignored: {}", path.display(), tried.refusal()?))
        });
        let release = self.fit().into_values().next().map(|(_, trial)| trial.release);
        Staging { release, refusal: self.is_unreadable.clone().or(refused) }
    }

    /// For a newcomer that learns of a switch before it has a seat. Returns only if that fails.
    pub fn follow(&mut self, cause: Outdated) -> anyhow::Result<Infallible> {
        self.look();
        match (self.programs().get(&cause.protocol), self.staging().refusal) {
            (Some(program), _) => program.execute(None),
            (None, Some(refusal)) => bail!("{cause} ({refusal})"),
            (None, None) => bail!("{cause}"),
        }
    }

    /// For a start of the installed program after a switch. Returns only if that fails.
    pub fn pass_on(&mut self, used: &Mark) -> anyhow::Result<Infallible> {
        self.look();
        // The program itself says best what it has against the files.
        let programs = self.trials().filter(|(_, it)| it.release.protocol == used.release.protocol);
        let best = programs.max_by_key(|(program, it)| (it.objection.is_none(), program.stamp));
        if let Some((program, _)) = best {
            return program.execute(None);
        }
        let hint = self.staging().refusal;
        let hint = hint.unwrap_or(format!("{} has no program of it", self.folder.display()));
        bail!("{}, or stage it ({hint})", used.refusal())
    }
}
