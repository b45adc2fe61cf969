//! Where each validator runs. It has one port number, for both UDP and HTTP.

use crate::scenario::Scenario;
use anyhow::{Context, Result, bail, ensure};
use lattice_protocol::{Digest, ValidatorId};
use serde::Serialize;
use std::{
    collections::BTreeSet,
    fmt,
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
    str::FromStr,
    time::Duration,
};

const DEFAULT_PORT: u16 = 7800;
/// Below the ports that Linux gives to outgoing connections, one of which could otherwise take
/// the port of a validator while it is down.
const LOOPBACK_PORTS: Range<u16> = 20_000..32_000;
const PORTS_IN_A_CLAIM: u16 = 32;

/// A machine. Its supervisor has `port`, and its validators have those that follow.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Host {
    name: String,
    port: u16,
}

impl FromStr for Host {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim().to_ascii_lowercase();
        let (name, port) = match text.split_once(':') {
            Some((name, port)) => (name, port.parse().ok().filter(|&port| port > 0)),
            None => (&*text, Some(DEFAULT_PORT)),
        };
        let is_name = name.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c));
        match port {
            Some(port) if is_name && !name.is_empty() => Ok(Self { name: name.into(), port }),
            _ => Err("a host is a name or an IPv4 address, with an optional :PORT".into()),
        }
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.name, self.port)
    }
}

pub struct Layout {
    hosts: Vec<Host>,
    /// This machine's index in `hosts`.
    here: usize,
    /// Each validator's host and port.
    places: Vec<(usize, u16)>,
    /// Holding the first port of a range keeps other runs out of it.
    _claims: Vec<TcpListener>,
}

fn is_free(port: u16) -> bool {
    let address = (Ipv4Addr::LOCALHOST, port);
    TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
}

impl Layout {
    pub fn on_loopback(validators: u16) -> Result<Self> {
        let (mut places, mut claims) = (Vec::new(), Vec::new());
        for first in LOOPBACK_PORTS.step_by(PORTS_IN_A_CLAIM.into()) {
            let Ok(claim) = TcpListener::bind((Ipv4Addr::LOCALHOST, first)) else { continue };
            claims.push(claim);
            let free = (first + 1..first + PORTS_IN_A_CLAIM).filter(|&port| is_free(port));
            places.extend(free.map(|port| (0, port)).take(usize::from(validators) - places.len()));
            if places.len() == usize::from(validators) {
                let hosts = vec![Host { name: Ipv4Addr::LOCALHOST.to_string(), port: 0 }];
                return Ok(Self { hosts, here: 0, places, _claims: claims });
            }
        }
        bail!("fewer than {validators} ports in {LOOPBACK_PORTS:?} are free")
    }

    /// Deals validators out in turn from the second host, so that the first, which is also the
    /// client, has the fewest.
    pub fn across(hosts: &[Host], here: &Host, validators: u16) -> Result<Self> {
        let (count, most) = (hosts.len(), usize::from(validators) + 1);
        ensure!((2..=most).contains(&count), "--hosts must name from 2 to {most} machines");
        let index = hosts.iter().position(|host| host == here);
        let here = index.with_context(|| format!("--host {here} is not one of --hosts"))?;
        let place = |validator: usize| {
            let host = (validator + 1) % count;
            let port = hosts[host].port.checked_add(1 + (validator / count) as u16);
            Ok((host, port.with_context(|| format!("{} has too few ports above it", hosts[host]))?))
        };
        let places: Vec<_> = (0..validators.into()).map(place).collect::<Result<_>>()?;
        let supervisors = hosts.iter().enumerate().map(|(index, host)| (index, host.port));
        let mut taken = BTreeSet::new();
        for (host, port) in supervisors.chain(places.iter().copied()) {
            let name = &hosts[host].name;
            ensure!(taken.insert((name, port)), "--hosts uses port {port} of {name} twice");
        }
        Ok(Self { hosts: hosts.to_vec(), here, places, _claims: Vec::new() })
    }

