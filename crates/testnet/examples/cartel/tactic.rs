//! The cartel's choices.

use clap::ValueEnum;

/// What they do with their seats on good blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Seats {
    /// Claim `--percent` of the true length.
    Claim,
    Silent,
    /// Say that they cannot run the block.
    Unable,
    /// Refuse to vouch, and once the block is backed say that they cannot run it.
    Refuse,
    /// Approve just within `overrun`, which is a vote against the block.
    Grudge,
    /// Call it invalid, always in a reading.
    Oppose,
}

/// How they try to get out of a dispute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Escape {
    /// They say nothing.
    Silence,
    /// Those in the sample approve.
    Fellows,
    /// Those in the sample object too, once it is clear that too few will report to bench them.
    LateFellows,
    /// All say that they cannot run it. On their own blocks they wait until a majority has reported.
    Unable,
    /// Those in the sample approve, and only one of its honest members gets the data.
    LoneOpener,
    /// All stake plain reports just past one edge of the band, to slash the honest at the other.
    Pull,
    /// All put the guard's mark on a lie outside the band, and on the least helpful report inside it.
    Guarded,
}

/// What all of them read, at no stake and unasked, on every block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Readings {
    /// `--percent` of the true length, which drags a short band. On their own blocks, a vouch.
    Skewed,
    /// An honest estimate that is over 1.5 times off, so that its author has company.
    Echo,
    /// Further out than the wildest honest reading, by the slashing factor.
    Lure,
    /// Against every good block and for every bad one. With `--censor` that aims at a tie.
    Contrary,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Tactic {
    #[arg(long, default_value = "claim")]
    pub seats: Seats,
    #[arg(long, default_value_t = 100)]
    pub percent: u64,
    /// They answer for their seats with plain reports, and not with readings.
    #[arg(long)]
    pub staked: bool,
    /// They answer when the planner's forecast is this far past, instead of at once.
    #[arg(long)]
    pub overdue_ms: Option<u64>,
    /// They answer on every good block, asked or not.
    #[arg(long)]
    pub unasked: bool,
    /// They claim machines that are this many times slower than the median.
    #[arg(long)]
    pub slowness: Option<f64>,
    /// So many at a time object to good blocks, in plain reports.
    #[arg(long, default_value_t = 0)]
    pub objectors: usize,
    /// One more objects to every good block at every height, benched or not.
    #[arg(long)]
    pub relentless: bool,
    /// They object only to blocks of this age.
    #[arg(long, default_value_t = 0)]
    pub from_age_s: u64,
    /// They object only where an honest reading is so many times off.
    #[arg(long)]
    pub ambush: Option<f64>,
    #[arg(long, default_value = "fellows")]
    pub escape: Escape,
    #[arg(long)]
    pub readings: Option<Readings>,
    /// They replay the guarded reports that honest lanes would sign if a leader showed them other
    /// bands, in batches that then lost.
    #[arg(long)]
    pub replay: bool,
}
