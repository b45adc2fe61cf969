//! `lattice node --previous`: runs the previous release until the network switches to this one
//! (`docs/upgrades.md`). Until then this release writes to none of the node's files.

mod previous;
pub mod ratchet;
pub mod readiness;
mod roll_call;
pub mod signal;

use crate::{config::Config, keyring::KeyFiles};
use anyhow::Context;
use lattice_api::{client::Client, hear_followers, wire::HandoverPage};
use lattice_link::UdpSocket;
use lattice_node::{Census, Node};
use lattice_protocol::{Committee, Handover, Release, Secret, ValidatorId};
use lattice_store::{
    DataFile, Disk, FolderView, Journaled, KeptHandovers, Known, MemoryDisk, MemorySigningDisk,
    NO_SEAT,
};
use previous::Previous;
use readiness::names_this_release;
use roll_call::RollCall;
use serde::Deserialize;
use std::{
    cell::{Cell, RefCell},
    net::SocketAddr,
    path::Path,
    sync::Arc,
    time::Duration,
};
use tokio::{
    net::TcpListener,
    time::{Instant, sleep, timeout},
};
use tracing::{instrument::WithSubscriber, subscriber::NoSubscriber};

pub const SWITCHED: &str =
    "the network has switched to this release, so --previous is no longer needed";

const LOOKS_APART: Duration = Duration::from_millis(250);
/// For the handover to reach the other nodes of the previous release.
const LINGER: Duration = Duration::from_secs(1);
/// A running node lets a switch pass that is this near to lapsing. Those who take it just before
/// that may halt the previous release, and the rest must then still find it standing.
const HEIGHTS_TO_SPARE: u64 = 16;
/// A node that shows no new height for this long may have missed the switch.
const STRANDED_AFTER: Duration = Duration::from_secs(5);
/// As long as a witness has in a cold start (`docs/recovery.md`). The files may be a snapshot's.
const ASKED_FOR: Duration = Duration::from_secs(33);
/// A child that was started again after a failed switch has made a height by then, if it has a quorum.
const RESTARTED_WITHIN: Duration = Duration::from_secs(45);
/// Before a node signals again after a failed switch. It doubles, since each costs the log a pause.
const FIRST_REST: Duration = Duration::from_secs(90);

#[derive(clap::Args)]
#[group(id = "upgrade")]
pub struct Args {
    #[arg(long, hide = true)]
    child_of: Option<i32>,
}

/// All that every release says of itself in the same way.
#[derive(Deserialize)]
struct Glance {
    version: String,
    ready: bool,
    era: u64,
    height: u64,
    mismatch: Option<String>,
}

