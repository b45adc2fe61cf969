//! Runs the previous release as a child, until there is a reason to choose anew.

use super::{
    Glance, Occasion, Upgrade,
    course::{Course, Listened, Tally},
    previous::Previous,
    ratchet,
    roll_call::{ANSWERED_WITHIN, Asking, RollCall},
    signal,
};
use lattice_api::wire::HandoverPage;
use lattice_protocol::{Committee, era_of};
use lattice_store::{FolderView, Known};
use std::{
    cell::{Cell, RefCell},
    path::Path,
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, sleep};

const LOOKS_APART: Duration = Duration::from_millis(250);
/// For the handover to reach the other nodes of the previous release.
const LINGER: Duration = Duration::from_secs(1);
/// A running node lets a switch pass that is this near to lapsing, since others would not come to it.
const HEIGHTS_TO_SPARE: u64 = 16;
/// A node that shows no new height for this long may have missed the switch.
const STRANDED_AFTER: Duration = Duration::from_secs(5);
/// Anyone can forge a stranger, and must not be able to stop a child in each of its holds.
const FIRST_BLIND_STOPS_APART: Duration = Duration::from_secs(60);

/// Why the previous release was stopped.
pub struct Ending {
    pub occasion: Occasion,
    /// Its height, if it was ready.
    pub ready_at: Option<u64>,
}

/// A stop of the child only to listen on its port.
#[derive(Clone, Copy)]
pub struct BlindStop {
    height: u64,
    at: Instant,
    /// Before another at that height.
    rest: Duration,
}

/// What the child has shown of itself.
#[derive(Clone, Copy)]
struct Shown {
    /// When it last had a new height or era.
    moved_at: Instant,
    is_ready: bool,
    /// `None` without a status, as from a newcomer's child.
    hears_strangers: Option<bool>,
    /// The peers that it reaches only through others, and a roll call not at all.
    detoured: usize,
}

