//! The exit codes that `docs/operating.md` lists.

use lattice_api::client::ClientError;
use lattice_testnet::{run::StartError, tell};
use std::{io, process::ExitCode};

const BAD_INPUT: u8 = 2;
pub const UNAVAILABLE: u8 = 3;
/// What a shell reports for a program that SIGPIPE ended.
const OUTPUT_CLOSED: u8 = 128 + 13;

/// Marks an error as no fault of the input.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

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
    let is_transient = error.downcast_ref().is_some_and(ClientError::is_transient);
    let is_unavailable = error.is::<Unavailable>() || error.is::<StartError>();
    ExitCode::from(if is_transient || is_unavailable { UNAVAILABLE } else { BAD_INPUT })
}