/// Why the previous release was stopped.
enum Ending {
    /// It was ready, at this height, when it showed the switch.
    Switch(u64),
    /// Peers have gone on to this release.
    LeftBehind,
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
    /// Returns only in the node's own process, or with an error.
    pub fn leave_if_child(&self, config: &Config) -> anyhow::Result<()> {
        match (&config.previous, self.child_of) {
            (Some(program), Some(parent)) => Err(previous::become_it(program, config, parent)),
            // After the switch it may be gone.
            (Some(program), None) if !ratchet::has_advanced(&config.data) => {
                previous::check(program, config)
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

    fn keys(&self) -> KeyFiles {
        KeyFiles::beside(&self.config.key)
    }

    fn seat(&self, committee: &Committee) -> ValidatorId {
        seat_in(committee, &self.keys()).map_or(NO_SEAT, |(seat, _)| seat)
    }

    fn read_folder(&self) -> anyhow::Result<(Arc<Committee>, bool)> {
        Ok(self.read(Arc::new(FolderView::open(&self.config.data)?)))
    }

    /// Whether an earlier release has run on these files, or may be about to, and this one has not.
    pub fn is_due(config: &Config, genesis: &Committee) -> bool {
        let has_journal = |folder| matches!(Journaled::read(&folder, genesis.id()), Ok(Some(_)));
        !ratchet::has_advanced(&config.data)
            && (config.previous.is_some() || FolderView::open(&config.data).is_ok_and(has_journal))
    }

    /// Returns once this release may take the files, which is for good. Gives the last height that
    /// the previous release showed, if it was running and ready then.
    pub async fn await_switch(&self, record: &Path) -> anyhow::Result<Option<u64>> {
        let Some(program) = &self.config.previous else {
            return self.await_end_of_earlier_quorum().await.map(|()| None);
        };
        roll_call::await_free_port(self.listen).await;
        let folder = FolderView::open(&self.config.data)?;
        if let Some(journal) = Journaled::read(&folder, self.genesis.id())? {
            self.reached.set(Node::height_reached(&journal));
        }
        let (committee, is_in_folder) = self.read(Arc::new(folder));
        let is_kept = || KeptHandovers::view(record).is_some_and(|it| self.read(Arc::new(it)).1);
        // Peers are asked before the child starts. If the files have gone back to a snapshot, it
        // could not read a witness that has switched. That matters only if it may complete a quorum.
        let has_switched = !self.is_spare(&committee, roll_call::LASTS).await?
            && (is_in_folder || is_kept() || self.hear_witnesses(&committee).await?);
        let shown = if has_switched { None } else { self.switch(program, committee).await? };
        tracing::info!("{SWITCHED}");
        Ok(shown)
    }

    /// While the others make a quorum without it, a node of this release could take no part anyway.
    async fn await_end_of_earlier_quorum(&self) -> anyhow::Result<()> {
        let (committee, _) = self.read_folder()?;
        if !self.is_spare(&committee, roll_call::LASTS).await? {
            return Ok(());
        }
        tracing::warn!(
            "the network runs an earlier release, so this node leaves its files as they are until \
             that ends. To take part meanwhile, start it with --previous"
        );
        let waiting = async {
            // Longer than the first, since one that fails by chance ends the way back.
            while self.is_spare(&committee, 2 * roll_call::LASTS).await? {
                sleep(roll_call::LASTS).await;
            }
            Ok(())
        };
        tokio::select! {
            heard = self.hear_followers(&committee) => heard,
            ended = waiting => ended,
        }
    }

    /// Whether the previous release has a quorum without this node.
    async fn is_spare(&self, committee: &Committee, within: Duration) -> anyhow::Result<bool> {
        let me = self.seat(committee);
        let call = RollCall::at(self.listen, committee, me);
        Ok(me != NO_SEAT && call.await?.finds_earlier_quorum(within).await?)
    }

    /// Returns once a follower has proved the switch.
    async fn hear_followers(&self, committee: &Arc<Committee>) -> anyhow::Result<()> {
        let (api, reached) = (self.config.api, self.reached.get());
        let listener =
            TcpListener::bind(api).await.with_context(|| format!("cannot serve HTTP on {api}"))?;
        let seat = (self.seat(committee), committee.clone());
        hear_followers(listener, seat, move |it| is_the_switch(it, reached)).await;
        Ok(())
    }

    /// Whether a validator or a follower proves the switch.
    async fn hear_witnesses(&self, committee: &Arc<Committee>) -> anyhow::Result<bool> {
        tokio::select! {
            heard = self.hear_followers(committee) => heard.map(|()| true),
            asked = self.ask_peers(self.listen) => asked,
        }
    }

    /// Returns the node's height at the switch, or `None` if it has missed that.
    async fn switch(
        &self,
        program: &Path,
        committee: Arc<Committee>,
    ) -> anyhow::Result<Option<u64>> {
        let (known, mut rest) = (RefCell::new(committee), Duration::ZERO);
        while let Ending::Switch(height) = self.run_previous(program, &known, rest).await? {
            let committee = known.borrow().clone();
            let call = RollCall::at(self.listen, &committee, self.seat(&committee)).await?;
            if call.muster(&Census::new(self.genesis, rand::random())?).await? {
                return Ok(Some(height));
            }
            rest = FIRST_REST.max(2 * rest);
            tracing::warn!(
                "too few validators came to the switch, so the previous release goes on. This node \
                 says in {rest:?} that it is ready again"
            );
        }
        Ok(None)
    }

    /// It signals only after the `rest`, which follows a failed switch.
    async fn run_previous(
        &self,
        program: &Path,
        committee: &RefCell<Arc<Committee>>,
        rest: Duration,
    ) -> anyhow::Result<Ending> {
        tracing::info!("running the previous release until the network switches");
        let mut previous = Previous::start(program, self.config)?;
        // A newcomer's child shows no status at all.
        let (moved_at, may_hear_strangers) = (Cell::new(Instant::now()), Cell::new(true));
        let watch = async {
            let mut height = 0;
            loop {
                sleep(LOOKS_APART).await;
                // It refuses a signing record that this release has used with another folder.
                if let Err(stop) = previous.ensure_running() {
                    let is_over = self.has_lost_its_quorum(committee).await;
                    return if is_over { Ok(Ending::LeftBehind) } else { Err(stop) };
                }
                let Ok(glance) = self.node.read::<Glance>("/v1/status").await else { continue };
                may_hear_strangers.set(glance.mismatch.is_some());
                if height == 0 {
                    ratchet::note_earlier_release(&self.config.data)?;
                }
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
                    committee.replace(known);
                    if handovers.iter().any(|it| is_the_switch(it, height + HEIGHTS_TO_SPARE)) {
                        sleep(LINGER).await;
                        return Ok(Ending::Switch(glance.height));
                    }
                }
            }
        };
        let is_stranded = |patience| moved_at.get().elapsed() > patience;
        // Peers that have upgraded by a plain restart have no switch to prove.
        let outnumbered = once(
            || is_stranded(STRANDED_AFTER) && may_hear_strangers.get(),
            async || self.has_lost_its_quorum(committee).await,
        );
        let missed = once(
            || is_stranded(if rest.is_zero() { STRANDED_AFTER } else { RESTARTED_WITHIN }),
            async || self.has_a_peer_switched(committee).await.unwrap_or(false),
        );
        let signal = async {
            sleep(rest).await;
            signal::keep_up(&self.node, &self.keys(), committee).await
        };
        tokio::select! {
            outcome = watch => outcome,
            () = outnumbered => Ok(Ending::LeftBehind),
            () = missed => Ok(Ending::LeftBehind),
            never = signal => never,
        }
    }

    /// So that the child runs on.
    fn second_port(&self) -> SocketAddr {
        (self.listen.ip(), 0).into()
    }

    async fn peers_on_this_release(&self, committee: &Committee) -> anyhow::Result<usize> {
        let call = RollCall::at(self.second_port(), committee, self.seat(committee)).await?;
        Ok(call.count_on_this_release(&Census::new(self.genesis, rand::random())?).await?)
    }

    /// Whether so many run this release that the previous one can never have a quorum again.
    async fn has_lost_its_quorum(&self, committee: &RefCell<Arc<Committee>>) -> bool {
        let committee = committee.borrow().clone();
        let peers = self.peers_on_this_release(&committee).await;
        peers.is_ok_and(|peers| peers > committee.seats().faulty())
    }

    /// A switch in the node's own folder may be one to which too few came.
    async fn has_a_peer_switched(
        &self,
        committee: &RefCell<Arc<Committee>>,
    ) -> anyhow::Result<bool> {
        let committee = committee.borrow().clone();
        let is_proved = self.ask_peers(self.second_port()).await?;
        Ok(is_proved
            && (!self.read_folder()?.1 || self.peers_on_this_release(&committee).await? > 0))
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
}

/// Returns once `is_so`, which is asked only while it `is_due`.
async fn once(is_due: impl Fn() -> bool, is_so: impl AsyncFn() -> bool) {
    loop {
        let was_so = is_due() && is_so().await;
        // A process that was paused has yet to look at its child.
        sleep(4 * LOOKS_APART).await;
        if was_so && is_due() {
            return;
        }
    }
}
