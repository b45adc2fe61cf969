//! Every duration of this crate, with its reason.

use crate::Retry;
use std::time::Duration;

/// The beat on which the node calls the link and the replica, and so every retry and repair runs.
pub const TICK: Duration = ms(100);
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

// Whether a path works.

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

// Who is near.

/// Each draws an echo from every validator. An echo that takes longer is of no peer worth calling near.
pub const SURVEYS_APART: Duration = ms(800);
/// It covers the wait for a term, and the term.
pub const SURVEY_BELIEVED_FOR: Duration = secs(20);
/// A peer may have moved by then.
pub const DISTANCE_KEPT_FOR: Duration = secs(3600);

// Poor paths.

/// A path that is less than this slower than another is kept, since a busy host delays echoes too.
pub const SLOW_ROUND_TRIP: Duration = secs(1);
/// After a peer last seemed to lose full datagrams, or last needed a detour for that.
pub const CHECKED_IN_FULL_FOR: Duration = secs(60);
/// Between trials of a detour to one slow peer.
pub const RACED_EVERY: Duration = secs(1);

// Finding silent peers.

/// Between asks for ways. The dead are never found, so asking slows down until something changes.
pub const SEARCH_RETRY: Retry = Retry::between(ticks(2), secs(2)).growing(125, 1);
/// For a sign that a round of questions has left. No echo may have a way back.
pub const ROUND_AWAITED_FOR: Duration = secs(10);
/// A node that no one answers pings each peer this often.
pub const SWEPT_EVERY: Duration = secs(30);
/// How long after an ask its offer is still taken.
pub const OFFER_AWAITED_FOR: Duration = FRESH_FOR.saturating_mul(3);
/// After anyone last spoke of it.
pub const WAY_KEPT_FOR: Duration = secs(60);
/// Between direct pings of one silent peer, and of one that has just shown life.
pub const SILENT_PINGED_EVERY: Duration = secs(1);
pub const GREETED_EVERY: Duration = ms(250);
/// Peers that may have moved take turns, so that their number does not matter.
pub const TURNS_APART: Duration = secs(1);
/// Until another port is tried for silent peers. A router may by then hold a dead end for this one too.
pub const NEW_PORT_TRIED_FOR: Duration = secs(8);
/// Routers forget an unanswered flow within a few minutes, so the listening port then works again.
pub const NEW_PORT_USED_FOR: Duration = secs(600);

// Names.

/// How often the name of one silent peer is doubted.
pub const LOOK_UP_EVERY: Duration = secs(5);
/// Until a name that nobody doubts is looked up again, after a failure and after a success.
pub const FAILED_NAME_KEPT_FOR: Duration = secs(10);
pub const NAME_KEPT_FOR: Duration = secs(300);
/// A longer look-up gives up its place, or a few hung names would hold up all others.
pub const SLOW_LOOK_UP: Duration = ms(100);

// Lost fragments.

/// Between requests for one message's fragments that bring nothing.
pub const REPAIR_RETRY: Retry = Retry::between(ticks(1), secs(2)).growing(200, 3);
/// After a message was last wanted. Many requests for it can be lost in that time.
pub const MESSAGE_KEPT_FOR: Duration = secs(30);
/// Long enough for a third of a large network to send a node something.
pub const LOSS_REMEMBERED_FOR: Duration = secs(120);

// Pacing.

/// So much of the uplink's time leaves at once. It fits the envelope's queue of 20 ms, and makes up
/// for a loop that is held up for as long.
pub const SENT_AT_ONCE: Duration = ms(15);
/// Timers count in milliseconds, and each release costs a wake-up.
pub const RELEASES_APART: Duration = ms(2);
/// What would wait longer for the uplink is dropped. By then its view has ended.
pub const QUEUED_FOR: Duration = secs(4);
/// A peer that fetches history slows down at a tenth of this delay.
pub const HISTORY_QUEUED_FOR: Duration = ms(500);
/// A shorter burst of answers leaves whole before any data. Past that, data has its share of the uplink.
pub const SHARES_BEGIN_AFTER: Duration = ms(30);
/// So much of blocks' data waits in the link. It keeps the uplink busy while the loop is held up.
pub const BULK_QUEUED_AHEAD: Duration = ms(30);

// Sounding the uplink.

/// A burst that takes longer is a reason to look for a higher rate.
pub const SLOW_BURST: Duration = ms(40);
/// The same near the envelope's rate. Proposals are cut to fit that, and take half of this at most.
pub const SLOW_BURST_ON_ORDINARY_LINE: Duration = ms(200);
/// The first third of such a train fills a queue of over 30 ms.
pub const SHORTEST_FULL_TRAIN: Duration = ms(50);
/// The node's own messages wait behind a train.
pub const LONGEST_TRAIN: Duration = ms(300);
/// Else a line that the node overloads would drop them too, and that would pass for chance.
pub const GAP_BEFORE_QUESTIONS: Duration = ms(10);
/// Past the time at which their answers were due, while most are missing.
pub const WITNESSES_AWAITED_FOR: Duration = secs(2);
/// Lost fragments are common, and failing terms are not.
pub const SOUNDINGS_APART: Duration = secs(60);
pub const SOUNDINGS_APART_IN_A_STALL: Duration = secs(10);
/// While a line of about the envelope's rate loses nothing.
pub const SOUNDINGS_APART_FOR_SPEED: Duration = secs(600);
/// While blocks' data needs most of the rate. A busy machine holds up its trains, and they then show nothing.
pub const STRAINED_SOUNDINGS: Retry =
    Retry::between(secs(2), SOUNDINGS_APART_FOR_SPEED).growing(200, 1);

// Whom it listens to, and what it logs.

/// A peer's run that is silent for this long may have been followed by one that we cannot prove.
pub const PROVEN_RUN_IS_OVER_AFTER: Duration = secs(5);
/// For sending what no honest node would.
pub const SHUNNED_FOR: Duration = secs(600);
/// Anyone can pose as a stranger, and each refusal is a datagram and a line in the log.
pub const REFUSALS_APART: Duration = secs(1);
/// These last, and would otherwise fill the log.
pub const SEND_ERRORS_LOGGED_EVERY: Duration = secs(10);
pub const DETOURS_LOGGED_EVERY: Duration = secs(60);

/// Of our clock with a peer's. Half a second of jitter is then too little to count as a lead.
pub const CLOCKS_COMPARED_OVER: Duration = secs(20);
