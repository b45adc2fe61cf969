//! P6 as an invariant: with under `q` liars no guarded report is slashed, whatever the lanes read.
//!
//! A play grows a tree of logs from one pool of signed entries. A leader may build on any earlier
//! height, which loses the batches since, and log anything that was ever signed. So one block meets
//! several orders, rules, classes and bands, and what was signed for each is replayed under the others.

use crate::{changes::approvals, harness::*};
use lattice_ledger::{Band, Effects, INITIAL_STAKE, Ledger, Refusal};
use lattice_protocol::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;

const PLAYS: u64 = 1500;
const HEIGHTS: usize = 60;

/// How often each thing happened.
type Tally = BTreeMap<&'static str, usize>;

struct Play {
    rng: ChaCha8Rng,
    validators: ValidatorId,
    /// Those below this number lie.
    liars: ValidatorId,
    /// How lanes sign their reports.
    mark: fn(Reading) -> Reading,
    heights: Vec<Ledger>,
    pool: Vec<Entry>,
    /// The latest reading of each lane. One that restarts takes another.
    readings: BTreeMap<(ValidatorId, BlockRef), Reading>,
}

fn any_rules(rng: &mut ChaCha8Rng, validators: u16) -> Rules {
    loop {
        let back_limit_us = rng.random_range(200_000..2 * SECOND);
        let rules = Rules {
            slash_factor: Factor::from_thousandths(rng.random_range(2000..3500)),
            back_limit_us,
            overrun_us: back_limit_us * rng.random_range(2..6),
            depth_us: 4 * back_limit_us,
            floor_us: rng.random_range(10_000..200_000),
            ..rules(validators, rng.random_range(1..4), rng.random_range(1..5))
        };
        if rules.validate().is_ok() {
            return rules;
        }
    }
}

fn any_reading(rng: &mut ChaCha8Rng) -> Reading {
    let findings = [Finding::Unfinished, Finding::Timeout, Finding::Invalid];
    let finding =
        if rng.random_bool(0.8) { Finding::Valid } else { *findings.choose(rng).unwrap() };
    let estimate_us = (5e3 * 3e3_f64.powf(rng.random())) as u64;
    let ratio_ppm = rng.random_range(200_000..5_000_000);
    let time_us = estimate_us * u64::from(ratio_ppm) / 1_000_000;
    Reading { finding, time_us, ratio_ppm, probe_ns: PROBE_NS }
}

