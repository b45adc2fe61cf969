//! Every duration of this crate, with its reason.

use lattice_link::{
    Retry,
    timers::{ms, secs},
};
use std::time::Duration;

// Asking.

/// Beyond a round trip, for a peer's queue and a busy loop at each end.
pub const PATIENCE: Duration = ms(200);
/// However slow answers have lately been.
pub const LONGEST_PATIENCE: Duration = secs(5);
/// A peer that is sending other parts may be a liar that drips them.
pub const LONGEST_EXTRA_PATIENCE: Duration = secs(2);
/// For a keeper that lacks its part. The part is usually one hop away.
pub const KEEPER_AWAITED_FOR: Duration = ms(150);
/// The same once the log names holders. The keeper then has to fetch the part itself.
pub const FETCHING_KEEPER_AWAITED_FOR: Duration = ms(900);
/// Once all who may have a part have been asked for it.
pub const CYCLES_APART: Duration = ms(300);
/// Without any part in this time, the data is probably withheld, and only one part is asked for.
pub const STALLED_AFTER: Duration = secs(2);
/// Without any part in this time, the search for an owed file makes way for the next.
pub const RESTOCK_STALLED_AFTER: Duration = secs(10);
/// Between such probes, and between questions for who has the whole.
pub const PROBE_RETRY: Retry = Retry::between(ms(300), secs(2)).growing(125, 3);
/// So much of the line's time is asked for at once. It fits the envelope's queue.
pub const ASKED_AT_ONCE: Duration = ms(20);
/// So much of it is awaited at most. That keeps the line busy over the longest round trip.
pub const AWAITED_AT_ONCE: Duration = ms(500);
/// Until a limit that has held something back is tried again.
pub const HELD_BACK_FOR: Duration = ms(4);

// Peers.

/// A peer that has left a request unanswered is asked last for this long.
pub const STRUCK_FOR: Duration = secs(20);
/// The link's round trips and its rate change slowly.
pub const LINES_SHOWN_EVERY: Duration = ms(450);
/// Nothing measures it, so it is taken to be the envelope's longest.
pub const GUESTS_ROUND_TRIP: Duration = ms(300);
/// For a guest's word that a part has come: the part's own time at the least rate, and that round trip.
pub const GUESTS_ANSWER_AWAITED_FOR: Duration = ms(800);
/// Within this time the copies of a message to a guest fill each other's gaps, and it arrives only once.
pub const GUESTS_ROUND: Duration = secs(8);

// Serving.

/// By then the asker has asked again, if it still needs the part.
pub const REQUEST_KEPT_FOR: Duration = secs(5);
/// A block can wait at the door for a while before it is logged.
pub const IDLE_PARTS_KEPT_FOR: Duration = secs(30);
/// Longer than the rest between two tries for an owed file.
pub const OWED_PARTS_KEPT_FOR: Duration = secs(600);
/// What is in the folder is quick to read again.
pub const IDLE_COPY_KEPT_FOR: Duration = secs(3);
/// Producers repeat a block every second or so, and its keepers rarely lose anything.
pub const SPREADS_APART: Duration = secs(10);
/// Between offers of one block's bytes, beyond the time that their spreading takes.
pub const OFFERS_APART: Duration = secs(1);
pub const SWEPT_EVERY: Duration = secs(1);
/// After a read has failed. Peers are asked meanwhile.
pub const READS_APART: Duration = secs(1);
pub const WRITES_APART: Duration = secs(1);
/// A full disk lasts, and would otherwise fill the log.
pub const FAILED_WRITES_LOGGED_EVERY: Duration = secs(60);