    pub fn is_spread(&self) -> bool {
        self.hosts.len() > 1
    }

    pub fn is_first(&self) -> bool {
        self.here == 0
    }

    /// This machine's place among the hosts.
    pub fn here(&self) -> usize {
        self.here
    }

    pub fn host_of(&self, validator: ValidatorId) -> usize {
        self.places[usize::from(validator)].0
    }

    pub fn host_count(&self) -> usize {
        self.hosts.len()
    }

    pub fn first(&self) -> &Host {
        &self.hosts[0]
    }

    /// How long before the start it is announced.
    pub fn notice(&self) -> Duration {
        Duration::from_secs(if self.is_spread() { 3 } else { 1 })
    }

    pub fn most_on_one_host(&self) -> usize {
        self.places.len().div_ceil(self.hosts.len())
    }

    pub fn local_validators(&self) -> impl Iterator<Item = ValidatorId> {
        (0..).zip(&self.places).filter(|(_, place)| place.0 == self.here).map(|(id, _)| id)
    }

    pub fn address(&self, validator: ValidatorId) -> String {
        let (host, port) = self.places[usize::from(validator)];
        format!("{}:{port}", self.hosts[host].name)
    }

    pub fn api(&self, validator: ValidatorId) -> String {
        format!("http://{}", self.address(validator))
    }

    pub fn listen_address(&self, validator: ValidatorId) -> SocketAddr {
        let (host, port) = self.places[usize::from(validator)];
        self.hosts[host].listen_address(port)
    }

    /// Equal on machines that were given the same run.
    pub fn digest(&self, scenario: &Scenario) -> Digest {
        Digest::of(&[&serde_json::to_vec(&(scenario, &self.hosts)).expect("plain data")])
    }
}

impl Host {
    /// All interfaces, unless the host is a loopback address.
    fn listen_address(&self, port: u16) -> SocketAddr {
        let loopback = self.name.parse().ok().filter(Ipv4Addr::is_loopback);
        (loopback.unwrap_or(Ipv4Addr::UNSPECIFIED), port).into()
    }

    pub fn supervisor_address(&self) -> SocketAddr {
        self.listen_address(self.port)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn across(hosts: &str, here: &str, validators: u16) -> Result<Layout> {
        let hosts: Vec<Host> = hosts.split(',').map(|host| host.parse().unwrap()).collect();
        Layout::across(&hosts, &here.parse().unwrap(), validators)
    }

    #[test]
    fn two_runs_on_one_machine_get_different_ports() {
        let layouts = [(); 2].map(|()| Layout::on_loopback(40).unwrap());
        let places: BTreeSet<_> = layouts.iter().flat_map(|layout| &layout.places).collect();
        assert_eq!(places.len(), 80);
    }

    #[test]
    fn validators_are_dealt_out_from_the_second_host() {
        let layout = across("a, B,c:9000", "b", 5).unwrap();
        let addresses: Vec<_> = (0..5).map(|validator| layout.address(validator)).collect();
        assert_eq!(addresses, ["b:7801", "c:9001", "a:7801", "b:7802", "c:9002"]);
        assert_eq!(layout.local_validators().collect::<Vec<_>>(), [0, 3]);
        assert_eq!(layout.listen_address(3).to_string(), "0.0.0.0:7802");
    }

    #[test]
    fn impossible_host_lists_are_refused() {
        let refusal = |hosts, here| across(hosts, here, 4).err().unwrap().to_string();
        assert!(refusal("a,b", "c").contains("not one of"));
        assert!(refusal("a,a", "a").contains("twice"));
        assert!(refusal("a,a:7802", "a").contains("twice"));
        assert!(refusal("a,b:65535", "a").contains("too few ports"));
        assert!(refusal("a,b,c,d,e,f", "a").contains("from 2 to 5"));
        assert!("http://a".parse::<Host>().is_err());
    }
}
