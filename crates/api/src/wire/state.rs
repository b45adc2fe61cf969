//! Views of the final ledger.

use super::Holder;
use lattice_ledger::{AlarmRecord, Ledger, Offence, OffenceKind, PATIENCE_US, Vote};
use lattice_protocol::{
    Digest, ExecutorVersion, Finding, LaneCount, Role, Side, ValidatorId, Verdict, Work,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorEntry {
    pub validator: ValidatorId,
    /// The seat has no operator. Its stake, slashes and work are those of the last one, if it had one.
    #[serde(default)]
    pub vacant: bool,
    #[serde(with = "lattice_protocol::exact")]
    #[schema(value_type = lattice_protocol::exact::Exact)]
    pub stake: u64,
    /// How many verdicts have slashed it.
    pub slashes: u32,
    /// How many blocks it says that it executes at once.
    #[serde(default)]
    #[schema(value_type = u8, minimum = 1, maximum = 64)]
    pub lanes: LaneCount,
    /// The version of the chain's executor that it says it runs. Empty if it has named none.
    #[serde(default)]
    #[schema(value_type = String)]
    pub executor: ExecutorVersion,
    /// The machine's slowness against the reference machine, in millionths. Null until it is known.
    pub ratio_ppm: Option<u32>,
    /// May neither back a block nor open a dispute, for being slashed or contradicted.
    pub benched: bool,
    /// The log time at which it leaves the bench. Null if it is not on it, or has no stake left.
    #[serde(default, with = "lattice_protocol::exact")]
    #[schema(value_type = Option<lattice_protocol::exact::Exact>)]
    pub benched_until_us: Option<u64>,
    /// It has never said hello, or has gone unheard and leaders name it to be skipped.
    pub absent: bool,
    /// The log holds a report of its whose ratio was out of range.
    pub refused_ratio: bool,
    /// The log holds two different reports of its on one block.
    pub double_report: bool,
    /// Its reports look as if it scales its time and ratio together. This has no effect on it.
    pub suspected_co_scaler: bool,
    /// What its operator has done. `/v1/work` proves it.
    #[serde(default)]
    pub work: Work,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorDetail {
    #[serde(flatten)]
    pub entry: ValidatorEntry,
    /// The signed reports behind its flags: the latest of each kind.
    pub offences: Vec<Offence>,
    /// Its latest slashes, newest first. While the node is still looking for old ones, some are missing.
    #[serde(default)]
    pub penalties: Vec<PenaltyEntry>,
    /// `host:port` of its UDP socket. Empty if the seat is vacant.
    #[serde(default)]
    pub address: String,
    /// The keys that have held the seat, oldest first.
    #[serde(default)]
    pub holders: Vec<Holder>,
    /// What the seat's next motion must have.
    #[serde(default)]
    pub next_serial: u32,
    /// The seat's latest motions that have come into force: by serial, the last height before that.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub enacted: BTreeMap<u32, u64>,
    /// `enacted` lacks none with this serial or a later one. Nodes before 0.6.0 leave it out.
    pub enacted_from: Option<u32>,
    /// What the next change of its stake must have.
    #[serde(default)]
    pub stake_revision: u32,
    /// How many changes of stake have passed for its present operator.
    #[serde(default)]
    pub stake_changes: u32,
    /// The final height of this view. Nodes before 0.4.0 leave it out.
    pub height: Option<u64>,
}

/// What one verdict took from a validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PenaltyEntry {
    pub sequence: u64,
    pub shard: u16,
    pub slot: u32,
    /// This and `lost` are null for a verdict of protocol 1.
    #[schema(inline)]
    pub side: Option<Side>,
    #[serde(default, with = "lattice_protocol::exact")]
    #[schema(value_type = Option<lattice_protocol::exact::Exact>)]
    pub lost: Option<u64>,
}

impl PenaltyEntry {
    pub fn new(verdict: &Verdict, validator: ValidatorId) -> Self {
        let Verdict { sequence, shard, slot, .. } = *verdict;
        let penalty = verdict.penalties.iter().flatten().find(|each| each.validator == validator);
        let (side, lost) = penalty.map(|penalty| (penalty.side, penalty.lost)).unzip();
        Self { sequence, shard, slot, side, lost }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorList {
    pub height: u64,
    pub validators: Vec<ValidatorEntry>,
}

/// Recent alarms, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AlarmList {
    pub alarms: Vec<AlarmRecord>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    Backing,
    Checking,
    Disputed,
}

/// A block that is in the log and has no verdict yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenBlock {
    pub shard: u16,
    pub slot: u32,
    #[schema(value_type = String)]
    pub digest: Digest,
    pub phase: Phase,
    pub logged_us: u64,
    pub disputed_us: Option<u64>,
    /// The log time at which its dispute's window ends.
    pub deadline_us: Option<u64>,
    /// Reports counted so far.
    pub report_count: usize,
    /// Votes so far, passes included. It is 0 once an undisputed block only waits for its parent.
    #[serde(default)]
    pub vote_count: usize,
    /// Those who say that they wait for its data. That is no vote.
    #[serde(default)]
    pub lacking_count: usize,
    /// `data` if it can get no further without them, `parent` if it only waits for its parent's verdict, and otherwise absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub waits_for: Option<super::WaitsFor>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenBlockList {
    /// The log time of this view.
    pub time_us: u64,
    pub blocks: Vec<OpenBlock>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CountedReport {
    /// The height that logged it.
    pub height: u64,
    pub shard: u16,
    pub slot: u32,
    pub validator: ValidatorId,
    pub role: Role,
    pub finding: Finding,
    #[serde(with = "lattice_protocol::exact")]
    #[schema(value_type = lattice_protocol::exact::Exact)]
    pub estimate_us: u64,
    pub ratio_ppm: u32,
    /// It could count only inside the block's band.
    #[serde(default)]
    pub guarded: bool,
}

/// A vote with a time. It stakes nothing, unless it came in a plain report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CountedReading {
    /// The height that logged it.
    pub height: u64,
    pub shard: u16,
    pub slot: u32,
    pub validator: ValidatorId,
    pub finding: Finding,
    #[serde(with = "lattice_protocol::exact")]
    #[schema(value_type = lattice_protocol::exact::Exact)]
    pub estimate_us: u64,
    pub ratio_ppm: u32,
}

/// Recently counted reports and readings, in log order and in whole heights.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReportPage {
    pub reports: Vec<CountedReport>,
    #[serde(default)]
    pub readings: Vec<CountedReading>,
    /// The `after` of the next page.
    #[serde(with = "lattice_protocol::exact")]
    #[schema(value_type = lattice_protocol::exact::Exact)]
    pub next: u64,
    /// False if the node has forgotten, or never saw, some heights after the one asked for.
    pub complete: bool,
}

