//! The exit codes that `lattice --help` lists.

use std::{io, process::ExitCode};

const BAD_INPUT: u8 = 2;

/// Prints an error and picks its exit code.
pub fn report(error: anyhow::Error) -> ExitCode {
    let kind = error.downcast_ref::<io::Error>().map(io::Error::kind);
    // Whoever read the output, such as `head`, wants no message.
    if kind != Some(io::ErrorKind::BrokenPipe) {
        eprintln!("error: {error:#}");
    }
    ExitCode::from(BAD_INPUT)
}
