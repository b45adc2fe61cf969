//! Motions, the handovers that they lead to, and both in words.

use super::{Hint, Outcome};
use lattice_ledger::Ledger;
use lattice_protocol::{
    Change, Digest, Election, Handover, HexBytes, Motion, Payroll, Release, Rules, StakeChange,
    Tenure, ValidatorId,
};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use utoipa::ToSchema;

/// A motion that is in the log, and not in force yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MotionEntry {
    #[schema(value_type = String)]
    pub id: Digest,
    pub motion: Motion,
    #[serde(flatten)]
    pub stage: Stage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "stage", rename_all = "kebab-case")]
pub enum Stage {
    Open {
        /// With its author's.
        approvals: Vec<ValidatorId>,
        expires_us: u64,
        /// Once it has its approvals, the seats whose new operators have yet to answer.
        #[serde(default)]
        awaited: Vec<ValidatorId>,
        /// They are not asked until enough of these other seats hold the whole history.
        #[serde(default)]
        novices: Vec<ValidatorId>,
        /// If it vacates seats or is an election, and lacks no approval or arrival: the first height after which it can
        /// be in force. It passes only then, or at a later multiple of 64.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        vacates_after: Option<u64>,
        /// What would keep it from that as things stand, in words.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        obstacle: Option<String>,
        /// The seats whose keys it would replace, and whose holders have rotated them since it was made.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        rotated: Vec<ValidatorId>,
        /// It is an approved election, or its author has lost the seat. No one can withdraw or replace it.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        orphaned: bool,
    },
    Passed {
        /// The last height before it is in force.
        height: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MotionPage {
    /// The final height and the log time of this view.
    pub height: u64,
    pub time_us: u64,
    /// So many handovers hold every motion that has left this list by coming into force.
    #[serde(default)]
    pub era: u64,
    /// Those that have passed, soonest first, and then the open ones by author.
    pub motions: Vec<MotionEntry>,
    /// The rules once all that has passed is in force. A new set of rules starts from these.
    pub coming_rules: Rules,
    /// Likewise, those for blocks' data and code.
    #[serde(default)]
    pub coming_data_rules: lattice_protocol::DataRules,
    /// The seats whose new holders have yet to say that they hold the whole history.
    #[serde(default)]
    pub novices: Vec<ValidatorId>,
    /// The shards that take no more blocks.
    #[serde(default)]
    pub retired_shards: Vec<u16>,
    /// The seats that have no operator, up to the highest that has ever had one.
    #[serde(default)]
    pub vacant_seats: Vec<ValidatorId>,
    /// The `from` of the next page.
    pub next: usize,
    pub total: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HandoverPage {
    pub handovers: Vec<Handover>,
    /// The `from` of the next page.
    pub next: usize,
    /// How many this node knows, which is the number of its era.
    pub total: usize,
}

/// The answer to a motion or an approval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PetitionReceipt {
    /// Never `late`.
    pub status: Outcome,
    /// The motion's id.
    #[schema(value_type = String)]
    pub motion: Digest,
    /// Only from a follower, which can prove no such outcome, and so always says `pending`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub hint: Option<Hint>,
}

/// One key's time in a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holder {
    #[schema(value_type = String)]
    pub signing_key: HexBytes<32>,
    /// 0 for a key in the genesis file.
    pub first_height: u64,
    /// Null if it is not known to have been replaced.
    pub last_height: Option<u64>,
    /// False if the operator before it only changed its keys, and kept its stake.
    pub new_operator: bool,
}

impl From<Tenure<'_>> for Holder {
    fn from(tenure: Tenure<'_>) -> Self {
        Self {
            signing_key: tenure.identity.signing_key,
            first_height: tenure.after.map_or(0, |header| header.height + 1),
            last_height: tenure.until.map(|header| header.height),
            new_operator: tenure.is_new_operator,
        }
    }
}

