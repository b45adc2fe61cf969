use crate::{
    files,
    key_files::{self, PublicFile},
    output::Output,
};
use anyhow::ensure;
use lattice_protocol::{HexBytes, Secret};
use serde::Serialize;
use std::{fmt, path::PathBuf, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice keygen alice --address 192.0.2.1:7600    A validator: alice.key and alice.pub
  lattice keygen shard0                            A shard's producer")]
pub struct Args {
    /// Writes the secret to NAME.key and the public keys to NAME.pub
    name: PathBuf,
    /// Where other validators reach this one over UDP; a producer needs none
    #[arg(long, value_name = "HOST:PORT", value_parser = key_files::parse_reachable)]
    address: Option<String>,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Written {
    secret_file: PathBuf,
    public_file: PathBuf,
    signing_key: HexBytes<32>,
    #[serde(rename = "kept", skip_serializing_if = "std::ops::Not::not")]
    is_kept: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    ensure!(args.name.file_name().is_some(), "{} names no file", args.name.display());
    let [secret_file, public_file] = ["key", "pub"].map(|end| args.name.with_added_extension(end));
    let existing = if secret_file.exists() { &secret_file } else { &public_file }.display();
    ensure!(!public_file.exists(), "{existing} exists already, and keys are never replaced");
    // A secret without its public file is what an interrupted run leaves.
    let is_kept = secret_file.exists();
    let secret = if is_kept { key_files::read_secret(&secret_file)? } else { Secret::generate() };
    if !is_kept {
        key_files::write_secret(&secret_file, &secret, None)?;
    }
    files::create_json(&public_file, 0o644, &PublicFile::new(&secret, args.address))?;
    args.output.print(&Written {
        secret_file,
        public_file,
        signing_key: secret.signing_key(),
        is_kept,
    })?;
    Ok(ExitCode::SUCCESS)
}

impl fmt::Display for Written {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let secret_file = self.secret_file.display();
        match self.is_kept {
            true => writeln!(f, "Kept {secret_file}, which existed: this is not a new key."),
            false => writeln!(f, "Wrote {secret_file}: keep it on this machine."),
        }?;
        write!(
            f,
            "Wrote {}: send it to whoever builds the genesis, or proposes the key.",
            self.public_file.display()
        )
    }
}
