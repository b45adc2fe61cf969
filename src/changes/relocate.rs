use super::{
    network::{Access, Operator},
    public_file,
};
use crate::{key_files::parse_reachable, keyring::KeyFiles, output::Output};
use anyhow::bail;
use lattice_protocol::Change;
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
        let operator = Operator::find(&args.key, &network.succession)?;
        let (validator, address) = (operator.validator, args.address);
        let present = &network.committee().genesis().validators[usize::from(validator)].address;
        let is_moving = network
            .coming_changes()
            .filter_map(Change::new_address)
            .any(|(seat, _)| seat == validator);
        let changes = vec![Change::Address { validator, address: address.clone() }];
        if !is_moving && *present == address {
            // An earlier run may have been interrupted, or others may have moved it.
            public_file::renew(&keys, &operator, network, &changes);
            bail!("validator {validator} is at {address} already");
        }
        network.check_addresses(&changes)?;
        let motion = network.propose(&operator, changes).await?;
        public_file::renew(&keys, &operator, network, &motion.changes);
        Ok(network.show(&motion))
    })?;
    args.output.print(&shown)?;
    Ok(ExitCode::SUCCESS)
}
