//! A confined process that answers one question, for a command that runs a block without a lane.

use super::process::Process;
use crate::{
    Confinement, Enclosed, Executor, LocalError, Sealed, child::serve_confined, confinement::Said,
};
use serde::{Serialize, de::DeserializeOwned};
use std::{io, process::Command};

/// Waits for as long as it takes. `command` must lead to [`answer_once`].
pub fn ask_once<A: DeserializeOwned>(
    command: Command,
    question: &impl Serialize,
    enclosed: &Enclosed,
) -> Result<A, LocalError> {
    let mut process = Process::start(command)?;
    process
        .line
        .send_with_files(question, Sealed::files(enclosed))
        .map_err(|_| process.autopsy())?;
    loop {
        if let Some(answer) = process.receive()? {
            return Ok(answer);
        }
    }
}

/// Confines this process as a worker of `E` would be, but for its memory.
pub fn answer_once<E: Executor, Q: DeserializeOwned, A: Serialize>(
    confinement: &Confinement,
    answer: impl FnOnce(Q, Enclosed) -> io::Result<A>,
) -> io::Result<()> {
    serve_confined::<E>(confinement, u64::MAX, |line, _| {
        let (question, files) = line.receive_with_files()?;
        line.send(&Said::Ok(answer(question, Sealed::of_files(files?)?)?))
    })
}
