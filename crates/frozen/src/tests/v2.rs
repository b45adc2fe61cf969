use super::signed;
use crate::statements::Block;
use crate::{
    v2::{Answer, Ledger, OpenBlock, Phase},
    wire::{Approval, Entry, Hello, Lanes, Motion, Outage, Pass, Petition},
};
use lattice_protocol::*;
use std::fmt::Write;

pub const SECOND: u64 = 1_000_000;
pub const PROBE_NS: u32 = 1_000_000;
pub const VALIDATORS: ValidatorId = 900;
pub const HEIGHTS: u32 = 448;
pub const HEIGHTS_PER_LINE: u32 = 32;
/// The height before which the bench's first term passes.
pub const LEAP: u32 = 400;

#[derive(Clone, Copy, PartialEq)]
enum Truth {
    Good,
    /// A checker objects to it.
    Accused,
    /// A checker objects to it, and no one answers.
    Ignored,
    /// A checker objects to it, and it takes too long for that to be slashed.
    Borderline,
    /// Every backer vouches for it, and so do the cartel's checkers.
    Overlong,
    /// Every backer vouches for it.
    Invalid,
    /// Only the cartel vouches for it.
    Flood,
}

/// A number below `bound` that depends only on `parts`. No generator's version can change it.
pub fn lot(parts: &[u32], bound: u32) -> u32 {
    let bytes: Vec<u8> = parts.iter().flat_map(|part| part.to_be_bytes()).collect();
    let [a, b, c, d, ..] = Digest::of(&[&bytes]).0;
    u32::from_be_bytes([a, b, c, d]) % bound
}

/// A block's slot is the height that logs it.
fn truth(Block { shard, slot, .. }: Block) -> Truth {
    match lot(&[shard.into(), slot], 40) {
        _ if slot == 10 => Truth::Ignored,
        _ if slot == 11 => Truth::Borderline,
        0..20 if (60..70).contains(&slot) => Truth::Flood,
        0 => Truth::Accused,
        1 if slot > 325 => Truth::Overlong,
        2 => Truth::Invalid,
        _ => Truth::Good,
    }
}

/// A fifth are down for a while, and for part of it so are most others.
pub fn is_up(validator: ValidatorId, height: u32) -> bool {
    match height {
        100..180 => !validator.is_multiple_of(5),
        240..320 => validator % 3 == 1,
        _ => true,
    }
}

/// Speeds differ fourfold, and most machines are upgraded at one height.
pub fn probe_ns(validator: ValidatorId, height: u32) -> u32 {
    let probe_ns = PROBE_NS / 2 + lot(&[validator.into()], 3 * PROBE_NS / 2);
    if height > 340 && !validator.is_multiple_of(4) { probe_ns / 2 } else { probe_ns }
}

fn accuser(open: &OpenBlock) -> Option<ValidatorId> {
    open.checkers.iter().map(|seat| seat.validator).find(|v| v % 3 == 1)
}

fn answer(open: &OpenBlock, validator: ValidatorId, height: u32) -> Entry {
    let (block, truth) = (open.reference, truth(open.block));
    let (backs, is_cartel) = (open.phase == Phase::Backing, validator % 4 == 1);
    let accuser = accuser(open);
    let noise = lot(&[validator.into(), block.shard.into(), block.slot], 100);
    let honest_ms = (300 + lot(&[block.slot], 300) + noise).into();
    let claim = match truth {
        Truth::Accused | Truth::Ignored if accuser == Some(validator) => timeout(),
        Truth::Borderline if accuser == Some(validator) => overrun(),
        Truth::Borderline => valid(if backs { 1000 } else { 1700 }),
        Truth::Flood if backs && !is_cartel => {
            return Entry::Pass(signed(Pass { validator, block }));
        }
        Truth::Overlong | Truth::Flood if !backs && !is_cartel => overrun(),
        Truth::Invalid if !backs => reading(Finding::Invalid, honest_ms),
        _ => valid(honest_ms),
    };
    let probe_ns = probe_ns(validator, height);
    let time_us = (claim.time_us * u64::from(probe_ns)).div_ceil(PROBE_NS.into());
    report(validator, block, Reading { time_us, ratio_ppm: probe_ns, probe_ns, ..claim })
}

