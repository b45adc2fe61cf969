//! The rules by which a stored verdict was reached.

use lattice_api::{
    History,
    wire::{ErrorBody, may_be_unnoted},
};
use lattice_protocol::{Rules, Verdict};

/// See [`Rules::judging`]. It reads only the handovers that it takes to find those of the block's life.
pub fn rules_of(history: &History, verdict: &Verdict) -> Result<Rules, ErrorBody> {
    let succession = history.succession();
    let eras = era_at(history, verdict.logged_us)?..era_at(history, verdict.closed_us)?;
    let meanwhile = succession.handovers(eras).collect::<Result<Vec<_>, _>>()?;
    Ok(succession.rules_at(verdict.logged_us).judging(verdict, &meanwhile))
}

/// Whether protocol 5 may have reached it.
pub fn is_unnoted(history: &History, verdict: &Verdict) -> Result<bool, ErrorBody> {
    let (succession, era) = (history.succession(), era_at(history, verdict.closed_us)?);
    let ending = |era: u64| succession.handovers(era..era + 1).next();
    let after = era.checked_sub(1).and_then(ending).transpose()?;
    let by = ending(era).transpose()?.map_or(history.header(), |it| it.header);
    Ok(may_be_unnoted(succession.first().genesis(), after.as_ref(), &by))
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
