//! How a block's minute (P5) is shared out.
//!
//! Whoever waits for something that a right verdict can do without asks [`Wait::time_left_us`]: the
//! ledger, the planner and the lanes. The waits that a right verdict needs do not ask, and end late if
//! they must. Those are a dispute's window (P3), a tie and a living validator's report (P7), and the
//! hold after a restart (P2).

use crate::{Ledger, OpenBlock, SECOND_US};
use lattice_protocol::BLOCK_LIFE_US;

pub const MINUTE_US: u64 = 60 * SECOND_US;
/// The age of a block by which P5 wants its verdict, on quick heights.
pub const DUE_AGE_US: u64 = 55 * SECOND_US;
/// Those that it takes to log a block, to look at it once more, and to serve its verdict.
const HEIGHTS_BESIDE: u64 = 6;
/// The same with one more round of answers.
pub const HEIGHTS_WITH_A_ROUND: u64 = HEIGHTS_BESIDE + 3;

/// What a block may wait for. The first six are part of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// D3: reports that could only slash more liars.
    Reports,
    /// D2: a quorum's reports, though it will be rejected with or without them.
    Quorum,
    /// N3: an objection, so that a bad block's backers can be slashed.
    Objection,
    /// D3: reports without which no party is slashed.
    FirstSlash,
    /// B4: the votes that would break its tie, though it is known not to be good.
    Tie,
    /// D3: validators who could save it, but have long been unheard.
    Unheard,
    /// W8: lying backers who have yet to vouch.
    Backers,
    /// W4: the validators who were asked first, before reserves run it beside them.
    Seats,
    /// W9: a few validators at a time, before all who are idle run it.
    Rounds,
    /// W9: the plan, before everyone runs it.
    Plan,
    /// An executor's errors to end, before a lane says that it cannot run it.
    Errors,
}

impl Wait {
    /// For how much longer a block may wait for this, `age_us` after it was logged.
    pub fn time_left_us(self, age_us: u64, height_us: u64) -> u64 {
        let for_the_log_us = (MINUTE_US - DUE_AGE_US).max(HEIGHTS_BESIDE * height_us);
        let for_a_round_us = HEIGHTS_WITH_A_ROUND * height_us;
        let kept_us = match self {
            Self::Reports => for_the_log_us,
            // However slow heights are, lying backers must not always escape.
            Self::Quorum => for_the_log_us.min(15 * SECOND_US),
            Self::Objection => for_the_log_us.max(MINUTE_US - BLOCK_LIFE_US),
            // The ledger does not know how long the block has waited at the door.
            Self::FirstSlash | Self::Tie => for_the_log_us.max(20 * SECOND_US),
            // For a restart of all: the nodes listen to each other, hold finality back, and then log it.
            Self::Unheard => 40 * SECOND_US,
            // For an objection and a dispute.
            Self::Backers => 30 * SECOND_US + for_a_round_us,
            // For their runs, and a tie or a dispute.
            Self::Seats => 38 * SECOND_US,
            Self::Rounds => MINUTE_US - DUE_AGE_US + for_a_round_us,
            Self::Plan => 25 * SECOND_US,
            // Passes reject a good block, so its tries have 15 s however slow heights are.
            Self::Errors => for_a_round_us.clamp(30 * SECOND_US, 45 * SECOND_US),
        };
        MINUTE_US.saturating_sub(age_us + kept_us)
    }
}

impl Ledger {
    /// The log time since the block was logged, less the spells for which it was parked.
    pub fn age_us(&self, open: &OpenBlock) -> u64 {
        self.now_us - open.submitted_us()
    }
}

#[cfg(test)]
mod tests {
    use super::{Wait::*, *};
    use crate::{PATIENCE_US, near_limit_us};
    use lattice_protocol::Rules;

    /// From a restart of all to the start of its hold.
    const LISTENING_US: u64 = 4 * SECOND_US;
    const HOLD_US: u64 = 30 * SECOND_US;

    /// Each story takes a wait to its end, and then needs the slowest machine for every further run.
    fn worst_cases_us(height_us: u64) -> [(&'static str, u64); 8] {
        let rules = Rules::default();
        let all = |wait: Wait| wait.time_left_us(0, height_us);
        let slowest = |run_us| Rules::slowest_answer_us(run_us) - Rules::slowest_answer_us(0);
        let answer = |run_us| slowest(run_us) + 2 * height_us;
        let [good, objection] = [rules.back_limit_us * 4 / 5, rules.overrun_us].map(answer);
        let slandered = good + 2 * height_us + good;
        [
            ("liars draw a slash out", all(Reports).max(all(Objection)).max(all(FirstSlash))),
            ("late backers", all(Backers) + height_us + objection + answer(rules.depth_us)),
            ("errors that end late", all(Errors) + good),
            ("silent seats, and a false objection", all(Seats) + slandered),
            ("a wrong plan", all(Plan) + answer(near_limit_us(&rules))),
            ("silent seats, and a tie", all(Seats) + objection + PATIENCE_US),
            ("a dead validator, and a hold", all(Unheard) + LISTENING_US + HOLD_US),
            ("a late dispute without a quorum", all(Quorum)),
        ]
        .map(|(story, us)| (story, us + HEIGHTS_BESIDE * height_us))
    }

    /// `docs/protocol.md` gives the least of these. The envelope's heights are 2 s beside faults.
    #[test]
    fn the_worst_cases_add_up_to_a_minute_on_heights_of_so_many_ms() {
        let slowest_ms = |nth: usize| {
            let fits = |ms: &u64| worst_cases_us(ms * 1000)[nth].1 <= MINUTE_US;
            (worst_cases_us(0)[nth].0, (0..).step_by(100).take_while(fits).last().unwrap())
        };
        assert_eq!(
            std::array::from_fn(slowest_ms),
            [
                ("liars draw a slash out", 10_000),
                ("late backers", 4300),
                ("errors that end late", 5400),
                ("silent seats, and a false objection", 2800),
                ("a wrong plan", 2700),
                ("silent seats, and a tie", 2400),
                ("a dead validator, and a hold", 1000),
                ("a late dispute without a quorum", 2500),
            ]
        );
    }
}
