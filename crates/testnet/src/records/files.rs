//! The records as files.

use super::{Records, Served};
use crate::{
    plan::{Plan, PlannedBlock, Truth},
    scenario::Scenario,
};
use anyhow::{Context, Result, bail, ensure};
use lattice_protocol::{Genesis, Proof, Verdict, text};
use serde::{
    Deserialize, Serialize,
    de::{DeserializeOwned, IgnoredAny},
};
use std::{
    borrow::Cow,
    fs::{self, File},
    io::{BufWriter, Write},
    path::Path,
};

pub const SCENARIO: &str = "scenario.json";
pub const CLUSTER: &str = "cluster.json";
pub const GENESIS: &str = "genesis.json";
/// The machines that the genesis gives no seat, if there are any.
pub const NEWCOMERS: &str = "newcomers.json";
pub const BLOCKS: &str = "blocks.jsonl";
pub const CLAIMS: &str = "claims.jsonl";
pub const VERDICTS: &str = "verdicts.jsonl";
pub const SIGHTINGS: &str = "sightings.jsonl";
pub const ANSWERS: &str = "answers.jsonl";
pub const MEASUREMENTS: &str = "measurements.json";
pub const SUMMARY: &str = "summary.json";
pub const REPORT: &str = "report.html";
/// The scenario's start, on this machine's monotonic clock.
pub const START: &str = "start.json";
/// Exists only while a run on several machines is going.
pub const SESSION: &str = "session.json";
/// What the client has learnt of each node so far, in case it is restarted.
pub const TALLIES: &str = "tallies.json";
/// The blocks that this machine's validators have begun to run.
pub const EXECUTIONS: &str = "executions.jsonl";
/// The entries of the heights that they have noted, and what they sent and received each second.
pub const HEIGHTS: &str = "heights.jsonl";
pub const TRAFFIC: &str = "traffic.jsonl";
/// Who among them has offered to back each bad block.
pub const BACKERS: &str = "backers.jsonl";
/// When blocks passed each step on each of them.
pub const TRACES: &str = "traces.jsonl";
const ALL: [&str; 20] = [
    SCENARIO,
    CLUSTER,
    GENESIS,
    NEWCOMERS,
    BLOCKS,
    CLAIMS,
    VERDICTS,
    SIGHTINGS,
    ANSWERS,
    MEASUREMENTS,
    SUMMARY,
    REPORT,
    START,
    SESSION,
    TALLIES,
    EXECUTIONS,
    HEIGHTS,
    TRAFFIC,
    BACKERS,
    TRACES,
];

const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
struct ScenarioFile<S> {
    /// The version of the whole folder's format.
    format: u32,
    scenario: S,
}

#[derive(Serialize, Deserialize)]
struct VerdictLine<'a> {
    #[serde(flatten)]
    verdict: Cow<'a, Verdict>,
    #[serde(skip_serializing_if = "Option::is_none")]
    proof: Option<Cow<'a, Proof>>,
}

/// Lets a checker that cannot work out the plan tell a made-up vouch from a measured one.
#[derive(Serialize)]
struct ClaimsLine {
    shard: u16,
    slot: u32,
    /// For each validator, the estimate that it claims if it vouches for this bad block in a
    /// report. Null for one that never would.
    claims_us: Vec<Option<u64>>,
}

fn claims_lines(plan: &Plan) -> impl Iterator<Item = ClaimsLine> {
    let line = |block: &PlannedBlock| ClaimsLine {
        shard: block.shard,
        slot: block.slot,
        claims_us: (0..plan.rules().validators).map(|v| plan.staked_claim_us(block, v)).collect(),
    };
    plan.blocks.iter().filter(|block| block.truth != Truth::Good).map(line)
}

/// Makes the folder, unless it holds someone else's file under the name of a record: that could be
/// a real network's `genesis.json`.
fn claim(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    let is_ours = read_json::<ScenarioFile<IgnoredAny>>(&folder.join(SCENARIO)).is_ok();
    // A simulation writes no genesis, so a real one may have been made in its folder since.
    let is_real = read_json(&folder.join(GENESIS)).is_ok_and(|genesis: Genesis| !genesis.testnet);
    let is_foreign = |name| !is_ours || (name == GENESIS && is_real);
    match ALL.into_iter().find(|&name| is_foreign(name) && folder.join(name).exists()) {
        Some(name) => bail!("{} holds a {name} that no run wrote", folder.display()),
        None => Ok(()),
    }
}

/// Makes the folder, and keeps other runs out of it until the result is dropped.
pub fn lock(folder: &Path) -> Result<File> {
    claim(folder)?;
    let lock = File::open(folder)?;
    lock.try_lock().with_context(|| format!("another run is using {}", folder.display()))?;
    Ok(lock)
}

