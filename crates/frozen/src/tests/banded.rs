//! Protocols 5 to 7, whose log has the blocks of protocol 3's, answered with readings and guarded reports.

use super::{
    signed,
    v2::{
        HEIGHTS, HEIGHTS_PER_LINE, LEAP, PROBE_NS, SECOND, VALIDATORS, block, is_up, lot, overrun,
        probe_ns, reading, rules, timeout, valid,
    },
    v3::{Truth, truth},
};
use lattice_protocol::*;
use std::fmt::Write;

/// What the log of protocols 5 and 6 has in place of protocol 7's.
mod before_7 {
    use super::*;
    pub(super) use crate::{
        statements::{Entry, Pass, PassCause, Petition},
        v3::Chance,
    };

    pub const HAS_EARLY_REPORTS: bool = false;

    pub fn chance(beacon: Digest, height: u32) -> Chance {
        Chance::new(beacon, height.into())
    }

    pub fn statement(shard: u16, slot: u32) -> crate::Block {
        block(shard, slot)
    }

    pub fn lanes(validator: ValidatorId, seen_us: u64, count: LaneCount) -> Entry {
        Entry::Lanes(signed(crate::statements::Lanes { validator, seen_us, count }))
    }

    pub fn withheld(_shard: u16) -> PassCause {
        PassCause::Unavailable
    }
}

mod from_7 {
    use super::*;
    pub(super) use crate::v7::{
        Chance,
        statements::{Entry, Pass, PassCause, Petition},
    };

    pub const HAS_EARLY_REPORTS: bool = true;

    pub fn chance(beacon: Digest, height: u32) -> Chance {
        Chance { beacon, term: height.div_ceil(4).into(), starts_term: height % 4 == 1 }
    }

    pub fn statement(shard: u16, slot: u32) -> Manifest {
        crate::v2::handover::recode::<Block>(&block(shard, slot)).into()
    }

    pub fn lanes(validator: ValidatorId, seen_us: u64, count: LaneCount) -> Entry {
        Entry::Lanes(signed(Lanes { validator, seen_us, count, executor: <_>::default() }))
    }

    impl crate::v7::Ledger {
        pub(super) fn apply(
            &mut self,
            now_us: u64,
            chance: Chance,
            entries: &[Entry],
            skipped: &[ValidatorId],
        ) -> crate::v7::Effects {
            self.apply_choosing(&[], now_us, chance, entries, skipped)
        }
    }

    pub fn withheld(shard: u16) -> PassCause {
        if shard < 20 { PassCause::Unavailable } else { PassCause::NoData }
    }
}

