//! The exit codes that `docs/operating.md` lists.

use lattice_api::client::ClientError;
use lattice_wording::tell;
use rustix::io::Errno;
use std::{io, process::ExitCode};

const BAD_INPUT: u8 = 2;
pub const UNAVAILABLE: u8 = 3;
/// What a shell reports for a program that SIGPIPE ended.
const OUTPUT_CLOSED: u8 = 128 + 13;

/// Faults of the machine, which may pass. A missing or forbidden file is the input's.
const PASSING_ERRORS: [Errno; 11] = [
    Errno::IO,
    Errno::NOMEM,
    Errno::MFILE,
    Errno::NFILE,
    Errno::NOSPC,
    Errno::DQUOT,
    Errno::AGAIN,
    Errno::STALE,
    Errno::TIMEDOUT,
    Errno::NOTCONN,
    Errno::HOSTDOWN,
];

/// Marks an error as no fault of the input.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

/// Marks an error as the network's "no" to a request that was in order.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Declined(pub String);

pub fn answer(is_yes: bool) -> ExitCode {
    if is_yes { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Prints an error and picks its exit code.
pub fn report(error: anyhow::Error) -> ExitCode {
    let kind = error.downcast_ref::<io::Error>().map(io::Error::kind);
    // Whoever read the output, such as `head`, wants no message.
    if kind == Some(io::ErrorKind::BrokenPipe) {
        return ExitCode::from(OUTPUT_CLOSED);
    }
    tell!("error: {error:#}");
    if error.is::<Declined>() {
        return answer(false);
    }
    let is_transient = error.downcast_ref().is_some_and(ClientError::is_transient);
    let mut causes = error.chain().filter_map(|cause| Errno::from_io_error(cause.downcast_ref()?));
    let is_unavailable =
        error.is::<Unavailable>() || causes.any(|cause| PASSING_ERRORS.contains(&cause));
    ExitCode::from(if is_transient || is_unavailable { UNAVAILABLE } else { BAD_INPUT })
}
