use super::{
    network::{Access, Network, Operator},
    public_file,
    shown::{Fate, Shown},
    wishes::Wishes,
};
use crate::{exit::Declined, keyring::KeyFiles, output::Output};
use anyhow::{bail, ensure};
use lattice_api::wire::{ErrorCode, Stage};
use lattice_protocol::{Change, Motion, Petition};
use lattice_wording::tell;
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
        if !args.replace
            && let Some(shown) = args.earlier_success(network)
        {
            public_file::renew(&keys, &operator, network, &[]);
            return Ok(shown);
        }
        let motion = match args.log(network, &operator).await {
            Ok(motion) => motion,
            Err(failure) => return args.earlier_success(network).ok_or(failure),
        };
        if motion.is_own() {
            public_file::renew(&keys, &operator, network, &[]);
        }
        Ok(vec![network.show(&motion)])
    })?;
    shown.iter().try_for_each(|motion| args.output.print(motion))?;
    Ok(Shown::exit_code(&shown))
}

fn has_passed(network: &Network, motion: &Motion) -> bool {
    matches!(network.fate(motion), Fate::InForce { .. } | Fate::Pending(Stage::Passed { .. }))
}

/// The ledger knows a seat's last motion again, so sending a withdrawal once more shows whether it was one.
async fn earlier_withdrawal(network: &Network, by: &Operator) -> anyhow::Result<Motion> {
    let validator = by.validator;
    let Some(serial) = network.next_serial(validator).await?.checked_sub(1) else {
        bail!("validator {validator} has no open motion, and has never had one");
    };
    let motion = Motion { validator, serial, changes: Vec::new() };
    let signed = by.secret.sign(network.committee().id(), motion.clone());
    match network.send(&Petition::Motion(signed)).await {
        Err(refusal) if refusal.code() == Some(ErrorCode::Refused) => bail!(Declined(format!(
            "validator {validator} has no open motion: its last has passed or was dropped"
        ))),
        sent => Ok(sent.map(|_| motion)?),
    }
}

impl Args {
    /// A command may have succeeded before, or while it ran. Gives that motion, while it is listed.
    fn earlier_success(&self, network: &Network) -> Option<Vec<Shown>> {
        let stated = self.wishes.stated(&network.pending).ok();
        // Changes of stakes and heads alone are never refused for that, and may well be meant a second time.
        let may_recur = |change: &Change| change.stake().is_some() || change.new_head().is_some();
        let stated = stated.filter(|it| !it.iter().all(may_recur));
        let changes = stated.filter(|it| network.has_made(it))?;
        tell!("Nothing is proposed, since these changes have passed already.");
        if changes.iter().any(|change| change.stake().is_some()) {
            tell!("To change a stake a second time, propose that alone.");
        }
        if changes.iter().any(|change| change.new_head().is_some()) {
            tell!("To go back to that head, propose it alone.");
        }
        let passed = network.pending.motions.iter().filter(|it| it.has_passed());
        let motion = passed.map(|it| &it.motion).rfind(|it| it.changes.starts_with(&changes));
        Some(Vec::from_iter(motion.map(|it| network.show(it))))
    }

    /// New rules are made again for as long as others pass before they are safely in the log.
    async fn log(&self, network: &mut Network, by: &Operator) -> anyhow::Result<Motion> {
        if self.wishes.withdraw && network.open_motion_of(by.validator, &[]).is_none() {
            return earlier_withdrawal(network, by).await;
        }
        // Read once, or a change that passed meanwhile could be made a second time.
        let wished = self.wishes.changes(&network.pending)?;
        let stakes = network.with_revisions(&wished).await?;
        let wishes = self.wishes.with_stakes(stakes);
        loop {
            let coming = network.pending.coming_rules.clone();
            let changes = wishes.changes(&network.pending)?;
            let has_rules = changes.iter().any(|change| change.new_rules().is_some());
            self.check(network, by, &changes)?;
            let open =
                network.open_motion_of(by.validator, &changes).map(|entry| entry.motion.clone());
            let replaced = open.filter(|_| self.replace || self.wishes.withdraw);
            let outcome = network.propose(by, changes, None).await;
            if let Some(old) = replaced.filter(|old| outcome.is_err() && has_passed(network, old)) {
                let passed = network.show(&old);
                bail!(Declined(format!("it is too late, since the motion has passed:\n{passed}")));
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

#[cfg(test)]
mod tests {
    use super::*;
    use clap::{Args as _, FromArgMatches};
    use lattice_protocol::{Rules, StakeChange};

    #[test]
    fn a_repeated_command_finds_its_motion_though_that_stake_changed_before() {
        let line = "propose --key v.key --stake 1=+7 --rule checkers=2".split(' ');
        let matches = Args::augment_args(clap::Command::new("propose")).try_get_matches_from(line);
        let args = Args::from_arg_matches(&matches.unwrap()).unwrap();
        let is_found = |revision| {
            let stake = |revision, amount| StakeChange { validator: 1, revision, amount }.into();
            let network = Network::with_passed(|rules| {
                let own = vec![stake(revision, 7), Change::Rules(Rules { checkers: 2, ..*rules })];
                (0..revision).map(|earlier| vec![stake(earlier, 5)]).chain([own]).collect()
            });
            args.earlier_success(&network).is_some()
        };
        assert!(is_found(0));
        assert!(is_found(1), "the repeated command fails");
    }
}
