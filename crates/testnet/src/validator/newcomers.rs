//! The machines of a run that its genesis file lacks.

use crate::{plan::Plan, records::files, steward};
use anyhow::Result;
use lattice_protocol::{Genesis, Member, ValidatorId};
use std::{ops::Range, path::Path};

fn newcomers(plan: &Plan) -> Range<ValidatorId> {
    plan.scenario.first_rules().validators..plan.rules().validators
}

pub fn write_newcomers(
    plan: &Plan,
    address: impl Fn(ValidatorId) -> String,
    out: &Path,
) -> Result<()> {
    if newcomers(plan).is_empty() {
        return Ok(());
    }
    let member = |validator| Member {
        address: address(validator),
        identity: steward::secret(plan.scenario.seed, validator, 0).identity(),
    };
    files::write_json(&out.join(files::NEWCOMERS), &Vec::from_iter(newcomers(plan).map(member)))
}

/// One for each machine.
pub fn members(plan: &Plan, genesis: &Genesis, out: &Path) -> Result<Vec<Member>> {
    let mut members = genesis.validators.clone();
    if !newcomers(plan).is_empty() {
        members.append(&mut files::read_json(&out.join(files::NEWCOMERS))?);
    }
    Ok(members)
}
