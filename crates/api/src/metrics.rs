//! Prometheus metrics. `docs/monitoring.md` lists them.

mod scrape;

pub use scrape::{Reading, Scrape};

use crate::wire::{Status, ValidatorEntry, word};
use lattice_execution::Fault;
use lattice_ledger::{AlarmKind, Effects};
use lattice_node::{Handle, Wait};
use lattice_protocol::{Decision, PROTOCOL_VERSION, ValidatorId};
use prometheus::{
    Histogram, HistogramOpts, IntCounter, IntCounterVec, Opts, Registry, core::Collector,
};

const WAIT_BUCKETS_S: [f64; 12] = [1., 2., 3., 4., 6., 8., 12., 16., 20., 30., 45., 60.];
const EXECUTION_BUCKETS_S: [f64; 8] = [0.1, 0.25, 0.5, 1., 2.5, 5., 12., 30.];

/// What is counted as heights become final. The rest is read when it is asked for.
pub(crate) struct Totals {
    registry: Registry,
    disputes: IntCounter,
    lapses: IntCounter,
    verdicts: IntCounterVec,
    slashes: IntCounter,
    alarms: IntCounterVec,
    dispute_wait: Histogram,
    block_wait: Histogram,
    execution: Histogram,
}

fn register<M: Collector + Clone + 'static>(to: &Registry, metric: prometheus::Result<M>) -> M {
    let metric = metric.expect("names are valid");
    to.register(Box::new(metric.clone())).expect("names are distinct");
    metric
}

fn whole(value: u64) -> Option<f64> {
    Some(value as f64)
}

fn seconds(us: u64) -> f64 {
    us as f64 / 1e6
}

impl Default for Totals {
    fn default() -> Self {
        let registry = Registry::new();
        let counter = |name, help| register(&registry, IntCounter::new(name, help));
        let family = |name, help, labels| {
            register(&registry, IntCounterVec::new(Opts::new(name, help), labels))
        };
        let histogram = |name, help, buckets: &[f64]| {
            let options = HistogramOpts::new(name, help).buckets(buckets.to_vec());
            register(&registry, Histogram::with_opts(options))
        };
        let totals = Self {
            disputes: counter("lattice_disputes_opened_total", "Disputes opened."),
            verdicts: family("lattice_verdicts_total", "Verdicts.", &["decision", "disputed"][..]),
            slashes: counter("lattice_slashes_total", "Validators slashed, once a verdict."),
            lapses: counter(
                "lattice_lapses_total",
                "Blocks that lapsed without a verdict, since their data or their answers did not come.",
            ),
            alarms: family("lattice_alarms_total", "Alarms raised.", &["kind"]),
            dispute_wait: histogram(
                "lattice_dispute_duration_seconds",
                "Log time from a dispute's opening to its verdict.",
                &WAIT_BUCKETS_S,
            ),
            block_wait: histogram(
                "lattice_block_duration_seconds",
                "Log time from a block's logging to its verdict.",
                &WAIT_BUCKETS_S,
            ),
            execution: histogram(
                "lattice_execution_duration_seconds",
                "Run times in this validator's counted readings.",
                &EXECUTION_BUCKETS_S,
            ),
            registry,
        };
        // `increase` misses the first count of a series that did not start at zero.
        for decision in [Decision::Accept, Decision::Reject] {
            totals.verdicts_that(decision, true);
            totals.verdicts_that(decision, false);
        }
        for kind in [
            AlarmKind::NoQuorum,
            AlarmKind::Inconclusive,
            AlarmKind::ReferenceAdrift,
            AlarmKind::BenchFull,
            AlarmKind::Overloaded,
            AlarmKind::Unchecked,
            AlarmKind::BadProducer,
        ] {
            totals.alarms.with_label_values(&[word(&kind)]);
        }
        totals
    }
}

impl Totals {
    pub fn record(&self, me: ValidatorId, effects: &Effects) {
        self.disputes.inc_by(effects.opened.len() as u64);
        self.lapses.inc_by(effects.lapsed.len() as u64);
        for verdict in &effects.verdicts {
            self.verdicts_that(verdict.decision, verdict.disputed).inc();
            self.slashes.inc_by(verdict.slashed.len() as u64);
            self.block_wait.observe(seconds(verdict.closed_us - verdict.logged_us));
            if let Some(opened_us) = verdict.disputed_us {
                self.dispute_wait.observe(seconds(verdict.closed_us - opened_us));
            }
        }
        for alarm in &effects.alarms {
            self.alarms.with_label_values(&[word(&alarm.kind)]).inc();
        }
        for read in effects.read.iter().filter(|read| read.validator == me) {
            self.execution.observe(seconds(read.reading.time_us));
        }
    }

