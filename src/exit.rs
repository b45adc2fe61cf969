//! The exit codes that `lattice --help` lists.

use lattice_api::client::ClientError;
use lattice_testnet::run::StartError;
use std::{io, process::ExitCode};

const BAD_INPUT: u8 = 2;
const UNAVAILABLE: u8 = 3;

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
    if kind != Some(io::ErrorKind::BrokenPipe) {
        eprintln!("error: {error:#}");
    }
    let is_transient = error.downcast_ref().is_some_and(ClientError::is_transient);
    let is_unavailable = error.is::<Unavailable>() || error.is::<StartError>();
    ExitCode::from(if is_transient || is_unavailable { UNAVAILABLE } else { BAD_INPUT })
}
