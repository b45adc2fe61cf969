use super::signed;
use crate::statements::Block;
use crate::{
    v1::{Answer, Ledger, OpenBlock},
    wire::{Entry, Hello, Pass},
};
use lattice_protocol::*;

/// SplitMix64. The log must not change with a library's version.
struct Dice(u64);

impl Dice {
    fn below(&mut self, limit: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ mixed >> 31) % limit
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }
}

/// Validators that mostly do their duty, in spells of calm, silence, lies and other hardware.
struct Crowd {
    dice: Dice,
    rules: Rules,
    /// Of a thousand validators with something to say, how many say it at each height.
    diligence: u64,
    /// How many, from validator 0 up, are down, and how many after those lie.
    down: u16,
    liars: u16,
    slowness: u64,
    /// A shard gets a block in one of this many heights.
    block_gap: u64,
    /// One block in this many is of any length.
    odd_gap: u64,
    /// Validator 0 is down until then.
    joins_us: u64,
}

impl Crowd {
    fn change_spell(&mut self) {
        let third = self.rules.validators / 3;
        self.diligence = self.dice.pick(&[1000, 700, 700, 300, 60, 0]);
        self.down = self.dice.pick(&[0, 0, third / 2, third, third + 1]);
        self.liars = self.dice.pick(&[0, 1, third / 2, third]);
        self.slowness = self.dice.pick(&[10, 10, 10, 11, 15, 30, 2]);
        self.block_gap = self.dice.pick(&[1, 10, 10, 40]);
        self.odd_gap = self.dice.pick(&[8, 8, 8, 1]);
    }

    fn ratio_ppm(&self, validator: ValidatorId) -> u64 {
        (40_000 + u64::from(validator) * 7919 % 160_000) * self.slowness
    }

    fn reading(&mut self, validator: ValidatorId, open: &OpenBlock) -> Reading {
        let ratio_ppm = self.ratio_ppm(validator);
        let is_liar = validator < self.down + self.liars && self.dice.below(4) == 0;
        let length_us = if is_liar { self.dice.pick(&LENGTHS_US) } else { open.block.units };
        let (finding, estimate_us) = match length_us {
            // Backers of a bad block lie, or none would be disputed.
            _ if open.awaits_backer(validator) && self.dice.below(2) == 0 => {
                (Finding::Valid, 600_000)
            }
            1 => (Finding::Invalid, 300_000),
            2_500_001.. if open.dispute().is_some() => {
                (Finding::Unfinished, self.dice.pick(&[1_000_000, 2_500_000, 3_700_000]))
            }
            12_000_000.. => (Finding::Timeout, 12_000_000),
            _ => (Finding::Valid, length_us * (90 + self.dice.below(20)) / 100),
        };
        let (time_us, probe_ns) = (estimate_us * ratio_ppm / 1_000_000, ratio_ppm as u32 / 50);
        let claimed_ppm =
            if is_liar { self.dice.pick(&[0, 1_000_000, ratio_ppm]) } else { ratio_ppm };
        Reading { finding, time_us, ratio_ppm: claimed_ppm as u32, probe_ns }
    }

    fn entries(&mut self, ledger: &Ledger, height: u32, seen_us: u64) -> Vec<Entry> {
        let mut entries = Vec::new();
        // The last shard and the last validator do not exist.
        for shard in 0..=self.rules.shards {
            if self.dice.below(self.block_gap) == 0 {
                let slot = height.saturating_sub(self.dice.pick(&[0, 0, 0, 0, 1, 9, 2000]));
                let units = if self.dice.below(self.odd_gap) == 0 {
                    self.dice.pick(&LENGTHS_US)
                } else {
                    400_000
                };
                let (salt, result) = Default::default();
                entries.push(Entry::Block(signed(Block { shard, slot, units, salt, result })));
            }
        }
        for validator in self.down..=self.rules.validators {
            if self.dice.below(8000) < self.diligence {
                let probe_ns =
                    self.ratio_ppm(validator) as u32 / 50 * self.dice.pick(&[1, 1, 1, 0]);
                let seen_us = self.dice.pick(&[seen_us, seen_us, 0, u64::MAX]);
                entries.push(Entry::Hello(signed(Hello { validator, seen_us, probe_ns })));
            }
        }
        ledger.open.values().for_each(|open| self.answer(open, &mut entries));
        entries.retain(|entry| seen_us >= self.joins_us || entry.validator() != Some(0));
        entries
    }