impl ValidatorEntry {
    /// Indexed by seat, so with the vacant ones.
    pub fn all(ledger: &Ledger) -> Vec<Self> {
        let entry = |(validator, state): (ValidatorId, &lattice_ledger::Validator)| Self {
            validator,
            vacant: !ledger.seats().contains(validator),
            stake: state.stake,
            slashes: state.slashes,
            lanes: state.lanes.count,
            executor: ledger.executor(validator),
            ratio_ppm: ledger.ratio_ppm(validator),
            benched: state.benched.is_some(),
            benched_until_us: state.benched_until_us(),
            // One that is only idle says hello once it is absent, and that takes a few heights.
            absent: ledger.seats().contains(validator)
                && ledger.is_absent(validator)
                && state.heard_us.is_none_or(|at_us| ledger.now_us() >= at_us + 2 * PATIENCE_US),
            refused_ratio: false,
            double_report: false,
            suspected_co_scaler: ledger.is_suspected_co_scaler(validator),
            work: ledger.work(validator),
        };
        let mut entries: Vec<_> = (0..).zip(ledger.validators()).map(entry).collect();
        for offence in ledger.offences() {
            let entry = &mut entries[usize::from(offence.report.message.validator)];
            match offence.kind {
                OffenceKind::RefusedRatio => entry.refused_ratio = true,
                OffenceKind::DoubleReport => entry.double_report = true,
            }
        }
        entries
    }

