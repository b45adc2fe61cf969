//! The changes that `lattice propose` is asked for.

use super::network::subjects_of;
use crate::key_files::{PublicFile, parse_reachable};
use anyhow::{Context, anyhow, bail, ensure};
use lattice_api::wire::{MotionPage, rule_values};
use lattice_ledger::with_fitting_rules;
use lattice_protocol::{
    Change, HeadChange, Identity, MAX_MOTION_CHANGES, Rules, StakeChange, ValidatorId,
};
use lattice_wording::{DataRule, RulesTable, check_rules};
use std::collections::BTreeSet;

#[derive(Clone, clap::Args)]
#[group(required = true)]
pub struct Wishes {
    /// Give a seat to the new operator who made this public key file, with a fresh stake
    #[arg(long, value_name = "VALIDATOR=FILE", value_parser = parse_seat)]
    seat: Vec<Change>,
    /// Add a seat with a vacant or unused number, for the new operator who made this public key file
    #[arg(long, value_name = "VALIDATOR=FILE", value_parser = parse_added_seat)]
    add_seat: Vec<Change>,
    /// Take a seat from its operator, and leave it vacant. The others keep their numbers
    #[arg(long, value_name = "VALIDATOR")]
    vacate_seat: Vec<ValidatorId>,
    /// Give new keys to an operator who has lost the old, and leave its stake as it is
    #[arg(long, value_name = "VALIDATOR=FILE", value_parser = parse_keys)]
    keys: Vec<Change>,
    /// Move a validator that cannot do so itself
    #[arg(long, value_name = "VALIDATOR=HOST:PORT", value_parser = parse_address)]
    address: Vec<Change>,
    /// Replace a shard's producer key with that in this public key file
    #[arg(long, value_name = "SHARD=FILE", value_parser = parse_producer)]
    producer: Vec<Change>,
    /// Add the shard with the next number, or a retired one, for the producer with this public key file
    #[arg(long, value_name = "SHARD=FILE", value_parser = parse_added)]
    add_shard: Vec<Change>,
    /// Take no more blocks of this shard. Its verdicts stay
    #[arg(long, value_name = "SHARD")]
    retire_shard: Vec<u16>,
    /// Set the parent that a shard's next block must name: SLOT:DIGEST:RESULT, only a RESULT for slot 0, or "none"
    #[arg(long, value_name = "SHARD=PARENT", value_parser = parse_head)]
    head: Vec<Change>,
    /// Add to a validator's stake or take from it, as in 3=+500 or 3=-500
    #[arg(long, value_name = "VALIDATOR=AMOUNT", value_parser = parse_stake)]
    stake: Vec<Change>,
    /// Set backers, checkers, or a key of a scenario's [rules], such as depth=3s
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_rule)]
    rule: Vec<(String, String)>,
    /// Set a rule for blocks' bytes, as in longest_data=8MiB, data_kept=1h or data_quota=4MiB/s
    #[arg(long, value_name = "NAME=VALUE")]
    data_rule: Vec<DataRule>,
    /// Withdraw the motion that this validator has open
    #[arg(long, conflicts_with_all = ["seat", "keys", "address", "producer", "rule", "data_rule"])]
    #[arg(conflicts_with_all = ["add_seat", "vacate_seat", "add_shard", "retire_shard", "head", "stake"])]
    pub withdraw: bool,
}

/// Errors are flattened because clap prints only the outermost cause.
fn parse_numbered(
    text: &str,
    change: impl FnOnce(u16, &str) -> anyhow::Result<Change>,
) -> Result<Change, String> {
    let (number, rest) = text.split_once('=').ok_or("it must start with a number and \"=\"")?;
    let number =
        number.parse().map_err(|_| format!("{number:?} is not a number from 0 to 65535"))?;
    change(number, rest).map_err(|error| format!("{error:#}"))
}

fn read_operator(file: &str) -> anyhow::Result<(Identity, String)> {
    let PublicFile { address, identity, .. } = PublicFile::read(file.as_ref())?;
    Ok((
        identity,
        address.with_context(|| format!("{file} has no address: see `keygen --address`"))?,
    ))
}

fn parse_seat(text: &str) -> Result<Change, String> {
    parse_numbered(text, |validator, file| {
        read_operator(file).map(|(identity, address)| Change::Seat { validator, identity, address })
    })
}

fn parse_added_seat(text: &str) -> Result<Change, String> {
    parse_numbered(text, |validator, file| {
        read_operator(file).map(|(identity, address)| Change::AddSeat {
            validator,
            identity,
            address,
        })
    })
}

fn parse_keys(text: &str) -> Result<Change, String> {
    parse_numbered(text, |validator, file| {
        Ok(Change::Keys { validator, identity: PublicFile::read(file.as_ref())?.identity })
    })
}

fn parse_address(text: &str) -> Result<Change, String> {
    parse_numbered(text, |validator, address| {
        Ok(Change::Address { validator, address: parse_reachable(address)? })
    })
}

fn parse_producer(text: &str) -> Result<Change, String> {
    parse_numbered(text, |shard, file| {
        Ok(Change::Producer { shard, key: PublicFile::read(file.as_ref())?.identity.signing_key })
    })
}

