//! Draws the blocks of a run and the lies about them, as a scenario (`docs/testing.md`).

use super::{Fault, Plan, Style};
use crate::{Millis, Rng, keys::quorum_of};
use lattice_protocol::{PROTOCOL_VERSION, ValidatorId};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};

/// From this seed on a gang always lies, and in readings, and the genesis file has today's version.
pub const UNSTAKED_FROM_SEED: u64 = 30_000_000;
const COVER_UP: &str = "'cover-up'";

#[derive(Clone, Debug)]
pub struct Traffic {
    /// A scenario's tables of hardware, traffic and events. Its only group is `liars`.
    pub scenario: String,
    pub liars: Vec<ValidatorId>,
    /// How long it goes on after the last fault has struck.
    pub lasts: Millis,
}

impl Default for Traffic {
    /// Short blocks, of which one in six is bad and finds backers.
    fn default() -> Self {
        let scenario = ["traffic.work = '200ms'", &invalid(3.0, ""), &slow(0.5, "30s", "")];
        Self { scenario: scenario.join("\n"), liars: Vec::new(), lasts: 0 }
    }
}

fn event(kind: &str, per_minute: f64, keys: &str) -> String {
    format!("[[event]]\nat = '0s'\nkind = '{kind}'\nper_minute = {per_minute}\n{keys}")
}

fn invalid(per_minute: f64, keys: &str) -> String {
    event("invalid-blocks", per_minute, keys)
}

fn slow(per_minute: f64, work: &str, keys: &str) -> String {
    event("slow-blocks", per_minute, &format!("work = '{work}'\n{keys}"))
}

/// No lane gets more work than at 900 validators with 40 shards of the longest good blocks.
const BLOCKS: [&str; 6] = [
    "traffic.work = '100ms'",
    "traffic.work = '300ms'",
    "traffic.work = '2s'",
    "traffic = { work = '550ms', workload = 'memory' }\nhardware.jitter = 0.12",
    "traffic = { work = '100ms', hot_shards = 1, hot_slot = '2500ms' }",
    "traffic = { work = '300ms', hot_shards = 1, hot_slot = '2500ms' }",
];

impl Plan {
    /// Its own generator leaves the rest of the plan as the seed would have it without. `blocks` take the
    /// place of those that it draws.
    pub(super) fn with_traffic(mut self, blocks: Option<&str>) -> Self {
        let rng = &mut Rng::seed_from_u64(self.seed.rotate_left(32) ^ 3);
        let pick = |rng: &mut Rng, choices: &[&'static str]| *choices.choose(rng).expect("choices");
        // A gang is soon caught. Backers who lie whoever they are keep the disputes coming.
        let is_unstaked = self.seed >= UNSTAKED_FROM_SEED;
        let is_gang = rng.random::<bool>() || is_unstaked;
        let backers = if is_gang { "group = 'liars'\n" } else { "" };
        let declares = pick(rng, &["", "declares = '300ms'"]);
        let mut scenario = vec![
            blocks.unwrap_or(pick(rng, &BLOCKS)).to_owned(),
            invalid(rng.random_range(0.0..3.0), backers),
            slow(1.0, pick(rng, &["4500ms", "8s", "30s"]), &format!("{backers}{declares}")),
        ];
        let mut liars = self.spare_seats();
        if is_gang {
            let objection = pick(rng, &["false-timeouts", "false-invalid"]);
            let silent: bool = rng.random();
            if silent {
                self.share_with_hunt(&mut liars, rng);
            }
            let (keys, rate) = if is_unstaked { ("unstaked = true\n", 20.0) } else { ("", 2.0) };
            scenario.push(event(objection, rate, &format!("{backers}{keys}silent = {silent}")));
            scenario
                .push(invalid(rng.random_range(0.0..1.0), &format!("{backers}data_for = 'liars'")));
        }
        if is_unstaked {
            let kind =
                pick(rng, &[COVER_UP, "'misreport'\nfactor = 0.2", "'misreport'\nfactor = 5"]);
            scenario.push(format!("[[event]]\nat = '0s'\n{backers}unstaked = true\nkind = {kind}"));
            self.version = PROTOCOL_VERSION;
        }
        let lasts = if self.style == Style::SlowLog { 90_000 } else { 15_000 };
        let traffic = Traffic { scenario: scenario.join("\n"), liars, lasts };
        Self { traffic, ..self }
    }

    /// A gang that is up at the end may cover for every bad block. Other backers would make that
    /// over a third who lie about one block.
    pub(super) fn with_one_gang(self) -> Self {
        let is_up = self.traffic.liars.iter().any(|&seat| self.healed.contains(&seat.into()));
        let covers_up = is_up && self.traffic.scenario.contains(COVER_UP);
        Self { last_backers: covers_up.then_some("liars"), ..self }
    }

    /// The silent and the hunted together must leave a quorum to answer.
    fn share_with_hunt(&mut self, gang: &mut Vec<ValidatorId>, rng: &mut Rng) {
        for (_, fault) in self.faults.iter_mut().filter(|(at, _)| *at >= self.heal_at) {
            if let Fault::Hunt { leaders, .. } = fault {
                let spared = rng.random_range(1..=*leaders);
                let lying = gang.len() - *leaders;
                gang.sort_by_key(|&seat| self.hosts[usize::from(seat)].lies.is_none());
                gang.truncate(lying + spared);
                gang.sort();
                *leaders -= spared;
            }
        }
    }

    /// As many as a quorum can do without: those that lie anyway, and those that go down for good.
    fn spare_seats(&self) -> Vec<ValidatorId> {
        let mut seats: Vec<_> = (0..self.validators).collect();
        seats.sort_by_key(|&seat| (!self.is_liar(seat), self.healed.contains(&seat.into())));
        seats.truncate(usize::from(self.validators) - quorum_of(self.validators));
        seats.sort();
        seats
    }
}