    /// A newcomer's ledger lacks its own seat until it has caught up.
    pub fn among(all: &[Self], validator: ValidatorId) -> Self {
        let unused = || Self { validator, vacant: true, ..Self::default() };
        all.get(usize::from(validator)).cloned().unwrap_or_else(unused)
    }

    /// The names of whatever sets it apart.
    pub fn flags(&self) -> impl Iterator<Item = &'static str> + use<> {
        self.flag_states().into_iter().filter_map(|(name, is_set)| is_set.then_some(name))
    }

    pub(crate) fn flag_states(&self) -> [(&'static str, bool); 9] {
        let [idle, often_outvoted, often_refuted] = self.work.flag_states();
        [
            ("slashed", self.slashes > 0),
            ("benched", self.benched),
            ("absent", self.absent),
            ("refused-ratio", self.refused_ratio),
            ("double-report", self.double_report),
            ("suspected-co-scaler", self.suspected_co_scaler),
            idle,
            often_outvoted,
            often_refuted,
        ]
    }
}

impl From<&lattice_ledger::OpenBlock> for OpenBlock {
    fn from(open: &lattice_ledger::OpenBlock) -> Self {
        Self {
            shard: open.reference.shard,
            slot: open.reference.slot,
            digest: open.reference.digest,
            phase: match open.phase {
                lattice_ledger::Phase::Backing => Phase::Backing,
                lattice_ledger::Phase::Checking => Phase::Checking,
                lattice_ledger::Phase::Disputed(_) => Phase::Disputed,
            },
            logged_us: open.logged_us,
            disputed_us: open.dispute().map(|dispute| dispute.opened_us),
            deadline_us: open.dispute().map(|dispute| dispute.deadline_us),
            report_count: open.evidence.len(),
            vote_count: open.count_votes(Vote::is_cast),
            lacking_count: open.count_lacking() - open.count_stuck(),
            waits_for: super::WaitsFor::of(open),
        }
    }
}

impl super::WaitsFor {
    pub(crate) fn of(open: &lattice_ledger::OpenBlock) -> Option<Self> {
        let lacks_data = open.waits_for_data() && !open.is_stuck();
        lacks_data.then_some(Self::Data).or(open.awaits_parent().then_some(Self::Parent))
    }
}

impl From<&lattice_ledger::WaitingBlock> for OpenBlock {
    fn from(waiting: &lattice_ledger::WaitingBlock) -> Self {
        Self {
            shard: waiting.reference.shard,
            slot: waiting.reference.slot,
            digest: waiting.reference.digest,
            phase: Phase::Checking,
            logged_us: waiting.logged_us,
            disputed_us: None,
            deadline_us: None,
            report_count: waiting.reports.len(),
            vote_count: 0,
            lacking_count: 0,
            waits_for: Some(super::WaitsFor::Parent),
        }
    }
}

impl OpenBlock {
    /// Of the shards that `is_wanted`, by shard and slot.
    pub fn all(ledger: &lattice_ledger::Ledger, is_wanted: impl Fn(u16) -> bool) -> Vec<Self> {
        let open = ledger.open_blocks().chain(ledger.waiting_disputes());
        let open = open.filter(|it| is_wanted(it.block.shard)).map(Self::from);
        let waiting = ledger.waiting_blocks().filter(|it| is_wanted(it.block.shard));
        let mut all = Vec::from_iter(open.chain(waiting.map(Self::from)));
        all.sort_by_key(|it| (it.shard, it.slot));
        all
    }
}
