//! Every duration of this crate, with its reason. Those of voting and of the link are in
//! [`lattice_ordering::timers`] and [`lattice_link::timers`].

pub use lattice_link::timers::{SECOND, TICK};
use lattice_link::{
    Retry,
    timers::{ms, secs, ticks},
};
use lattice_ordering::VIEW_TIMEOUT;
use std::time::Duration;

// Log time.

/// An outage of any length uses this much of a dispute's window.
pub const USUAL_STEP: Duration = secs(3);
const _: () = assert!(VIEW_TIMEOUT.as_millis() < USUAL_STEP.as_millis(), "a stall is no outage");
/// Where heights are slower than that, log time must keep up, or every deadline would run late.
pub const MAX_STEP: Duration = secs(10);
/// A voter waits before it votes for a batch whose time is further ahead of its own clock.
pub const MAX_AHEAD: Duration = secs(1);
/// More than one step, because a voter that was paused sees a whole one that the leader did not.
pub const MAX_BEHIND: Duration = USUAL_STEP.saturating_add(ms(500));
/// The most that one height makes up of what earlier ones left out. A voter that has not seen them
/// waits that long.
pub const CATCH_UP: Duration = ms(900);
/// What leaders can owe after failed terms: one step at once, and another over the next heights.
pub const LONG_ABSENCE: Duration = MAX_STEP.saturating_mul(2);
/// The first term after an outage often fails while nodes come back, and counts as part of it.
pub const RECOVERY: Duration = secs(2);

// Entries and petitions, on their way to the log.

/// Between copies to one leader: an entry's grows with each, and a petition's stays the first.
pub const RESEND_RETRY: Retry = Retry::between(ms(700), ms(4 * 700));
/// Between one validator's sheets, so that a leader gets at most 20,000 a second.
pub const SHEET_PAUSE_PER_VALIDATOR: Duration = Duration::from_micros(50);
/// A small part of a height, in which only a validator's newest sheet is logged.
pub const LEAST_SHEET_PAUSE: Duration = ms(25);
/// How often the outbox is looked at while nothing changes, for the sake of those copies.
pub const TENDED_AT_LEAST_EVERY: Duration = RESEND_RETRY.first.checked_div(2).unwrap();
/// In log time, so that an outage does not count. Our own answers to open blocks are kept longer.
pub const ENTRY_KEPT_US: u64 = 60_000_000;
/// Most blocks are logged sooner. One that is not is offered even while its shard is full, or its client is away.
pub const LINE_OLD_AFTER: Duration = ms(2000);
/// A client that honours `Retry-After` sends its block again within this, however long its answer took.
pub const LINE_ASKED_WITHIN: Duration = secs(6);
/// After this a block no longer overtakes a backlog.
pub const LINE_NEW_FOR: Duration = secs(40);
/// Between copies to one leader, which keeps them while it leads: as long as the block had waited.
pub const LINE_TOLD_RETRY: Retry = Retry::between(RESEND_RETRY.first, secs(5));
/// What reaches a leader this long after its term is passed on. Nearer peers send it again themselves,
/// and a far one's copies are further apart than this.
pub const FORWARDED_AFTER: Duration = ms(400);
/// A peer whose round trip is this much longer than usual may miss every term. What it sends is passed on at once.
pub const FAR_BY: Duration = ms(250);
/// Longer than any round trip at which a validator can follow the log. No one else can be made to forward.
pub const FORWARDED_UNTIL: Duration = secs(10);
/// A leader looks this often for entries that should not wait for its usual pace.
pub const POOL_WATCHED_EVERY: Duration = ms(25);
/// Between a leader's repeats of one batch in a stall. Each costs every node its syncs, and four fit a term.
pub const REPEATS_APART: Duration = ms(500);
/// For elected newcomers that have stored the era's last batch. One calls all validators in 3.2 s.
pub const WELCOMES_AWAITED_FOR: Duration = secs(5);
/// No vote syncs an elected newcomer's journal, and a network may have to go on from its folder.
pub const STUDY_SYNCED_EVERY: Duration = secs(6);
/// On a slow network a vote waits so long at most for the lane's answers. Most blocks take less.
pub const LONGEST_FOR_LANE: Duration = secs(1);

// Asking how far the log has got.

/// Between copies of one question to a peer that is silent.
pub const QUESTIONS_APART: Duration = ticks(3);
/// Any client can make a node ask, so each peer that is asked uses this much of its time for questions.
pub const QUESTIONS_APART_EACH: Duration = ms(2);

// Eras and seats.

