//! Protocols 3 and 4, whose releases were pinned by the same log.

use super::{
    signed,
    v2::{
        self, HEIGHTS, HEIGHTS_PER_LINE, LEAP, PROBE_NS, SECOND, VALIDATORS, block, is_up, lot,
        overrun, probe_ns, reading, rules, timeout, valid,
    },
};
use crate::statements::Block;
use crate::{
    v3::{
        Chance, Ledger,
        block::Phase,
        sampling::Order,
        wire::{Entry, Pass, PassCause},
    },
    v4,
    wire::{Arrival, Hello, Lanes, Petition},
};
use lattice_protocol::*;
use std::fmt::Write;

#[derive(Clone, Copy, PartialEq)]
pub enum Truth {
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
    /// Only the cartel has its data.
    Withheld,
    /// No one answers.
    Abandoned,
}

/// What the log's authors see of an open block.
struct OpenBlock<'a> {
    block: Block,
    reference: BlockRef,
    logged_us: u64,
    is_backed: bool,
    is_disputed: bool,
    order: &'a Order,
    evidence: &'a [Evidence],
}

/// The two ledgers have the same fields under other types.
macro_rules! entries_for {
    ($ledger:expr, $phase:ty, $height:expr) => {{
        let open = $ledger.blocks.iter().map(|open| OpenBlock {
            block: open.block,
            reference: open.reference,
            logged_us: open.logged_us,
            is_backed: open.phase != <$phase>::Backing,
            is_disputed: open.dispute().is_some(),
            order: &open.order,
            evidence: &open.evidence,
        });
        entries($ledger.now_us, |id| $ledger.roster.get(id).heard_us.is_none(), open, $height)
    }};
}

/// A block's slot is the height that logs it.
pub fn truth(Block { shard, slot, .. }: Block) -> Truth {
    match lot(&[shard.into(), slot], 40) {
        _ if slot == 10 => Truth::Ignored,
        _ if slot == 11 => Truth::Borderline,
        _ if slot == 12 => Truth::Withheld,
        _ if slot == 13 => Truth::Abandoned,
        0..20 if (60..70).contains(&slot) => Truth::Flood,
        0 => Truth::Accused,
        1 if slot > 325 => Truth::Overlong,
        2 => Truth::Invalid,
        _ => Truth::Good,
    }
}

fn accuser(open: &OpenBlock) -> Option<ValidatorId> {
    open.order.validators[12..].iter().copied().find(|v| v % 3 == 1)
}

fn answer(open: &OpenBlock, validator: ValidatorId, height: u32) -> Entry {
    let (block, truth) = (open.reference, truth(open.block));
    let (backs, is_cartel) = (!open.is_backed, validator % 4 == 1);
    let accuser = accuser(open);
    let noise = lot(&[validator.into(), block.shard.into(), block.slot], 100);
    let honest_ms = (300 + lot(&[block.slot], 300) + noise).into();
    let pass = |cause| Entry::Pass(signed(Pass { validator, block, cause }));
    let claim = match truth {
        Truth::Accused | Truth::Ignored if accuser == Some(validator) => timeout(),
        Truth::Borderline if accuser == Some(validator) => overrun(),
        Truth::Borderline => valid(if backs { 1000 } else { 1700 }),
        Truth::Withheld if !is_cartel => return pass(PassCause::Unavailable),
        Truth::Flood if backs && !is_cartel => return pass(PassCause::Refused),
        Truth::Overlong | Truth::Flood if !backs && !is_cartel => overrun(),
        Truth::Invalid if !backs => reading(Finding::Invalid, honest_ms),
        _ => valid(honest_ms),
    };
    let probe_ns = probe_ns(validator, height);
    let time_us = (claim.time_us * u64::from(probe_ns)).div_ceil(PROBE_NS.into());
    report(validator, block, Reading { time_us, ratio_ppm: probe_ns, probe_ns, ..claim })
}

