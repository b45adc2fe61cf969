use super::{
    network::{Access, Network, Operator},
    public_file,
    shown::{Fate, Shown},
};
use crate::{key_files::parse_reachable, keyring::KeyFiles, output::Output};
use lattice_api::client::ClientError;
use lattice_protocol::{Change, ValidatorId};
use lattice_wording::tell;
use serde::Serialize;
use std::{fmt, path::PathBuf, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice move 192.0.2.9:7600 --key alice.key

It returns once the move is in force, which takes under a minute. From then the node may listen at
the new address. The others keep to the old one until it answers there, so a wrong one does no harm.
alice.pub gets the new address too.")]
pub struct Args {
    /// Where other validators are to reach this one over UDP
    #[arg(value_name = "HOST:PORT", value_parser = parse_reachable)]
    address: String,
    /// The validator's secret key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Moved {
    By(Box<Shown>),
    Already { validator: ValidatorId, address: String },
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let keys = KeyFiles::beside(&args.key);
    keys.secrets()?;
    let moved = args.access.run(async |network| {
        loop {
            let operator = Operator::find(&args.key, &network.succession)?;
            let validator = operator.validator;
            match log_move(network, &operator, &keys, &args.address).await {
                Err(error) if error.is::<ClientError>() && network.is_rekeying(validator) => {}
                outcome => break outcome,
            }
            tell!(
                "Validator {validator}'s keys are changing, and the move waits for the new ones."
            );
            network.refresh_until(|network| !network.is_rekeying(validator)).await?;
        }
    })?;
    args.output.print(&moved)?;
    Ok(ExitCode::SUCCESS)
}

async fn log_move(
    network: &mut Network,
    by: &Operator,
    keys: &KeyFiles,
    address: &str,
) -> anyhow::Result<Moved> {
    let validator = by.validator;
    let present = &network.committee().genesis().validators[usize::from(validator)].address;
    let is_moving =
        network.coming_changes().filter_map(Change::new_address).any(|(seat, _)| seat == validator);
    let changes = vec![Change::Address { validator, address: address.into() }];
    if !is_moving && present == address {
        // An earlier run may have been interrupted, or others may have moved it.
        public_file::renew(keys, by, network, &changes);
        return Ok(Moved::Already { validator, address: address.into() });
    }
    network.check_addresses(&changes)?;
    let motion = network.propose(by, changes, None).await?;
    public_file::renew(keys, by, network, &motion.changes);
    // Until then peers know only the old address, and the handover may need this node's vote.
    network.refresh_until(|network| !matches!(network.fate(&motion), Fate::Pending(_))).await?;
    Ok(Moved::By(Box::new(network.show(&motion))))
}

impl fmt::Display for Moved {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::By(motion) => motion.fmt(f),
            Self::Already { validator, address } => {
                write!(f, "validator {validator} is at {address} already")
            }
        }
    }
}
