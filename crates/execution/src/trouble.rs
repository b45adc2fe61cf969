//! Why a worker or a compiler gave no result, and what follows from that (`docs/execution.md`).
//!
//! A pass with the cause `unavailable` is a vote against the block. So only what the block's own computing
//! has caused may lead to one. Anything that a machine can suffer for a while, and all machines at once, only
//! makes the block wait.

use crate::{Fatal, LocalError, RunLost, Untaken};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trouble {
    /// Its run has ended with a worker that another try may not need to replace.
    Interrupted,
    /// It has failed beside other runs, which may have had its memory.
    Crowded,
    /// The executor's own [`LocalError`].
    Declined,
    /// The node could not start a process, or hand it the bytes.
    Unserved,
    /// The process slept, was stopped or was killed, as when a disk stalls or the machine's memory runs out.
    Stalled,
    /// It tried what a confined process may not do. One new library can make it do so on every block.
    Forbidden,
    /// The executor says that the block needs more than `MEMORY_LIMIT` has left.
    OutOfMemory,
    /// A panic, or a signal that the process has brought on itself.
    Crashed,
    /// It has computed past a limit, or crashed again in a new worker that it had to itself.
    Excessive,
    /// It names a part that this executor does not take.
    Untaken,
}

/// What a lane does about a block's trouble.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Course {
    BeginAgain,
    /// It tries again after each rest for as long as the block is open, and says that it cannot run it.
    Wait,
    /// It tries again after each rest, and passes if the trouble has lasted until the block is overdue.
    PassIfItLasts,
    Pass,
}

impl Trouble {
    pub fn course(self) -> Course {
        match self {
            Self::Interrupted => Course::BeginAgain,
            Self::Crowded | Self::Declined | Self::Unserved | Self::Stalled | Self::Forbidden => {
                Course::Wait
            }
            Self::OutOfMemory | Self::Crashed => Course::PassIfItLasts,
            Self::Excessive | Self::Untaken => Course::Pass,
        }
    }

    /// Of any error that a [`Meter`](crate::Meter) gives.
    pub fn of(error: &LocalError) -> Self {
        match error.downcast_ref() {
            Some(&Failure { trouble, .. }) => trouble,
            None if error.is::<RunLost>() => Self::Interrupted,
            None if error.is::<Fatal>() => Self::Excessive,
            None if error.is::<Untaken>() => Self::Untaken,
            None => Self::in_words(&error.to_string()),
        }
    }

    /// Of an executor's error, which comes from its process as text.
    pub fn in_words(error: &str) -> Self {
        let error = error.to_lowercase();
        let words = ["memory allocation failed", "out of memory", "cannot allocate memory"];
        if words.iter().any(|it| error.contains(it)) { Self::OutOfMemory } else { Self::Declined }
    }

    pub fn because(self, detail: impl ToString) -> Failure {
        Failure { trouble: self, detail: detail.to_string() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{detail}")]
pub(crate) struct Failure {
    pub trouble: Trouble,
    pub detail: String,
}