    fn answer(&mut self, open: &OpenBlock, entries: &mut Vec<Entry>) {
        let seats = open.backers.iter().chain(&open.checkers);
        let mut asked: Vec<_> = match open.dispute() {
            Some(_) => {
                (0..self.rules.validators).filter(|&v| open.report_by(v).is_none()).collect()
            }
            None => seats
                .filter(|seat| seat.answer == Answer::Awaited)
                .map(|seat| seat.validator)
                .collect(),
        };
        asked.push(self.dice.below(u64::from(self.rules.validators) + 1) as ValidatorId);
        for validator in asked {
            if validator >= self.down && self.dice.below(1000) < self.diligence {
                let (mut block, reading) = (open.reference, self.reading(validator, open));
                block.digest.0[0] ^= u8::from(self.dice.below(100) == 0);
                let passes = open.awaits_backer(validator) && !reading.is_vouch(&self.rules);
                entries.push(match passes && self.dice.below(10) > 0 {
                    true => Entry::Pass(signed(Pass { validator, block })),
                    false => Entry::Report(signed(Report { validator, block, reading })),
                });
            }
        }
    }
}

/// A block's `units` here are its length. 1 stands for a wrong result.
const LENGTHS_US: [u64; 8] = [1, 1, 50_000, 900_000, 2_200_000, 4_000_000, 7_000_000, 30_000_000];

/// Covers the state after every height, and every verdict.
fn digest_of_log(seed: u64, rules: Rules, heights: u32) -> String {
    let (mut ledger, mut digest, mut now_us) = (Ledger::new(&rules), Digest::default(), 0);
    let dice = Dice(seed);
    let mut crowd = Crowd {
        dice,
        rules,
        diligence: 0,
        down: 0,
        liars: 0,
        slowness: 0,
        block_gap: 0,
        odd_gap: 0,
        joins_us: seed * 20_000_000,
    };
    for height in 0..heights {
        if height % 40 == 0 {
            crowd.change_spell();
        }
        let entries = crowd.entries(&ledger, height, now_us);
        now_us += crowd.dice.pick(&[500_000, 650_000, 650_001, 1_000_000, 3_000_000]);
        let verdicts = ledger.apply(now_us, &digest, &entries).verdicts;
        let encoded = postcard::to_stdvec(&(&ledger, verdicts)).unwrap();
        digest = Digest::of(&[&digest.0, &encoded]);
    }
    short(digest)
}

fn short(digest: Digest) -> String {
    digest.to_string()[..16].into()
}

pub fn rules(validators: u16, shards: u16, backers: u16, checkers: u16) -> Rules {
    Rules {
        validators,
        shards,
        backers,
        checkers,
        slash_factor: Factor::from_thousandths(2000),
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

#[test]
fn small_networks_reach_the_released_states() {
    let plain = Rules { depth_us: 12_000_000, window_us: 50_000_000, ..rules(10, 3, 2, 3) };
    let networks = [rules(4, 1, 1, 1), rules(7, 2, 1, 2), plain, rules(40, 6, 3, 13)];
    let of_seeds = |rules: Rules| {
        let digests: String = (0..24).map(|seed| digest_of_log(seed, rules.clone(), 600)).collect();
        short(Digest::of(&[digests.as_bytes()]))
    };
    assert_eq!(
        networks.map(of_seeds),
        ["c886c7a7da93cf34", "5a89136698127e90", "90c3304d8beac815", "21f47908d6f9e282"]
    );
}

#[test]
fn nine_hundred_validators_reach_the_released_states() {
    assert_eq!(digest_of_log(4, rules(900, 40, 3, 30), 800), "824d49acf3c1e414");
}
