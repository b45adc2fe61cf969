//! `lattice node --previous`: runs the previous release until the network switches to this one
//! (`docs/upgrades.md`). Until then this release writes to none of the node's files.

mod course;
mod previous;
pub mod ratchet;
pub mod readiness;
pub mod roll_call;
pub mod signal;
mod watch;

use crate::{config::Config, keyring::KeyFiles};
use anyhow::Context;
use course::{Course, Listened, Standing};
use lattice_api::{client::Client, following::Testimony, hear_followers};
use lattice_node::{Census, Keyring, Node, Outdated, Stance};
use lattice_protocol::{Committee, Handover, Release, Secret, ValidatorId};
use lattice_store::{FolderView, Journaled, KeptHandovers, Known, NO_SEAT, SigningFile};
use readiness::names_this_release;
use roll_call::{ANSWERED_WITHIN, ASKED_AGAIN_AFTER, Asking, RollCall};
use serde::Deserialize;
use std::{
    cell::{Cell, RefCell},
    net::SocketAddr,
    path::Path,
    sync::{Arc, mpsc},
    time::Duration,
};
use tokio::{net::TcpListener, sync::Notify, time::Instant};
use watch::{BlindStop, Ending};

pub const SWITCHED: &str =
    "the network has switched to this release, so --previous is no longer needed";
const WAITING: &str = "too few validators run this release, so this node takes no part and leaves its \
     files as they are. Either more operators must install it, or those who have must all start it \
     with --previous";

/// As long as a witness has in a cold start (`docs/recovery.md`). The files may be a snapshot's.
const WITNESSES_AWAITED_FOR: Duration = Duration::from_secs(33);
/// Ready nodes stop their children within seconds of each other. If too few do, the previous release
/// needs 33 s more for its cold start, and all of that must fit a minute.
const MUSTER_LASTS: Duration = Duration::from_secs(10);
/// A node without `--previous` keeps its way back through a silence of the others that is this long.
const SILENCE_BORNE_FOR: Duration = Duration::from_secs(15);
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
    outdated: Option<Outdated>,
    node: Links,
}

#[derive(Deserialize)]
struct Links {
    peers_detoured: usize,
}

/// A handover that names this release.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Switch {
    /// The one that it begins.
    era: u64,
    height: u64,
}

/// The latest that anyone has proved.
#[derive(Default)]
struct LatestSwitch(Cell<Option<Switch>>);

impl LatestSwitch {
    fn note(&self, handover: &Handover) {
        let switch = Switch { era: handover.era() + 1, height: handover.header.height };
        self.0.update(|it| it.max(names_this_release(&handover.changes).then_some(switch)));
    }

    /// `reached` is the last height that the previous release is known to have made.
    fn standing_at(&self, reached: u64) -> Option<Switch> {
        self.0.get().filter(|it| !Release::has_lapsed(it.height, reached))
    }
}

/// Why a node runs neither release.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Occasion {
    Start,
    Switch,
    Standstill,
    /// A quorum has signed under this release. Its child has seen that and has fallen silent for good, or
    /// cannot read it.
    Outdated,
}

pub struct Upgrade<'a> {
    config: &'a Config,
    genesis: &'a Arc<Committee>,
    record: &'a Path,
    listen: SocketAddr,
    node: Client,
    /// See [`previous::is_prepared`].
    is_previous_prepared: bool,
    /// The last height that the previous release is known to have made.
    reached: Cell<u64>,
    latest_switch: LatestSwitch,
    /// The last switch at which this node has waited for the others.
    mustered: Cell<Option<Switch>>,
    blind_stop: Cell<Option<BlindStop>>,
    /// What clients have proved since the node last ran a child. It may not come again.
    proved: RefCell<Testimony>,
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

fn seat_in(committee: &Committee, keys: &KeyFiles) -> anyhow::Result<(ValidatorId, Secret)> {
    let seat = keys.secrets()?.into_iter().find_map(|it| Some((committee.validator_of(&it)?, it)));
    seat.context("no key of this node holds a seat")
}

impl<'a> Upgrade<'a> {
    pub fn new(
        config: &'a Config,
        genesis: &'a Arc<Committee>,
        record: &'a Path,
        listen: SocketAddr,
    ) -> Self {
        Self {
            config,
            genesis,
            record,
            listen,
            node: Client::new(&format!("http://{}", config.api)),
            is_previous_prepared: config.previous.as_deref().is_some_and(previous::is_prepared),
            reached: 0.into(),
            latest_switch: <_>::default(),
            mustered: None.into(),
            blind_stop: None.into(),
            proved: <_>::default(),
        }
    }

    fn keys(&self) -> KeyFiles {
        KeyFiles::beside(&self.config.key)
    }

    fn seat(&self, committee: &Committee) -> ValidatorId {
        seat_in(committee, &self.keys()).map_or(NO_SEAT, |(seat, _)| seat)
    }

