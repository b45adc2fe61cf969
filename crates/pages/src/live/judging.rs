//! The rules by which a stored verdict was reached.

use lattice_api::{History, wire::ErrorBody};
use lattice_protocol::{Rules, Verdict};

/// See [`Rules::judging`]. It reads only the handovers that it takes to find those of the block's life.
pub fn rules_of(history: &History, verdict: &Verdict) -> Result<Rules, ErrorBody> {
    let succession = history.succession();
    let eras = era_at(history, verdict.logged_us)?..era_at(history, verdict.closed_us)?;
    let meanwhile = succession.handovers(eras).collect::<Result<Vec<_>, _>>()?;
    Ok(succession.rules_at(verdict.logged_us).judging(verdict, &meanwhile))
}

fn era_at(history: &History, time_us: u64) -> Result<u64, ErrorBody> {
    let mut eras = 0..history.succession().current().era();
    while !eras.is_empty() {
        let middle = eras.start.midpoint(eras.end);
        match history.succession().handovers(middle..eras.end).next().transpose()? {
            Some(end) if end.header.time_us < time_us => eras.start = middle + 1,
            _ => eras.end = middle,
        }
    }
    Ok(eras.start)
}
