//! Prepares a block's code as a validator would, with this machine as the reference.

use super::{Breach, breach};
use crate::{
    Executor, Input, Preparer,
    preparing::{Failure, Key},
};
use lattice_protocol::Manifest;

/// Gives what it found too, if the block names code.
pub fn check<E: Executor>(
    preparer: &Preparer,
    manifest: Manifest,
) -> Result<(Input, Option<String>), Breach> {
    if let Err(untaken) = E::TAKES.check(&manifest) {
        return breach(untaken.to_string(), "Add it to `TAKES`, and heed it in `begin_with`.");
    }
    let Some(key) = Key::of(&manifest) else {
        return Ok((Input { manifest, prepared: None }, None));
    };
    let limit = E::PREPARATION_LIMIT;
    match preparer.prepare(key, limit) {
        (Ok(Some(prepared)), time) => {
            let (from, to) = (key.code.length, prepared.len());
            let found =
                format!("{from} bytes of code became {to} in {time:.1?}, of {limit:?} at most");
            Ok((Input { manifest, prepared: Some(prepared) }, Some(found)))
        }
        (Ok(None), _) => breach("`prepare` finds the code invalid".into(), "Check valid code."),
        (Err(failure @ Failure::Missing(_)), _) => breach(
            failure.to_string(),
            "Put the code where `find_code` reads it, and name that folder in `readable`.",
        ),
        (Err(failure), _) => breach(
            failure.to_string(),
            "Keep within `PREPARATION_LIMIT`, `PREPARED_BYTES` and `MEMORY_LIMIT`, and say `None` of code that would not.",
        ),
    }
}