/// Makes the folder, and removes an earlier run's records so that none passes for this one's.
/// `scenario.json` goes last and must be written first, since it marks the folder as a run's.
pub fn clear(folder: &Path) -> Result<()> {
    claim(folder)?;
    ALL.iter().rev().try_for_each(|name| remove(&folder.join(name)))
}

/// Removes a file or a folder, if it is there.
pub fn remove(path: &Path) -> Result<()> {
    let removed = match fs::symlink_metadata(path) {
        Ok(found) if found.is_dir() => fs::remove_dir_all(path),
        Ok(_) => fs::remove_file(path),
        Err(_) => Ok(()),
    };
    removed.with_context(|| format!("cannot remove {}", path.display()))
}

pub fn write_scenario(folder: &Path, scenario: &Scenario) -> Result<()> {
    write_json(&folder.join(SCENARIO), &ScenarioFile { format: FORMAT, scenario })
}

pub fn read_scenario(folder: &Path) -> Result<Scenario> {
    let path = folder.join(SCENARIO);
    let ScenarioFile::<serde_json::Value> { format, scenario } = read_json(&path)?;
    ensure!(format == FORMAT, "the records have format {format}, and this build reads {FORMAT}");
    let scenario = Scenario::deserialize(scenario).with_context(|| path.display().to_string())?;
    scenario.rules.validate_v1().with_context(|| path.display().to_string())?;
    Ok(scenario)
}

impl Records {
    /// Writes all but `cluster.json` and `summary.json`.
    pub fn write(&self, folder: &Path) -> Result<()> {
        write_scenario(folder, &self.plan.scenario)?;
        write_json(&folder.join(MEASUREMENTS), &self.measurements)?;
        write_lines(&folder.join(BLOCKS), &self.blocks)?;
        write_lines(&folder.join(CLAIMS), claims_lines(&self.plan))?;
        let mut proofs = self.served.iter().flat_map(|served| &served.proofs).map(Cow::Borrowed);
        let line = |verdict| VerdictLine { verdict: Cow::Borrowed(verdict), proof: proofs.next() };
        write_lines(&folder.join(VERDICTS), self.verdicts.iter().map(line))?;
        if let Some(served) = &self.served {
            write_json(&folder.join(GENESIS), &served.genesis)?;
            write_lines(&folder.join(SIGHTINGS), &served.sightings)?;
            write_lines(&folder.join(ANSWERS), &served.answers)?;
        }
        Ok(())
    }

    pub fn read(folder: &Path) -> Result<Self> {
        let plan = Plan::new(read_scenario(folder)?);
        let measurements: super::Measurements = read_json(&folder.join(MEASUREMENTS))?;
        let lines: Vec<VerdictLine> = read_lines(&folder.join(VERDICTS))?;
        let (verdicts, proofs): (_, Vec<_>) =
            lines.into_iter().map(|line| (line.verdict.into_owned(), line.proof)).unzip();
        let served = match measurements.cpu_share {
            None => None,
            Some(_) => Some(Served {
                genesis: read_json(&folder.join(GENESIS))?,
                proofs: proofs.into_iter().map_while(|proof| proof.map(Cow::into_owned)).collect(),
                sightings: read_lines(&folder.join(SIGHTINGS))?,
                answers: read_lines(&folder.join(ANSWERS))?,
            }),
        };
        Ok(Self { plan, blocks: read_lines(&folder.join(BLOCKS))?, verdicts, measurements, served })
    }
}

/// Replaces the file in one step, since other programs watch for it, and durably.
fn replace(path: &Path, fill: impl FnOnce(&mut BufWriter<File>) -> Result<()>) -> Result<()> {
    let draft = path.with_added_extension("lattice-draft");
    let write = || -> Result<()> {
        let mut file = BufWriter::new(File::create(&draft)?);
        fill(&mut file)?;
        file.into_inner()?.sync_all()?;
        fs::rename(&draft, path)?;
        Ok(File::open(path.with_file_name("."))?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    replace(path, |file| Ok(writeln!(file, "{}", serde_json::to_string_pretty(value)?)?))
}

pub fn write_lines<T: Serialize>(path: &Path, values: impl IntoIterator<Item = T>) -> Result<()> {
    replace(path, |file| values.into_iter().try_for_each(|value| write_line(file, &value)))
}

pub fn write_line(file: &mut impl Write, value: &impl Serialize) -> Result<()> {
    Ok(file.write_all((serde_json::to_string(value)? + "\n").as_bytes())?)
}

pub(crate) fn read_text(path: &Path) -> Result<String> {
    text::read(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?).with_context(|| path.display().to_string())
}

pub(crate) fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let parse = |(line, number): (&str, usize)| {
        serde_json::from_str(line).with_context(|| format!("{}, line {number}", path.display()))
    };
    let text = read_text(path)?;
    text.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty()).map(parse).collect()
}
