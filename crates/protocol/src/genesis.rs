//! The genesis file: a network's rules and keys.

use crate::{
    Anchor, DataRules, Digest, HeadChange, HexBytes, Identity, IdentityError, MAX_AMOUNT,
    PROTOCOL_VERSION, Parent, Rules, RulesError, Secret, ValidatorId, Weighing, points,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::collections::HashMap;
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// `host:port` of the validator's UDP socket. Not part of the network's id, so it can change.
    pub address: String,
    pub identity: Identity,
}

impl Member {
    /// What a committee lists in a vacant seat. No one knows a secret for these keys, whereas anyone
    /// can sign for a key of zeros. No genesis file or change can hold them.
    pub fn vacant() -> Self {
        let identity = Identity {
            signing_key: HexBytes([u8::MAX; _]),
            voting_key: HexBytes([u8::MAX; _]),
            link_key: HexBytes([u8::MAX; _]),
            draw_key: HexBytes([u8::MAX; _]),
            possession: HexBytes([u8::MAX; _]),
        };
        Self { address: String::new(), identity }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The protocol with which the network began. Each header names the one in force.
    pub version: u16,
    pub name: String,
    /// Whether the secrets behind these keys are derived from a scenario's seed, and so public.
    pub testnet: bool,
    pub rules: Rules,
    /// The rules for blocks' data and code. Left out if they are the defaults.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub data: Option<DataRules>,
    /// The probe time of the machine by which all the rules' times are meant. Without it the
    /// ledger takes the median of what the validators claim.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference_probe_ns: Option<u32>,
    /// A chain's probe as it was when that time was measured. A new node compares its own with it. No
    /// part of any id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub probe: Option<Weighing>,
    pub validators: Vec<Member>,
    /// What each validator began with. Left out if all had 1,000,000,000.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stakes: Vec<u64>,
    /// Each shard's producer's Ed25519 key.
    #[schema(value_type = Vec<String>)]
    pub producers: Vec<HexBytes<32>>,
    /// By shard, the parent that its first block must name. Left out if no shard began with a head.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, Parent>)]
    pub heads: BTreeMap<u16, Parent>,
    /// One for each time that history was given up, oldest first. They are no part of the network's id.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub anchors: Vec<Anchor>,
    /// By seat, where to seek a validator whose move the log has lost. No part of any id.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub moved: BTreeMap<ValidatorId, String>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("it is for protocol version {0}, and this build knows 1 to {PROTOCOL_VERSION}")]
    Version(u16),
    #[error("bad rules")]
    Rules(#[from] RulesError),
    #[error("reference_probe_ns must be above zero, and needs protocol version 2 or later")]
    Reference,
    #[error(
        "stakes must list one amount for each validator, from 1 to {MAX_AMOUNT}, and need protocol version 5 or later"
    )]
    Stakes,
    #[error("heads must be those of listed shards, and need protocol version 7 or later")]
    Heads,
    #[error("rules for data need protocol version 7 or later; a motion can set them")]
    Data,
    #[error("the rules say {stated} {what}, but {listed} are listed")]
    Count { what: &'static str, stated: u16, listed: usize },
    #[error("the key of {0} {1} is not a valid public key")]
    Key(&'static str, usize),
    #[error("the {0} of validator {1} is not a valid public key")]
    Part(&'static str, usize),
    #[error("validators {0} and {1} have the same key")]
    SharedKey(usize, usize),
    #[error("the proof of possession of validator {0} is wrong")]
    Possession(usize),
}

impl Genesis {
    /// A test network's genesis, with keys derived from `seed`.
    pub fn for_test(seed: u64, rules: Rules, address: impl Fn(ValidatorId) -> String) -> Self {
        let member = |validator| Member {
            address: address(validator),
            identity: Secret::test_validator(seed, validator).identity(),
        };
        let producer = |shard| Secret::test_producer(seed, shard).signing_key();
        Self {
            version: PROTOCOL_VERSION,
            name: format!("test-{seed}"),
            testnet: true,
            data: None,
            reference_probe_ns: None,
            probe: None,
            validators: (0..rules.validators).map(member).collect(),
            stakes: Vec::new(),
            producers: (0..rules.shards).map(producer).collect(),
            rules,
            heads: BTreeMap::new(),
            anchors: Vec::new(),
            moved: BTreeMap::new(),
        }
    }

    /// The network's id, which every signature covers, directly or through a history's id.
    pub fn id(&self) -> Digest {
        let id = self.id_without_data();
        self.data.map_or(id, |it| Digest::of(&[b"lattice-data-genesis", &id.0, &it.to_bytes()]))
    }

    fn id_without_data(&self) -> Digest {
        let bytes = |(&shard, &head): (_, _)| HeadChange { shard, head: Some(head) }.to_bytes();
        let heads = Vec::from_iter(self.heads.iter().flat_map(bytes));
        match self.id_without_heads() {
            id if heads.is_empty() => id,
            id => Digest::of(&[b"lattice-linked-genesis", &id.0, &heads]),
        }
    }

    fn id_without_heads(&self) -> Digest {
        let stakes = Vec::from_iter(self.stakes.iter().flat_map(|stake| stake.to_be_bytes()));
        match self.id_without_stakes() {
            id if stakes.is_empty() => id,
            id => Digest::of(&[b"lattice-staked-genesis", &id.0, &stakes]),
        }
    }

    fn id_without_stakes(&self) -> Digest {
        let keys = self.validators.iter().flat_map(|member| member.identity.keys());
        let keys: Vec<u8> = keys.chain(self.producers.iter().flat_map(|key| key.0)).collect();
        let pinned = self.reference_probe_ns.map(u32::to_be_bytes);
        Digest::of(&[
            if pinned.is_some() { b"lattice-pinned-genesis" } else { b"lattice-genesis" },
            &self.version.to_be_bytes(),
            &[self.testnet.into()],
            &self.rules.to_bytes(),
            pinned.as_ref().map_or(&[], |probe_ns| probe_ns),
            &keys,
            self.name.as_bytes(),
        ])
    }

    /// The id of each history, oldest first. The first is the network's.
    pub fn histories(&self) -> Vec<Digest> {
        let mut ids = vec![self.id()];
        self.anchors.iter().for_each(|anchor| ids.push(anchor.id_after(&ids[ids.len() - 1])));
        ids
    }

    /// Checks every key and proof of possession, at about a millisecond a validator. A signature or
    /// certificate means nothing under a genesis that has not passed this.
    pub fn check_keys(&self) -> Result<(), GenesisError> {
        for (index, member) in self.validators.iter().enumerate() {
            member.identity.check().map_err(|error| match error {
                IdentityError::Possession => GenesisError::Possession(index),
                IdentityError::Key(name) => GenesisError::Part(name, index),
            })?;
        }
        let wrong = self.producers.iter().position(|key| !points::is_signing_key(key));
        wrong.map_or(Ok(()), |shard| Err(GenesisError::Key("shard", shard)))
    }

    pub(crate) fn validate(&self) -> Result<(), GenesisError> {
        match self.version {
            1 | 2 => self.rules.validate_v1()?,
            // Scenarios that were written for protocol 3 must still run.
            4 | 5 if !self.testnet => self.rules.validate_v4()?,
            6..=PROTOCOL_VERSION if !self.testnet => self.rules.validate()?,
            3..=PROTOCOL_VERSION => self.rules.validate_v3()?,
            unknown => return Err(GenesisError::Version(unknown)),
        }
        if self.reference_probe_ns.is_some_and(|probe_ns| probe_ns == 0 || self.version == 1) {
            return Err(GenesisError::Reference);
        }
        for (what, stated, listed) in [
            ("validators", self.rules.validators, self.validators.len()),
            ("shards", self.rules.shards, self.producers.len()),
        ] {
            if usize::from(stated) != listed {
                return Err(GenesisError::Count { what, stated, listed });
            }
        }
        let are_stakes = self.version >= 5
            && self.stakes.len() == self.validators.len()
            && self.stakes.iter().all(|stake| (1..=MAX_AMOUNT).contains(stake));
        if !self.stakes.is_empty() && !are_stakes {
            return Err(GenesisError::Stakes);
        }
        if self.heads.keys().any(|&shard| shard >= self.rules.shards || self.version < 7) {
            return Err(GenesisError::Heads);
        }
        if let Some(data) = self.data {
            (self.version >= 7).then_some(()).ok_or(GenesisError::Data)?;
            data.validate()?;
        }
        let mut owners = HashMap::new();
        for (index, Member { identity, .. }) in self.validators.iter().enumerate() {
            for key in identity.each_key() {
                if let Some(first) = owners.insert(key, index) {
                    return Err(GenesisError::SharedKey(first, index));
                }
            }
        }
        Ok(())
    }
}
