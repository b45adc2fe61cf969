//! Into how many pieces a proposal is cut, so that no uplink is long busy with it.

use crate::piece::{MAX_PROPOSAL_BYTES, MOST_NEEDED};
use std::time::Duration;

/// Bytes a second on the 100 Mbit/s that every validator is expected to have.
pub const ORDINARY_LINE: f64 = 12_500_000.0;
/// How long a line takes to pass one piece on. Smaller pieces arrive a little sooner, and cost every
/// node more wake-ups and signature checks (`journal/coded-proposals.md`).
const BURST: Duration = Duration::from_millis(40);
/// The same between near helpers, where it is no longer short beside the hops (`journal/near-helpers.md`).
const SHORTEST_BURST: Duration = Duration::from_millis(15);
/// Pieces take a hop more than a whole proposal, which fewer than these do not make up for.
const FEWEST_NEEDED: usize = 3;
/// With its ticket, route and signature, it fits two datagrams.
const SMALLEST_PIECE_BYTES: usize = 1700;
/// From here on most long pieces would wait for the link's repairs at each hop, while enough of the
/// smallest get through without.
pub(crate) const LOSSY_FROM: f64 = 0.015;
/// With the rest of its proposal, it fits one message of the link.
const LONGEST_WHOLE_AMONG_FEW: usize = 496 << 10;
/// All the lines on a proposal's way take no longer than this for it, so that its view does not time out.
pub(crate) const LONGEST_ON_THE_LINES: Duration = Duration::from_millis(1400);

/// How a proposal travels. One that needs a single piece goes whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// Any so many pieces give the proposal.
    pub needed: usize,
    /// How many the leader sends at first.
    pub sent: usize,
    pub piece_bytes: usize,
    /// The most peers to which a carrier or a relay passes a piece.
    pub width: usize,
}

impl Shape {
    /// For a proposal of so many `bytes`, from a leader whose line carries `line` bytes a second and
    /// loses a share `loss` of datagrams.
    pub fn of(bytes: usize, validators: usize, line: f64, loss: f64) -> Self {
        Self::with_hop(bytes, validators, line, loss, None)
    }

    /// The same where a datagram is known to take `hop` to a carrier.
    pub fn with_hop(
        bytes: usize,
        validators: usize,
        line: f64,
        loss: f64,
        hop: Option<Duration>,
    ) -> Self {
        let width = relay_width(validators);
        // A thin line's pieces are so short already that their headers count.
        let hop = hop.filter(|_| line >= ORDINARY_LINE);
        let burst = hop.map_or(BURST, |hop| hop.clamp(SHORTEST_BURST, BURST));
        let burst = (line.min(ORDINARY_LINE) * burst.as_secs_f64()) as usize;
        let wanted = if loss < LOSSY_FROM { burst / width } else { 0 };
        let needed = bytes.div_ceil(wanted.max(SMALLEST_PIECE_BYTES)).min(MOST_NEEDED);
        // Among few, the leader would send hardly less in pieces.
        if needed < FEWEST_NEEDED || (width <= FEWEST_NEEDED && bytes <= LONGEST_WHOLE_AMONG_FEW) {
            return Self::whole(bytes, width);
        }
        let sent = needed + needed.div_ceil(2);
        let piece_bytes = bytes.div_ceil(needed);
        // A carrier that can serve all by itself saves a hop.
        let width = if piece_bytes * validators <= burst { validators } else { width };
        Self { needed, sent, piece_bytes, width }
    }

    pub(crate) fn whole(bytes: usize, width: usize) -> Self {
        Self { needed: 1, sent: 1, piece_bytes: bytes, width }
    }

    /// The most bytes that a leader may propose. A batch that cannot arrive in its view would be
    /// followed by a larger one, and so on for ever.
    pub fn longest_in_time(validators: usize, line: f64) -> usize {
        let is_in_time = |&bytes: &usize| {
            Self::of(bytes, validators, line, 0.0).time_on(line) <= LONGEST_ON_THE_LINES
        };
        (0..=MAX_PROPOSAL_BYTES).rev().step_by(256).find(is_in_time).unwrap_or(0)
    }

    pub fn is_whole(&self) -> bool {
        self.needed == 1
    }

    /// How long the lines on its way are busy with it, one after the other.
    pub fn time_on(&self, line: f64) -> Duration {
        let from_leader = if self.is_whole() { 0 } else { self.sent };
        // Two-thirds of the validators relay for all.
        let from_a_relay = self.width.max(self.sent * 3 / 2);
        let bytes = (from_leader + self.width + from_a_relay) * self.piece_bytes;
        Duration::from_secs_f64(bytes as f64 / line.min(ORDINARY_LINE))
    }
}

pub(crate) fn relay_width(validators: usize) -> usize {
    validators.isqrt() + 1
}
