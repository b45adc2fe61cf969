//! Pins the ledger's rules and the encoding of its state (`crates/ledger/README.md`). If a digest here
//! changes, nodes of two builds would disagree: that needs a new protocol version.
//!
//! For a protocol that is not yet released, `UPDATE_GOLDEN=1` writes the digests anew.

use crate::{
    changes::{approvals, arrivals, seat},
    harness::*,
};
use lattice_ledger::{Chance, Ledger, OpenBlock, Phase};
use lattice_protocol::*;
use std::{collections::BTreeSet, fmt::Write};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/ledger/golden.txt");
const VALIDATORS: ValidatorId = 900;
const HEIGHTS: u32 = 448;
const LAST_RELEASED: u16 = 7;
const HEIGHTS_PER_LINE: u32 = 32;
/// The height before which the bench's first term passes.
const LEAP: u32 = 400;

#[derive(Clone, Copy, PartialEq)]
enum Truth {
    Good,
    /// A checker objects to it.
    Accused,
    /// A checker objects to it, and no one answers its dispute.
    Ignored,
    /// A checker objects to it, and it takes too long for that to be slashed.
    Borderline,
    /// Every backer vouches for it, and so do the cartel's checkers.
    Overlong,
    /// Every backer vouches for it.
    Invalid,
    /// Only the cartel vouches for it.
    Flood,
    /// Only the cartel can run it.
    Fatal,
    /// Only the cartel has its data.
    Withheld,
    /// No one answers.
    Abandoned,
}

/// A number below `bound` that depends only on `parts`. No generator's version can change it.
fn lot(parts: &[u32], bound: u32) -> u32 {
    let bytes: Vec<u8> = parts.iter().flat_map(|part| part.to_be_bytes()).collect();
    let [a, b, c, d, ..] = Digest::of(&[&bytes]).0;
    u32::from_be_bytes([a, b, c, d]) % bound
}

/// A block's slot is the height that logs it.
fn truth(Manifest { shard, slot, .. }: Manifest) -> Truth {
    match lot(&[shard.into(), slot], 40) {
        _ if slot == 10 => Truth::Ignored,
        _ if slot == 11 => Truth::Borderline,
        _ if slot == 12 && shard < 20 => Truth::Fatal,
        _ if slot == 12 => Truth::Withheld,
        _ if slot == 13 => Truth::Abandoned,
        0..20 if (60..70).contains(&slot) => Truth::Flood,
        0 => Truth::Accused,
        1 if slot > 325 => Truth::Overlong,
        2 => Truth::Invalid,
        _ => Truth::Good,
    }
}

/// A fifth are down for a while, and for part of it so are most others.
fn is_up(validator: ValidatorId, height: u32) -> bool {
    match height {
        100..180 => !validator.is_multiple_of(5),
        240..320 => validator % 3 == 1,
        _ => true,
    }
}

/// Speeds differ fourfold, and most machines are upgraded at one height.
fn probe_ns(validator: ValidatorId, height: u32) -> u32 {
    let probe_ns = PROBE_NS / 2 + lot(&[validator.into()], 3 * PROBE_NS / 2);
    if height > 340 && !validator.is_multiple_of(4) { probe_ns / 2 } else { probe_ns }
}

fn accuser(open: &OpenBlock) -> Option<ValidatorId> {
    open.order.validators[12..].iter().copied().find(|v| v % 3 == 1)
}

