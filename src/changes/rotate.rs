use super::{
    network::{Access, Network, Operator},
    public_file,
};
use crate::{keyring::KeyFiles, output::Output};
use anyhow::Context;
use lattice_api::wire::Holder;
use lattice_protocol::{Change, Identity, Secret, ValidatorId};
use lattice_wording::tell;
use serde::Serialize;
use std::{collections::BTreeSet, fmt, path::PathBuf, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice rotate --key alice.key

Run it on the node's machine, on the node's own key file. It writes the new key to alice.key.next,
where the running node finds it, and waits for the change, which takes under a minute. Then
alice.key and alice.pub hold the new key, and alice.key.retired-… the old. If it is interrupted, run
it again. If alice.key is a symbolic link, these files are where it points.")]
pub struct Args {
    /// The validator's secret key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Rotated {
    validator: ValidatorId,
    #[serde(flatten)]
    holder: Holder,
    secret_file: PathBuf,
    retired_file: PathBuf,
    /// The first digits of their ids. These networks may still need the old key.
    other_networks: BTreeSet<String>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let keys = KeyFiles::beside(&args.key);
    keys.secrets()?;
    keys.check_replaceable()?;
    let _held = keys.lock()?;
    let (validator, holder, replaced, other_networks) = args.access.run(async |network| {
        let operator = Operator::find(&args.key, &network.succession)?;
        let new = log_new_key(network, &operator, &keys).await?;
        let holder = await_key(network, &operator, &new).await?;
        // Before the key takes its name, after which a second run would make another.
        let made = Change::Keys { validator: operator.validator, identity: new.identity() };
        public_file::renew(&keys, &operator, network, &[made]);
        let replaced = network
            .succession
            .tenures(operator.validator)
            .into_iter()
            .rev()
            .nth(1)
            .map(Holder::from);
        Ok((
            operator.validator,
            holder,
            replaced,
            keys.other_networks(network.succession.first().id()),
        ))
    })?;
    let renamed = keys.promote()?;
    // They differ if an earlier rotation was given up with its history.
    let retired_file =
        replaced.and_then(|it| keys.retired_file_of(&it.signing_key)).unwrap_or(renamed);
    args.output.print(&Rotated {
        validator,
        holder,
        secret_file: args.key,
        retired_file,
        other_networks,
    })?;
    Ok(ExitCode::SUCCESS)
}

async fn log_new_key(
    network: &mut Network,
    by: &Operator,
    keys: &KeyFiles,
) -> anyhow::Result<Secret> {
    let mut new = keys.stage()?;
    if network.committee().validator_of(&new) == Some(by.validator) {
        return Ok(new);
    }
    if is_spent(network, by.validator, &new.identity()) {
        tell!("An earlier rotation's new key can serve no more, so a fresh one is made.");
        new = keys.stage_another()?;
    }
    let change = Change::Keys { validator: by.validator, identity: new.identity() };
    let motion = network.propose(by, vec![change], Some(&new)).await?;
    tell!("{}", network.show(&motion));
    Ok(new)
}

/// Whether a part of it has been a validator's key, or is to be one in some other way than this.
fn is_spent(network: &Network, validator: ValidatorId, new: &Identity) -> bool {
    let made = network.succession.handovers().iter().flat_map(|handover| &handover.changes);
    let coming = network.coming_changes().filter(|it| it.new_identity() != Some((validator, new)));
    made.chain(coming).filter_map(Change::new_identity).any(|(_, it)| it.shares_a_key_with(new))
}

async fn await_key(network: &mut Network, by: &Operator, new: &Secret) -> anyhow::Result<Holder> {
    let validator = by.validator;
    let is_replaced = |network: &Network| {
        let committee = network.committee();
        committee.validator_of(new).is_some() || committee.validator_of(&by.secret).is_none()
    };
    network.refresh_until(is_replaced).await?;
    let holder = network.succession.tenures(validator).pop().map(Holder::from);
    let own = holder.filter(|holder| holder.signing_key == new.signing_key());
    own.with_context(|| format!("seat {validator} has gone to another key meanwhile"))
}

impl fmt::Display for Rotated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Holder { signing_key, first_height, .. } = self.holder;
        writeln!(
            f,
            "Validator {} has the key {signing_key} from height {first_height}.",
            self.validator
        )?;
        let (new, old) = (self.secret_file.display(), self.retired_file.display());
        write!(f, "It is in {new}: back that up again. ")?;
        match Vec::from_iter(self.other_networks.iter().map(String::as_str)).join(", ") {
            // A signing record may lie anywhere, so finding none proves nothing.
            none if none.is_empty() => write!(
                f,
                "Then delete the old key, which is in {old}, unless another network uses it too."
            ),
            others => write!(
                f,
                "Keep the old key in {old}, and any earlier ones: this key file also serves in \
                 network {others}, whose node may need them."
            ),
        }
    }
}