fn entries(ledger: &Ledger, height: u32) -> Vec<Entry> {
    let shards = (0..40).filter(|&shard| height == 200 || u32::from(shard) % 20 == height % 20);
    let slots = if height == 200 { 0..4 } else { 0..1 };
    let blocks =
        shards.flat_map(|shard| slots.clone().map(move |n| block(shard, height + 1000 * n)));
    let mut entries: Vec<Entry> = blocks.map(|block| Entry::Block(signed(block))).collect();
    let awaits_hello =
        |id| ledger.roster.get(id).hello_from_us().is_some_and(|us| us <= ledger.now_us);
    for validator in (0..VALIDATORS).filter(|&v| is_up(v, height) && awaits_hello(v)) {
        let (seen_us, probe_ns) = (ledger.now_us, probe_ns(validator, height));
        entries.push(Entry::Hello(signed(Hello { validator, seen_us, probe_ns })));
    }
    if height.is_multiple_of(15) {
        let (validator, seen_us) = ((height % 2) as ValidatorId, ledger.now_us);
        let count = u64::from(1 + height % 64);
        entries.push(Entry::Lanes(signed(Lanes { validator, seen_us, count })));
    }

    if height == 200 {
        let seen_us = ledger.now_us;
        let told = (0..500).map(|validator| Outage { validator, seen_us });
        entries.extend(told.map(|outage| Entry::Outage(signed(outage))));
    }
    for open in ledger.blocks.iter() {
        let seats = if open.phase == Phase::Backing { &open.backers } else { &open.checkers };
        let asked: Vec<ValidatorId> = match open.dispute() {
            Some(_) if truth(open.block) == Truth::Ignored => Vec::new(),
            None if truth(open.block) == Truth::Borderline && open.phase == Phase::Checking => {
                accuser(open).into_iter().collect()
            }
            Some(_) => (0..VALIDATORS).filter(|&v| !open.has_reported(v)).collect(),
            None => {
                seats.iter().filter(|s| s.answer == Answer::Awaited).map(|s| s.validator).collect()
            }
        };
        let answers_now = |&v: &ValidatorId| is_up(v, height) && lot(&[v.into(), height], 2) == 0;
        entries.extend(asked.into_iter().filter(answers_now).map(|v| answer(open, v, height)));
        // One second version and one wild ratio, for the evidence that the ledger keeps.
        if let Some(first) = open.evidence.first().filter(|_| height == 30) {
            entries.push(report(first.validator, open.reference, timeout()));
            entries.push(report(7, open.reference, Reading { ratio_ppm: 1, ..valid(1) }));
        }
    }
    entries
}

/// One motion stays open, and the others take effect at the last height.
pub fn petitions(height: u32) -> Vec<Petition> {
    if height != LEAP + 1 {
        return Vec::new();
    }
    let motion = |validator, changes| Motion { validator, serial: 0, changes };
    let seats = (0..15).map(|nth| {
        let identity = Secret::test_newcomer(0, nth).identity();
        Change::Seat { validator: nth * 60, identity, address: "new:1".into() }
    });
    let passing = motion(1, seats.chain([Change::Rules(rules(4, 20))]).collect());
    let own = motion(2, vec![Change::Address { validator: 2, address: "moved:1".into() }]);
    let open = motion(3, vec![Change::Producer { shard: 1, key: HexBytes([1; 32]) }]);
    let id = passing.id();
    let approvals = (0..600).map(|validator| signed(Approval { validator, motion: id }));
    let motions = [passing, own, open].map(|motion| Petition::Motion(signed(motion)));
    motions.into_iter().chain(approvals.map(Petition::Approval)).collect()
}

#[test]
fn a_log_of_900_validators_reaches_the_released_digests() {
    let (mut ledger, mut verdicts) =
        (Ledger::new(&rules(3, 30), None), merkle::Frontier::default());
    let mut lines = String::new();
    for height in 1..=HEIGHTS {
        let step_us = if height == LEAP { 3600 * SECOND } else { 650_000 };
        let (beacon, entries) = (Digest::of(&[&height.to_be_bytes()]), entries(&ledger, height));
        let effects = ledger.apply(ledger.now_us + step_us, &beacon, &entries);
        ledger.govern(height.into(), &petitions(height));
        effects.verdicts.iter().for_each(|verdict| verdicts.push(verdict.leaf(), |_, _| {}));
        if height.is_multiple_of(HEIGHTS_PER_LINE) {
            let snapshot = postcard::to_stdvec(&(&ledger, &verdicts)).unwrap();
            let (size, digest) = (snapshot.len(), Digest::of(&[&snapshot]));
            writeln!(lines, "{height} {} {} {size} {digest}", verdicts.size(), verdicts.root())
                .unwrap();
        }
    }
    assert_eq!(lines, include_str!("v2.txt"));
}

pub fn rules(backers: u16, checkers: u16) -> Rules {
    Rules { backers, checkers, ..super::v1::rules(VALIDATORS, 40, 3, 30) }
}

pub fn block(shard: u16, slot: u32) -> Block {
    Block { shard, slot, units: 1, salt: Digest::default(), result: Digest::default() }
}

pub fn reading(finding: Finding, time_ms: u64) -> Reading {
    Reading { finding, time_us: time_ms * 1000, ratio_ppm: 1_000_000, probe_ns: PROBE_NS }
}

pub fn valid(time_ms: u64) -> Reading {
    reading(Finding::Valid, time_ms)
}

pub fn timeout() -> Reading {
    reading(Finding::Timeout, 12_000)
}

pub fn overrun() -> Reading {
    reading(Finding::Unfinished, 3000)
}

pub fn report(validator: ValidatorId, block: BlockRef, reading: Reading) -> Entry {
    Entry::Report(signed(Report { validator, block, reading }))
}
