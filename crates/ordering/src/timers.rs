//! Every duration of this crate, with its reason.

use lattice_link::{
    Retry,
    timers::{ms, secs, ticks},
};
use std::time::Duration;

// Giving up on a leader. `replica/timeouts.rs` adds what the node measures.

/// While a leader waits for votes. Three showings fit in a silence, so two may be lost.
pub const LIFE_SHOWN_EVERY: Duration = ms(450);
/// From entering a view, or from the last word of its leader.
pub const SILENCE: Duration = ms(1500);
/// From entering a view to its notarization. It is less than a height may add to log time, so a
/// leader that stalls does not stop the clock on which blocks' deadlines run.
pub const VIEW_TIMEOUT: Duration = ms(2500);
/// The longest that a term may last, however busy its leader keeps it. Honest heights of 1.4 s fit.
pub const TERM_TIMEOUT: Duration = ms(3300);
/// The same while views have long been quick. An honest term then takes 0.5 to 1.3 s, and what is
/// allowed beyond that adds to the share of the time that stalling leaders take.
pub const BRISK_TERM_TIMEOUT: Duration = ms(1600);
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

// Becoming the leader.

/// Candidates speak in the order of their ranks, so that most hear a better one and keep quiet.
pub const WAIT_PER_RANK: Duration = ms(50);
/// How long a candidate listens for a better ticket before it leads.
pub const CONTEST: Duration = ms(300);
/// While its holder waits for its term. Its silence counts from the showing that it misses.
pub const TICKET_SHOWN_EVERY: Duration = ms(900);
/// How long, beyond a round trip, a leader waits for locks after a failed term.
pub const POLL: Duration = ticks(1);

// Lost votes and certificates.

/// Between asks for a missing vote, unless half a round trip is longer.
pub const PROD_EVERY: Duration = ticks(2);
/// From here on, a hop is worth a second copy of a term's last notarize vote, for the next leader.
pub const WIDE_ROUND_TRIP: Duration = ms(15);
/// From here on, what opens a view is sent twice (`journal/long-paths.md`).
pub const LONG_ROUND_TRIP: Duration = secs(1);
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
/// A longer gap between the answers of a peer that is being asked, or between two views, was an
/// outage. Among 900 on slow links, several asks fit.
pub const AWAY_AFTER: Duration = secs(10);
/// From joining after a cold start, to the first binding vote. It is what a witness has to get through
/// in, and all that the minute can spare: on the envelope's slowest links, verdicts then take 52 s.
pub const HELD_FOR: Duration = secs(30);
const _: () = assert!(HELD_FOR.as_millis() <= u16::MAX as u128, "answers say what is left of it");
/// By then it names a later view, too.
pub const MARK_REPEATED_AFTER: Duration = secs(2);
/// A finalization's check. Until then the node keeps each height's ledger, and its logs and metrics lag.
pub const DEFERRED_FOR: Duration = secs(2);