impl Upgrade<'_> {
    /// It signals only after the `rest`, which follows a failed switch.
    pub(super) async fn run_previous(
        &self,
        program: &Path,
        rest: Duration,
    ) -> anyhow::Result<Ending> {
        tracing::info!("running the previous release until the network switches");
        let folder = Arc::new(FolderView::open(&self.config.data)?);
        let committee = RefCell::new(Known::read(self.genesis.clone(), folder).committee);
        let mut previous = Previous::start(program, self.config)?;
        let shown = Cell::new(Shown {
            moved_at: Instant::now(),
            is_ready: false,
            hears_strangers: None,
            detoured: 0,
        });
        let signal = async {
            sleep(rest).await;
            signal::keep_up(&self.node, &self.keys(), &committee).await
        };
        tokio::select! {
            ending = self.watch_child(&mut previous, &committee, &shown) => ending,
            occasion = self.watch_peers(&shown) => {
                Ok(Ending { occasion, ready_at: shown.get().is_ready.then(|| self.reached.get()) })
            }
            never = signal => never,
        }
    }

    async fn watch_child(
        &self,
        previous: &mut Previous,
        committee: &RefCell<Arc<Committee>>,
        shown: &Cell<Shown>,
    ) -> anyhow::Result<Ending> {
        let mut place = None;
        loop {
            sleep(LOOKS_APART).await;
            // It refuses a signing record that this release has used with another folder.
            if let Err(stop) = previous.ensure_running() {
                let ending = Ending { occasion: Occasion::Standstill, ready_at: None };
                return self
                    .is_outnumbered()
                    .await
                    .is_ok_and(|it| it)
                    .then_some(ending)
                    .ok_or(stop);
            }
            let Ok(glance) = self.node.read::<Glance>("/v1/status").await else { continue };
            let Glance { era, height, ready: is_ready, .. } = glance;
            if place.is_none() {
                ratchet::note_earlier_release(&self.config.data)?;
            }
            let has_moved = place.replace((era, height)) != Some((era, height));
            let moved_at = if has_moved { Instant::now() } else { shown.get().moved_at };
            shown.set(Shown {
                moved_at,
                is_ready,
                hears_strangers: Some(glance.mismatch.is_some()),
                detoured: glance.node.peers_detoured,
            });
            self.reached.set(height.max(self.reached.get()));
            // Only a certificate names a later protocol in a view that no handover has passed.
            let own = ratchet::latest_in(&self.config.data).map_or(0, |it| it.protocol);
            if glance.outdated.is_some_and(|it| it.protocol > own && era_of(it.view) >= era) {
                return Ok(Ending { occasion: Occasion::Outdated, ready_at: None });
            }
            let mut known = committee.borrow().clone();
            let path = format!("/v1/handovers?from={}", known.era());
            if is_ready
                && era > known.era()
                && let Ok(HandoverPage { handovers, .. }) = self.node.read(&path).await
            {
                Committee::follow_true(&mut known, &handovers)?;
                committee.replace(known);
                handovers.iter().for_each(|it| self.latest_switch.note(it));
                if self.latest_switch.standing_at(height + HEIGHTS_TO_SPARE) > self.mustered.get() {
                    sleep(LINGER).await;
                    return Ok(Ending { occasion: Occasion::Switch, ready_at: Some(height) });
                }
            }
        }
    }

    /// From a second port, so that the child runs on.
    fn roll_call_beside_child(&self) -> anyhow::Result<RollCall> {
        self.roll_call((self.listen.ip(), 0).into())
    }

    async fn is_outnumbered(&self) -> anyhow::Result<bool> {
        let mut call = self.roll_call_beside_child()?;
        while call.lasted < ANSWERED_WITHIN {
            let (me, standing) = self.standing(&mut call, Occasion::Standstill);
            call.round((me, standing.stance()), Asking::Quietly).await?;
        }
        Ok(call.tally().upgraded > call.committee().seats().faulty())
    }

    async fn watch_peers(&self, shown: &Cell<Shown>) -> Occasion {
        loop {
            let Shown { moved_at: since, is_ready, hears_strangers, .. } = shown.get();
            // A cold start's hold may follow, and both must fit a minute.
            let starts_among_strangers = !is_ready && hears_strangers == Some(true);
            let found = match starts_among_strangers || since.elapsed() > STRANDED_AFTER {
                true => self.inquire(shown, since).await.unwrap_or(None),
                false => None,
            };
            // A process that was paused has yet to look at its child.
            sleep(4 * LOOKS_APART).await;
            if let Some(occasion) = found.filter(|_| shown.get().moved_at == since) {
                return occasion;
            }
        }
    }

    fn allow_blind_stop(&self) -> bool {
        let (height, now) = (self.reached.get(), Instant::now());
        let last = self.blind_stop.get().filter(|it| it.height == height);
        if last.is_some_and(|it| now < it.at + it.rest) {
            return false;
        }
        let rest = last.map_or(FIRST_BLIND_STOPS_APART, |it| 2 * it.rest);
        self.blind_stop.set(Some(BlindStop { height, at: now, rest }));
        true
    }

    /// Seeks a reason to stop a child that has stood still `since` then. `None` once it moves.
    async fn inquire(
        &self,
        shown: &Cell<Shown>,
        since: Instant,
    ) -> anyhow::Result<Option<Occasion>> {
        let (mut call, mut has_found_stranger) = (self.roll_call_beside_child()?, false);
        while shown.get().moved_at == since {
            let Shown { is_ready, hears_strangers, detoured, .. } = shown.get();
            let ((me, standing), tally) =
                (self.standing(&mut call, Occasion::Standstill), call.tally());
            if self.standing_switch() > self.mustered.get() {
                return Ok(Some(Occasion::Switch));
            }
            if call.census.has_heard_new_draft() || call.census.is_history_given_up() {
                return Ok(Some(Occasion::Outdated));
            }
            has_found_stranger |= tally.for_this() > 0;
            if call.lasted >= ANSWERED_WITHIN {
                let seats = call.committee().seats();
                let whole = Tally { previous: tally.previous + detoured, ..tally };
                if standing.course(whole, seats, Listened::ToTheEnd) != Course::RunPrevious {
                    return Ok(Some(Occasion::Standstill));
                }
                // Only the child's port passes some firewalls, is called by a witness that has moved,
                // and gets the refusals of an unprepared release.
                let is_blind = !self.is_previous_prepared
                    || (!has_found_stranger && (tally.previous == 0 || !is_ready));
                let is_stranded = since.elapsed() > STRANDED_AFTER + ANSWERED_WITHIN;
                if is_blind
                    && is_stranded
                    && hears_strangers == Some(true)
                    && self.allow_blind_stop()
                {
                    return Ok(Some(Occasion::Standstill));
                }
            }
            let asking = match hears_strangers {
                Some(false) => Asking::OnlyForHandovers,
                _ => Asking::Quietly,
            };
            call.round((me, standing.stance()), asking).await?;
        }
        Ok(None)
    }
}