fn parse_added(text: &str) -> Result<Change, String> {
    parse_numbered(text, |shard, file| {
        Ok(Change::AddShard { shard, key: PublicFile::read(file.as_ref())?.identity.signing_key })
    })
}

fn parse_head(text: &str) -> Result<Change, String> {
    parse_numbered(text, |shard, head| {
        Ok(HeadChange { shard, head: (head != "none").then(|| head.parse()).transpose()? }.into())
    })
}

/// Its revision is filled in once a node has been asked.
fn parse_stake(text: &str) -> Result<Change, String> {
    parse_numbered(text, |validator, amount| {
        ensure!(
            amount.starts_with(['+', '-']),
            "the amount needs a sign, since it is no new total"
        );
        let amount = amount.parse().with_context(|| format!("{amount:?} is not a whole amount"))?;
        Ok(StakeChange { validator, revision: 0, amount }.into())
    })
}

fn parse_rule(text: &str) -> anyhow::Result<(String, String)> {
    let (name, value) = text.split_once('=').context("it must be like depth=3s")?;
    with_rule(Rules::default(), name, value)?;
    Ok((name.into(), value.into()))
}

fn with_rule(rules: Rules, name: &str, value: &str) -> anyhow::Result<Rules> {
    const FIXED: [&str; 2] = ["validators", "shards"];
    let names = rule_values(&rules).map(|(name, _)| name);
    let names: Vec<_> = names.into_iter().filter(|name| !FIXED.contains(name)).collect();
    let count = || value.parse().map_err(|_| anyhow!("{name} must be a whole number"));
    Ok(match name {
        "backers" => Rules { backers: count()?, ..rules },
        "checkers" => Rules { checkers: count()?, ..rules },
        "validators" => bail!("use --add-seat or --vacate-seat"),
        "shards" => bail!("use --add-shard or --retire-shard"),
        _ if !names.contains(&name) => {
            bail!("there is no such rule; there are: {}", names.join(", "))
        }
        _ => {
            // A shell has taken the quotes off a time.
            let value = value.parse().unwrap_or_else(|_| toml::Value::from(value));
            let table = toml::Table::from_iter([(name.to_owned(), value)]);
            table
                .try_into::<RulesTable>()
                .map_err(|error| anyhow!("{}", error.message()))?
                .amend(rules)
        }
    })
}

impl Wishes {
    pub fn with_stakes(&self, stake: Vec<Change>) -> Self {
        Self { stake, ..self.clone() }
    }

    fn amend(&self, rules: &Rules) -> anyhow::Result<Rules> {
        self.rule
            .iter()
            .try_fold(rules.clone(), |rules, (name, value)| with_rule(rules, name, value))
    }

    /// Seats come first, so that a change of such a seat's stake is its new operator's.
    pub fn changes(&self, pending: &MotionPage) -> anyhow::Result<Vec<Change>> {
        let (changes, coming) = (self.stated(pending)?, &pending.coming_rules);
        let is_idle = |it: &Change| {
            it.new_rules() == Some(coming) || it.new_data_rules() == Some(pending.coming_data_rules)
        };
        ensure!(
            !changes.iter().any(is_idle),
            "the rules are so already, or will be by a motion that has passed"
        );
        let wished = changes.len();
        let changes = with_fitting_rules(coming, changes);
        ensure!(
            wished != MAX_MOTION_CHANGES || changes.len() == wished,
            "the new size needs other rules, and a motion holds at most {MAX_MOTION_CHANGES} changes with that one"
        );
        for rules in changes.iter().filter_map(Change::new_rules) {
            let Rules { validators, backers, checkers, .. } = rules;
            ensure!(
                self.amend(rules)? == *rules,
                "those rules do not suit {validators} validators; the nearest that do have backers={backers} and checkers={checkers}"
            );
            check_rules(rules).map_err(|cause| anyhow!("the new rules are refused: {cause}"))?;
        }
        Ok(changes)
    }

    /// Without the rules that a new size needs.
    pub fn stated(&self, pending: &MotionPage) -> anyhow::Result<Vec<Change>> {
        let retired = self.retire_shard.iter().map(|&shard| Change::RetireShard { shard });
        let mut shards = Vec::from_iter(self.add_shard.iter().cloned().chain(retired));
        shards.sort_by_key(Change::shard);
        let vacated = Vec::from_iter(
            self.vacate_seat.iter().map(|&validator| Change::VacateSeat { validator }),
        );
        let Self { seat, add_seat, keys, address, producer, head, stake, .. } = self;
        let mut changes =
            [&seat[..], add_seat, &vacated, keys, address, producer, &shards, head, stake].concat();
        let mut subjects = BTreeSet::new();
        for subject in changes
            .iter()
            .flat_map(subjects_of)
            .chain(self.rule.iter().map(|(name, _)| name.clone()))
        {
            ensure!(subjects.insert(subject.clone()), "{subject} is changed twice");
        }
        if !self.rule.is_empty() {
            changes.push(Change::Rules(self.amend(&pending.coming_rules)?));
        }
        if let Some(rules) = DataRule::amend(&self.data_rule, pending.coming_data_rules) {
            rules.validate().map_err(|cause| anyhow!("the new rules are refused: {cause}"))?;
            changes.push(rules.into());
        }
        Ok(changes)
    }
}