fn entries<'a>(
    now_us: u64,
    is_unheard: impl Fn(ValidatorId) -> bool,
    open_blocks: impl Iterator<Item = OpenBlock<'a>>,
    height: u32,
) -> Vec<Entry> {
    let shards = (0..40).filter(|&shard| height == 200 || u32::from(shard) % 20 == height % 20);
    let slots = if height == 200 { 0..4 } else { 0..1 };
    let blocks =
        shards.flat_map(|shard| slots.clone().map(move |n| block(shard, height + 1000 * n)));
    let mut entries: Vec<Entry> = blocks.map(|block| Entry::Block(signed(block))).collect();
    for validator in (0..VALIDATORS).filter(|&v| is_up(v, height) && is_unheard(v)) {
        let (seen_us, probe_ns) = (now_us, probe_ns(validator, height));
        entries.push(Entry::Hello(signed(Hello { validator, seen_us, probe_ns })));
    }
    if height.is_multiple_of(15) {
        let (validator, seen_us) = ((height % 2) as ValidatorId, now_us);
        let count = u64::from(1 + height % 64);
        entries.push(Entry::Lanes(signed(Lanes { validator, seen_us, count })));
    }
    for open in open_blocks {
        let open = &open;
        let age_s = ((now_us - open.logged_us) / SECOND) as usize;
        let mut asked: Vec<ValidatorId> = match truth(open.block) {
            Truth::Abandoned => Vec::new(),
            Truth::Ignored if open.is_disputed => Vec::new(),
            _ if open.is_disputed => (0..VALIDATORS).collect(),
            _ if !open.is_backed => open.order.first(6 + 4 * age_s).to_vec(),
            Truth::Borderline | Truth::Ignored => Vec::from_iter(accuser(open)),
            _ => open.order.first(33 + 8 * age_s).to_vec(),
        };
        asked.retain(|&validator| open.evidence.iter().all(|it| it.validator != validator));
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

fn report(validator: ValidatorId, block: BlockRef, reading: Reading) -> Entry {
    Entry::Report(signed(Report { validator, block, reading }))
}

/// Protocol 2's, and the arrivals of the new operators.
fn petitions(height: u32) -> Vec<Petition> {
    let petitions = v2::petitions(height);
    let Some(Petition::Motion(Signed { message, .. })) = petitions.first().cloned() else {
        return petitions;
    };
    let arrivals =
        message.changes.iter().filter_map(Change::new_identity).map(|(validator, new)| Arrival {
            validator,
            motion: message.id(),
            signing_key: new.signing_key,
        });
    petitions.into_iter().chain(arrivals.map(signed).map(Petition::Arrival)).collect()
}

macro_rules! digests {
    ($ledger:ty, $phase:ty) => {{
        let (mut ledger, mut verdicts) =
            (<$ledger>::new(&rules(3, 30), None), merkle::Frontier::default());
        let mut lines = String::new();
        for height in 1..=HEIGHTS {
            let step_us = if height == LEAP { 3600 * SECOND } else { 650_000 };
            let chance = Chance::new(Digest::of(&[&height.to_be_bytes()]), height.into());
            let entries = entries_for!(ledger, $phase, height);
            let skipped: Vec<_> = (0..VALIDATORS).filter(|&v| !is_up(v, height + 80)).collect();
            let effects = ledger.apply(ledger.now_us + step_us, chance, &entries, &skipped);
            ledger.govern(height.into(), &petitions(height));
            effects.verdicts.iter().for_each(|verdict| verdicts.push(verdict.leaf(), |_, _| {}));
            if height.is_multiple_of(HEIGHTS_PER_LINE) {
                let snapshot = postcard::to_stdvec(&(&ledger, &verdicts)).unwrap();
                let (size, digest) = (snapshot.len(), Digest::of(&[&snapshot]));
                let (count, root) = (verdicts.size(), verdicts.root());
                writeln!(lines, "{height} {count} {root} {size} {digest}").unwrap();
            }
        }
        lines
    }};
}

#[test]
fn a_log_of_900_validators_reaches_the_digests_of_protocol_3() {
    assert_eq!(digests!(Ledger, Phase), include_str!("v3.txt"));
}

#[test]
fn a_log_of_900_validators_reaches_the_digests_of_protocol_4() {
    assert_eq!(digests!(v4::Ledger, v4::inheritance::Phase), include_str!("v4.txt"));
}
