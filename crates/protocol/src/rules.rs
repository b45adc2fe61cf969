//! The parameters that the genesis sets, and a quorum can change. All times are median-checker time, in microseconds.

use crate::{MAX_VALIDATORS, MIN_VALIDATORS, Seats};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What the rules may let a block take after it was logged. That leaves P5 ten seconds for ordering.
pub const BLOCK_LIFE_US: u64 = 50_000_000;
/// The retired ones count too.
pub const MAX_SHARDS: u16 = 1024;
/// The longest height at which the promises hold beside faults.
const SLOW_HEIGHT_US: u64 = 2_000_000;
/// Below it, a noisy machine's plain report can be slashed in a small network.
const LEAST_SLASH_FACTOR: Factor = Factor(2000);
const LEAST_SLASH_FACTOR_V3: Factor = Factor(1600);
/// A tick of the coarsest scheduler.
const LEAST_FLOOR_US: u64 = 10_000;

/// A multiplier held in thousandths, so that no rule needs floating point. A decimal in files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "f64", into = "f64")]
#[schema(value_type = f64)]
pub struct Factor(u32);

impl Factor {
    pub const fn from_thousandths(thousandths: u32) -> Self {
        Self(thousandths)
    }

    pub const fn thousandths(self) -> u32 {
        self.0
    }
}

impl TryFrom<f64> for Factor {
    type Error = String;

    fn try_from(value: f64) -> Result<Self, String> {
        let thousandths = (value * 1000.0).round();
        if (1.0..=1000.0).contains(&value) && (value * 1000.0 - thousandths).abs() < 1e-6 {
            return Ok(Self(thousandths as u32));
        }
        Err(format!("a factor is from 1 to 1000 with at most three decimals, not {value}"))
    }
}

