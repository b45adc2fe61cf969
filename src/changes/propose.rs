use super::{
    network::{Access, Network, Operator},
    public_file,
    shown::{Fate, Shown},
    wishes::Wishes,
};
use crate::{keyring::KeyFiles, output::Output};
use anyhow::{bail, ensure};
use lattice_api::wire::Stage;
use lattice_protocol::{Change, Motion};
use lattice_testnet::tell;
use std::{path::PathBuf, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice propose --key alice.key --seat 3=erin.pub
  lattice propose --key alice.key --add-seat 4=erin.pub --add-seat 5=frank.pub
  lattice propose --key alice.key --vacate-seat 2
  lattice propose --key alice.key --producer 0=shard0-new.pub
  lattice propose --key alice.key --add-shard 2=shard2.pub --retire-shard 0
  lattice propose --key alice.key --stake 1=+500000 --stake 3=-250000
  lattice propose --key alice.key --rule depth=3s --rule slash_factor=2.5
  lattice propose --key alice.key --withdraw

The changes of one motion take effect together, once two-thirds of the validators have approved it.
Proposing counts as approving. A motion stays open for 30 days, and a validator can have one open.
If a new number of validators needs other `backers` or `checkers`, the motion changes those too.")]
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
        // Read once, or a change that passed meanwhile could be made a second time.
        let wished = self.wishes.changes(&network.pending.coming_rules)?;
        let stakes = network.with_revisions(&wished).await?;
        let wishes = self.wishes.with_stakes(stakes);
        loop {
            let coming = network.pending.coming_rules.clone();
            let changes = wishes.changes(&coming)?;
            let has_rules = changes.iter().any(|change| change.new_rules().is_some());
            self.check(network, by, &changes)?;
            let open =
                network.open_motion_of(by.validator, &changes).map(|entry| entry.motion.clone());
            let replaced = open.filter(|_| self.replace || self.wishes.withdraw);
            let outcome = network.propose(by, changes, None).await;
            if let Some(old) = replaced.filter(|old| outcome.is_err() && has_passed(network, old)) {
                bail!("it is too late, since the motion has passed:\n{}", network.show(&old));
            }
            let is_outdated = has_rules && network.pending.coming_rules != coming;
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
        match network.open_motion_of(validator, changes) {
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
