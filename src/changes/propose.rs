use super::{
    network::{Access, Network, Operator, subjects_of},
    public_file,
    shown::{Fate, Shown},
};
use crate::{
    key_files::{PublicFile, parse_reachable},
    keyring::KeyFiles,
    output::Output,
};
use anyhow::{Context, anyhow, bail, ensure};
use lattice_api::wire::{Stage, rule_values};
use lattice_protocol::{Change, Motion, Rules};
use lattice_testnet::{
    scenario::{RulesTable, check_rules},
    tell,
};
use std::{collections::BTreeSet, path::PathBuf, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice propose --key alice.key --seat 3=erin.pub
  lattice propose --key alice.key --producer 0=shard0-new.pub
  lattice propose --key alice.key --rule depth=3s --rule slash_factor=2.5
  lattice propose --key alice.key --withdraw

The changes of one motion take effect together, once two-thirds of the validators have approved it.
Proposing counts as approving. A motion stays open for 30 days, and a validator can have one open.")]
pub struct Args {
    /// The proposing validator's secret key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    wishes: Wishes,
    /// Drop the motion that this validator has open, with its approvals, for this one
    #[arg(long, conflicts_with = "withdraw")]
    replace: bool,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
#[group(required = true)]
struct Wishes {
    /// Give a seat to the new operator who made this public key file, with a fresh stake
    #[arg(long, value_name = "VALIDATOR=FILE", value_parser = parse_seat)]
    seat: Vec<Change>,
    /// Give new keys to an operator who has lost the old, and leave its stake as it is
    #[arg(long, value_name = "VALIDATOR=FILE", value_parser = parse_keys)]
    keys: Vec<Change>,
    /// Move a validator that cannot do so itself
    #[arg(long, value_name = "VALIDATOR=HOST:PORT", value_parser = parse_address)]
    address: Vec<Change>,
    /// Replace a shard's producer key with that in this public key file
    #[arg(long, value_name = "SHARD=FILE", value_parser = parse_producer)]
    producer: Vec<Change>,
    /// Set backers, checkers, or a key of a scenario's [rules], such as depth=3s
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_rule)]
    rule: Vec<(String, String)>,
    /// Withdraw the motion that this validator has open
    #[arg(long, conflicts_with_all = ["seat", "keys", "address", "producer", "rule"])]
    withdraw: bool,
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

fn parse_seat(text: &str) -> Result<Change, String> {
    parse_numbered(text, |validator, file| {
        let PublicFile { address, identity, .. } = PublicFile::read(file.as_ref())?;
        let address =
            address.with_context(|| format!("{file} has no address: see `keygen --address`"))?;
        Ok(Change::Seat { validator, identity, address })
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
        _ if FIXED.contains(&name) => bail!("the number of {name} never changes"),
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
    fn changes(&self, coming: &Rules) -> anyhow::Result<Vec<Change>> {
        let mut changes = [&self.seat[..], &self.keys, &self.address, &self.producer].concat();
        let mut subjects = BTreeSet::new();
        for subject in changes
            .iter()
            .flat_map(subjects_of)
            .chain(self.rule.iter().map(|(name, _)| name.clone()))
        {
            ensure!(subjects.insert(subject.clone()), "{subject} is changed twice");
        }
        if !self.rule.is_empty() {
            let amend = |rules, (name, value): &(String, String)| with_rule(rules, name, value);
            let rules = self.rule.iter().try_fold(coming.clone(), amend)?;
            check_rules(&rules).map_err(|cause| anyhow!("the new rules are refused: {cause}"))?;
            ensure!(
                rules != *coming,
                "the rules are so already, or will be by a motion that has passed"
            );
            changes.push(Change::Rules(rules));
        }
        Ok(changes)
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let keys = KeyFiles::beside(&args.key);
    keys.secrets()?;
    let shown = args.access.run(async |network| {
        let operator = Operator::find(&args.key, &network.succession)?;
        let motion = args.log(network, &operator).await?;
        if motion.is_own() {
            public_file::renew(&keys, &operator, network, &[]);
        }
        Ok(network.show(&motion))
    })?;
    args.output.print(&shown)?;
    Ok(Shown::exit_code(&[shown]))
}

fn has_passed(network: &Network, motion: &Motion) -> bool {
    matches!(network.fate(motion), Fate::InForce { .. } | Fate::Pending(Stage::Passed { .. }))
}

impl Args {
    /// New rules are made again for as long as others pass before they are safely in the log.
    async fn log(&self, network: &mut Network, by: &Operator) -> anyhow::Result<Motion> {
        loop {
            let coming = network.pending.coming_rules.clone();
            let changes = self.wishes.changes(&coming)?;
            self.check(network, by, &changes)?;
            let open = network.open_motion_of(by.validator).map(|entry| entry.motion.clone());
            let replaced = open.filter(|_| self.replace || self.wishes.withdraw);
            let outcome = network.propose(by, changes, None).await;
            if let Some(old) = replaced.filter(|old| outcome.is_err() && has_passed(network, old)) {
                bail!("it is too late, since the motion has passed:\n{}", network.show(&old));
            }
            let is_outdated =
                !self.wishes.rule.is_empty() && network.pending.coming_rules != coming;
            if !is_outdated || outcome.as_ref().is_ok_and(|it| network.fate(it) != Fate::Dropped) {
                return outcome;
            }
            tell!("Other rules have passed meanwhile, so the motion is made again from those.");
        }
    }

    fn check(&self, network: &Network, by: &Operator, changes: &[Change]) -> anyhow::Result<()> {
        let validator = by.validator;
        let is_own_key = |change: &Change| {
            !change.gives_a_seat()
                && change.new_identity().is_some_and(|(seat, _)| seat == validator)
        };
        ensure!(
            !changes.iter().any(is_own_key),
            "to change validator {validator}'s own keys, use `lattice rotate`"
        );
        network.check_addresses(changes)?;
        let is_own = Motion { validator, serial: 0, changes: changes.to_vec() }.is_own();
        match network.open_motion_of(validator) {
            None if self.wishes.withdraw => bail!(
                "validator {validator} has no open motion, and one that has passed cannot be withdrawn"
            ),
            Some(_) if is_own && self.replace => {
                bail!("a validator's own move replaces no motion: use --withdraw for that")
            }
            _ if is_own => Ok(()),
            Some(open)
                if open.motion.changes != changes && !self.replace && !self.wishes.withdraw =>
            {
                bail!(
                    "validator {validator} has motion {} open; give --replace to drop it and its approvals",
                    open.id
                )
            }
            _ => Ok(()),
        }
    }
}
