//! What a lane and its worker say to each other: one packet asks, and one answers.

use crate::{Parts, Slice};
use lattice_protocol::{Block, Manifest};
use serde::{Deserialize, Serialize};

pub type RunId = u64;

#[derive(Serialize, Deserialize)]
pub enum Request {
    Probe,
    /// Any data and prepared code come with it as files.
    Begin {
        run: RunId,
        manifest: Box<Manifest>,
        keeps_calls_short: bool,
    },
    Run {
        run: RunId,
        budget_us: u64,
    },
    End(RunId),
    /// Waits for the threads that the latest run has left at work, which are that run's to pay for.
    Settle,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// Sent unasked, once the executor is built and a first probe has warmed it up.
    Started(Started),
    Probed(u32),
    Ran {
        slice: Slice,
        /// In the next slice.
        has_long_calls: bool,
    },
    /// With what the threads have worked since the last slice.
    Settled {
        time_us: u64,
    },
    /// In place of a run's start: the executor names a path that this worker cannot read.
    Outdated,
    /// The executor's own [`LocalError`](crate::LocalError).
    Failed(String),
    Panicked(String),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Started {
    pub probe_ns: u32,
    pub test_block: Option<Block>,
    pub memory_limit: u64,
    pub takes: Parts,
}
