//! When to give up on a leader.
//!
//! The timeouts follow what a node measures itself, its round trips and its syncs, which no leader
//! can inflate, and the usual length of a view. Failed terms stretch them only a little: doubling after each would let a run of
//! bad leaders hold up the log for minutes.

use crate::{
    TERM_VIEWS, term_of,
    timers::{
        BRISK_TERM_TIMEOUT, BRISK_VIEW, LIFE_SHOWN_EVERY, LONGEST_LED_VIEW, MAX_STRETCH_IF_LATE,
        MAX_STRETCH_IF_SILENT, SILENCE, SLOW_VIEW, STRETCH_IF_LATE, STRETCH_IF_SILENT,
        TERM_TIMEOUT, VIEW_TIMEOUT,
    },
};
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

/// After this many leaders in a row have fallen silent for good, someone may be hunting them. Each
/// next one must then show life so much sooner, until a view is notarized or one proves to be late.
const HUNT_FROM_LEADERS: u32 = 2;
const HASTE_IN_A_HUNT: u32 = 5;
/// Haste ends here, in case it is itself what makes leaders seem dead.
const HUNT_UNTIL_LEADERS: u32 = 64;

/// What a view can wait for in a row: two syncs at a voter and one at the leader, and four hops.
const SYNCS_IN_A_VIEW: u32 = 3;
const ROUND_TRIPS_IN_A_VIEW: u32 = 2;

/// The usual view is the median of so many. A third that draws its own views out seldom makes it.
const REMEMBERED_VIEWS: usize = 31;
/// So many of those fit a term. Leaders on the farthest continent take half as long again as most.
const USUAL_VIEWS_IN_A_TERM: u32 = 2 * TERM_VIEWS as u32;

/// What this node has lately measured.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delays {
    pub sync: Duration,
    /// The median over its peers.
    pub round_trip: Duration,
}

impl Delays {
    /// What they add to a view.
    pub fn view(&self) -> Duration {
        self.round_trip * ROUND_TRIPS_IN_A_VIEW + self.sync * SYNCS_IN_A_VIEW
    }

    /// Whether a height more costs so much that it is worth traffic and waiting to save one.
    pub fn are_slow(&self) -> bool {
        self.view() >= SLOW_VIEW
    }
}

pub struct Timeouts {
    pub delays: Delays,
    /// For slowness that the delays do not explain, such as loss or other nodes' disks.
    stretch: Duration,
    /// How much more than a brisk one the last view took that we led. It shows the slow disks of
    /// voters that the quorum needs, and liars cannot inflate it while a quorum is honest.
    led_view: Duration,
    /// What the lines need for the proposal of this view.
    spreading: Duration,
    /// How long the last notarized views took, the oldest first.
    views: VecDeque<Duration>,
    /// Their median, once there are enough.
    usual_view: Option<Duration>,
    term_began: Instant,
    view_began: Instant,
    /// The view's start, or its leader's last word since.
    heard: Instant,
    /// A term that we gave up on, and whose leader has not been heard from since.
    silent_term: Option<u64>,
    /// How many leaders in a row have fallen silent for good, in terms that have ended.
    dead_leaders: u32,
}

impl Timeouts {
    pub fn new(now: Instant) -> Self {
        let (delays, stretch, led_view, spreading, silent_term, dead_leaders) = <_>::default();
        let (term_began, view_began, heard) = (now, now, now);
        Self {
            delays,
            stretch,
            led_view,
            spreading,
            views: VecDeque::new(),
            usual_view: None,
            term_began,
            view_began,
            heard,
            silent_term,
            dead_leaders,
        }
    }

    /// How much longer than on a brisk network the messages of a view are taken to need.
    pub fn lag(&self) -> Duration {
        self.stretch + self.delays.round_trip * ROUND_TRIPS_IN_A_VIEW
    }

    fn measured_view(&self) -> Duration {
        self.delays.view().max(self.led_view)
    }

    /// How much longer than on a brisk network a whole view is taken to need.
    pub fn allowance(&self) -> Duration {
        self.stretch + self.measured_view()
    }

