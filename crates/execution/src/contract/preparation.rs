//! Prepares a block's code as a validator would, with this machine as the reference.

use super::{Breach, breach};
use crate::{Enclosed, Executor, Input, Preparer, trouble::Trouble};
use lattice_protocol::Manifest;

/// Gives what it found too, if the block names code.
pub fn check<E: Executor>(
    preparer: &Preparer,
    (manifest, [data, code]): (Manifest, Enclosed),
) -> Result<(Input, Option<String>), Breach> {
    if let Err(untaken) = E::TAKES.check(&manifest) {
        return breach(untaken.to_string(), "Add it to `TAKES`, and heed it in `begin_with`.");
    }
    let Some(code) = code else {
        return Ok((Input::of(manifest, [data, None]), None));
    };
    let limit = E::PREPARATION_LIMIT;
    match preparer.prepare(&code, limit) {
        (Ok(Some(prepared)), time) => {
            let (from, to) = (code.len(), prepared.len());
            let found =
                format!("{from} bytes of code became {to} in {time:.1?}, of {limit:?} at most");
            Ok((Input::of(manifest, [data, Some(prepared)]), Some(found)))
        }
        (Ok(None), _) => breach("`prepare` finds the code invalid".into(), "Check valid code."),
        (Err(failure), _) if failure.trouble() == Trouble::Forbidden => breach(
            failure.to_string(),
            "Let `prepare` read nothing but its code and what `readable` names, and write nothing.",
        ),
        (Err(failure), _) => breach(
            failure.to_string(),
            "Keep within `PREPARATION_LIMIT`, `PREPARED_BYTES` and `MEMORY_LIMIT`, and say `None` of code that would not.",
        ),
    }
}
