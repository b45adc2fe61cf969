//! A network as these commands know it: a genesis file, and a node whose handovers follow from it.

use super::shown::Shown;
use crate::{
    exit::Unavailable,
    genesis,
    keyring::KeyFiles,
    remote::{Remote, await_node, repeat},
};
use anyhow::{Context, bail, ensure};
use lattice_api::{
    client::{Client, ClientError},
    wire::{MotionEntry, MotionPage, Outcome},
};
use lattice_protocol::{
    Change, Committee, Digest, Motion, Petition, Secret, Succession, ValidatorId,
};
use lattice_testnet::scenario::parse_period;
use std::{
    path::{Path, PathBuf},
    time::Duration,
};

#[derive(clap::Args)]
pub struct Access {
    /// The network's first genesis file
    #[arg(long, value_name = "FILE", default_value = genesis::DEFAULT_FILE)]
    genesis: PathBuf,
    /// How long to keep trying, even if the node restarts
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = parse_period)]
    timeout: Duration,
    #[command(flatten)]
    remote: Remote,
}

pub struct Network {
    pub client: Client,
    pub succession: Succession,
    pub pending: MotionPage,
}

/// A seat, and the key that holds it.
pub struct Operator {
    pub validator: ValidatorId,
    pub secret: Secret,
}

impl Access {
    pub fn genesis(&self) -> anyhow::Result<Succession> {
        genesis::succession(&self.genesis)
    }

    pub fn run<T>(
        &self,
        work: impl AsyncFnOnce(&mut Network) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let succession = self.genesis()?;
        self.remote.ask(async |client| {
            let all = async { work(&mut Network::open(client, succession).await?).await };
            let time = humantime::format_duration(self.timeout);
            let late = format!("it was not done in {time}; the same command carries on from here");
            tokio::time::timeout(self.timeout, all).await.map_err(|_| Unavailable(late))?
        })
    }
}

async fn persist<T>(request: impl AsyncFn() -> Result<T, ClientError>) -> Result<T, ClientError> {
    repeat(ClientError::is_transient, async || request().await.map(Some)).await
}

impl Operator {
    pub fn find(key: &Path, succession: &Succession) -> anyhow::Result<Self> {
        let (keys, name) = (KeyFiles::beside(key), key.display());
        if let Some((validator, secret)) = keys.seated(succession.current())? {
            return Ok(Self { validator, secret });
        }
        match keys.secrets()?.iter().find_map(|secret| succession.seat_of(&secret.signing_key())) {
            Some(seat) => bail!("{name} once held seat {seat}, and has been replaced"),
            None => bail!("{name} is not the key of any validator in this network"),
        }
    }
}

impl Network {
    async fn open(client: &Client, succession: Succession) -> anyhow::Result<Self> {
        await_node(client).await?;
        let (ours, theirs) =
            (succession.first().id(), persist(async || client.status().await).await?.network);
        ensure!(
            *ours == theirs,
            "the node is in network {theirs}, and the genesis file is of {ours}"
        );
        let pending = persist(async || client.motions().await).await?;
        let mut network = Self { client: client.clone(), succession, pending };
        network.follow().await.map(|()| network)
    }

    /// Motions are read first, so one that has left the list for a handover is not missed.
    pub async fn refresh(&mut self) -> anyhow::Result<()> {
        self.pending = persist(async || self.client.motions().await).await?;
        self.follow().await
    }

    async fn follow(&mut self) -> anyhow::Result<()> {
        self.succession = persist(async || {
            let mut succession = self.succession.clone();
            self.client.follow(&mut succession).await.map(|()| succession)
        })
        .await?;
        Ok(())
    }

    pub async fn refresh_until(&mut self, holds: impl Fn(&Self) -> bool) -> anyhow::Result<()> {
        while !holds(self) {
            tokio::time::sleep(Duration::from_millis(500)).await;
            self.refresh().await?;
        }
        Ok(())
    }

    pub fn committee(&self) -> &Committee {
        self.succession.current()
    }

    /// By the id that its content gives, whatever the node calls it.
    pub fn motion(&self, id: &Digest) -> anyhow::Result<&MotionEntry> {
        self.pending.motions.iter().find(|entry| entry.motion.id() == *id).with_context(|| {
            format!(
                "motion {id} is not pending: it is in force, withdrawn or expired, or never was"
            )
        })
    }

    /// The changes that have passed and are not in force yet, soonest first.
    pub fn coming_changes(&self) -> impl Iterator<Item = &Change> {
        let passed = self.pending.motions.iter().filter(|entry| entry.has_passed());
        passed.flat_map(|entry| &entry.motion.changes)
    }

    /// Returns once the log has it for good.
    pub async fn send(&self, petition: &Petition) -> Result<Outcome, ClientError> {
        let is_final = |status: &Outcome| *status != Outcome::Pending;
        let send = async || Ok(Some(self.client.petition(petition).await?.status).filter(is_final));
        repeat(ClientError::is_transient, send).await
    }

    /// Logs a motion, unless the operator has one pending that asks for the same.
    pub async fn propose(&mut self, by: &Operator, changes: Vec<Change>) -> anyhow::Result<Motion> {
        let mut motions = self.pending.motions.iter().map(|entry| &entry.motion);
        if let Some(same) =
            motions.rfind(|it| it.validator == by.validator && it.changes == changes)
        {
            return Ok(same.clone());
        }
        let serial = persist(async || self.client.validator(by.validator).await).await?.next_serial;
        let motion = Motion { validator: by.validator, serial, changes };
        self.committee().check_motion(&motion)?;
        self.send(&Petition::Motion(by.secret.sign(self.committee().id(), motion.clone()))).await?;
        self.refresh().await.map(|()| motion)
    }

    pub fn show(&self, motion: &Motion) -> Shown {
        let stage = self.motion(&motion.id()).ok().map(|entry| entry.stage.clone());
        Shown::new(motion, self.committee().rules()).at(stage, self.pending.time_us)
    }

    /// Refuses an address at which the others could not reach the seat.
    pub fn check_addresses(&self, changes: &[Change]) -> anyhow::Result<()> {
        let members = &self.committee().genesis().validators;
        let mut addresses: Vec<_> = members.iter().map(|member| member.address.as_str()).collect();
        for (seat, address) in self.coming_changes().chain(changes).filter_map(Change::new_address)
        {
            addresses.get_mut(usize::from(seat)).into_iter().for_each(|old| *old = address);
        }
        for (seat, address) in changes.iter().filter_map(Change::new_address) {
            for (other, theirs) in (0..).zip(&addresses).filter(|(other, _)| *other != seat) {
                genesis::check_apart(address, theirs).map_err(|clash| {
                    anyhow::anyhow!("validators {seat} and {other} would {clash}")
                })?;
            }
        }
        Ok(())
    }
}