impl Holder {
    /// Such as "from height 129 to 640".
    pub fn period(&self) -> String {
        match (self.first_height, self.last_height) {
            (0, None) => "from the genesis".into(),
            (0, Some(last)) => format!("from the genesis to height {last}"),
            (first, None) => format!("from height {first}"),
            (first, Some(last)) => format!("from height {first} to {last}"),
        }
    }
}

impl MotionEntry {
    /// In the order of [`MotionPage::motions`].
    pub fn all(ledger: &Ledger) -> impl Iterator<Item = Self> {
        let passed = ledger.scheduled().iter().map(|passed| Self {
            id: passed.id,
            motion: Motion { changes: passed.motion.signed_changes().to_vec(), ..*passed.motion },
            stage: Stage::Passed { height: passed.height },
        });
        passed.chain(ledger.open_motions().map(|open| Self {
            id: open.id,
            motion: Motion::clone(&open.motion),
            stage: Stage::Open {
                approvals: open.approvals.iter().collect(),
                expires_us: open.expires_us,
                awaited: open.awaited().map(|(it, _)| it.validator).collect(),
                novices: ledger.novices_awaited_by(open),
                vacates_after: open.earliest_vacating(),
                obstacle: ledger.obstacle(open).map(|obstacle| obstacle.to_string()),
                rotated: open.rotated.iter().collect(),
                orphaned: open.is_orphan,
            },
        }))
    }

    pub fn count(ledger: &Ledger) -> usize {
        ledger.scheduled().len() + ledger.open_motions().count()
    }

    /// The rules that its own would replace: the latest that have passed before it, or else the
    /// `present` ones. `all` is in the order of [`MotionPage::motions`].
    pub fn rules_before(&self, all: &[Self], present: &Rules) -> Rules {
        let earlier = all.iter().take_while(|it| it.has_passed() && it.id != self.id);
        present.after(earlier.flat_map(|it| &it.motion.changes))
    }

    /// Whether it needs no more approvals.
    pub fn is_approved(&self) -> bool {
        !matches!(&self.stage, Stage::Open { awaited, vacates_after: None, .. } if awaited.is_empty())
    }

    /// Whether it is open, and this seat's present operator made it.
    pub fn is_open_by(&self, seat: ValidatorId) -> bool {
        self.motion.validator == seat && matches!(self.stage, Stage::Open { orphaned: false, .. })
    }

    pub fn has_passed(&self) -> bool {
        matches!(self.stage, Stage::Passed { .. })
    }
}

impl Stage {
    /// As of log time `now_us`.
    pub fn describe(&self, quorum: usize, now_us: u64) -> String {
        match self {
            Self::Passed { height } => format!("passed, and in force after height {height}"),
            Self::Open { novices, .. } if !novices.is_empty() => format!(
                "approved; it waits until the new holders of seats {novices:?} have fetched the whole history, or are replaced"
            ),
            Self::Open { awaited, .. } if !awaited.is_empty() => format!(
                "approved; it waits until `lattice node --join` answers at the new address of seats {awaited:?}"
            ),
            Self::Open { obstacle: Some(obstacle), .. } => {
                format!("approved; it waits because {obstacle}")
            }
            Self::Open { vacates_after: Some(height), .. } => {
                format!("approved, and in force after height {height} at the earliest")
            }
            Self::Open { approvals, expires_us, rotated, .. } => {
                let hours = expires_us.saturating_sub(now_us).div_ceil(3_600_000_000);
                let left = match hours {
                    ..=48 => format!("{hours} h"),
                    _ => format!("{} days", hours.div_ceil(24)),
                };
                let caution = match &rotated[..] {
                    [] => String::new(),
                    seats => format!(
                        "; seats {seats:?} have changed their keys since it was made, and it would replace the new ones"
                    ),
                };
                format!("{} of {quorum} approvals, open for {left}{caution}", approvals.len())
            }
        }
    }
}

