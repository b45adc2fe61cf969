//! P7 against attacks that cost nothing and aim at the lanes' capacity, at full size.

use lattice_ledger::{Answer, Effects, Ledger, OpenBlock, Phase, Seat};
use lattice_protocol::{
    Decision, Entry, Finding, Hello, Pass, Reading, Report, Signed, ValidatorId,
};
use lattice_rules::sampling::{Margin, margin};
use lattice_testnet::{
    plan::Plan,
    records::Records,
    scenario::Scenario,
    sim::{Timing, simulate, simulate_against},
};
use std::time::Duration;

const ATTACK_FROM: Duration = Duration::from_secs(20);
/// Just short of when a busy holder's seat is overdue.
const HOLD_US: u64 = 5_000_000;

fn unsigned<T>(message: T) -> Signed<T> {
    Signed { message, signature: Default::default() }
}

fn probe_ns(ledger: &Ledger, validator: ValidatorId) -> u32 {
    ledger.calibration(validator).unwrap().profile.probe.scale(1) as u32
}

/// Repeats the backers' estimate, which takes no work and risks no stake.
fn approval(ledger: &Ledger, open: &OpenBlock, validator: ValidatorId) -> Entry {
    let ratio_ppm = ledger.ratio_ppm(validator).unwrap();
    let time_us = open.backed_estimate_us() * u64::from(ratio_ppm) / 1_000_000;
    let probe_ns = probe_ns(ledger, validator);
    let reading = Reading { finding: Finding::Valid, time_us, ratio_ppm, probe_ns };
    Entry::Report(unsigned(Report { validator, block: open.reference, reading }))
}

/// The stallers pass as backers, at once if that makes the block contested. As checkers they
/// approve only when the honest who are drawn would settle the block anyway.
fn stall(ledger: &Ledger, open: &OpenBlock, stallers: &[ValidatorId]) -> Vec<Entry> {
    let is_theirs = |seat: &Seat| stallers.binary_search(&seat.validator).is_ok();
    let is_held = |seat: &&Seat| is_theirs(seat) && seat.answer == Answer::Awaited;
    let (backers, checkers) =
        (open.backers.iter().filter(is_held), open.checkers.iter().filter(is_held));
    match open.phase {
        Phase::Backing => {
            let theirs = open.backers.iter().filter(|seat| is_theirs(seat)).count();
            let can_contest = open.backers.len() <= 5 && theirs >= 3;
            let block = open.reference;
            backers
                .filter(|seat| can_contest || ledger.now_us() > seat.drawn_us + HOLD_US)
                .map(|seat| Entry::Pass(unsigned(Pass { validator: seat.validator, block })))
                .collect()
        }
        Phase::Checking => {
            let silence = |seat: &Seat| {
                (is_held(&seat) || seat.answer == Answer::Lapsed).then_some(seat.silence_weight)
            };
            let is_settled = margin(ledger.rules().checkers, open.checkers.iter().map(silence))
                == Margin::Reached;
            let late_backers = backers.filter(|seat| !open.awaits_checker(seat.validator));
            let answering = late_backers.chain(checkers.filter(|_| is_settled));
            answering.map(|seat| approval(ledger, open, seat.validator)).collect()
        }
        Phase::Queued | Phase::Disputed(_) => Vec::new(),
    }
}

/// How many blocks were accepted and rejected, from this shard on.
fn decisions(records: &Records, first_shard: u16) -> [usize; 2] {
    let verdicts = || records.verdicts.iter().filter(|verdict| verdict.shard >= first_shard);
    [Decision::Accept, Decision::Reject].map(|it| verdicts().filter(|v| v.decision == it).count())
}

#[test]
fn a_third_that_stalls_until_the_honest_suffice_rejects_no_heavy_block() {
    let scenario = "seed = 1\nduration = '180s'\ngroups.stallers = { count = 300 }";
    let mut plan = Plan::new(Scenario::parse(scenario).unwrap());
    plan.blocks.iter_mut().for_each(|block| block.work = Duration::from_millis(700));
    let stallers = plan.groups["stallers"].clone();
    let has_begun = |ledger: &Ledger| Duration::from_micros(ledger.now_us()) >= ATTACK_FROM;
    // A hello that is not awaited changes nothing, so it stands in for silence.
    let silence = |ledger: &Ledger, entry: &mut Entry| {
        let staller = entry.validator().filter(|id| has_begun(ledger) && stallers.contains(id));
        if let Some(validator) = staller {
            let (seen_us, probe_ns) = (ledger.now_us(), probe_ns(ledger, validator));
            *entry = Entry::Hello(unsigned(Hello { validator, seen_us, probe_ns }));
        }
    };
    let script = |ledger: &Ledger, _: &Effects| {
        let blocks = ledger.open_blocks().filter(|_| has_begun(ledger));
        blocks.flat_map(|open| stall(ledger, open, &stallers)).collect()
    };
    let records = simulate_against(plan, Timing::default(), silence, script);
    assert_eq!(decisions(&records, 0), [1200, 0]);
}

#[test]
fn half_the_shards_flooding_with_a_third_down_reject_none_of_the_others() {
    const FLOODERS: u16 = 20;
    let scenario = "seed = 2\nduration = '90s'\nnetwork.slot = '3s'\n\
        groups.down = { count = 300 }\nevent = [{ at = '5s', kind = 'crash', group = 'down' }]";
    let mut plan = Plan::new(Scenario::parse(scenario).unwrap());
    for block in &mut plan.blocks {
        if block.shard < FLOODERS && block.due >= ATTACK_FROM {
            block.work = Duration::from_secs(1);
        } else if (block.slot + u32::from(block.shard)) % 2 == 1 {
            // Never sent, which leaves the usual block every 6 s.
            block.due = Duration::from_secs(100_000);
        }
    }
    assert_eq!(decisions(&simulate(plan, Timing::default()), FLOODERS), [300, 0]);
}
