//! Every duration of this crate, with its reason.

use crate::Retry;
use std::time::Duration;

/// The beat on which the node calls the link and the overlay, and so every retry and repair runs.
pub const TICK: Duration = ms(100);
/// Allowances are counted by it.
pub const SECOND: Duration = secs(1);

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// A little short of so many ticks, so that a wait which begins on one does not slip past the last.
pub const fn ticks(count: u32) -> Duration {
    TICK.saturating_mul(count).saturating_sub(ms(10))
}

// The overlay: giving up on a leader. `overlay/timeouts.rs` adds what the node measures.

/// While a leader waits for votes. Three showings fit in a silence, so two may be lost.
pub const LIFE_SHOWN_EVERY: Duration = ms(450);
/// From entering a view, or from the last word of its leader.
pub const SILENCE: Duration = ms(1500);
/// From entering a view to its notarization. It is less than a height may add to log time, so a
/// leader that stalls does not stop the clock on which blocks' deadlines run.
pub const VIEW_TIMEOUT: Duration = ms(2500);
/// A leader resigns after this much log time, rather than have a view cut short by the timeout of
/// its term. Honest heights of 1.4 s fit.
pub const LONGEST_TERM_US: u64 = 2_900_000;
/// The longest that a term may last, however busy its leader keeps it. An honest one takes
/// 1.8 to 2.6 s, and what is allowed beyond that adds to censors' share of the time.
pub const TERM_TIMEOUT: Duration = ms(3300);
/// What a failed term adds to the timeouts. A leader that was late, and not dead, shows that they
/// were too short.
pub const STRETCH_IF_SILENT: Duration = ms(50);
pub const STRETCH_IF_LATE: Duration = ms(200);
/// Terms have no leader while the network waits for its history, which can take hours.
pub const MAX_STRETCH_IF_SILENT: Duration = secs(5);
pub const MAX_STRETCH_IF_LATE: Duration = secs(30);
/// A view that takes no longer than this needs no stretch.
pub const BRISK_VIEW: Duration = secs(1);
/// From here on, saving a height is worth traffic and waiting.
pub const SLOW_VIEW: Duration = secs(2);
/// A view that takes longer than this held an outage, and says nothing about the next.
pub const LONGEST_LED_VIEW: Duration = secs(10);

// The overlay: becoming the leader.

/// Candidates speak in the order of their ranks, so that most hear a better one and keep quiet.
pub const WAIT_PER_RANK: Duration = ms(50);
/// How long a candidate listens for a better ticket before it leads.
pub const CONTEST: Duration = ms(300);
/// While its holder waits for its term. Its silence counts from the showing that it misses.
pub const TICKET_SHOWN_EVERY: Duration = ms(900);
/// How long, beyond a round trip, a leader waits for locks after a failed term.
pub const POLL: Duration = ticks(1);

// The overlay: lost votes and certificates.

/// Between asks for a missing vote, unless half a round trip is longer.
pub const PROD_EVERY: Duration = ticks(2);
/// How long after it was asked for that prodding goes on. It outlasts 30% loss among 600 voters.
pub const PRODDING_LASTS: Duration = secs(6);
/// Between copies of a nullify vote: an eighth of the time since the node gave up.
pub const NULLIFY_RETRY: Retry = Retry::between(ms(200), secs(2));
/// A view that is no longer brisk may be one whose certificate we have missed.
pub const STILL_AFTER: Duration = BRISK_VIEW;
/// Between asks for peers' certificates. After ten rounds at start-up, most are taken to be down.
pub const ASK_RETRY: Retry = Retry::between(ticks(3), ticks(3).saturating_mul(4)).growing(400, 10);
/// From the question that a quorum answers, before a node vouches for its record while some peers are
/// silent. It covers the longest round trip of the envelope.
pub const LISTENED_FOR: Duration = secs(3);
/// From joining after a cold start, to the first finalize vote. It is what a witness has to get through
/// in, and all that the minute can spare: on the envelope's slowest links, verdicts then take 52 s.
pub const HELD_FOR: Duration = secs(30);
const _: () = assert!(HELD_FOR.as_millis() <= u16::MAX as u128, "answers say what is left of it");
/// By then it names a later view, too.
pub const MARK_REPEATED_AFTER: Duration = secs(2);
/// A finalization's check. Until then the node keeps each height's ledger, and its logs and metrics lag.
pub const DEFERRED_FOR: Duration = secs(2);

