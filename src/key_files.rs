//! The two files that `keygen` writes.

use crate::files;
use anyhow::{Context, anyhow, ensure};
use lattice_protocol::{HexBytes, Identity, IdentityError, Secret};
use serde::{Deserialize, Serialize};
use std::{
    fs,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    num::NonZeroU16,
    os::unix::fs::MetadataExt,
    path::Path,
};

const VERSION: u16 = 1;
/// With a port, this is as long as a motion's address may be.
const MAX_NAME_BYTES: usize = 249;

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

pub fn write_secret(path: &Path, secret: &Secret, model: Option<&Path>) -> anyhow::Result<()> {
    files::create_json_for(
        model,
        path,
        0o600,
        &SecretFile { version: VERSION, secret: secret.seed() },
    )
}

pub fn read_secret(path: &Path) -> anyhow::Result<Secret> {
    let (name, was_checked) = (path.display(), files::piped().contains_key(path));
    // The parser's own message could quote the secret.
    let file: SecretFile = serde_json::from_str(&files::read_text(path)?).map_err(|error| {
        let expected = r#"{"version": 1, "secret": "<64 hexadecimal digits>"}"#;
        anyhow!("{name} is not a secret key file: line {} does not fit {expected}", error.line())
    })?;
    check_version(path, file.version)?;
    let secret = Secret::from_seed(file.secret);
    if was_checked {
        return Ok(secret);
    }
    let metadata = fs::metadata(path).with_context(|| format!("cannot read {name}"))?;
    let mode = metadata.mode() & 0o777;
    ensure!(
        is_private(mode, (metadata.uid(), metadata.gid()), rustix::process::geteuid().is_root()),
        "{name} is open to others (mode {mode:o}); run `chmod 600 {name}`, or mount it with mode 0440 \
         for the node's group"
    );
    Ok(secret)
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
            parse_reachable(address).with_context(|| name.to_string())?;
        }
        Ok(file)
    }
}

/// An address to which others can send. It checks the form only, since a name may not resolve until
/// its machine is set up.
pub fn parse_reachable(address: &str) -> anyhow::Result<String> {
    let malformed = || {
        anyhow!("{address:?} is not an address like \"192.0.2.1:7600\" or \"alice.example:7600\"")
    };
    let (host, port) = address.rsplit_once(':').ok_or_else(malformed)?;
    let is_port = port.parse().is_ok_and(|number: NonZeroU16| number.to_string() == port);
    let read = url::Host::parse(host).ok().filter(|_| is_port).ok_or_else(malformed)?;
    match address.parse::<SocketAddr>() {
        Ok(socket) => {
            check_ip(socket.ip()).map_err(|why| anyhow!("no node can be at {address}: {why}"))?
        }
        Err(_) => {
            // The rules for URLs forgive octal, short and invisible forms, and resolvers do not agree.
            ensure!(
                matches!(&read, url::Host::Domain(name) if name.eq_ignore_ascii_case(host)),
                "{host:?} may be taken for {read}; write a plain IP address or name"
            );
            ensure!(is_name(host), malformed());
        }
    }
    Ok(address.into())
}

fn check_ip(ip: IpAddr) -> anyhow::Result<()> {
    const OWN: &str = "give the address to which other validators send";
    ensure!(ip == ip.to_canonical(), "write it as {}", ip.to_canonical());
    ensure!(!ip.is_unspecified(), "that is for `node --listen`; {OWN}");
    ensure!(!ip.is_multicast() && ip != Ipv4Addr::BROADCAST, "that is a group's; {OWN}");
    let needs_interface = matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local());
    ensure!(!needs_interface, "that is link-local, and names no interface; {OWN}");
    Ok(())
}

/// Underscores are no part of a host name, but containers' resolvers serve them.
fn is_name(host: &str) -> bool {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    let is_label = |label: &str| (1..=63).contains(&label.len()) && label.bytes().all(is_plain);
    host.len() <= MAX_NAME_BYTES && host.strip_suffix('.').unwrap_or(host).split('.').all(is_label)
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
