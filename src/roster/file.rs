//! The file in which an operator's own chain node says whom the chain has elected.

use crate::key_files::parse_reachable;
use anyhow::{Context, ensure};
use lattice_protocol::{
    Committee, Digest, HexBytes, Identity, MAX_AMOUNT, MAX_SHARDS, MAX_VALIDATORS, MIN_VALIDATORS,
    is_signing_key,
};
use serde::Deserialize;
use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
};

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    pub network: Digest,
    /// The one that its keys have been checked against. Without it, the network's first.
    #[serde(default)]
    pub history: Option<Digest>,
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
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payment {
    pub number: u32,
    pub amount: i64,
}

impl Roster {
    /// All that does not depend on the ledger. It skips the proofs of seated keys, since
    /// each takes a millisecond. What an operator supplies itself can spoil only its own entry.
    pub fn check(
        &mut self,
        network: &Digest,
        is_seated: impl Fn(&Identity) -> bool,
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
            elected.flaw = elected.check_operator(&is_seated).err().map(|it| format!("{it:#}"));
        }
        self.mark_clashes(is_seated);
        Ok(())
    }

    /// Of two that clash, a seated one stays sound. The file's order decides nothing, so all nodes agree.
    /// A shared address is no clash: anyone can copy one, and only an arrival shows who runs there.
    fn mark_clashes(&mut self, is_seated: impl Fn(&Identity) -> bool) {
        let mut sound =
            Vec::from_iter(self.validators.iter().enumerate().filter(|it| it.1.flaw.is_none()));
        sound.sort_by_cached_key(|(_, it)| {
            (!is_seated(&it.identity), it.identity.signing_key.0, &it.address)
        });
        let (mut keys, mut flaws) = (HashMap::new(), Vec::new());
        for (at, elected) in sound {
            let own_keys = elected.identity.each_key();
            match own_keys.iter().find_map(|key| keys.get(key)) {
                Some(other) => {
                    flaws.push((at, format!("it and validators[{other}] have the same key")))
                }
                None => keys.extend(own_keys.map(|key| (key, at))),
            }
        }
        flaws.into_iter().for_each(|(at, flaw)| self.validators[at].flaw = Some(flaw));
    }

    /// It goes by the log's addresses, and only by more of them than can lie. A sitting operator's entry
    /// may name any, since that is not used.
    pub fn mark_unreachable(&mut self, committee: &Committee) {
        let is_ipv4 = |address: &str| address.parse().map(|it: SocketAddr| it.is_ipv4()).ok();
        let members = committee.seats().ids().filter_map(|seat| committee.member(seat));
        let families = Vec::from_iter(members.filter_map(|it| is_ipv4(&it.address)));
        for elected in self.validators.iter_mut().filter(|it| it.flaw.is_none()) {
            let Some(own) = is_ipv4(&elected.address) else { continue };
            let others = families.iter().filter(|&&theirs| theirs != own).count();
            elected.flaw = (others > committee.seats().faulty()).then(|| {
                format!("it and {others} validators mix IPv4 and IPv6, and a node speaks only one")
            });
        }
    }
}

impl Elected {
    fn check_operator(&self, is_seated: impl Fn(&Identity) -> bool) -> anyhow::Result<()> {
        parse_reachable(&self.address)?;
        if !is_seated(&self.identity) {
            // The log would refuse the whole slate.
            let keys = self.identity.each_key();
            ensure!(HashSet::<_>::from_iter(keys).len() == keys.len(), "it has one key twice");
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