/// Lies are plain reports. The truth is a reading, or a guarded report once there is a band.
fn answer(rules: &Rules, open: &OpenBlock, validator: ValidatorId, height: u32) -> Option<Entry> {
    let (block, truth) = (open.reference, truth(open.block));
    let (backs, is_cartel) = (open.phase == Phase::Backing, validator % 4 == 1);
    let noise = lot(&[validator.into(), block.shard.into(), block.slot], 100);
    let honest_ms = (300 + lot(&[block.slot], 300) + noise).into();
    let (claim, is_lie) = match truth {
        Truth::Accused | Truth::Ignored if accuser(open) == Some(validator) => (timeout(), true),
        Truth::Borderline if accuser(open) == Some(validator) => (overrun(), true),
        Truth::Borderline => (valid(if backs { 1000 } else { 1700 }), false),
        Truth::Fatal if !is_cartel => return Some(unable(validator, block)),
        Truth::Withheld if !is_cartel => return Some(lacks(validator, block)),
        Truth::Flood if backs && !is_cartel => return Some(pass(validator, block)),
        Truth::Overlong | Truth::Flood if !backs && !is_cartel => (overrun(), false),
        Truth::Invalid if !backs => (reading(Finding::Invalid, honest_ms), false),
        Truth::Good | Truth::Accused | Truth::Ignored => (valid(honest_ms), false),
        _ => (valid(honest_ms), true),
    };
    let probe_ns = probe_ns(validator, height);
    let time_us = (claim.time_us * u64::from(probe_ns)).div_ceil(PROBE_NS.into());
    let reading = Reading { time_us, ratio_ppm: probe_ns, probe_ns, ..claim };
    Some(match open.band {
        _ if is_lie => report(validator, block, reading),
        Some(band) => report(validator, block, band.restate(rules, reading)?),
        None if open.has_stakes() && lot(&[validator.into(), height], 5) == 0 => {
            guarded(validator, block, reading)
        }
        None => read(validator, block, reading),
    })
}

fn entries(ledger: &Ledger, height: u32) -> Vec<Entry> {
    let shards = (0..40).filter(|&shard| height == 200 || u32::from(shard) % 20 == height % 20);
    let slots = if height == 200 { 0..4 } else { 0..1 };
    let blocks =
        shards.flat_map(|shard| slots.clone().map(move |n| block(shard, height + 1000 * n)));
    let mut entries: Vec<Entry> = blocks.map(|block| Entry::Block(signed(block))).collect();
    for validator in (0..VALIDATORS)
        .filter(|&v| is_up(v, height) && (ledger.awaits_hello(v) || ledger.is_called(v)))
    {
        let (seen_us, probe_ns) = (ledger.now_us(), probe_ns(validator, height));
        entries.push(Entry::Hello(signed(Hello { validator, seen_us, probe_ns })));
    }
    if height.is_multiple_of(15) {
        let (validator, seen_us) = ((height % 2) as ValidatorId, ledger.now_us());
        let count = u64::from(1 + height % 64).try_into().unwrap();
        entries.push(Entry::Lanes(signed(Lanes {
            validator,
            seen_us,
            count,
            executor: <_>::default(),
        })));
    }
    for open in ledger.open_blocks() {
        let age_s = ((ledger.now_us() - open.logged_us) / SECOND) as usize;
        let mut asked: Vec<ValidatorId> = match (open.phase, truth(open.block)) {
            (Phase::Disputed(_), Truth::Ignored) | (_, Truth::Abandoned) => Vec::new(),
            (Phase::Checking, Truth::Borderline | Truth::Ignored) if open.held.is_empty() => {
                Vec::from_iter(accuser(open))
            }
            (Phase::Backing, _) => open.order.first(6 + 4 * age_s).to_vec(),
            (Phase::Checking, _) => open.order.first(33 + 8 * age_s).to_vec(),
            (Phase::Disputed(_), _) => (0..VALIDATORS).collect(),
        };
        asked.retain(|&validator| !open.has_reported(validator));
        let answers_now = |&v: &ValidatorId| is_up(v, height) && lot(&[v.into(), height], 2) == 0;
        let answer = |v| answer(ledger.rules_of(open), open, v, height);
        entries.extend(asked.into_iter().filter(answers_now).filter_map(answer));
        // One second version and one wild ratio, for the evidence that the ledger keeps.
        if let Some(first) = open.evidence.first().filter(|_| height.is_multiple_of(30)) {
            entries.push(guarded(8, open.reference, valid(1)));
            entries.push(report(first.validator, open.reference, timeout()));
            entries.push(report(7, open.reference, Reading { ratio_ppm: 1, ..valid(1) }));
        }
    }
    entries
}

