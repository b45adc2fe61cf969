//! Everything about the order of work that can be tuned.

use lattice_protocol::Rules;

/// `.0` ÷ `.1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fraction(pub u64, pub u64);

impl Fraction {
    /// Rounded down.
    pub fn of(self, whole: u64) -> u64 {
        whole * self.0 / self.1
    }

    pub(crate) fn of_window(self, rules: &Rules) -> u64 {
        self.of(rules.window_us)
    }

    pub(crate) fn of_validators(self, rules: &Rules) -> usize {
        self.of(rules.validators.into()) as usize
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settings {
    /// W1, of the depth: a run that is on course to end by here goes on. It is more than honest
    /// estimates differ by, so where some lanes stop, those that finish refute the backers too.
    pub reach: Fraction,
    /// K2, of `back_limit`: a backer goes on with a run that is on course to end by here, so that
    /// it can tell noise from an overlong block.
    pub backing_reach: Fraction,
    /// W1, of the least estimate that refutes any backer: the rules' `depth` is a ceiling up to
    /// here, and a demand beyond.
    pub usual_depth: Fraction,
    /// W1, of `back_limit`: however little the backers claim, a good block is run to its end, and
    /// an unfinished one bears its accuser out.
    pub least_depth: Fraction,
    /// W2, of the window: lanes hurry when this much is left.
    pub hurry_before_deadline: Fraction,
    /// W3: from this age of its block, a quick dispute no longer waits behind younger blocks' seats.
    pub routine_from_age_us: u64,
    /// W3: more disputes than this would keep queued blocks from ever starting, so they do wait.
    pub routine_disputes_max: usize,
    /// W4, of all validators: reports sought beyond a quorum, since forecasts are rough.
    pub calm_spare_reports: Fraction,
    /// The same while disputes wait for lanes, and each spare run delays all the later ones.
    pub storm_spare_reports: Fraction,
    /// W4, of the window: the age at which idle lanes join one of several disputes. Every node
    /// must verify each report, and in a storm that is the next bottleneck.
    pub idle_lanes_join_after: Fraction,
    /// W4: a quorum that has not decided a dispute in this time shows that any report may matter.
    pub book_everyone_after_us: u64,
    /// W4: how much of a median lane backing and checking take.
    pub routine_load: Fraction,
    /// W4: a booking that a lane could begin this soon stands. Later ones are made anew in each height.
    pub booking_firm_within_us: u64,
    /// W5, of its forecast: a lane has stalled when a report takes this long, and the grace.
    pub stall_after: Fraction,
    pub stall_grace_us: u64,
    /// W6, of the window: a long dispute gets a crew if that would finish with this much left.
    pub admission_margin: Fraction,
    /// W6 and W7: with no more disputes than this, one that is slow waits for lanes that are busy
    /// with seats. Shedding it would help no other.
    pub few_disputes_max: usize,
    /// W7, of the window: the age from which one of so few is urgent with half a quorum.
    pub starved_after: Fraction,
    /// W7, of the window: the age from which a dispute's last reports are urgent.
    pub urgent_after: Fraction,
    /// W7, of all validators: how many reports are a dispute's last.
    pub urgent_reports: Fraction,
    /// W8: how long past their run checkers get before their silence counts.
    pub head_start_grace_us: u64,
    /// W8: a block gets a head start while less than this of its first checkers have reported. A
    /// third of the seats can neither hide that by covering for it, nor fake it by staying silent.
    pub head_start_below: Fraction,
    /// W8, of its first checkers: if none has reported, it is enough that more than these are late.
    pub head_start_late: Fraction,
    /// W8: with more blocks than this silent or disputed, the log is at fault or no lane is idle.
    pub head_start_blocks_max: usize,
    /// W9, of `back_limit`: a checker that has been silent for this long is no longer counted on.
    pub seat_late_after: Fraction,
    /// W9, of `back_limit`: unless it is less than this past its forecast.
    pub forecast_grace: Fraction,
    /// W9, of `checkers`: a seat can wait if those before it would exceed the margin by this.
    pub surplus_margin: Fraction,

    /// The least time between proposals. A block waits for three or four of them, but most of a
    /// validator's work is by the height.
    pub calm_pace_us: u64,
    /// The calm pace is at least this for each validator, since a larger network's heights cost more.
    pub pace_us_per_validator: u64,
    /// The pace while blocks queue behind suspects whom the ledger skips only after so many heights.
    pub notice_pace_us: u64,
    /// Of the checkers' seats: this many must be theirs.
    pub notice_seats: Fraction,
    /// The pace for a height that opens or decides a dispute.
    pub hasty_pace_us: u64,
    /// With more disputes open, they wait for lanes, and validators are busy checking reports.
    pub calm_disputes_max: usize,
    /// The pace of every height then.
    pub storm_pace_us: u64,
    /// Batches shrink when a height takes longer. It is well inside the timeout for a notarization.
    pub slowest_height_us: u64,
    /// They shrink no further: two seconds of routine entries on 40 shards.
    pub least_entry_limit: usize,
    /// Entries that no outcome needs fill a batch only up to this size. Every validator checks
    /// every entry, and they are a third of a dispute's reports.
    pub calm_batch_entries: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            reach: Fraction(3, 2),
            backing_reach: Fraction(7, 5),
            usual_depth: Fraction(5, 4),
            least_depth: Fraction(8, 5),
            hurry_before_deadline: Fraction(1, 3),
            routine_from_age_us: 20_000_000,
            routine_disputes_max: 8,
            calm_spare_reports: Fraction(1, 45),
            storm_spare_reports: Fraction(1, 100),
            idle_lanes_join_after: Fraction(1, 7),
            book_everyone_after_us: 3_000_000,
            routine_load: Fraction(1, 8),
            booking_firm_within_us: 500_000,
            stall_after: Fraction(5, 4),
            stall_grace_us: 1_200_000,
            admission_margin: Fraction(2, 7),
            few_disputes_max: 8,
            starved_after: Fraction(3, 7),
            urgent_after: Fraction(1, 7),
            urgent_reports: Fraction(1, 12),
            head_start_grace_us: 250_000,
            head_start_below: Fraction(2, 5),
            head_start_late: Fraction(1, 5),
            head_start_blocks_max: 8,
            seat_late_after: Fraction(5, 2),
            forecast_grace: Fraction(2, 1),
            surplus_margin: Fraction(1, 5),
            calm_pace_us: 450_000,
            pace_us_per_validator: 667,
            notice_pace_us: 250_000,
            notice_seats: Fraction(1, 20),
            hasty_pace_us: 150_000,
            calm_disputes_max: 3,
            storm_pace_us: 650_000,
            slowest_height_us: 1_500_000,
            least_entry_limit: 1200,
            calm_batch_entries: 500,
        }
    }
}
