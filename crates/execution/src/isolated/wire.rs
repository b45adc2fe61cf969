//! What a lane and its worker say to each other: one packet asks, and one answers.

use crate::Slice;
use lattice_protocol::Block;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    fmt::Display,
    fs::File,
    io::{self, Read, Write},
    os::fd::OwnedFd,
};

const LONGEST_PACKET: usize = 4096;
/// At four bytes each, they fit a packet.
const LONGEST_TEXT_CHARS: usize = 1000;

pub type RunId = u64;

#[derive(Serialize, Deserialize)]
pub enum Request {
    Probe,
    Begin {
        run: RunId,
        block: Block,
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
    Started {
        probe_ns: u32,
        test_block: Option<Block>,
        memory_limit: u64,
    },
    Probed(u32),
    Ran {
        slice: Slice,
        /// In the next slice.
        has_long_calls: bool,
    },
    /// The executor's own [`LocalError`](crate::LocalError).
    Failed(String),
    Panicked(String),
}

/// A reply, and the worker's CPU time so far in nanoseconds.
pub type Answer = (Reply, u64);

pub fn clipped(text: impl Display) -> String {
    text.to_string().chars().take(LONGEST_TEXT_CHARS).collect()
}

/// One end of a socket that keeps packets whole, and tells when the other end is gone.
pub struct WorkerSocket(pub File);

impl WorkerSocket {
    pub fn pair() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        Ok((Self(ours.into()), theirs))
    }

    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut packet = [0; LONGEST_PACKET];
        self.0.write_all(postcard::to_slice(message, &mut packet).map_err(io::Error::other)?)
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut packet = [0; LONGEST_PACKET];
        match self.0.read(&mut packet)? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            length => postcard::from_bytes(&packet[..length]).map_err(io::Error::other),
        }
    }
}
