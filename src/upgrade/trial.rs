//! Before a node signals a release, that release's program tries the node's settings and files. It
//! changes nothing. Two releases meet here, so the flag and the [`Card`] keep their meaning for good.

use super::{handoff, rights};
use anyhow::{Context, bail, ensure};
use lattice_execution::{Executor, Workload};
use lattice_node::THIS_RELEASE;
use lattice_protocol::{Digest, Release};
use serde::{Deserialize, Serialize};
use std::{
    any::type_name,
    fs::File,
    io::{self, Read, Seek, Write},
    path::Path,
    process::{Child, ExitStatus},
    thread,
    time::{Duration, Instant},
};

const FLAG: &str = "--staging-trial";
/// It reads the journal, and may start a chain's executor.
const LONGEST_TRIAL: Duration = Duration::from_secs(600);
const MOST_OUTPUT_BYTES: u64 = 16 << 10;

/// What a program says of itself, as the first line of its output.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Card {
    protocol: u16,
    messages: u16,
    /// The plain `lattice` would run a chain's blocks as the built-in workload, and get its validator slashed.
    has_own_executor: bool,
}

impl Card {
    pub fn of<E: Executor>() -> Self {
        let Release { protocol, messages } = THIS_RELEASE;
        Self { protocol, messages, has_own_executor: type_name::<E>() != type_name::<Workload>() }
    }

    pub fn show(self) -> anyhow::Result<()> {
        Ok(writeln!(io::stdout(), "{}", serde_json::to_string(&self)?)?)
    }
}

pub struct Trial {
    pub release: Release,
    /// Why the program could not go on from this node's settings and files, if it said so.
    pub objection: Option<String>,
}

/// Fails unless `program` may be run, and is a node of the same kind as `own`.
pub fn run(program: &Path, own: Card, network: Digest) -> anyhow::Result<Trial> {
    rights::check(program)?;
    let [mut output, mut errors] = [memory_file()?, memory_file()?];
    let (mut command, input) = handoff::command(program, network, None)?;
    command.arg(FLAG).stdin(input).stdout(output.try_clone()?).stderr(errors.try_clone()?);
    let status = await_end(command.spawn().context("it cannot be run")?)?;
    let (output, errors) = (text_of(&mut output)?, text_of(&mut errors)?);
    let error = errors.lines().rfind(|line| line.starts_with("error: "));
    let failure = error.map_or(status.to_string(), String::from);
    // A chain's `main` may print lines of its own.
    let card = output.lines().find_map(|line| serde_json::from_str::<Card>(line).ok());
    let Card { protocol, messages, has_own_executor } =
        card.with_context(|| format!("it is no node of release 0.7.0 or later ({failure})"))?;
    ensure!(
        has_own_executor == own.has_own_executor,
        "it has another executor than this node: stage the next release of the program that runs now"
    );
    let objection = (!status.success()).then(|| format!("it has failed its trial ({failure})"));
    Ok(Trial { release: Release { protocol, messages }, objection })
}

/// A pipe would have to be read meanwhile.
fn memory_file() -> io::Result<File> {
    Ok(rustix::fs::memfd_create("trial", rustix::fs::MemfdFlags::CLOEXEC)?.into())
}

fn text_of(file: &mut File) -> io::Result<String> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.take(MOST_OUTPUT_BYTES).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into())
}

fn await_end(mut child: Child) -> anyhow::Result<ExitStatus> {
    let began = Instant::now();
    while began.elapsed() < LONGEST_TRIAL {
        if let Some(status) = child.try_wait()? {
            return Ok(status);
        }
        thread::sleep(Duration::from_millis(10));
    }
    child.kill().and_then(|()| child.wait())?;
    bail!("its trial has not ended in {LONGEST_TRIAL:?}")
}