// The link: whether a path works.

/// How often a path in use is checked.
pub const CHECK_EVERY: Duration = secs(2);
/// For how long an echo says that a path works.
pub const FRESH_FOR: Duration = secs(10);
/// For how long a datagram that opens says that its sender is in our era. It may restart from an old disk.
pub const ERA_SHOWN_FOR: Duration = CHECK_EVERY.saturating_mul(2);
/// For a busy peer to get round to its echo.
pub const GRACE: Duration = ms(200);
/// Between the pings of one check. Echoes that come closer together are one sample.
pub const LEAST_PING_GAP: Duration = ticks(1);
/// No estimate is longer, however late a paused peer answers.
pub const LONGEST_ROUND_TRIP: Duration = secs(10);
/// The median round trip takes a pass over all peers.
pub const AVERAGED_EVERY: Duration = secs(1);

// The link: poor paths.

/// A path that is less than this slower than another is kept, since a busy host delays echoes too.
pub const SLOW_ROUND_TRIP: Duration = secs(1);
/// After a peer last seemed to lose full datagrams, or last needed a detour for that.
pub const CHECKED_IN_FULL_FOR: Duration = secs(60);
/// Between trials of a detour to one slow peer.
pub const RACED_EVERY: Duration = secs(1);

// The link: finding silent peers.

/// Between asks for ways. The dead are never found, so asking slows down until something changes.
pub const SEARCH_RETRY: Retry = Retry::between(ticks(2), secs(2)).growing(125, 1);
/// How long after an ask its offer is still taken.
pub const OFFER_AWAITED_FOR: Duration = FRESH_FOR.saturating_mul(3);
/// After anyone last spoke of it.
pub const WAY_KEPT_FOR: Duration = secs(60);
/// Between direct pings of one silent peer, and of one that has just shown life.
pub const SILENT_PINGED_EVERY: Duration = secs(1);
pub const GREETED_EVERY: Duration = ms(250);
/// Peers that may have moved take turns, so that their number does not matter.
pub const TURNS_APART: Duration = secs(1);

// The link: names.

/// How often the name of one silent peer is doubted.
pub const LOOK_UP_EVERY: Duration = secs(5);
/// Until a name that nobody doubts is looked up again, after a failure and after a success.
pub const FAILED_NAME_KEPT_FOR: Duration = secs(10);
pub const NAME_KEPT_FOR: Duration = secs(300);
/// A longer look-up gives up its place, or a few hung names would hold up all others.
pub const SLOW_LOOK_UP: Duration = ms(100);

// The link: lost fragments.

/// Between requests for one message's fragments that bring nothing.
pub const REPAIR_RETRY: Retry = Retry::between(ticks(1), secs(2)).growing(200, 3);
/// After a message was last wanted. Many requests for it can be lost in that time.
pub const MESSAGE_KEPT_FOR: Duration = secs(30);
/// After a burst last seemed to be lost. The next unpaced burst can cost a view.
pub const PACED_FOR: Duration = secs(60);
/// A paced burst takes a round trip, or this if that is less.
pub const LONGEST_PACED_BURST: Duration = secs(1);

// The link: whom it listens to, and what it logs.

/// A peer's run that is silent for this long may have been followed by one that we cannot prove.
pub const PROVEN_RUN_IS_OVER_AFTER: Duration = secs(5);
/// For sending what no honest node would.
pub const SHUNNED_FOR: Duration = secs(600);
/// Anyone can pose as a stranger, and each refusal is a datagram and a line in the log.
pub const REFUSALS_APART: Duration = secs(1);
/// These last, and would otherwise fill the log.
pub const SEND_ERRORS_LOGGED_EVERY: Duration = secs(10);
pub const DETOURS_LOGGED_EVERY: Duration = secs(60);