    /// How long a leader has for all its views.
    pub fn term(&self) -> Duration {
        let measured = self.measured_view();
        // On a slow network a term that is cut short costs more than a censor could.
        let most = (TERM_TIMEOUT + self.allowance() * 2).max(measured * (TERM_VIEWS as u32 + 1));
        let usual = self.usual_view.map(|usual| usual.max(measured) * USUAL_VIEWS_IN_A_TERM);
        usual.map_or(most, |usual| (usual.max(BRISK_TERM_TIMEOUT) + self.stretch * 2).min(most))
    }

    pub fn view_began(&self) -> Instant {
        self.view_began
    }

    pub fn is_hunt(&self) -> bool {
        (HUNT_FROM_LEADERS..HUNT_UNTIL_LEADERS).contains(&self.dead_leaders)
    }

    fn hastened(&self, wait: Duration) -> Duration {
        if self.is_hunt() { wait / HASTE_IN_A_HUNT } else { wait }
    }

    /// How many of all validators offer, in each round, to collect the votes that end a term. In a
    /// hunt the next leader, whose job that is, often dies at it.
    pub fn volunteers(&self) -> u32 {
        if self.is_hunt() { HASTE_IN_A_HUNT } else { 1 }
    }

    pub fn life_shown_every(&self) -> Duration {
        self.hastened(LIFE_SHOWN_EVERY)
    }

    pub fn deadline(&self) -> Instant {
        let (extra, term) = (self.allowance(), self.term());
        let view = VIEW_TIMEOUT + self.stretch * 3 / 2 + self.measured_view() * 2;
        let out_of_time = (self.view_began + view).min(self.term_began + term) + self.spreading;
        (self.heard + self.hastened(SILENCE) + extra).min(out_of_time)
    }

    /// It lasts only for this view, so a censor that pads its batches lengthens its term just once.
    pub fn allow_for_proposal(&mut self, spreading: Duration) {
        self.spreading = spreading;
    }

    pub fn begin_term(&mut self, now: Instant) {
        self.dead_leaders += u32::from(self.silent_term.is_some());
        (self.term_began, self.view_began, self.heard) = (now, now, now);
        self.spreading = Duration::ZERO;
    }

    pub fn view_was_notarized(&mut self, now: Instant) {
        self.remember(now - self.view_began);
        let needed = (now - self.view_began).saturating_sub(BRISK_VIEW);
        self.stretch = needed.clamp(self.stretch * 3 / 4, self.stretch);
        self.led_view = needed.clamp(self.led_view * 3 / 4, self.led_view);
        (self.view_began, self.heard, self.spreading) = (now, now, Duration::ZERO);
        (self.silent_term, self.dead_leaders) = (None, 0);
    }

    fn remember(&mut self, view: Duration) {
        self.views.push_back(view);
        if self.views.len() == REMEMBERED_VIEWS {
            let mut views = Vec::from_iter(self.views.iter().copied());
            self.usual_view = Some(*views.select_nth_unstable(REMEMBERED_VIEWS / 2).1);
            self.views.pop_front();
        }
    }

    /// Our own proposal got its quorum after this time.
    pub fn note_led_view(&mut self, took: Duration) {
        if took <= LONGEST_LED_VIEW {
            self.led_view = took.saturating_sub(BRISK_VIEW);
        }
    }

    pub fn heard_leader(&mut self, now: Instant) {
        self.heard = now;
    }

    /// Call it once a term at most.
    pub fn expired(&mut self, view: u64) {
        self.silent_term = Some(term_of(view));
        if !self.is_hunt() {
            self.stretch_by(STRETCH_IF_SILENT, MAX_STRETCH_IF_SILENT);
        }
    }

    /// Something came for this view. If its term had expired, the leader was late and not dead.
    pub fn note_life(&mut self, view: u64) {
        if self.silent_term.take_if(|term| *term == term_of(view)).is_some() {
            self.dead_leaders = 0;
            self.stretch_by(STRETCH_IF_LATE, MAX_STRETCH_IF_LATE);
        }
    }

    fn stretch_by(&mut self, more: Duration, most: Duration) {
        self.stretch = (self.stretch + more).min(most).max(self.stretch);
    }
}
