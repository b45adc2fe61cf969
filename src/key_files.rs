//! The two files that `keygen` writes.

use crate::files;
use anyhow::{Context, anyhow, ensure};
use lattice_protocol::{HexBytes, Identity, IdentityError, Secret};
use serde::{Deserialize, Serialize};
use std::{fs, net::SocketAddr, os::unix::fs::PermissionsExt, path::Path};

const VERSION: u16 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SecretFile {
    version: u16,
    secret: HexBytes<32>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicFile {
    version: u16,
    /// A producer has none.
    pub address: Option<String>,
    pub identity: Identity,
}

fn check_version(path: &Path, version: u16) -> anyhow::Result<()> {
    let path = path.display();
    ensure!(version == VERSION, "{path} has version {version}; this build reads only {VERSION}");
    Ok(())
}

pub fn write_secret(path: &Path, secret: &Secret, owner: Option<u32>) -> anyhow::Result<()> {
    files::create_json_for(
        owner,
        path,
        0o600,
        &SecretFile { version: VERSION, secret: secret.seed() },
    )
}

pub fn read_secret(path: &Path) -> anyhow::Result<Secret> {
    let name = path.display();
    // The parser's own message could quote the secret.
    let file: SecretFile = serde_json::from_str(&files::read_text(path)?).map_err(|error| {
        let expected = r#"{"version": 1, "secret": "<64 hexadecimal digits>"}"#;
        anyhow!("{name} is not a secret key file: line {} does not fit {expected}", error.line())
    })?;
    check_version(path, file.version)?;
    let metadata = fs::metadata(path).with_context(|| format!("cannot read {name}"))?;
    let mode = metadata.permissions().mode() & 0o777;
    ensure!(mode & 0o077 == 0, "{name} is open to others (mode {mode:o}); run `chmod 600 {name}`");
    Ok(Secret::from_seed(file.secret))
}

impl PublicFile {
    pub fn new(secret: &Secret, address: Option<String>) -> Self {
        Self { version: VERSION, address, identity: secret.identity() }
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let file: Self = files::read_json(path, "a public key file")?;
        let name = path.display();
        check_version(path, file.version)?;
        file.identity.check().map_err(|error| match error {
            IdentityError::Possession => anyhow!("the proof of possession in {name} is wrong"),
            IdentityError::Key(key) => anyhow!("the {key} in {name} is not a valid public key"),
        })?;
        if let Some(address) = &file.address {
            parse_address(address).with_context(|| name.to_string())?;
        }
        Ok(file)
    }
}

/// Checks the form only: a name may not resolve until its machine is set up.
fn parse_address(address: &str) -> anyhow::Result<String> {
    let is_host = |host: &str| url::Host::parse(host).is_ok();
    let is_port = |port: &str| port.parse::<std::num::NonZeroU16>().is_ok();
    ensure!(
        address.rsplit_once(':').is_some_and(|(host, port)| is_host(host) && is_port(port)),
        "{address:?} is not an address like \"192.0.2.1:7600\" or \"alice.example:7600\""
    );
    Ok(address.into())
}

pub fn parse_reachable(address: &str) -> anyhow::Result<String> {
    ensure!(
        !address.parse().is_ok_and(|socket: SocketAddr| socket.ip().is_unspecified()),
        "that is for `node --listen`; give the address to which other validators send"
    );
    parse_address(address)
}
