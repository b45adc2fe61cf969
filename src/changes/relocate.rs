use super::{
    network::{Access, Network, Operator},
    public_file,
    shown::Shown,
};
use crate::{key_files::parse_reachable, keyring::KeyFiles, output::Output};
use anyhow::bail;
use lattice_api::client::ClientError;
use lattice_protocol::Change;
use lattice_testnet::tell;
use std::{path::PathBuf, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice move 192.0.2.9:7600 --key alice.key

It returns once the move has its height, which is under a minute away. From then the node may listen at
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

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let keys = KeyFiles::beside(&args.key);
    keys.secrets()?;
    let shown = args.access.run(async |network| {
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
    args.output.print(&shown)?;
    Ok(ExitCode::SUCCESS)
}

async fn log_move(
    network: &mut Network,
    by: &Operator,
    keys: &KeyFiles,
    address: &str,
) -> anyhow::Result<Shown> {
    let validator = by.validator;
    let present = &network.committee().genesis().validators[usize::from(validator)].address;
    let is_moving =
        network.coming_changes().filter_map(Change::new_address).any(|(seat, _)| seat == validator);
    let changes = vec![Change::Address { validator, address: address.into() }];
    if !is_moving && present == address {
        // An earlier run may have been interrupted, or others may have moved it.
        public_file::renew(keys, by, network, &changes);
        bail!("validator {validator} is at {address} already");
    }
    network.check_addresses(&changes)?;
    let motion = network.propose(by, changes, None).await?;
    public_file::renew(keys, by, network, &motion.changes);
    Ok(network.show(&motion))
}
