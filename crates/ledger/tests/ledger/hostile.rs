//! Arbitrary logs, against what must hold whatever is logged.

use crate::harness::*;
use lattice_ledger::{Admissibility, Ledger, benchings};
use lattice_protocol::*;
use lattice_rules::{Claim, judge};
use proptest::{prelude::*, test_runner::RngSeed};
use std::collections::{BTreeMap, BTreeSet};

const VALIDATORS: u16 = 7;

fn entry() -> impl Strategy<Value = Entry> {
    let validator = || 0..=VALIDATORS;
    let block = || (0..3u16, 0..3u32).prop_map(|(shard, slot)| block(shard, slot));
    let finding = prop::sample::select(&[Finding::Unfinished, Finding::Timeout, Finding::Invalid]);
    let extreme = || prop::sample::select(&[0, 1, 100_000, 1_000_000, u32::MAX]);
    let time_us = prop_oneof![0..5 * SECOND, Just(0), Just(u64::MAX)];
    let wild = (prop_oneof![Just(Finding::Valid), finding], time_us, extreme(), extreme())
        .prop_map(|(finding, time_us, ratio_ppm, probe_ns)| Reading {
            finding,
            time_us,
            ratio_ppm,
            probe_ns,
        });
    let reading =
        prop_oneof![4 => Just(valid(400)), 1 => Just(timeout()), 1 => Just(overrun()), 2 => wild]
            .boxed();
    prop_oneof![
        1 => block().prop_map(|block| Entry::Block(signed(block))),
        1 => (validator(), block()).prop_map(|(v, block)| pass(v, block.reference())),
        1 => (validator(), block()).prop_map(|(v, block)| unable(v, block.reference())),
        2 => (validator(), prop_oneof![Just(0), 0..60 * SECOND], extreme()).prop_map(
            |(validator, seen_us, probe_ns)| Entry::Hello(signed(Hello { validator, seen_us, probe_ns }))
        ),
        1 => (validator(), prop_oneof![Just(0), 0..60 * SECOND], 1..=64u64).prop_map(
            |(validator, seen_us, n)| Entry::Lanes(signed(Lanes { validator, seen_us, count: n.try_into().unwrap(), executor: <_>::default() }))
        ),
        5 => (validator(), block(), reading.clone()).prop_map(|(v, b, r)| read(v, b.reference(), r)),
        5 => (validator(), block(), reading.clone()).prop_map(|(v, b, r)| guarded(v, b.reference(), r)),
        20 => (validator(), block(), reading).prop_map(|(v, b, r)| report(v, b.reference(), r)),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 100, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default()
    })]

    #[test]
    fn any_log_keeps_the_promises(
        heights in prop::collection::vec((1..2 * SECOND, prop::collection::vec(entry(), 0..40)), 60),
        skipped in prop::collection::vec(any::<u16>().prop_map(|id| id % 9), 0..9),
    ) {
        let rules = Rules { shards: 2, ..rules(VALIDATORS, 1, 2) };
        let mut net = Net::cold(rules.clone());
        net.skip(skipped.clone());
        let mut counted: BTreeMap<BlockRef, Vec<Evidence>> = BTreeMap::new();
        let mut verdicts = Vec::new();
        // The first may back a block, whose early objection then opens a dispute.
        let last = [300 * SECOND, 1, rules.window_us].map(|step_us| (step_us, vec![]));
        let before_last = heights.len() + 2;
        for (index, (step_us, entries)) in heights.into_iter().chain(last).enumerate() {
            if index == before_last {
                let now_us = net.ledger.now_us();
                for open in net.ledger.open_blocks() {
                    prop_assert!(open.dispute().is_some_and(|it| it.opened_us + 1 >= now_us));
                }
            }
            let mut restored = Net::cold(rules.clone());
            restored.skipped = skipped.clone();
            let snapshot = postcard::to_stdvec(&net.ledger).unwrap();
            restored.ledger = postcard::from_bytes::<Ledger>(&snapshot).unwrap();
            let effects = net.after(step_us, &entries);
            prop_assert_eq!(&restored.after(step_us, &entries), &effects);
            prop_assert_eq!(&restored.ledger, &net.ledger);
            for (entry, admissibility) in entries.iter().zip(effects.admissions) {
                prop_assert!(admissibility != Admissibility::Admissible || !net.ledger.wants(entry));
            }
            for (block, report) in effects.counted {
                counted.entry(block).or_default().push(report);
            }
            verdicts.extend(effects.verdicts);
        }

        prop_assert_eq!(net.ledger.open_blocks().count(), 0);
        let slots: BTreeSet<_> = verdicts.iter().map(|v| (v.shard, v.slot)).collect();
        prop_assert_eq!(slots.len(), verdicts.len());
        for (sequence, verdict) in verdicts.into_iter().enumerate() {
            prop_assert_eq!(verdict.sequence, sequence as u64);
            let reports = counted.remove(&verdict.block()).unwrap_or_default();
            let reporters: BTreeSet<_> = reports.iter().map(|report| report.validator).collect();
            prop_assert_eq!(reporters.len(), reports.len());
            prop_assert_eq!(verdict.reason.is_some(), verdict.decision == Decision::Reject);
            let unnoted = Extension::stating(&verdict.statement().expect("it is of protocol 7"));
            if verdict.extension != unnoted {
                let classes = [Note::Short, Note::Bad].map(|note| unnoted.clone().and(note));
                prop_assert!(classes.contains(&verdict.extension));
                let are_all_plain = verdict.reports.iter().all(|it| !it.reading().is_guarded());
                prop_assert!(verdict.alarm == Some(Alarm::NoQuorum) || are_all_plain);
                let bare = Verdict { extension: unnoted, ..verdict.clone() };
                let benched = |it| Vec::from_iter(benchings(&rules, it).iter().map(|it| it.validator));
                prop_assert_ne!(benched(&verdict), benched(&bare));
            }
            let is_derived = |it: &Evidence| it.estimate_us == it.reading().estimate_us();
            prop_assert!(verdict.reports.iter().all(is_derived));
            prop_assert!(verdict.disputed || verdict.reports.is_empty());
            if verdict.disputed {
                let judgement = judge(&rules, &verdict.reports);
                let signed = |report: &Evidence| report.report(verdict.block());
                prop_assert!(verdict.reports.iter().map(signed).eq(reports.iter().map(signed)));
                prop_assert_eq!(verdict.alarm, judgement.alarm);
                prop_assert_eq!(verdict.decision, judgement.decision);
                prop_assert_eq!(verdict.slashed, judgement.slashed);
            } else {
                prop_assert!(reports.iter().all(|report| Claim::from(report).is_in_time(&rules)));
                prop_assert!(verdict.slashed.is_empty());
            }
        }
    }
}
