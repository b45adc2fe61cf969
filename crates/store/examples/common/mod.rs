//! Made-up verdicts of 900 validators and 40 shards, each a function of its sequence. They are as
//! hard to pack as real ones, but their reports' signatures are random bytes.

use lattice_protocol::{
    Decision, Digest, Evidence, Finding, HexBytes, Penalty, Reading, Role, Side, Verdict,
};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

pub const SHARDS: u64 = 40;
pub const VERDICTS_A_MINUTE: u64 = SHARDS * 10;
pub const VERDICTS_A_DAY: u64 = VERDICTS_A_MINUTE * 60 * 24;

/// `disputes` of each minute's verdicts have 900 reports.
pub fn verdict(sequence: u64, disputes: u64) -> Verdict {
    let disputed = sequence * disputes % VERDICTS_A_MINUTE < disputes;
    let logged_us = sequence * (60_000_000 / VERDICTS_A_MINUTE);
    let reports = if disputed { reports(sequence) } else { Vec::new() };
    let mut slashed: Vec<_> = reports.iter().take(3).map(|backer| backer.validator).collect();
    slashed.sort();
    let penalty = |&validator| Penalty { validator, side: Side::TooLow, lost: 1_000_000 };
    Verdict {
        sequence,
        shard: (sequence % SHARDS) as u16,
        slot: (sequence / SHARDS) as u32,
        digest: Digest::of(&[&sequence.to_be_bytes()]),
        decision: if disputed { Decision::Reject } else { Decision::Accept },
        reason: None,
        penalties: Some(slashed.iter().map(penalty).collect()),
        slashed,
        alarm: None,
        disputed,
        logged_us,
        disputed_us: disputed.then_some(logged_us + 3_000_000),
        closed_us: logged_us + 7_000_000,
        reports,
        extension: <_>::default(),
    }
}

/// On an overlong block, from machines whose speeds are spread fivefold.
fn reports(sequence: u64) -> Vec<Evidence> {
    let (mut rng, mut validators) = (ChaCha8Rng::seed_from_u64(sequence), Vec::from_iter(0..900));
    validators.shuffle(&mut rng);
    let report = |(position, validator)| {
        let ratio_ppm: u32 = rng.random_range(450_000..2_250_000);
        let (role, finding, work_us) = match position {
            0..3 => (Role::Backer, Finding::Valid, 500_000),
            3..33 => (Role::Checker, Finding::Unfinished, 4_000_000),
            _ => (Role::Escalation, Finding::Unfinished, 2_000_000),
        };
        let time_us = work_us * u64::from(ratio_ppm) / 1_000_000 + rng.random_range(0..50_000);
        let probe_ns = ratio_ppm / 50 + rng.random_range(0..500);
        let estimate_us = Reading { finding, time_us, ratio_ppm, probe_ns }.estimate_us();
        let signature = HexBytes(rng.random());
        Evidence { validator, role, finding, estimate_us, time_us, ratio_ppm, probe_ns, signature }
    };
    validators.into_iter().enumerate().map(report).collect()
}