/// A seat is vacated first. Of the later motions one stays open, and the others pass by the last height.
fn petitions(ledger: &Ledger, height: u32) -> Vec<Petition> {
    let motion = |validator, changes| Petition::from(signed(ledger.proposal(validator, changes)));
    if height == 330 {
        let vacating = motion(1, vec![crate::seats::vacate(7)]);
        return [vec![vacating.clone()], approvals(&vacating, 0..600)].concat();
    } else if height != LEAP {
        return Vec::new();
    }
    let seats = (0..15).map(|nth| seat(nth * 60, nth));
    let passing =
        motion(1, seats.chain([Change::Rules(pinned(rules(VALIDATORS - 1, 4, 29)))]).collect());
    let own = motion(2, vec![Change::Address { validator: 2, address: "moved:1".into() }]);
    let open = motion(3, vec![Change::Producer { shard: 1, key: HexBytes([1; 32]) }]);
    let resizing = motion(
        4,
        vec![
            crate::shards::add(40),
            Change::RetireShard { shard: 2 },
            crate::stakes::stake(5, 0, -7),
            crate::seats::add(VALIDATORS + 2),
        ],
    );
    let consents =
        [approvals(&passing, 0..601), approvals(&resizing, 0..601), arrivals(&resizing)].concat();
    [vec![passing.clone(), own, open, resizing], consents, arrivals(&passing)].concat()
}

/// The digests are of a network with this factor, whatever the default is.
fn pinned(rules: Rules) -> Rules {
    Rules { slash_factor: Factor::from_thousandths(2000), ..rules }
}

#[test]
fn a_log_of_900_validators_gives_the_golden_digests() {
    let rules = pinned(Rules::default());
    let (mut ledger, mut verdicts) = (Ledger::new(&rules), merkle::Frontier::default());
    let (mut lines, mut seen) = (String::new(), BTreeSet::new());
    for height in 1..=HEIGHTS {
        let step_us = if height == LEAP { 3600 * SECOND } else { 650_000 };
        let (beacon, entries) = (Digest::of(&[&height.to_be_bytes()]), entries(&ledger, height));
        let skipped: Vec<_> = (0..VALIDATORS).filter(|&v| !is_up(v, height + 80)).collect();
        let effects = ledger.apply(
            ledger.now_us() + step_us,
            Chance { beacon, term: height.div_ceil(4).into(), starts_term: height % 4 == 1 },
            &entries,
            &skipped,
        );
        ledger.govern(height.into(), &petitions(&ledger, height));
        effects.verdicts.iter().for_each(|verdict| verdicts.push(verdict.leaf(), |_, _| {}));
        seen.extend(effects.alarms.iter().map(|alarm| format!("{:?}", alarm.kind)));
        seen.extend(effects.admissions.iter().map(|admissibility| format!("{admissibility:?}")));
        seen.extend(effects.lapsed.iter().map(|_| "Lapsed".into()));
        seen.extend(ledger.offences().map(|offence| format!("{:?}", offence.kind)));
        seen.extend(
            ledger.validators().iter().flat_map(|v| v.benched).map(|b| format!("{:?}", b.cause)),
        );
        seen.extend(effects.verdicts.iter().flat_map(|v| v.reason).map(|it| format!("{it:?}")));
        if height.is_multiple_of(HEIGHTS_PER_LINE) {
            let snapshot = postcard::to_stdvec(&(&ledger, &verdicts)).unwrap();
            let (size, digest) = (snapshot.len(), Digest::of(&[&snapshot]));
            writeln!(lines, "{height} {} {} {size} {digest}", verdicts.size(), verdicts.root())
                .unwrap();
        }
    }
    assert_eq!(Vec::from_iter(ledger.seats().vacant()), [7, 900, 901]);
    let covered = "NoQuorum Inconclusive ReferenceAdrift BenchFull Overloaded Unchecked \
        BadProducer DoubleReport RefusedRatio Backer Witness Objector Refused Unavailable \
        Disputed Refused(MayNotOpen) Refused(NoBand) Refused(OutsideBand) Lapsed";
    let missed: Vec<_> = covered.split(' ').filter(|&case| !seen.contains(case)).collect();
    assert_eq!(missed, [""; 0], "the log no longer meets these cases");
    if PROTOCOL_VERSION > LAST_RELEASED && std::env::var_os("UPDATE_GOLDEN").is_some() {
        std::fs::write(FILE, &lines).unwrap();
    }
    assert_eq!(lines, std::fs::read_to_string(FILE).unwrap());
}