impl From<Factor> for f64 {
    fn from(factor: Factor) -> f64 {
        f64::from(factor.0) / 1000.0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Rules {
    /// `n`, the number of occupied seats.
    pub validators: u16,
    /// With those that are retired.
    pub shards: u16,
    /// Vouchers that make a block backed.
    pub backers: u16,
    /// The margin by which approvals must outnumber the other checkers.
    pub checkers: u16,
    /// How far outside the quantiles an estimate may lie.
    #[serde(default = "Rules::unstated_slash_factor")]
    #[schema(default = 2.0)]
    pub slash_factor: Factor,
    /// Backers vouch only at or below this estimate.
    pub back_limit_us: u64,
    /// What a timeout stands for, and the furthest that any lane runs a block.
    pub check_limit_us: u64,
    /// Checkers stop here and object. An accepted block has been found no longer than this.
    pub overrun_us: u64,
    /// Where re-execution may stop in a dispute.
    pub depth_us: u64,
    /// Smaller estimates count as this.
    pub floor_us: u64,
    /// How long a dispute collects reports.
    pub window_us: u64,
    /// Percent of stake lost for too low an estimate.
    pub low_penalty_percent: u8,
    /// Percent of stake lost for too high an estimate.
    pub high_penalty_percent: u8,
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            validators: 900,
            shards: 40,
            backers: 3,
            checkers: 30,
            slash_factor: Factor(2000),
            back_limit_us: 1_000_000,
            check_limit_us: 12_000_000,
            overrun_us: 3_000_000,
            depth_us: 2_500_000,
            floor_us: 100_000,
            window_us: 35_000_000,
            low_penalty_percent: 100,
            high_penalty_percent: 10,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct RulesError(pub &'static str);

pub(crate) fn first_unmet(requirements: &[(bool, &'static str)]) -> Result<(), RulesError> {
    requirements.iter().find(|(met, _)| !met).map_or(Ok(()), |(_, why)| Err(RulesError(why)))
}

impl Rules {
    /// What a file that leaves out `slash_factor` means: the first releases' default, since a
    /// genesis must keep its id, and a case its verdict.
    pub const fn unstated_slash_factor() -> Factor {
        Factor(2000)
    }

    /// `ceil(2n/3)`: 600 of 900.
    pub fn quorum(&self) -> usize {
        Seats::full(self.validators).quorum()
    }

    /// `f = n − q`, the most that may lie or be missing: 300 of 900.
    pub fn faulty(&self) -> usize {
        Seats::full(self.validators).faulty()
    }

    /// How many seats may go to new operators at one height. A quorum stays, so one of those that
    /// finalized that height is honest and can give the newcomers the history.
    pub fn seats_given_at_once(&self) -> usize {
        self.faulty()
    }

    /// More than half: 451 of 900.
    pub fn majority(&self) -> usize {
        Seats::full(self.validators).majority()
    }

    /// B5. The sixteenth pays for the orders that lying leaders can try. Among very few it is two more
    /// than can lie, so that one quick processor accepts nothing with them.
    pub fn accepting_margin(&self) -> u16 {
        ((self.backers + self.checkers) * 17 / 16).max((self.faulty() as u16 + 2).min(7))
    }

    /// Where a checker stops.
    pub fn check_depth_us(&self) -> u64 {
        self.overrun_us.min(self.check_limit_us)
    }

    /// In this time the slowest machine hears of a block, makes a run that takes the median one `run_us`,
    /// and gets its answer logged.
    pub fn slowest_answer_us(run_us: u64) -> u64 {
        run_us * 9 / 4 + 2 * SLOW_HEIGHT_US
    }

    /// The least estimate that refutes any backer.
    pub fn refuting_us(&self) -> u64 {
        self.estimate_refuting(self.back_limit_us)
    }

    /// The least estimate beyond `slash_factor` times this one.
    pub fn estimate_refuting(&self, estimate_us: u64) -> u64 {
        estimate_us.saturating_mul(self.slash_factor.0.into()) / 1000 + 1
    }

    /// Whether the promises can hold under these rules, as a new network's and a motion's must
    /// (`journal/safe-rules.md`).
    pub fn validate(&self) -> Result<(), RulesError> {
        self.validate_v4()?;
        self.check_sampling_bound()
    }

    /// B5's margin is beyond the liars, or as wide as the bound in `docs/protocol.md` assumes.
    pub fn check_sampling_bound(&self) -> Result<(), RulesError> {
        let assumed = if self.validators > 1000 { 37 } else { 35 };
        first_unmet(&[(
            usize::from(self.accepting_margin()) >= (self.faulty() + 1).min(assumed),
            "backers + checkers must exceed a third of the validators or reach 33 (35 above 1,000 validators), or liars can fill a block's sample",
        )])
    }

    /// What the genesis files of protocols 4 and 5 require. They must stay valid, so this list never grows.
    pub(crate) fn validate_v4(&self) -> Result<(), RulesError> {
        first_unmet(&[(
            self.slash_factor >= LEAST_SLASH_FACTOR,
            "slash_factor must be at least 2, or the scatter of honest machines gets them slashed",
        )])?;
        self.validate_v3()?;
        first_unmet(&[
            (
                self.overrun_us <= self.check_limit_us,
                "overrun must not exceed check_limit, where every lane stops",
            ),
            (
                self.overrun_us >= self.estimate_refuting(self.floor_us),
                "overrun must exceed slash_factor × floor, or a false objection goes unslashed and rejects a good block",
            ),
            (
                usize::from(self.backers) + self.faulty() <= self.quorum(),
                "backers must not exceed 2 × quorum − validators, about a third, or the bench has no room for every liar",
            ),
        ])
    }

    /// What protocol 3's ledger and genesis files require. Its logs must replay, so this list never grows.
    pub fn validate_v3(&self) -> Result<(), RulesError> {
        self.validate_v1()?;
        // A slow machine takes twice the median's time, and each of the three steps is then logged.
        let slow_way_us =
            2 * (self.back_limit_us + self.check_depth_us() + self.depth_us) + 3_000_000;
        first_unmet(&[
            (
                self.back_limit_us + self.check_limit_us <= BLOCK_LIFE_US,
                "back_limit + check_limit must not exceed 50 s, or a verdict cannot come within 60 s",
            ),
            (
                slow_way_us <= BLOCK_LIFE_US,
                "back_limit + overrun + depth must not exceed 23.5 s, or slow machines cannot finish a dispute within 60 s",
            ),
            (
                self.window_us >= Self::slowest_answer_us(self.depth_us),
                "window must be at least 2.25 × depth + 4 s, or slow machines cannot report in time and any objection rejects a good block",
            ),
            (
                self.slash_factor >= LEAST_SLASH_FACTOR_V3,
                "slash_factor must be at least 1.6, or the scatter of honest machines gets them slashed",
            ),
            (
                self.check_depth_us() + 1 >= self.refuting_us(),
                "overrun must be at least slash_factor × back_limit, or a false objection goes unslashed and rejects a good block",
            ),
            (
                self.floor_us >= LEAST_FLOOR_US,
                "floor must be at least 10 ms, or the error in timing a short block gets honest machines slashed",
            ),
            (
                usize::from(self.backers) <= self.quorum(),
                "backers must not exceed two-thirds of the validators, or no block is backed while a third is down",
            ),
        ])
    }

    /// All that protocol 1 required. Its genesis files must stay valid, so this list never grows.
    pub fn validate_v1(&self) -> Result<(), RulesError> {
        let seats = u32::from(self.backers) + u32::from(self.checkers);
        first_unmet(&[
            (
                (MIN_VALIDATORS..=MAX_VALIDATORS).contains(&self.validators),
                "validators must be from 4 to 2000",
            ),
            ((1..=MAX_SHARDS).contains(&self.shards), "shards must be from 1 to 1024"),
            (self.backers >= 1 && self.checkers >= 1, "backers and checkers must be at least 1"),
            (seats <= self.validators.into(), "backers + checkers must not exceed validators"),
            (self.slash_factor.0 > 1000, "slash_factor must be above 1"),
            (self.floor_us >= 1, "floor must be above zero"),
            (self.floor_us <= self.back_limit_us, "floor must not exceed back_limit"),
            (
                self.depth_us >= self.refuting_us(),
                "depth must exceed slash_factor × back_limit, or it refutes no backer",
            ),
            (self.depth_us <= self.check_limit_us, "depth must not exceed check_limit"),
            (self.overrun_us > self.back_limit_us, "overrun must exceed back_limit"),
            (self.check_limit_us <= 3_600_000_000, "check_limit must not exceed an hour"),
            ((1..=50_000_000).contains(&self.window_us), "window must be above 0 and at most 50 s"),
            (
                self.low_penalty_percent <= 100 && self.high_penalty_percent <= 100,
                "penalties must not exceed 100 percent",
            ),
        ])
    }

    /// The fields in order, each as eight bytes: part of the network's id.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let fields: [u64; 13] = [
            self.validators.into(),
            self.shards.into(),
            self.backers.into(),
            self.checkers.into(),
            self.slash_factor.0.into(),
            self.back_limit_us,
            self.check_limit_us,
            self.overrun_us,
            self.depth_us,
            self.floor_us,
            self.window_us,
            self.low_penalty_percent.into(),
            self.high_penalty_percent.into(),
        ];
        fields.iter().flat_map(|field| field.to_be_bytes()).collect()
    }
}
