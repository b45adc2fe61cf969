//! Which releases of a chain's executor the validators run.

use lattice_execution::Fault;
use lattice_protocol::ExecutorVersion;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExecutorStatus {
    /// This node's. It is empty if the executor names none.
    #[schema(value_type = String)]
    pub version: ExecutorVersion,
    /// How many validators say that they run each version.
    #[schema(value_type = BTreeMap<String, usize>)]
    pub validators: BTreeMap<ExecutorVersion, usize>,
    /// Of the last 32 blocks that this validator read, those whose result the network found otherwise.
    pub other_results: usize,
}

pub fn count_executors(
    versions: impl Iterator<Item = ExecutorVersion>,
) -> BTreeMap<ExecutorVersion, usize> {
    let mut counts = BTreeMap::new();
    versions.for_each(|version| *counts.entry(version).or_default() += 1);
    counts
}

impl ExecutorStatus {
    /// Versions differ in every rolling upgrade, so that alone is no cause for a warning.
    pub(super) fn warning(&self, fault: Option<Fault>) -> Option<String> {
        let sign = match (self.other_results, fault) {
            (0, Some(Fault::Contradicted)) => {
                "finds blocks invalid that the network accepts".into()
            }
            (0, Some(Fault::Executor)) => "cannot run some blocks".into(),
            (0, _) => return None,
            (count, _) => {
                format!("got another result than the network on {count} of its last blocks")
            }
        };
        let (own, all) = (self.version, self.validators.values().sum::<usize>());
        let others = self.validators.iter().filter(|&(&version, _)| version != own);
        match others.max_by_key(|&(_, count)| count) {
            Some((other, count)) if count >= self.validators.get(&own).unwrap_or(&0) => {
                Some(format!(
                    "this validator's executor may be outdated: it {sign}, and has version {own} while \
                 {count} of {all} validators have {other}; run the chain's current release"
                ))
            }
            // A fault has its own warning.
            _ if fault.is_some() => None,
            _ => Some(format!(
                "this validator {sign}: check that its executor is the chain's current release, and \
                 then its hardware"
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn said(own: &str, other_results: usize, fault: Option<Fault>) -> String {
        let validators = [("1.0", 2), ("2.0", 5)].map(|(it, count)| (it.parse().unwrap(), count));
        let (version, validators) = (own.parse().unwrap(), validators.into());
        ExecutorStatus { version, validators, other_results }.warning(fault).unwrap_or_default()
    }

    #[test]
    fn a_version_is_blamed_only_if_it_is_in_the_minority_and_does_harm() {
        assert_eq!([None, Some(Fault::Clock)].map(|fault| said("1.0", 0, fault)), ["", ""]);
        for said in [said("1.0", 1, None), said("1.0", 0, Some(Fault::Executor))] {
            assert!(said.contains("has version 1.0 while 5 of 7 validators have 2.0"), "{said}");
        }
        assert!(said("2.0", 3, None).ends_with("and then its hardware"));
        assert_eq!(said("2.0", 0, Some(Fault::Executor)), "");
    }
}