    /// Whether an earlier release has run on these files, or may be about to, and this one has not.
    pub fn is_due(config: &Config, genesis: &Committee) -> bool {
        let has_journal = |folder| matches!(Journaled::read(&folder, genesis.id()), Ok(Some(_)));
        // As `init` leaves it. An empty folder may be a wiped node's or a newcomer's, in an old network.
        let is_a_founder_s = config.data.join("lock").exists()
            && ratchet::latest_in(&config.data).is_none()
            && !FolderView::open(&config.data).is_ok_and(has_journal);
        !ratchet::has_advanced(&config.data) && (config.previous.is_some() || !is_a_founder_s)
    }

    /// Returns once this release may take the files, which is for good. Gives the last height that
    /// the previous release showed, if it was running and ready then.
    pub async fn await_switch(&self) -> anyhow::Result<Option<u64>> {
        previous::await_end_of_orphan(self.listen, &self.config.data).await;
        let folder = FolderView::open(&self.config.data)?;
        if let Some(journal) = Journaled::read(&folder, self.genesis.id())? {
            self.reached.set(Node::height_reached(&journal));
        }
        self.read_kept_handovers(|it| self.latest_switch.note(&it));
        let (mut course, mut rest) = (self.choose(Occasion::Start).await?, Duration::ZERO);
        let Some(program) = &self.config.previous else { return Ok(None) };
        let mut shown = None;
        while course == Course::RunPrevious {
            let Ending { occasion, ready_at } = self.run_previous(program, rest).await?;
            let stopped = Instant::now();
            course = self.choose(occasion).await?;
            shown = ready_at.filter(|_| stopped.elapsed() < 2 * MUSTER_LASTS);
            if (occasion, course) == (Occasion::Switch, Course::RunPrevious) {
                rest = FIRST_REST.max(2 * rest);
                tracing::warn!(
                    "too few validators came to the switch, so the previous release goes on. This \
                     node says in {rest:?} that it is ready again"
                );
            }
        }
        tracing::info!("{SWITCHED}");
        Ok(shown)
    }

    /// For the node that takes the files.
    pub fn into_proof_of_clients(self) -> Testimony {
        self.proved.into_inner()
    }

    fn hear_clients(&self, proofs: &mpsc::Receiver<Testimony>, census: &mut Census) {
        let mut proved = self.proved.borrow_mut();
        for Testimony { handovers, finality } in proofs.try_iter() {
            proved.handovers.extend_from_slice(&handovers);
            proved.finality = finality.clone().or(proved.finality.take());
            census.hear(handovers, finality);
        }
    }

    fn read_kept_handovers(&self, take: impl FnMut(Handover)) {
        if let Some(kept) = KeptHandovers::view(self.record) {
            Known::read_each(self.genesis.clone(), Arc::new(kept), take);
        }
    }

    /// Neither release runs, and the others may be back on snapshots (`docs/recovery.md`, rule T7).
    fn testify(&self, census: &mut Census) -> anyhow::Result<()> {
        self.read_kept_handovers(|it| census.hear(vec![it], None));
        let folder = Arc::new(FolderView::open(&self.config.data)?);
        let record = Arc::new(SigningFile::view(self.record).unwrap_or_default());
        census.testify(folder, record, || self.keys().latest());
        Ok(())
    }

    fn standing_switch(&self) -> Option<Switch> {
        self.latest_switch.standing_at(self.reached.get())
    }

    fn roll_call(&self, address: SocketAddr) -> anyhow::Result<RollCall> {
        RollCall::at(address, self.genesis, &FolderView::open(&self.config.data)?)
    }

    /// Release 0.5.0 does not at a history's first start, and earlier ones never do.
    fn would_child_hold(&self, call: &RollCall) -> bool {
        self.is_previous_prepared && !call.census.has_first_record()
    }

    /// By all that the `call` has brought so far.
    fn standing(&self, call: &mut RollCall, occasion: Occasion) -> (ValidatorId, Standing) {
        call.new_handovers().for_each(|it| self.latest_switch.note(&it));
        let (me, switch) = (self.seat(call.committee()), self.standing_switch());
        let is_child_deaf = occasion == Occasion::Start && !self.would_child_hold(call);
        let lacks_switch = switch.is_some_and(|Switch { era, .. }| {
            // Otherwise any quorum of the previous release has a node that shows the child the switch.
            let informed =
                call.count(|it, at| matches!(it, Stance::Previous | Stance::Either) && at >= era);
            let is_unknown = informed <= call.committee().seats().faulty();
            (era > call.own_era && is_unknown) || (is_child_deaf && call.tally().upgraded > 0)
        });
        // An upgrade by a restart of all leaves no switch, and a snapshot may lack votes without any upgrade.
        let may_be_restored = lacks_switch
            || call.census.shows_a_missed_upgrade()
            || (is_child_deaf && call.census.shows_a_forgotten_vote(me));
        let has_seat = me != NO_SEAT;
        // A child would refuse this release's record, or save it without its drafts.
        let has_previous = self.config.previous.is_some()
            && occasion != Occasion::Outdated
            && !call.census.has_heard_new_draft()
            && !call.census.is_history_given_up()
            && !call.census.is_upgraded_without_folder();
        (me, Standing { has_seat, has_previous, is_called: switch.is_some(), may_be_restored })
    }

