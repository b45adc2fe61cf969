//! The file in which an operator's own chain node says whom the chain has elected.

use crate::{genesis::check_apart, key_files::parse_reachable};
use anyhow::{Context, anyhow, ensure};
use lattice_protocol::{
    Digest, HexBytes, Identity, MAX_AMOUNT, MAX_SHARDS, MAX_VALIDATORS, MIN_VALIDATORS,
    is_signing_key,
};
use serde::Deserialize;
use std::collections::HashMap;

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    pub network: Digest,
    /// In any order. Seat numbers are the network's own business.
    pub validators: Vec<Elected>,
    /// By shard, with null for a retired one. Without it, the shards are left to motions by hand.
    #[serde(default)]
    pub producers: Option<Vec<Option<HexBytes<32>>>>,
}

/// A public key file serves as one, and so does a member of a genesis file.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Elected {
    #[serde(default)]
    pub version: Option<u16>,
    pub address: String,
    pub identity: Identity,
    #[serde(default)]
    pub stake_changes: Vec<Payment>,
    /// Why it can be given no seat, once the roster has been checked.
    #[serde(skip)]
    pub flaw: Option<String>,
}

/// Its number counts the operator's changes of stake from 0. So it is made once, however long it stays
/// in the file.
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payment {
    pub number: u32,
    pub amount: i64,
}

impl Roster {
    /// All that does not depend on the ledger. It skips the keys for which `is_proved` holds, since
    /// each takes a millisecond. What an operator supplies itself can spoil only its own entry.
    pub fn check(
        &mut self,
        network: &Digest,
        is_proved: impl Fn(&Identity) -> bool,
    ) -> anyhow::Result<()> {
        let (theirs, count) = (self.network, self.validators.len());
        ensure!(theirs == *network, "it is for the network {theirs}, and this is {network}");
        ensure!(
            (MIN_VALIDATORS.into()..=MAX_VALIDATORS.into()).contains(&count),
            "it lists {count} validators, and a network has {MIN_VALIDATORS} to {MAX_VALIDATORS}"
        );
        let shards = self.producers.as_ref().map_or(0, Vec::len);
        ensure!(shards <= MAX_SHARDS.into(), "it lists {shards} shards, of at most {MAX_SHARDS}");
        for (shard, key) in self.producers.iter().flatten().enumerate() {
            ensure!(
                key.as_ref().is_none_or(is_signing_key),
                "producers[{shard}] is not a valid public key"
            );
        }
        for (at, elected) in self.validators.iter_mut().enumerate() {
            elected.check().with_context(|| format!("validators[{at}]"))?;
            elected.flaw = elected.check_operator(&is_proved).err().map(|it| format!("{it:#}"));
        }
        let first_sound = self.validators.iter().position(|it| it.flaw.is_none()).unwrap_or(0);
        let (mut keys, mut addresses) = (HashMap::new(), HashMap::new());
        for (at, elected) in self.validators.iter().enumerate().filter(|it| it.1.flaw.is_none()) {
            for first in elected.identity.each_key().map(|key| keys.insert(key, at)) {
                first.map_or(Ok(()), |first| {
                    Err(anyhow!("validators[{first}] and validators[{at}] have the same key"))
                })?;
            }
            // Beside the first, any other address shows whether it is of the same family.
            let other =
                addresses.insert(elected.address.to_ascii_lowercase(), at).unwrap_or(first_sound);
            if other != at {
                check_apart(&self.validators[other].address, &elected.address)
                    .map_err(|clash| anyhow!("validators[{other}] and validators[{at}] {clash}"))?;
            }
        }
        Ok(())
    }
}

impl Elected {
    fn check_operator(&self, is_proved: impl Fn(&Identity) -> bool) -> anyhow::Result<()> {
        parse_reachable(&self.address)?;
        if !is_proved(&self.identity) {
            self.identity.check()?;
        }
        Ok(())
    }

    fn check(&self) -> anyhow::Result<()> {
        ensure!(matches!(self.version, None | Some(1)), "this build reads only keys of version 1");
        let is_amount = |it: &Payment| (1..=MAX_AMOUNT).contains(&it.amount.unsigned_abs());
        ensure!(
            self.stake_changes.iter().all(is_amount),
            "a stake must change by at least 1 and at most {MAX_AMOUNT}"
        );
        ensure!(
            self.stake_changes
                .is_sorted_by(|one, next| next.number.checked_sub(1) == Some(one.number)),
            "the numbers of its stake_changes must rise by one"
        );
        Ok(())
    }
}
