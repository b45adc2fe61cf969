//! `lattice node --previous`: runs the previous release until the network switches to this one
//! (`docs/upgrades.md`). Until then this release writes to none of the node's files.

mod previous;
pub mod ratchet;
pub mod readiness;
mod roll_call;

use crate::{config::Config, keyring::KeyFiles};
use anyhow::Context;
use lattice_api::{client::Client, hear_followers, wire::HandoverPage};
use lattice_link::UdpSocket;
use lattice_node::{Node, THIS_RELEASE};
use lattice_protocol::{Committee, Digest, Handover, Release, Secret, ValidatorId};
use lattice_store::{
    DataFile, Disk, FolderView, Journaled, KeptHandovers, Known, MemoryDisk, MemorySigningDisk,
    NO_SEAT,
};
use previous::Previous;
use readiness::{Step, names_this_release};
use serde::Deserialize;
use std::{
    cell::Cell,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::{
    net::TcpListener,
    time::{Instant, sleep, timeout},
};
use tracing::{instrument::WithSubscriber, subscriber::NoSubscriber};

const LOOKS_APART: Duration = Duration::from_millis(250);
/// The list of motions can be a large answer.
const STEPS_APART: Duration = Duration::from_secs(3);
/// For the handover to reach the other nodes of the previous release.
const LINGER: Duration = Duration::from_secs(1);
/// A running node lets a switch pass that is this near to lapsing. Those who take it just before
/// that may halt the previous release, and the rest must then still find it standing.
const HEIGHTS_TO_SPARE: u64 = 16;
/// A node that shows no new height for this long may have missed the switch.
const STRANDED_AFTER: Duration = Duration::from_secs(5);
/// As long as a witness has in a cold start (`docs/recovery.md`). The files may be a snapshot's.
const ASKED_FOR: Duration = Duration::from_secs(33);

#[derive(clap::Args)]
#[group(id = "upgrade")]
pub struct Args {
    /// Run this program, of the previous release, until the network switches to this one
    #[arg(long, value_name = "FILE")]
    previous: Option<PathBuf>,
    #[arg(long, hide = true, requires = "previous")]
    child_of: Option<i32>,
}

/// All that every release says of itself in the same way.
#[derive(Deserialize)]
struct Glance {
    version: String,
    ready: bool,
    era: u64,
    height: u64,
}

pub struct Upgrade<'a> {
    config: &'a Config,
    genesis: &'a Arc<Committee>,
    listen: SocketAddr,
    node: Client,
    /// The last height that the previous release is known to have made.
    reached: Cell<u64>,
}

impl Args {
    pub fn is_asked_for(&self) -> bool {
        self.previous.is_some()
    }

    /// Returns only in the node's own process, or with an error.
    pub fn leave_if_child(&self, config: &Config) -> anyhow::Result<()> {
        match (&self.previous, self.child_of) {
            (Some(program), Some(parent)) => Err(previous::become_it(program, config, parent)),
            // After the switch it may be gone.
            (Some(program), None) if !ratchet::has_advanced(&config.data) => {
                previous::check(program)
            }
            _ => Ok(()),
        }
    }
}

/// `reached` is the last height that the previous release is known to have made.
fn is_the_switch(handover: &Handover, reached: u64) -> bool {
    names_this_release(&handover.changes) && !Release::has_lapsed(handover.header.height, reached)
}

fn seat_in(committee: &Committee, keys: &KeyFiles) -> anyhow::Result<(ValidatorId, Secret)> {
    let seat = keys.secrets()?.into_iter().find_map(|it| Some((committee.validator_of(&it)?, it)));
    seat.context("no key of this node holds a seat")
}

impl<'a> Upgrade<'a> {
    pub fn new(config: &'a Config, genesis: &'a Arc<Committee>, listen: SocketAddr) -> Self {
        Self {
            config,
            genesis,
            listen,
            node: Client::new(&format!("http://{}", config.api)),
            reached: 0.into(),
        }
    }

    /// The committee that a folder's handovers lead to, and whether one of them is the switch.
    fn read(&self, folder: Arc<dyn Disk>) -> (Arc<Committee>, bool) {
        let mut has_switched = false;
        let known = Known::read_each(self.genesis.clone(), folder, |it| {
            has_switched |= is_the_switch(&it, self.reached.get())
        });
        (known.committee, has_switched)
    }