/// Between comparisons of eras with one peer.
pub const CALLS_APART: Duration = ticks(3);
/// While the log moves, between a node's calls to seats that are out of reach, for each validator. So
/// the whole network makes ten such calls a second at most.
pub const IDLE_CALLS_APART_EACH: Duration = ms(100);
/// A log that has stood still for this long may have gone on in an era that this node cannot ask about.
pub const STRANDED_AFTER: Duration = secs(3);
/// Between calls that such a node then has others pass on.
pub const CALLS_SPREAD_APART: Duration = secs(1);
/// How long a node waits for handovers that a peer has promised, before it goes on with what it has.
pub const HANDOVERS_AWAITED_FOR: Duration = secs(1);
/// Each forged handover costs a pairing check.
pub const FORGER_IGNORED_FOR: Duration = secs(60);
/// Between a leaver's offers to one validator. In a large network it makes one a tick.
pub const OFFERS_APART: Duration = secs(2);
/// Longer than a leaver's round of 2,000 validators.
pub const OFFER_KEPT_FOR: Duration = secs(300);
/// A newcomer whose motion awaits only its arrival is greeted within a few seconds.
pub const WAIT_FOR_A_SEAT_TOLD_AFTER: Duration = secs(30);
/// While the node lacks its seat's key. Each search reads the key files.
pub const KEY_SOUGHT_EVERY: Duration = secs(1);

// Catching up. The delays by which `catch_up/flow.rs` finds a link's rate are part of its formulas.

/// Until the next peer is asked for an item: half as long again as first answers have taken.
pub const FETCH_RETRY: Retry = Retry::between(ticks(3), secs(8));
/// With three such pauses, the time that a transfer has to show its pace, and that it may be silent.
pub const TRANSFER_TRIAL: Duration = secs(1);
/// The wait doubles after each race, which bounds what racing costs.
pub const FIRST_RACE_AFTER: Duration = secs(4);
/// A peer that is silent for this long loses its transfers and its flow.
pub const SOURCE_KEPT_FOR: Duration = secs(15);
/// An item is kept for as long as a peer may be fetching it, so a snapshot outlives its successors.
pub const UPLOAD_KEPT_FOR: Duration = SOURCE_KEPT_FOR.saturating_add(secs(5));

// Rival histories.

/// The rival must grow for this long while our history does not.
pub const OUTRUN_AFTER: Duration = secs(3);
/// An outrun node listens now and then. If it then hears no more of the rival for as long, it votes
/// again, in case old certificates were replayed during an outage.
pub const DEAF_FOR: Duration = secs(10);
/// Between looks into old finalizations. Each costs a pairing check.
pub const SUSPECTS_APART: Duration = ms(900);

// The disk.

/// The most that one slow sync makes a node expect of the next, and the most that any number do.
/// Timeouts grow by three times that, so syncs of about twice the latter still fit.
pub const LONGEST_SUDDEN_SYNC: Duration = secs(2);
pub const LONGEST_EXPECTED_SYNC: Duration = secs(5);
/// A vote's two syncs then hold the lane up for about as long as a busy height's plan would the vote.
pub const QUICK_SYNC: Duration = ms(20);
/// Work on a batch waits so long at most for the uplink. A relay's share of a full height fits.
pub const LONGEST_BURST_AWAITED: Duration = ms(120);
/// Between two writes of old verdicts. It is the rest that five syncs of 2 s earn.
pub const LONGEST_REST: Duration = secs(40);
/// Each reads a little, so that finding damage does not hold up votes.
pub const SCRUBS_APART: Duration = secs(1);
/// Peers refuse old verdicts for a moment when they are fetching them too.
pub const SALVAGE_AFTER: Duration = secs(5);
/// After a search that all peers had to make in vain. Each is asked by all that lack the same.
pub const SALVAGE_REST_PER_PEER: Duration = ms(100);
/// A journal's restart takes a sync. Nodes with slower ones restart together: where the
/// quorum needs them all, they would otherwise hold up one height after another.
pub const STAGGERED_SYNC: Duration = ms(50);

// What clients and operators are shown.

/// A reader waits no longer for a loop that is held up, say by its disk.
pub const LONGEST_REFRESH: Duration = ms(50);
/// Long enough for the link to ask every peer once.
pub const ROLL_CALL_LASTS: Duration = secs(6);
/// A node lacks a batch now and then. Only when the log also stands still is that worth telling.
pub const LACK_TOLD_AFTER: Duration = secs(5);
/// After a plain restart of all, no node counts as intact until they have listened to one another.
pub const DOUBT_TOLD_AFTER: Duration = secs(6);
/// After the last datagram of a peer with another genesis or protocol.
pub const REFUSAL_SHOWN_FOR: Duration = secs(10);

// Asking the missing before a block is rejected.

/// No block without a dispute is given up before it is 12 s old, and routine ones are decided sooner.
pub const CANVASSED_FROM_AGE: Duration = secs(6);
pub const CANVASSED_EVERY: Duration = ticks(1);
/// Beyond the usual round trip, for the last ask, a far site and a busy peer.
pub const CANVASS_GRACE: Duration = ticks(3);
/// A shorter round trip is not worth asking at every height of an old dispute.
pub const CANVASSED_AHEAD_FROM: Duration = ms(500);
