//! The two files that `keygen` writes.

use crate::files;
use anyhow::{Context, anyhow, ensure};
use lattice_protocol::{HexBytes, Identity, IdentityError, Secret};
use serde::{Deserialize, Serialize};
use std::{fs, net::SocketAddr, os::unix::fs::MetadataExt, path::Path};

const VERSION: u16 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SecretFile {
    version: u16,
    secret: HexBytes<32>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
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

pub fn write_secret(
    path: &Path,
    secret: &Secret,
    model: Option<&fs::Metadata>,
) -> anyhow::Result<()> {
    files::create_json_for(
        model,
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
    let mode = metadata.mode() & 0o777;
    ensure!(
        is_private(mode, (metadata.uid(), metadata.gid()), rustix::process::geteuid().is_root()),
        "{name} is open to others (mode {mode:o}); run `chmod 600 {name}`, or mount it with mode 0440 \
         for the node's group"
    );
    Ok(Secret::from_seed(file.secret))
}

/// Root may lend a key to a service through the group, which is how Kubernetes mounts a secret.
fn is_private(mode: u32, (owner, group): (u32, u32), is_read_by_root: bool) -> bool {
    let is_lent = owner == 0 && (group != 0 || !is_read_by_root || mode & 0o200 == 0);
    mode & if is_lent { 0o037 } else { 0o077 } == 0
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

#[cfg(test)]
mod tests {
    use super::is_private;

    #[test]
    fn only_root_may_let_a_group_read_a_key_and_no_one_may_let_it_write() {
        for is_root in [false, true] {
            assert!(is_private(0o600, (1000, 1000), is_root));
            assert!(is_private(0o440, (0, 0), is_root) && is_private(0o640, (0, 1000), is_root));
            assert!(!is_private(0o440, (1000, 1000), is_root));
            assert!([0o444, 0o460, 0o442].iter().all(|&mode| !is_private(mode, (0, 7), is_root)));
        }
    }
}