    /// Returns once a quorum's handover has ended the previous release's time, and that has stopped.
    /// Gives the last height that it showed, if it was running and ready then.
    pub async fn await_switch(&self, record: &Path) -> anyhow::Result<Option<u64>> {
        roll_call::await_free_port(self.listen).await;
        let folder = Arc::new(FolderView::open(&self.config.data)?);
        let has_run_here = ratchet::has_advanced(&self.config.data);
        if !has_run_here && let Some(journal) = Journaled::read(&*folder, self.genesis.id())? {
            self.reached.set(Node::height_reached(&journal));
        }
        let (committee, is_in_folder) = self.read(folder);
        let is_kept = || KeptHandovers::view(record).is_some_and(|it| self.read(Arc::new(it)).1);
        // Peers are asked before the child starts. If the files have gone back to a snapshot, it
        // could not read a witness that has switched. That matters only if it may complete a quorum.
        let has_switched = is_in_folder
            || is_kept()
            || (!self.is_spare(&committee).await? && self.hear_witnesses(&committee).await?);
        let shown = if has_switched { None } else { self.run_previous(committee).await? };
        tracing::info!(
            "the network has switched to this release, so --previous is no longer needed"
        );
        Ok(shown)
    }

    /// Whether the previous release has a quorum without this node.
    async fn is_spare(&self, committee: &Committee) -> anyhow::Result<bool> {
        let Ok((me, _)) = seat_in(committee, &KeyFiles::beside(&self.config.key)) else {
            return Ok(false);
        };
        let found = roll_call::finds_earlier_quorum(committee, me, self.listen).await;
        found.with_context(|| format!("cannot listen on UDP {}", self.listen))
    }

    /// Whether a validator or a follower proves the switch.
    async fn hear_witnesses(&self, committee: &Arc<Committee>) -> anyhow::Result<bool> {
        let api = self.config.api;
        let listener =
            TcpListener::bind(api).await.with_context(|| format!("cannot serve HTTP on {api}"))?;
        let me = seat_in(committee, &KeyFiles::beside(&self.config.key)).map_or(NO_SEAT, |it| it.0);
        let reached = self.reached.get();
        let followers =
            hear_followers(listener, (me, committee.clone()), move |it| is_the_switch(it, reached));
        tokio::select! {
            () = followers => Ok(true),
            asked = self.ask_peers(self.listen) => asked,
        }
    }

    /// Returns the node's height at the switch, or `None` if it has missed that.
    async fn run_previous(&self, committee: Arc<Committee>) -> anyhow::Result<Option<u64>> {
        tracing::info!("running the previous release until the network switches");
        let (mut previous, committee) =
            (Previous::start()?, tokio::sync::watch::Sender::new(committee));
        let moved_at = Cell::new(Instant::now());
        let watch = async {
            let mut height = 0;
            loop {
                sleep(LOOKS_APART).await;
                previous.ensure_running()?;
                let Ok(glance) = self.node.read::<Glance>("/v1/status").await else { continue };
                if std::mem::replace(&mut height, glance.height) != glance.height {
                    moved_at.set(Instant::now());
                    self.reached.set(height.max(self.reached.get()));
                }
                let mut known = committee.borrow().clone();
                let path = format!("/v1/handovers?from={}", known.era());
                if glance.ready
                    && glance.era > known.era()
                    && let Ok(HandoverPage { handovers, .. }) = self.node.read(&path).await
                {
                    Committee::follow_true(&mut known, &handovers)?;
                    committee.send_replace(known);
                    if handovers.iter().any(|it| is_the_switch(it, height + HEIGHTS_TO_SPARE)) {
                        return Ok(Some(glance.height));
                    }
                }
            }
        };
        // From a port of its own, so that the child runs on. A newcomer's shows no height at all.
        let rescue = async {
            loop {
                sleep(LOOKS_APART).await;
                let is_stranded = || moved_at.get().elapsed() > STRANDED_AFTER;
                if is_stranded()
                    && self.ask_peers((self.listen.ip(), 0).into()).await.unwrap_or(false)
                    && is_stranded()
                {
                    return Ok(None);
                }
            }
        };
        let signal = async {
            loop {
                sleep(STEPS_APART).await;
                let committee = committee.borrow().clone();
                if let Err(cause) = self.take_next_step(&committee).await {
                    tracing::debug!("{cause:#}");
                }
            }
        };
        let outcome: anyhow::Result<_> = tokio::select! {
            outcome = watch => outcome,
            outcome = rescue => outcome,
            never = signal => never,
        };
        if let Ok(Some(_)) = outcome {
            sleep(LINGER).await;
        }
        outcome
    }