impl Play {
    fn new(seed: u64, mark: fn(Reading) -> Reading) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let validators = *[4, 5, 6, 7, 9, 10, 16].choose(&mut rng).unwrap();
        let mut net = Net::cold(any_rules(&mut rng, validators));
        net.greet(0..validators);
        let most = net.ledger.rules().quorum() as u16 - 1;
        let liars = if rng.random() { most } else { rng.random_range(1..=most) };
        let (heights, pool, readings) = (vec![net.ledger], Vec::new(), BTreeMap::new());
        let mut play = Self { rng, validators, liars, mark, heights, pool, readings };
        (0..3).for_each(|shard| play.produce(block(shard, 0)));
        play
    }

    /// The honest fall into two camps, beside some that read anything. So do the liars.
    fn produce(&mut self, block: Block) {
        self.pool.push(Entry::Block(signed(block)));
        let (block, rng) = (block.reference(), &mut self.rng);
        let [ours, theirs] = [(); 2].map(|()| [any_reading(rng), any_reading(rng)]);
        for by in 0..self.validators {
            let camps = if by < self.liars { theirs } else { ours };
            let reading = match rng.random_range(0..10) {
                0 => any_reading(rng),
                lot => camps[usize::from(lot > 7)],
            };
            self.pool.push(read(by, block, reading));
            self.pool.extend(
                [pass(by, block), unable(by, block)].into_iter().filter(|_| rng.random_bool(0.05)),
            );
            if by >= self.liars {
                self.readings.insert((by, block), reading);
                continue;
            }
            let claim = *[reading, reading, valid(150), timeout()].choose(rng).unwrap();
            self.pool.push(report(by, block, if by == 0 { timeout() } else { claim }));
        }
    }

    /// Lanes act on every height that they are shown, final or not.
    fn show(&mut self, ledger: &Ledger) {
        for (&(by, block), reading) in &mut self.readings {
            let Some(open) = ledger.open_block(block.shard, block.slot) else { continue };
            let Some(band) = open.band else { continue };
            if self.rng.random_bool(0.05) {
                *reading = any_reading(&mut self.rng);
            }
            // The guard must not rest on lanes correcting rightly either.
            let is_sound = self.rng.random_bool(0.9);
            let claim = if is_sound {
                band.restate_up_to(ledger.rules_of(open), *reading, u64::MAX)
            } else {
                Some(*reading)
            };
            let entry = claim.map(|claim| report(by, block, (self.mark)(claim.unmarked())));
            self.pool.extend(entry.filter(|entry| !self.pool.contains(entry)));
        }
    }

    fn change_rules(&mut self, ledger: &mut Ledger) {
        let changes = vec![Change::Rules(any_rules(&mut self.rng, self.validators))];
        let motion = Petition::from(signed(ledger.proposal(0, changes)));
        ledger.govern(1, &[vec![motion.clone()], approvals(&motion, 1..self.validators)].concat());
        ledger.govern(ledger.scheduled()[0].height, &[]);
    }

    fn step(&mut self, tally: &mut Tally) {
        let goes_back = self.rng.random_bool(0.15);
        let parent =
            if goes_back { self.heights.choose(&mut self.rng) } else { self.heights.last() };
        let mut ledger = parent.unwrap().clone();
        let rng = &mut self.rng;
        let count = rng.random_range(0..self.pool.len());
        let entries = Vec::from_iter(self.pool.sample(rng, count).copied());
        let now_us = ledger.now_us() + [1, 1, 1, 5, 13].choose(rng).unwrap() * SECOND;
        let skipped = Vec::from_iter((0..self.validators).filter(|_| rng.random_bool(0.3)));
        let effects = ledger.apply(now_us, first(HexBytes(rng.random())), &entries, &skipped);
        self.note(&ledger, &effects, tally);
        if self.rng.random_bool(0.1) {
            self.change_rules(&mut ledger);
        }
        self.show(&ledger);
        self.heights.push(ledger);
    }

    fn note(&self, ledger: &Ledger, effects: &Effects, tally: &mut Tally) {
        let mut note =
            |what, happened: bool| *tally.entry(what).or_default() += usize::from(happened);
        note("replayed outside a band", effects.admissions.contains(&Refusal::OutsideBand.into()));
        for (verdict, open) in effects.verdicts.iter().zip(&effects.closed) {
            let is_judged = verdict.reports.len() >= ledger.rules().quorum()
                && verdict.reports.iter().any(|report| report.validator >= self.liars);
            note("judged in a bad band", is_judged && open.band == Some(Band::Bad));
            note(
                "judged in a short band",
                is_judged && matches!(open.band, Some(Band::Short { .. })),
            );
            note("judged under former rules", is_judged && ledger.rules_of(open) != ledger.rules());
            note("liar slashed", verdict.slashed.iter().any(|&it| it < self.liars));
            note("honest slashed", verdict.slashed.iter().any(|&it| it >= self.liars));
        }
        let honest = &ledger.validators()[self.liars.into()..];
        note(
            "honest harmed",
            honest.iter().any(|it| it.benched.is_some() || it.stake < INITIAL_STAKE),
        );
    }
}

fn tally(plays: u64, mark: fn(Reading) -> Reading) -> Tally {
    let mut tally = Tally::new();
    for seed in 0..plays {
        let mut play = Play::new(seed, mark);
        (0..HEIGHTS).for_each(|_| play.step(&mut tally));
    }
    println!("{tally:#?}");
    tally
}

#[test]
fn no_guarded_report_is_slashed_and_no_lane_benched_with_under_a_quorum_of_liars() {
    let mut tally = tally(PLAYS, Reading::guarded);
    assert_eq!(["honest slashed", "honest harmed"].map(|it| tally.remove(it)), [Some(0); 2]);
    assert!(tally.values().all(|&count| count >= 100), "the plays miss some case: {tally:?}");
}

#[test]
fn the_same_plays_slash_the_honest_without_the_guards_mark() {
    assert!(tally(PLAYS / 5, |reading| reading)["honest slashed"] >= 20);
}