    fn verdicts_that(&self, decision: Decision, disputed: bool) -> IntCounter {
        self.verdicts.with_label_values(&[word(&decision), disputed.to_string()])
    }
}

/// Those that mean the same on a follower.
#[rustfmt::skip]
pub fn common_readings(status: &Status) -> [Reading; 10] {
    let Status { disk, node, process, .. } = status;
    [
        ("lattice_era", "Handovers of seats, keys, shards, stakes or rules since the genesis.", whole(status.era)),
        ("lattice_forked", "1 if the node holds certificates of a rival history.", whole(status.fork.is_some().into())),
        ("lattice_damaged", "1 while damage in the data folder awaits repair.", whole(status.damage.is_some().into())),
        ("lattice_damage_found_total", "Times that damage was found in the data folder.", whole(node.damage_found)),
        ("lattice_disk_free_bytes", "Free space for the data folder, or on another of the node's disks if only that is short.", disk.and_then(|it| whole(it.free_bytes))),
        ("lattice_disk_reserve_bytes", "The free space below which the node warns.", disk.and_then(|it| whole(it.reserve_bytes))),
        ("lattice_disk_free_inodes", "How many more files that disk can hold.", disk.and_then(|it| whole(it.inodes?.free))),
        ("lattice_disk_reserve_inodes", "The free inodes below which the node warns.", disk.and_then(|it| whole(it.inodes?.reserve))),
        ("lattice_log_lines_dropped_total", "Lines that standard error did not take.", whole(process.log_lines_dropped)),
        ("lattice_peak_resident_bytes", "The most memory that the process has held.", whole(process.peak_rss_bytes)),
    ]
}