    async fn take_next_step(&self, committee: &Committee) -> anyhow::Result<()> {
        let ((me, secret), page) =
            (seat_in(committee, &KeyFiles::beside(&self.config.key))?, self.node.motions().await?);
        let Glance { version, .. } = self.node.read("/v1/status").await?;
        let step = readiness::next_step(me, &version, &page.coming_rules, &page.motions);
        let Some(step) = step.filter(|_| page.era == committee.era()) else { return Ok(()) };
        let done = match step {
            Step::Propose(_) => "told the network that this validator is ready to switch",
            Step::Approve(_) => "approved the switch, since enough validators are ready",
        };
        step.take((me, &secret), committee.id(), &self.node).await?;
        tracing::info!("{done}");
        Ok(())
    }

    /// Whether nodes of this release prove the switch. It asks as a newcomer does, and keeps nothing.
    async fn ask_peers(&self, from: SocketAddr) -> anyhow::Result<bool> {
        tracing::info!("asking peers for {ASKED_FOR:?} whether the network has switched");
        let (folder, scratch) = (FolderView::open(&self.config.data)?, Arc::new(MemoryDisk::new()));
        let mut handovers = vec![0; folder.len(DataFile::Handovers)? as usize];
        if !handovers.is_empty() {
            folder.read_at(DataFile::Handovers, 0, &mut handovers)?;
            scratch.write_at(DataFile::Handovers, 0, &handovers)?;
        }
        let mut socket = UdpSocket::bind(from, self.genesis.genesis())?;
        let (stranger, record) = (Secret::generate(), Arc::<MemorySigningDisk>::default());
        let (disk, seed) = (scratch.clone(), rand::random());
        let asking =
            lattice_node::find_seat(self.genesis, &stranger, disk, record, &mut socket, seed);
        // Its advice is for a newcomer.
        let asking = asking.with_subscriber(NoSubscriber::new());
        let proof = async {
            let mut read_bytes = 0;
            loop {
                sleep(LOOKS_APART).await;
                let bytes = scratch.len(DataFile::Handovers)?;
                let has_grown = std::mem::replace(&mut read_bytes, bytes) != bytes;
                if has_grown && self.read(scratch.clone()).1 {
                    return Ok(true);
                }
            }
        };
        tokio::select! {
            proved = proof => proved,
            asked = timeout(ASKED_FOR, asking) => {
                asked.ok().transpose()?;
                Ok(self.read(scratch.clone()).1)
            }
        }
    }

    /// For the node of this release. A signal to release 0.4.0 would otherwise stay open for a month.
    pub fn withdraw_signal(&self) -> impl Future<Output = ()> + use<> {
        let (node, keys, network) =
            (self.node.clone(), KeyFiles::beside(&self.config.key), *self.genesis.id());
        async move {
            while !withdraw(&node, &keys, &network).await.is_ok_and(|is_gone| is_gone) {
                sleep(STEPS_APART).await;
            }
        }
    }
}

/// Returns whether the seat had no signal left.
async fn withdraw(node: &Client, keys: &KeyFiles, network: &Digest) -> anyhow::Result<bool> {
    let me = node.status().await?.validator;
    if !readiness::ready(THIS_RELEASE, &node.motions().await?.motions).contains(&me) {
        return Ok(true);
    }
    let holder = node.validator(me).await?.holders.pop().map(|holder| holder.signing_key);
    let Some(secret) = keys.secrets()?.into_iter().find(|it| Some(it.signing_key()) == holder)
    else {
        return Ok(true);
    };
    Step::Propose(Vec::new()).take((me, &secret), network, node).await.map(|()| false)
}
