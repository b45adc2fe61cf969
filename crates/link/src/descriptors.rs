//! The process's limit on open files, which is usually 1,024 unless it asks for more.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io;

/// Raises the soft limit to `wanted`, as far as the hard limit allows, and returns it.
pub fn raise_descriptors(wanted: u64) -> io::Result<u64> {
    let limit = getrlimit(Resource::Nofile);
    let [soft, hard] = [limit.current, limit.maximum].map(|it| it.unwrap_or(u64::MAX));
    let raised = wanted.clamp(soft, hard);
    setrlimit(Resource::Nofile, Rlimit { current: Some(raised), ..limit })?;
    Ok(raised)
}