#[rustfmt::skip]
fn readings(status: &Status, own: &ValidatorEntry, data_bytes: Option<u64>) -> Vec<Reading> {
    let Status { rules, node, lane, process, .. } = status;
    // Until the node has caught up, its ledger is an old one, or the genesis.
    let own = status.ready.then_some(own);
    vec![
        ("lattice_ready", "1 unless the node is catching up.", whole(status.ready.into())),
        ("lattice_height", "The last final height.", whole(status.height)),
        ("lattice_finality_lag_seconds", "Time since a height became final here, or since the start.", Some(status.final_age_ms.unwrap_or(process.uptime_ms) as f64 / 1e3)),
        ("lattice_voting", "1 while the node votes.", whole(status.is_voting().into())),
        ("lattice_waiting_for_quorum", "1 while too few validators have answered since the start.", whole(matches!(status.wait, Some(Wait::Quorum { .. })).into())),
        ("lattice_waiting_for_history", "1 while no peer gives the history that a quorum certified, too few are intact, or the genesis file is out of date.", whole(matches!(status.wait, Some(Wait::History { .. } | Wait::Intact { .. } | Wait::Genesis)).into())),
        ("lattice_view", "The current consensus view.", whole(node.view)),
        ("lattice_terms_abandoned_total", "Terms that ended for a dead or slow leader.", whole(node.terms_abandoned)),
        ("lattice_syncs_total", "Syncs of the journal.", whole(node.syncs)),
        ("lattice_sync_seconds_total", "Time spent in those syncs.", Some(seconds(node.sync_us))),
        ("lattice_recent_sync_seconds", "What a sync has lately taken.", Some(seconds(node.recent_sync_us))),
        ("lattice_sent_bytes_total", "Bytes sent to validators.", whole(node.bytes_sent)),
        ("lattice_received_bytes_total", "Bytes received from validators.", whole(node.bytes_received)),
        ("lattice_datagrams_dropped_total", "Forged, replayed, foreign or excess datagrams.", whole(node.datagrams_dropped)),
        ("lattice_datagrams_relayed_total", "Datagrams passed on for validators that do not reach each other.", whole(node.datagrams_relayed)),
        ("lattice_send_errors_total", "Sends to validators that failed on this machine.", whole(node.send_errors)),
        ("lattice_peers_reached", "Other validators that answered when last asked, directly or through others.", whole(status.peers_reached())),
        ("lattice_peers_silent", "Validators that do not answer this node directly.", whole(node.peers_silent)),
        ("lattice_peers_detoured", "Validators that answer only through others.", whole(node.peers_detoured)),
        ("lattice_peers_shunned_total", "Times that a peer sent what no honest node would.", whole(node.peers_shunned)),
        ("lattice_snapshots_installed_total", "Snapshots taken from peers to catch up.", whole(node.snapshots_installed)),
        ("lattice_data_bytes", "The size of the data folder, without blocks' data and code.", data_bytes.and_then(whole)),
        ("lattice_missing_verdicts", "Old verdicts that the node has yet to fetch.", whole(status.missing_verdicts)),
        ("lattice_pending_entries", "Own and clients' entries that are not final yet.", whole(node.entries_pending)),
        ("lattice_open_blocks", "Blocks without a verdict.", whole(status.open_blocks as u64)),
        ("lattice_open_disputes", "Disputes without a verdict.", whole(status.open_disputes as u64)),
        ("lattice_blocks_awaiting_data", "Open blocks that wait for their data.", whole(status.blocks_awaiting_data as u64)),
        ("lattice_pending_motions", "Motions that are not in force yet.", whole(status.pending_motions as u64)),
        ("lattice_validators", "Validators in the network.", whole(rules.validators.into())),
        ("lattice_shards", "Shards in the network, with those that are retired.", whole(rules.shards.into())),
        ("lattice_quorum", "Validators in a quorum.", whole(rules.quorum() as u64)),
        ("lattice_slash_factor", "The network's slash_factor.", Some(rules.slash_factor.into())),
        ("lattice_own_stake", "This validator's stake, or NaN while the node catches up.", Some(own.map_or(f64::NAN, |own| own.stake as f64))),
        ("lattice_own_slashes_total", "Verdicts that have slashed this operator.", own.and_then(|own| whole(own.slashes.into()))),
        ("lattice_own_ratio", "This machine's slowness against the reference machine.", own.and_then(|own| own.ratio_ppm).map(|ppm| f64::from(ppm) / 1e6)),
        ("lattice_own_headroom", "The factor from the worst recent reading to the bounds that the others' set.", status.margin.map(|margin| margin.headroom)),
        ("lattice_own_readings_total", "This operator's readings that counted as votes.", own.and_then(|own| whole(own.work.readings))),
        ("lattice_own_passes_total", "Blocks on which its vote was a pass.", own.and_then(|own| whole(own.work.passes))),
        ("lattice_own_reports_total", "Its reports that counted in disputes.", own.and_then(|own| whole(own.work.reports))),
        ("lattice_own_outvoted_votes_total", "Its votes that did not help the class that won.", own.and_then(|own| whole(own.work.outvoted))),
        ("lattice_own_refuted_votes_total", "Its votes that lay far from the others.", own.and_then(|own| whole(own.work.refuted))),
        ("lattice_own_silences_total", "Blocks that had it in their sample, and closed without a word from it.", own.and_then(|own| whole(own.work.silent))),
        ("lattice_own_late_readings_total", "Its readings of closed blocks, after a run of silences.", own.and_then(|own| whole(own.work.late_readings))),
        ("lattice_lane_queue_depth", "Duties waiting for the execution lane.", whole(lane.queue_depth)),
        ("lattice_lane_executions_total", "Blocks on which the lane began work.", whole(lane.executions)),
        ("lattice_lane_repeated_total", "Executions begun again for a doubtful measurement.", whole(lane.repeated)),
        ("lattice_lane_withheld_total", "Blocks that the lane could not run, or whose data was overdue.", whole(lane.withheld)),
        ("lattice_lane_checked_total", "Blocks that were run more than once.", whole(lane.checked)),
        ("lattice_lane_check_seconds_total", "Lane time spent on those checks.", Some(seconds(lane.check_us))),
        ("lattice_lane_guarded_total", "Guarded reports that the lane has signed in disputes.", whole(lane.guarded)),
        ("lattice_lane_corrected_total", "Those whose ratio it corrected to reach the block's band.", whole(lane.corrected)),
        ("lattice_lane_fetched_total", "Blocks whose data was fetched.", whole(lane.fetched)),
        ("lattice_lane_fetch_seconds_total", "Time that those fetches took.", Some(seconds(lane.fetch_us))),
        ("lattice_lane_fetch_errors_total", "Times that data could not be handed to the executor.", whole(lane.fetch_errors)),
        ("lattice_lane_awaiting_data", "Duties whose data has not come.", whole(lane.awaiting_data)),
        ("lattice_lane_prepared_total", "Codes that were prepared.", whole(lane.prepared)),
        ("lattice_lane_prepare_seconds_total", "Time that all tries at preparing took.", Some(seconds(lane.prepare_us))),
        ("lattice_lane_prepare_errors_total", "Tries that gave nothing.", whole(lane.prepare_errors)),
        ("lattice_lane_prepared_bytes", "The prepared code that the node keeps.", whole(lane.prepared_bytes)),
        ("lattice_own_other_results", "Of the last 32 blocks that it read, those whose result the network found otherwise.", whole(status.executor.other_results as u64)),
        ("lattice_lane_misexecuted_total", "Blocks that gave two results on this machine.", whole(lane.misexecuted)),
        ("lattice_lane_crashes_total", "Executor workers that crashed or hung.", whole(lane.crashes)),
        ("lattice_lane_cpu_seconds_total", "The lane's CPU time.", Some(lane.cpu_ns as f64 / 1e9)),
        ("lattice_last_turn_seconds", "Time since the node's loop last turned.", Some(process.last_turn_ms as f64 / 1e3)),
        ("process_cpu_seconds_total", "The process's CPU time, without its workers'.", Some(seconds(process.cpu_us))),
    ]
}