    /// Listens on the node's own ports until it has a release to run.
    async fn choose(&self, occasion: Occasion) -> anyhow::Result<Course> {
        let (mut call, wait_begun) = (self.roll_call(self.listen)?, Notify::new());
        self.testify(&mut call.census)?;
        self.proved.take();
        let (committee, (heard, proofs)) = (call.committee().clone(), mpsc::channel());
        let serving = async {
            wait_begun.notified().await;
            let api = self.config.api;
            let listener = TcpListener::bind(api).await;
            let listener = listener.with_context(|| format!("cannot serve HTTP on {api}"))?;
            let seat = (self.seat(&committee), committee);
            anyhow::Ok(hear_followers(listener, seat, move |news| _ = heard.send(news)).await)
        };
        let course = tokio::select! {
            course = self.listen_to_peers(&mut call, occasion, &wait_begun, &proofs) => course,
            failure = serving => match failure? {},
        };
        self.hear_clients(&proofs, &mut call.census);
        self.mustered.set(self.standing_switch());
        course
    }

    /// For how long the node waits for a quorum of this release, or for a witness.
    fn patience(&self, call: &RollCall, occasion: Occasion, standing: Standing) -> Duration {
        match occasion {
            Occasion::Start if standing.stance() == Stance::Waiting => ANSWERED_WITHIN,
            Occasion::Start if !self.would_child_hold(call) => WITNESSES_AWAITED_FOR,
            Occasion::Start if !standing.is_called => Duration::ZERO,
            Occasion::Start | Occasion::Outdated => ANSWERED_WITHIN,
            Occasion::Switch | Occasion::Standstill => MUSTER_LASTS,
        }
    }

    async fn listen_to_peers(
        &self,
        call: &mut RollCall,
        occasion: Occasion,
        wait_begun: &Notify,
        proofs: &mpsc::Receiver<Testimony>,
    ) -> anyhow::Result<Course> {
        let (mut heard_previous_until, mut has_warned) = (Duration::ZERO, false);
        let mut unheard_until = Duration::ZERO;
        loop {
            self.hear_clients(proofs, &mut call.census);
            let ((me, standing), tally) = (self.standing(call, occasion), call.tally());
            let (seats, own) = (call.committee().seats().clone(), (me, standing.stance()));
            let is_spare = occasion == Occasion::Start && tally.previous >= seats.quorum();
            // Like a hold, this counts only while a quorum answers, since the node's own links may be down.
            let stands_in_for_hold = occasion == Occasion::Start
                && self.is_previous_prepared
                && call.census.has_first_record()
                && standing.stance() == Stance::Either;
            if !stands_in_for_hold {
                unheard_until = Duration::ZERO;
            } else if tally.previous + tally.for_this() + 1 < seats.quorum() {
                unheard_until = call.lasted;
            }
            let patience =
                (unheard_until + self.patience(call, occasion, standing)).max(heard_previous_until);
            let listened = match call.lasted {
                lasted if lasted >= patience || is_spare => Listened::ToTheEnd,
                lasted if lasted >= ANSWERED_WITHIN => Listened::ToAll,
                _ => Listened::Briefly,
            };
            // Without a switch, only a child that has failed is a reason to give the previous release up.
            let is_untried = occasion == Occasion::Start
                && standing.stance() == Stance::Either
                && !standing.is_called;
            let course = match listened {
                Listened::ToTheEnd if is_untried => Course::RunPrevious,
                _ if is_untried => Course::Wait,
                _ => standing.course(tally, &seats, listened),
            };
            match course {
                Course::RunPrevious => return Ok(course),
                Course::TakeFiles => {
                    // The last to come has yet to hear this node.
                    let end = call.lasted + ASKED_AGAIN_AFTER;
                    while tally.either > 0 && call.lasted < end {
                        call.round(own, Asking::Quietly).await?;
                    }
                    return Ok(course);
                }
                Course::Wait
                    if call.lasted >= self.patience(call, occasion, standing) && !has_warned =>
                {
                    has_warned = true;
                    tracing::warn!(?tally, "{WAITING}");
                }
                Course::Wait => {}
            }
            // A plain start mostly goes ahead, and clients must not take a bare status for the node's.
            if standing.has_previous || has_warned {
                wait_begun.notify_one();
            }
            let is_quiet = self.is_previous_prepared && standing.stance() == Stance::Either;
            call.round(own, if is_quiet { Asking::Quietly } else { Asking::AsAStranger }).await?;
            // Refusals come slowly while many ask, so a count that still grows is not the whole.
            let heard = call.tally().for_previous();
            if !standing.has_previous && heard > tally.for_previous().min(seats.faulty()) {
                heard_previous_until = call.lasted + SILENCE_BORNE_FOR;
            }
        }
    }
}