macro_rules! golden_log {
    ($protocol:ident, $forms:ident, $checkers:literal, $digests:literal) => {
        mod $protocol {
            use super::$forms::{
                Entry, HAS_EARLY_REPORTS, Pass, PassCause, Petition, chance, lanes, statement,
                withheld,
            };
            use super::*;
            use crate::$protocol::{
                Ledger,
                inheritance::{Band, OpenBlock, Phase},
            };

            fn report(validator: ValidatorId, block: BlockRef, reading: Reading) -> Entry {
                Entry::Report(signed(Report { validator, block, reading }))
            }

            fn consents(
                motion: &Petition,
                approvers: ValidatorId,
            ) -> (Vec<Petition>, Vec<Petition>) {
                let (id, arrivals) = motion.motion().map(|it| (it.id(), it.arrivals())).unwrap();
                let approve =
                    |validator| Petition::Approval(signed(Approval { validator, motion: id }));
                (
                    (0..approvers).map(approve).collect(),
                    arrivals.map(|(it, _)| Petition::Arrival(signed(it))).collect(),
                )
            }

            fn truth_of(open: &OpenBlock) -> Truth {
                truth(block(open.reference.shard, open.reference.slot))
            }

            /// N6
            fn restate(band: Band, rules: &Rules, reading: Reading) -> Option<Reading> {
                let scaled_time = u128::from(reading.time_us) * 1_000_000;
                let with_ratio =
                    |ppm: u128| Some(Reading { ratio_ppm: ppm.try_into().ok()?, ..reading });
                let restated = match (band, reading.estimate_us()) {
                    _ if band.holds(rules, reading) => reading,
                    // A run that has ended took at least that long too.
                    (Band::Bad, _) => Reading { finding: Finding::Unfinished, ..reading },
                    (_, estimate_us) if estimate_us > rules.overrun_us => return None,
                    (Band::Short { low_us, .. }, estimate_us) if estimate_us < low_us => {
                        with_ratio(scaled_time / u128::from(low_us))?
                    }
                    (Band::Short { high_us, .. }, _) => {
                        with_ratio(scaled_time.div_ceil(high_us.into()))?
                    }
                };
                band.holds(rules, restated).then(|| restated.guarded())
            }

            fn accuser(open: &OpenBlock) -> Option<ValidatorId> {
                open.order.validators[12..].iter().copied().find(|v| v % 3 == 1)
            }

            /// Lies are plain reports. The truth is a reading, or a guarded report once there is a band.
            fn answer(
                rules: &Rules,
                open: &OpenBlock,
                validator: ValidatorId,
                height: u32,
            ) -> Option<Entry> {
                let (block, truth) = (open.reference, truth_of(open));
                let (backs, is_cartel) = (open.phase == Phase::Backing, validator % 4 == 1);
                let noise = lot(&[validator.into(), block.shard.into(), block.slot], 100);
                let honest_ms = (300 + lot(&[block.slot], 300) + noise).into();
                let pass = |cause| Some(Entry::Pass(signed(Pass { validator, block, cause })));
                let (claim, is_lie) = match truth {
                    Truth::Accused | Truth::Ignored if accuser(open) == Some(validator) => {
                        (timeout(), true)
                    }
                    Truth::Borderline if accuser(open) == Some(validator) => (overrun(), true),
                    Truth::Borderline => (valid(if backs { 1000 } else { 1700 }), false),
                    Truth::Withheld if !is_cartel => return pass(withheld(block.shard)),
                    Truth::Flood if backs && !is_cartel => return pass(PassCause::Refused),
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
                    Some(band) => report(validator, block, restate(band, rules, reading)?),
                    None if HAS_EARLY_REPORTS
                        && !(open.evidence.is_empty() && open.held.is_empty())
                        && lot(&[validator.into(), height], 5) == 0 =>
                    {
                        report(validator, block, reading.guarded())
                    }
                    None => Entry::Reading(signed(BlockReading { validator, block, reading })),
                })
            }

            fn entries(ledger: &Ledger, height: u32) -> Vec<Entry> {
                let shards =
                    (0..40).filter(|&shard| height == 200 || u32::from(shard) % 20 == height % 20);
                let slots = if height == 200 { 0..4 } else { 0..1 };
                let blocks = shards.flat_map(|shard| {
                    slots.clone().map(move |n| statement(shard, height + 1000 * n))
                });
                let mut entries: Vec<Entry> =
                    blocks.map(|block| Entry::Block(signed(block))).collect();
                for validator in (0..VALIDATORS).filter(|&v| {
                    is_up(v, height)
                        && ((ledger.seats.contains(v) && ledger.roster.get(v).heard_us.is_none())
                            || ledger.is_called(v))
                }) {
                    let (seen_us, probe_ns) = (ledger.now_us, probe_ns(validator, height));
                    entries.push(Entry::Hello(signed(Hello { validator, seen_us, probe_ns })));
                }
                if height.is_multiple_of(15) {
                    let (validator, seen_us) = ((height % 2) as ValidatorId, ledger.now_us);
                    let count = u64::from(1 + height % 64).try_into().unwrap();
                    entries.push(lanes(validator, seen_us, count));
                }
                for open in ledger.blocks.iter() {
                    let age_s = ((ledger.now_us - open.logged_us) / SECOND) as usize;
                    let mut asked: Vec<ValidatorId> = match (open.phase, truth_of(open)) {
                        (Phase::Disputed(_), Truth::Ignored) | (_, Truth::Abandoned) => Vec::new(),
                        (Phase::Checking, Truth::Borderline | Truth::Ignored)
                            if open.held.is_empty() =>
                        {
                            Vec::from_iter(accuser(open))
                        }
                        (Phase::Backing, _) => open.order.first(6 + 4 * age_s).to_vec(),
                        (Phase::Checking, _) => open.order.first(33 + 8 * age_s).to_vec(),
                        (Phase::Disputed(_), _) => (0..VALIDATORS).collect(),
                    };
                    asked.retain(|&validator| !open.has_reported(validator));
                    let answers_now =
                        |&v: &ValidatorId| is_up(v, height) && lot(&[v.into(), height], 2) == 0;
                    let answer = |v| answer(ledger.rules_of(open), open, v, height);
                    entries.extend(asked.into_iter().filter(answers_now).filter_map(answer));
                    // One second version and one wild ratio, for the evidence that the ledger keeps.
                    if let Some(first) = open.evidence.first().filter(|_| height.is_multiple_of(30))
                    {
                        entries.push(report(8, open.reference, valid(1).guarded()));
                        entries.push(report(first.validator, open.reference, timeout()));
                        entries.push(report(
                            7,
                            open.reference,
                            Reading { ratio_ppm: 1, ..valid(1) },
                        ));
                    }
                }
                entries
            }

            /// A seat is vacated first. Of the later motions one stays open, and the others pass by the last height.
            fn petitions(ledger: &Ledger, height: u32) -> Vec<Petition> {
                let motion = |validator, changes| {
                    let motion = Motion {
                        validator,
                        serial: u32::from(validator == 1 && height == LEAP),
                        changes,
                    };
                    Petition::Proposal(signed(Proposal::new(motion, None, &ledger.rules)).into())
                };
                if height == 330 {
                    let vacating = motion(1, vec![Change::VacateSeat { validator: 7 }]);
                    return [vec![vacating.clone()], consents(&vacating, 600).0].concat();
                } else if height != LEAP {
                    return Vec::new();
                }
                let identity = |nth| Secret::test_newcomer(0, nth).identity();
                let seat = |nth| Change::Seat {
                    validator: nth * 60,
                    identity: identity(nth),
                    address: "new:1".into(),
                };
                let new_rules =
                    Change::Rules(Rules { validators: VALIDATORS - 1, ..rules(4, $checkers) });
                let passing = motion(1, (0..15).map(seat).chain([new_rules]).collect());
                let own =
                    motion(2, vec![Change::Address { validator: 2, address: "moved:1".into() }]);
                let open = motion(3, vec![Change::Producer { shard: 1, key: HexBytes([1; 32]) }]);
                let validator = VALIDATORS + 2;
                let key = |kind: u8| Digest::of(&[&[kind], &u32::from(validator).to_be_bytes()]);
                let identity = Identity {
                    signing_key: key(0),
                    voting_key: HexBytes(key(1).0.repeat(3).try_into().unwrap()),
                    link_key: key(2),
                    draw_key: key(3),
                    possession: <_>::default(),
                };
                let resizing = motion(
                    4,
                    vec![
                        Change::AddShard { shard: 40, key: HexBytes([1; 32]) },
                        Change::RetireShard { shard: 2 },
                        StakeChange { validator: 5, revision: 0, amount: -7 }.into(),
                        Change::AddSeat { validator, identity, address: "new:1".into() },
                    ],
                );
                let [first, second] = [&passing, &resizing].map(|motion| consents(motion, 601));
                [vec![passing, own, open, resizing], first.0, second.0, second.1, first.1].concat()
            }

            #[test]
            fn a_log_of_900_validators_reaches_the_digests_of_its_release() {
                let (mut ledger, mut verdicts) =
                    (Ledger::new(&rules(3, 30)), merkle::Frontier::default());
                let mut lines = String::new();
                for height in 1..=HEIGHTS {
                    let step_us = if height == LEAP { 3600 * SECOND } else { 650_000 };
                    let chance = chance(Digest::of(&[&height.to_be_bytes()]), height);
                    let entries = entries(&ledger, height);
                    let skipped: Vec<_> =
                        (0..VALIDATORS).filter(|&v| !is_up(v, height + 80)).collect();
                    let effects = ledger.apply(ledger.now_us + step_us, chance, &entries, &skipped);
                    ledger.govern(height.into(), &petitions(&ledger, height));
                    effects
                        .verdicts
                        .iter()
                        .for_each(|verdict| verdicts.push(verdict.leaf(), |_, _| {}));
                    if height.is_multiple_of(HEIGHTS_PER_LINE) {
                        let snapshot = postcard::to_stdvec(&(&ledger, &verdicts)).unwrap();
                        let (size, digest) = (snapshot.len(), Digest::of(&[&snapshot]));
                        let (count, root) = (verdicts.size(), verdicts.root());
                        writeln!(lines, "{height} {count} {root} {size} {digest}").unwrap();
                    }
                }
                assert_eq!(lines, include_str!($digests));
            }
        }
    };
}

golden_log!(v5, before_7, 20, "v5.txt");
golden_log!(v6, before_7, 29, "v6.txt");
golden_log!(v7, from_7, 29, "v7.txt");