#[rustfmt::skip]
pub(crate) fn carrying_readings(node: &Handle) -> [Reading; 9] {
    let (folder, carrier) = (node.archive().blocks().bytes(), node.carrier().figures());
    let ledger = &node.settled().ledger;
    let over_quota = (0..ledger.rules().shards).filter(|&shard| ledger.is_over_quota(shard));
    [
        ("lattice_kept_bytes", "The size of the folder of blocks' data and code.", whole(folder.all)),
        ("lattice_kept_files", "The files in it.", whole(folder.files)),
        ("lattice_kept_loose_bytes", "Those of its bytes that no open or accepted block names.", whole(folder.loose)),
        ("lattice_shards_over_quota", "Shards that have used up their quota of bytes.", whole(over_quota.count() as u64)),
        ("lattice_carrier_sent_bytes_total", "Blocks' bytes sent to validators.", whole(carrier.bytes_sent)),
        ("lattice_carrier_received_bytes_total", "Blocks' bytes received from validators.", whole(carrier.bytes_received)),
        ("lattice_carrier_wasted_bytes_total", "Those that were here already, or no longer wanted.", whole(carrier.bytes_wasted)),
        ("lattice_carrier_memory_bytes", "Blocks' bytes that are held in memory for validators.", whole(carrier.bytes_in_memory)),
        ("lattice_carrier_bad_messages_total", "Pieces that did not match their root, and unreadable messages.", whole(carrier.bad_messages)),
    ]
}

pub(crate) fn of_validator(
    totals: &Totals,
    status: &Status,
    validators: &[ValidatorEntry],
    data_bytes: Option<u64>,
    carrying: [Reading; 9],
) -> Scrape {
    let own = &ValidatorEntry::among(validators, status.validator);
    let vacant = validators.iter().filter(|it| it.vacant).count() as f64;
    let vacant = ("lattice_vacant_seats", "Seats that have no operator.", Some(vacant));
    let mut scrape = Scrape::of(
        readings(status, own, data_bytes)
            .into_iter()
            .chain([vacant])
            .chain(carrying)
            .chain(common_readings(status)),
    );
    let by_flag = |name, help| scrape.gauges(name, help, &["flag"]);
    let own_flags = by_flag("lattice_own_flag", "1 if this validator has the flag.");
    let flagged = by_flag("lattice_flagged_validators", "Validators that have the flag.");
    for (flag, is_set) in own.flag_states().into_iter().filter(|_| status.ready) {
        own_flags.with_label_values(&[flag]).set(is_set.into());
        flagged.with_label_values(&[flag]);
    }
    for flag in
        validators.iter().filter(|it| status.ready && !it.vacant).flat_map(ValidatorEntry::flags)
    {
        flagged.with_label_values(&[flag]).inc();
    }
    let faults = scrape.gauges("lattice_lane_fault", "1 if the lane has this fault.", &["cause"]);
    for fault in Fault::ALL {
        faults.with_label_values(&[&word(&fault)]).set((status.lane.fault == Some(fault)).into());
    }
    let help = "Validators that say that they run this version of the executor.";
    let executors = scrape.gauges("lattice_executor_validators", help, &["version"]);
    for (version, &count) in status.executor.validators.iter().filter(|_| status.ready) {
        executors.with_label_values(&[version.as_str()]).set(count as f64);
    }
    let own_executor = scrape.gauges(
        "lattice_executor_info",
        "Always 1; the label names this node's executor.",
        &["version"],
    );
    own_executor.with_label_values(&[status.executor.version.as_str()]).set(1.0);
    let help = "Always 1; the labels name the build.";
    let build = scrape.gauges("lattice_build_info", help, &["version", "protocol"]);
    build.with_label_values(&[&status.version, &PROTOCOL_VERSION.to_string()]).set(1.0);
    scrape.families.extend(totals.registry.gather());
    scrape
}
