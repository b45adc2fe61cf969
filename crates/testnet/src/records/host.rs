//! What test validators note about themselves, since no node's API tells it.

use super::{
    BlockCounts, Costs, Counts, Flow, HostLoad, Measurements, Peaks, Step, Strain, Views, files,
};
use anyhow::{Context, Result};
use lattice_protocol::{ValidatorId, Verdict};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    path::Path,
};

/// A line of `executions.jsonl`: the shard and slot of blocks that a validator has begun to run.
#[derive(Serialize, Deserialize)]
pub struct ExecutionsLine {
    pub validator: ValidatorId,
    pub blocks: Vec<(u16, u32)>,
}

/// A line of `heights.jsonl`: how many entries of validators a final height holds on each block.
#[derive(Serialize, Deserialize)]
pub struct HeightLine {
    pub height: u64,
    pub entries: BlockCounts,
}

/// A line of `traffic.jsonl`.
#[derive(Default, Serialize, Deserialize)]
pub struct TrafficLine {
    pub validator: ValidatorId,
    pub second: u64,
    #[serde(flatten)]
    pub flow: Flow,
    /// Datagrams that found its uplink's queue full.
    pub dropped: u64,
    /// Whether it sent a certificate to all.
    pub certified: bool,
    pub counts: Counts,
    /// Each with its view, and the scenario's time in milliseconds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub steps: Vec<(u64, Step, u64)>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub host: Option<HostLoad>,
}

/// A file to which all the validators of a host append.
pub struct SharedLog(File);

impl SharedLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().create(true).append(true).open(path).map(Self)
    }

    /// In one write, so that lines do not mix.
    pub fn append(&mut self, line: &impl Serialize) {
        if let Err(error) = files::write_line(&mut self.0, line) {
            tracing::warn!(%error, "cannot write to the run's records");
        }
    }
}

/// A validator may be in the middle of the last line, or have lost power in any other.
pub(crate) fn whole_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    if !path.exists() {
        return Ok(Vec::new());
    }
    let text = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.split(|&byte| byte == b'\n').flat_map(serde_json::from_slice).collect())
}

/// The sum of those files, on one host or on several.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HostFigures {
    validators: usize,
    executions: BlockCounts,
    entries_by_height: BTreeMap<u64, BlockCounts>,
    peaks: Peaks,
    dropped: u64,
    views: Views,
    strain: Strain,
}

impl HostFigures {
    pub fn read(folder: &Path) -> Result<Self> {
        let mut figures = Self::default();
        let executions: Vec<ExecutionsLine> = whole_lines(&folder.join(files::EXECUTIONS))?;
        figures.validators = BTreeSet::from_iter(executions.iter().map(|it| it.validator)).len();
        figures.executions.extend(executions.into_iter().flat_map(|line| line.blocks));
        let heights: Vec<HeightLine> = whole_lines(&folder.join(files::HEIGHTS))?;
        figures.entries_by_height.extend(heights.into_iter().map(|it| (it.height, it.entries)));

        let mut traffic: Vec<TrafficLine> = whole_lines(&folder.join(files::TRAFFIC))?;
        figures.dropped = traffic.iter().map(|line| line.dropped).sum();
        let certified = traffic.iter().filter(|line| line.certified);
        let certified = BTreeSet::from_iter(certified.map(|line| (line.validator, line.second)));
        traffic.sort_by_key(|line| line.second);
        for lines in traffic.chunk_by(|a, b| a.second == b.second) {
            let flows = lines.iter().map(|line| (line.validator, line.flow));
            figures.peaks.add_second(lines[0].second, flows, &certified);
        }
        for line in &traffic {
            figures.strain.counts.add(&line.counts);
            line.steps
                .iter()
                .for_each(|&(view, step, at_ms)| figures.views.note(view, step, at_ms));
        }
        let loads = || traffic.iter().filter_map(|line| line.host);
        let ends = loads().min_by_key(|it| it.ticks).zip(loads().max_by_key(|it| it.ticks));
        figures.strain.hosts.extend(ends.map(|(first, last)| last.since(first)));
        Ok(figures)
    }

    pub fn add(&mut self, other: Self) {
        self.validators += other.validators;
        self.executions.add(&other.executions);
        self.entries_by_height.extend(other.entries_by_height);
        self.peaks.raise_to(other.peaks);
        self.dropped += other.dropped;
        self.views.add(other.views);
        self.strain.add(other.strain);
    }

    /// Executions are scaled up to all `validators`, in case a host has not been heard.
    pub fn enter(self, measurements: &mut Measurements, validators: u16, verdicts: &[Verdict]) {
        if self.validators == 0 {
            return;
        }
        let mut entries = BlockCounts::default();
        self.entries_by_height.values().for_each(|height| entries.add(height));
        let scale = f64::from(validators) / self.validators as f64;
        measurements.costs = Costs {
            entries: entries.undisputed_mean(verdicts.iter()),
            executions: self.executions.undisputed_mean(verdicts.iter()).map(|mean| mean * scale),
        };
        measurements.heights = Some(self.entries_by_height.len() as u64);
        (measurements.peaks, measurements.dropped) = (Some(self.peaks), Some(self.dropped));
        (measurements.height_times, measurements.strain) = (self.views.times(), Some(self.strain));
        measurements.views = Some(self.views);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_is_told_from_a_relay_and_a_torn_line_is_passed_over() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = SharedLog::open(&folder.path().join(files::TRAFFIC)).unwrap();
        for (second, sent) in (0..).zip([[90, 50, 2, 1], [7, 3, 3, 3], [0; 4], [60, 4, 4, 4]]) {
            for (validator, sent) in (0..).zip(sent) {
                let (flow, certified) = (Flow { sent, received: 0 }, (validator, second) == (0, 1));
                log.append(&TrafficLine {
                    validator,
                    second,
                    flow,
                    dropped: 1,
                    certified,
                    ..<_>::default()
                });
            }
        }
        io::Write::write_all(&mut log.0, b"{\"validator\":").unwrap();
        let HostFigures { peaks, dropped, .. } = HostFigures::read(folder.path()).unwrap();
        assert_eq!(
            [peaks.leader.sent, peaks.relay.sent, peaks.voter.sent, dropped],
            [90, 60, 4, 16]
        );
    }
}