/// Each rule by the name and in the form that people write it.
pub fn rule_values(rules: &Rules) -> [(&'static str, String); 13] {
    let time = |micros| format!("{:?}", Duration::from_micros(micros));
    [
        ("validators", rules.validators.to_string()),
        ("shards", rules.shards.to_string()),
        ("backers", rules.backers.to_string()),
        ("checkers", rules.checkers.to_string()),
        ("slash_factor", f64::from(rules.slash_factor).to_string()),
        ("back_limit", time(rules.back_limit_us)),
        ("check_limit", time(rules.check_limit_us)),
        ("overrun", time(rules.overrun_us)),
        ("depth", time(rules.depth_us)),
        ("floor", time(rules.floor_us)),
        ("window", time(rules.window_us)),
        ("low_penalty_percent", rules.low_penalty_percent.to_string()),
        ("high_penalty_percent", rules.high_penalty_percent.to_string()),
    ]
}

/// `before` are the rules that it would change.
pub fn describe_change(change: &Change, before: &Rules) -> String {
    match change {
        Change::Keys { validator, identity } => {
            format!(
                "validator {validator} gets the key {}, and keeps its stake",
                identity.signing_key
            )
        }
        Change::Address { validator, address } => {
            format!("validator {validator} moves to {address}")
        }
        Change::Seat { validator, identity, address } => format!(
            "seat {validator} goes to a new operator with a fresh stake: key {} at {address}",
            identity.signing_key
        ),
        Change::AddSeat { validator, identity, address } => format!(
            "seat {validator} is added, for a new operator with a fresh stake: key {} at {address}",
            identity.signing_key
        ),
        Change::VacateSeat { validator } => format!("seat {validator} is vacated"),
        Change::Producer { shard, key } => format!("shard {shard}'s producer gets the key {key}"),
        Change::AddShard { shard, key } => {
            format!("shard {shard} opens, for the producer with the key {key}")
        }
        Change::RetireShard { shard } => format!("shard {shard} is retired, and its verdicts stay"),
        Change::Extension(_) if let Some(time_us) = change.expiry() => {
            format!("the motion must pass by second {} of log time", time_us / 1_000_000)
        }
        Change::Extension(_) if let Some(it) = Election::named_by(std::slice::from_ref(change)) => {
            format!("the seats go to an elected set, by the changes with the digest {}", it.slate)
        }
        Change::Extension(_) if let Some(it) = change.new_head() => match it.head {
            Some(head) => format!("shard {}'s head becomes {head}", it.shard),
            None => format!("shard {} loses its head, and takes blocks without parents", it.shard),
        },
        Change::Extension(_) if let Some(it) = change.new_data_rules() => format!(
            "a block's data or code may have {} bytes, is kept for {} s, and a shard's quota is {} bytes a second",
            it.longest_bytes, it.kept_s, it.bytes_per_s
        ),
        Change::Extension(_) if *change == Payroll.into() => {
            "these changes of stake are the roster's next payments".into()
        }
        Change::Extension(_) => match change.stake() {
            Some(StakeChange { validator, revision, amount }) => {
                let (way, amount) =
                    (if amount < 0 { "falls" } else { "rises" }, amount.unsigned_abs());
                format!("validator {validator}'s stake {way} by {amount} (revision {revision})")
            }
            None => match Release::named_by(std::slice::from_ref(change)) {
                Some(Release { protocol, messages }) => format!(
                    "the network switches to the release with protocol {protocol} and messages version {messages}"
                ),
                None => "a change that only a later protocol knows".into(),
            },
        },
        Change::Rules(_) => {
            let pairs = rule_values(before).into_iter().zip(rule_values(&before.after([change])));
            let differences: Vec<_> = pairs
                .filter(|(old, new)| old != new)
                .map(|((name, old), (_, new))| format!("{name} goes from {old} to {new}"))
                .collect();
            if differences.is_empty() {
                "the rules stay as they are".into()
            } else {
                differences.join("; ")
            }
        }
    }
}
