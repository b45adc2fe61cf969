//! Blocks that an earlier protocol left open, at any age and with a third still down.

use crate::{
    changes::{approvals, arrivals, keys, pass_motion, seat},
    harness::*,
};
use lattice_frozen::{
    FrozenLedger, Inheritance,
    protocol_2::{self as old, Bequest},
};
use lattice_ledger::{Admissibility, Class, Ledger, Phase, Refusal, Vote};
use lattice_protocol::{Decision::*, *};
use lattice_rules::Log2;

const UPGRADE_US: u64 = 1000 * SECOND;
const AGES_S: [u64; 4] = [0, 19, 49, 400];

fn networks() -> [Rules; 4] {
    [rules(4, 1, 1), rules(10, 2, 3), rules(100, 3, 30), rules(900, 3, 30)]
}

fn evidence(validator: ValidatorId, role: Role, reading: Reading) -> Evidence {
    Evidence::new(&signed(Report { validator, block: block(0, 0).reference(), reading }), role)
}

fn vouches(rules: &Rules) -> Vec<Evidence> {
    (0..rules.backers).map(|backer| evidence(backer, Role::Backer, valid(400))).collect()
}

/// One open block with these reports. The last opens a dispute if it objects.
fn inherit(rules: &Rules, age_s: u64, evidence: Vec<Evidence>) -> Bequest {
    let mut old = Bequest::new(rules);
    let (probe, logged_us) = (Log2::of(PROBE_NS.into()), UPGRADE_US - age_s * SECOND);
    let objection = evidence.last().filter(|last| last.finding.is_objection());
    old.open_blocks.push(old::OpenBlock {
        block: postcard::from_bytes(&postcard::to_stdvec(&block(0, 0)).unwrap()).unwrap(),
        logged_us,
        is_backed: evidence.len() >= rules.backers.into(),
        dispute: objection.map(|it| old::Dispute {
            number: 0,
            opener: Some(it.validator),
            opened_us: logged_us,
        }),
        evidence,
        passed: Vec::new(),
        reference_probe: Some(probe),
    });
    old.ratios.reference =
        Some(old::Reference { probe, started_us: 0, reviewed_us: 0, adrift: false });
    old.validators.iter_mut().for_each(|it| it.greeted_us = Some(0));
    Bequest { now_us: UPGRADE_US, beacon: Digest::of(&[&age_s.to_be_bytes()]), ..old }
}

/// The highest seats, a bare quorum, come back over ten seconds and do as lanes do.
fn carry_on(old: Bequest, truth: Reading) -> (Decision, Vec<ValidatorId>) {
    let (rules, logged_us) = (old.rules.clone(), old.open_blocks[0].logged_us);
    let (mut net, block) = (Net::cold(rules.clone()), block(0, 0).reference());
    net.ledger = Inheritance::from(old).into();
    let up = (0..rules.validators).rev().take(rules.quorum());
    let verdict = (0..60).find_map(|second| {
        let answer = |by| match net.open(block).band {
            Some(band) => Some(report(by, block, band.restate(&rules, truth)?)),
            None => Some(read(by, block, truth)),
        };
        let back = up.clone().filter(|validator| 3 + validator % 10 <= second);
        let answers = Vec::from_iter(back.filter_map(answer));
        net.after(SECOND, &answers).verdicts.pop()
    });
    let verdict = verdict.expect("a verdict within a minute");
    assert_eq!(verdict.logged_us, logged_us);
    (verdict.decision, verdict.slashed)
}

#[test]
fn a_good_block_is_accepted_however_long_it_had_waited() {
    for (rules, age_s) in networks().iter().flat_map(|rules| AGES_S.map(|age| (rules, age))) {
        for reports in 0..=usize::from(rules.backers) {
            let old = inherit(rules, age_s, vouches(rules)[..reports].to_vec());
            assert_eq!(carry_on(old, valid(400)), (Accept, vec![]), "{rules:?} {age_s} {reports}");
        }
    }
}

/// Either side may be an honest lane that mismeasured: its plain report is the same as a liar's.
#[test]
fn a_dispute_that_old_lanes_left_open_slashes_no_one_whoever_was_right() {
    for (rules, age_s) in networks().iter().flat_map(|rules| AGES_S.map(|age| (rules, age))) {
        let reports = [vouches(rules), vec![evidence(rules.backers, Role::Checker, timeout())]];
        for truth in [overrun(), valid(400)] {
            let old = inherit(rules, age_s, reports.concat());
            assert_eq!(carry_on(old, truth), (Reject, vec![]), "{rules:?} {age_s}");
        }
    }
}

/// It has a vouch, and its dispute would only open under today's lanes.
#[test]
fn nor_does_a_bad_block_that_old_lanes_had_backed() {
    for rules in networks() {
        assert_eq!(carry_on(inherit(&rules, 5, vouches(&rules)), overrun()), (Reject, vec![]));
    }
}

/// A third is against the good block, and one witness had stopped once it was past the low backer.
#[test]
fn an_old_witness_that_stopped_early_is_no_vote_against_its_block() {
    let reports = [
        evidence(0, Role::Backer, valid(300)),
        evidence(1, Role::Escalation, reading(Finding::Unfinished, 700)),
        evidence(2, Role::Checker, timeout()),
    ];
    let ledger: Ledger = Inheritance::from(inherit(&rules(4, 1, 1), 5, reports.into())).into();
    let open = ledger.open_block(0, 0).unwrap();
    assert_eq!((open.has_reported(1), open.count_votes(Vote::is_against)), (true, 1));
}

/// Protocol 1 counted them toward its margin.
#[test]
fn old_approvals_above_overrun_neither_pass_a_block_nor_cost_their_authors() {
    let rules = rules(100, 3, 30);
    let approvals = (20..100).map(|checker| evidence(checker, Role::Checker, valid(4200)));
    let old = inherit(&rules, 5, vouches(&rules).into_iter().chain(approvals).collect());
    assert_eq!(carry_on(old, overrun()), (Reject, vec![]));
}

/// A new genesis may not have such rules, but an old one cannot be changed.
#[test]
fn rules_that_only_a_release_allowed_still_give_verdicts() {
    let hour_us = 3600 * SECOND;
    let slow = Rules { check_limit_us: hour_us, depth_us: hour_us, ..rules(10, 2, 3) };
    for rules in [Rules { overrun_us: u64::MAX, ..slow.clone() }, Rules { window_us: 1, ..slow }] {
        assert!(rules.validate().is_err());
        assert_eq!(carry_on(inherit(&rules, 0, Vec::new()), valid(400)), (Accept, vec![]));
    }
}

/// A network of protocol 3, 5 or 7. `net` shows what an upgrade would make of it now.
struct Released {
    frozen: FrozenLedger,
    header: Header,
    net: Net,
}

impl Released {
    fn new(version: u16, rules: Rules) -> Self {
        let genesis = Genesis { version, ..Genesis::for_test(0, rules.clone(), |_| String::new()) };
        let header = Header { version, ..Header::default() };
        Self { frozen: FrozenLedger::genesis(&genesis).unwrap(), header, net: Net::cold(rules) }
    }

    fn log(&mut self, entries: impl IntoIterator<Item = Entry>, petitions: &[Petition]) {
        let Header { height, time_us, .. } = self.header;
        self.header = Header {
            height: height + 1,
            view: height + 1,
            time_us: time_us + SECOND,
            ..self.header
        };
        let (beacon, packed_reports) =
            ((self.header.digest(), Signature::default()), [(); 0].to_vec());
        let entries = Vec::from_iter(entries);
        let (packed, skipped) =
            ((beacon, released(entries.clone()), packed_reports), Signers::default());
        let (readings, is_crowded, puts_off_changes) = ([(); 0].to_vec(), false, false);
        let body = match self.header.version {
            3 => postcard::to_stdvec(&(packed, petitions, skipped)),
            7 => {
                let (packed, none) = ((beacon, &entries, &readings), &readings);
                let rest = (skipped, [false; 3], none, none);
                postcard::to_stdvec(&(packed, [none; 3], petitions, rest))
            }
            _ => postcard::to_stdvec(&(
                packed,
                readings,
                petitions,
                skipped,
                is_crowded,
                puts_off_changes,
            )),
        };
        self.frozen = self.frozen.replay(&self.header, &body.unwrap()).unwrap().0;
        self.net.ledger = Ledger::from(self.frozen.inheritance());
    }

    /// Returns the block and its objector.
    fn dispute(&mut self, slot: u32) -> (BlockRef, ValidatorId) {
        self.log([Entry::Block(signed(block(0, slot)))], &[]);
        let block = block(0, slot).reference();
        self.log(self.net.backers(block).into_iter().map(|by| report(by, block, valid(400))), &[]);
        let may_open = |&by: &ValidatorId| self.net.ledger.may_open(by);
        let objector = self.net.checkers(block).into_iter().find(may_open).unwrap();
        self.log([report(objector, block, timeout())], &[]);
        (block, objector)
    }
}

#[test]
fn nothing_that_protocol_3_held_is_lost() {
    let mut old = Released::new(3, rules(30, 3, 10));
    old.log(Vec::from_iter((0..30).map(|by| old.net.hello(by, PROBE_NS))), &[]);
    let (closed, slashed) = old.dispute(0);
    old.log(old.net.unreported(closed).into_iter().map(|by| report(by, closed, valid(400))), &[]);
    let (disputed, objector) = old.dispute(7);
    let second_version = report(objector, disputed, valid(400));
    let changes = vec![Change::Producer { shard: 1, key: HexBytes([1; 32]) }];
    let motion = Petition::Motion(signed(Motion { validator: 0, serial: 0, changes }));
    let petitions = [vec![motion.clone()], approvals(&motion, 1..19)].concat();
    old.log([second_version, Entry::Block(signed(block(1, 0))), old.net.lanes(5, 3)], &petitions);
    (0..20).for_each(|_| old.log([], &[]));

    let (released, mut net) = (old.frozen.inheritance(), old.net);
    for (open, was) in net.ledger.open_blocks().zip(released.blocks.open.values()) {
        assert_eq!(
            (&open.order.validators, &open.evidence),
            (&was.order.validators, &was.evidence)
        );
    }
    assert_eq!(net.open(block(1, 0).reference()).phase, Phase::Backing);
    assert_eq!((net.ledger.verdict_count(), net.ledger.dispute_count()), (1, 2));
    assert!(net.benched(slashed).is_some() && net.ledger.validator(slashed).slashes == 1);
    assert!(net.ledger.offences().map(|it| it.report.message.validator).eq([objector]));
    assert_eq!(net.ledger.validator(5).lanes.count.get(), 3);
    assert_eq!(net.ledger.reference_probe_ns(), Net::new(4, 1, 1).ledger.reference_probe_ns());
    let other = |slot| {
        net.ledger.admissibility(&Entry::Block(signed(Block { units: 2, ..block(0, slot) })))
    };
    assert_eq!([0, 3].map(other), [Refusal::OtherBlock.into(), Admissibility::Admissible]);

    net.ledger.govern(100, &approvals(&motion, 19..20));
    assert_eq!((net.ledger.scheduled().len(), net.ledger.next_serial(0)), (1, 1));
    let verdicts = net.log(&[]).verdicts;
    let ends = Vec::from_iter(verdicts.iter().map(|it| (it.digest, it.reason)));
    assert_eq!(ends, [(disputed.digest, Some(Reason::Unchecked))]);
}

/// One of five vouches for an overlong block at height 62 of protocol 5, and is to lose its seat at 64.
/// The others run the block after an upgrade. Returns whether the liar is slashed.
fn is_leaver_slashed(liar: ValidatorId, upgrade_height: u64) -> bool {
    let mut old = Released::new(5, rules(5, 1, 1));
    let motion = Petition::from(signed(old.net.ledger.proposal(0, vec![seat(liar, 0)])));
    let petitions = [vec![motion.clone()], approvals(&motion, 1..4), arrivals(&motion)].concat();
    old.log(Vec::from_iter((0..5).map(|by| old.net.hello(by, PROBE_NS))), &petitions);
    (2..=60).for_each(|_| old.log([], &[]));
    old.log([Entry::Block(signed(block(0, 0)))], &[]);
    let block = block(0, 0).reference();
    old.log([report(liar, block, valid(900))], &[]);
    (63..=upgrade_height).for_each(|_| old.log([], &[]));

    let (mut net, honest) = (old.net, Vec::from_iter((0..5).filter(|&it| it != liar)));
    assert_eq!(net.ledger.scheduled().is_empty(), upgrade_height >= 64);
    let mut verdicts = net.read_all(&honest, block, overrun()).verdicts;
    verdicts.extend(net.report_all(&honest, block, overrun().guarded()).verdicts);
    let verdict = verdicts.pop().unwrap_or_else(|| net.verdict_within(60));
    assert!(verdict.decision == Reject && verdict.slashed.iter().all(|&it| it == liar));
    assert_eq!(net.ledger.validator(liar).slashes > 0, upgrade_height < 64, "the wrong operator");
    !verdict.slashed.is_empty()
}

#[test]
fn a_leaver_that_lied_under_protocol_5_is_slashed_if_it_still_has_its_seat() {
    assert!((0..5).all(|liar| is_leaver_slashed(liar, 63)));
}

/// That protocol's handover dropped its vote, and left its report.
#[test]
fn a_lying_backer_whose_seat_protocol_5_handed_over_is_slashed() {
    let free = Vec::from_iter((0..5).filter(|&liar| !is_leaver_slashed(liar, 64)));
    assert_eq!(free, [0; 0], "lying backers go free");
}

/// Validator 0 has vouched for a good block, and validator 1's old lane has signed a timeout.
fn after_an_old_objection(was_counted: bool) -> Verdict {
    let (vouch, objection) =
        (evidence(0, Role::Backer, valid(990)), evidence(1, Role::Checker, timeout()));
    let reports = if was_counted { vec![vouch, objection] } else { vec![vouch] };
    let (mut net, block) = (Net::cold(rules(4, 1, 1)), block(0, 0).reference());
    net.ledger = Inheritance::from(inherit(&rules(4, 1, 1), 5, reports)).into();
    let mut verdicts = net.log(&[report(1, block, timeout())]).verdicts;
    verdicts.extend(net.read_all(&[2, 3], block, valid(990)).verdicts);
    verdicts.extend(net.report_all(&[2, 3], block, valid(990).guarded()).verdicts);
    let [verdict] = &verdicts[..] else { panic!("{verdicts:?}") };
    assert_eq!(verdict.slashed, [0; 0], "an honest lane is slashed");
    assert!(!verdict.disputed && (0..4).all(|it| net.benched(it).is_none()));

    // Blocks that a new producer key logs have their disputes.
    pass_motion(&mut net, &[Change::Producer { shard: 1, key: HexBytes([1; 32]) }]);
    net.ledger.govern(64, &[]);
    net.submit();
    let (later, _, objector) = net.disputed(Class::Short);
    let ended = net.report_all(&net.unreported(later), later, valid(400).guarded()).verdicts;
    assert_eq!(ended[0].slashed, [objector]);
    verdict.clone()
}

/// P3 forbids the acceptance without a slash, and P6 the slash (`journal/disputes-that-old-lanes-left-open.md`).
#[test]
fn an_earlier_protocols_honest_objector_is_neither_slashed_nor_benched() {
    let verdict = after_an_old_objection(true);
    assert_eq!((verdict.reason, verdict.alarm), (Some(Reason::Unchecked), Some(Alarm::Unchecked)));
}

#[test]
fn an_objection_that_comes_after_the_upgrade_rejects_no_good_block_from_before_it() {
    let verdict = after_an_old_objection(false);
    assert_eq!((verdict.decision, verdict.alarm), (Accept, None));
}

/// Protocols 1 and 2 opened one when no checker was left to draw.
#[test]
fn an_old_dispute_without_an_objection_is_decided_by_the_votes() {
    for rules in networks() {
        for (truth, decision) in [(valid(400), Accept), (overrun(), Reject)] {
            let mut old = inherit(&rules, 5, vouches(&rules));
            let open = &mut old.open_blocks[0];
            open.dispute =
                Some(old::Dispute { number: 0, opener: None, opened_us: open.logged_us });
            assert_eq!(carry_on(old, truth), (decision, vec![]), "{rules:?}");
        }
    }
}

/// On a network that has just left protocol 4, with no block open.
fn after_plain_lanes() -> Net {
    let mut net = Net::cold(rules(4, 1, 1));
    let mut old = inherit(&rules(4, 1, 1), 5, Vec::new());
    old.open_blocks.clear();
    net.ledger = Inheritance::from(old).into();
    net.wait(1);
    net
}

/// Those slashed when validator 3 objects to a good block, which must be accepted.
fn slashed_for_an_objection(net: &mut Net, block: BlockRef) -> Vec<ValidatorId> {
    net.log(&[report(3, block, timeout())]);
    let mut verdicts = net.read_all(&[0, 1, 2], block, valid(400)).verdicts;
    verdicts.extend(net.report_all(&[0, 1, 2], block, valid(400).guarded()).verdicts);
    let verdict = verdicts.pop().unwrap_or_else(|| net.verdict_within(20));
    assert_eq!(verdict.decision, Accept);
    verdict.slashed
}

/// The block is first logged after the upgrade. An old lane may have signed the timeout for a batch that
/// was lost, or a liar may have signed it just now: the bytes are the same.
#[test]
fn an_old_lanes_report_for_a_lost_batch_slashes_no_one() {
    let mut net = after_plain_lanes();
    let block = net.submit();
    assert_eq!(slashed_for_an_objection(&mut net, block), [0; 0], "an honest lane is slashed");
    assert_eq!(net.benched(3), None);
}

#[test]
fn a_new_key_on_either_side_makes_a_plain_report_count_again() {
    let producer = |shard| Change::Producer { shard, key: HexBytes([1; 32]) };
    for (change, slashed) in
        [(keys(3, 0), &[3][..]), (producer(0), &[3]), (keys(2, 0), &[]), (producer(2), &[])]
    {
        let mut net = after_plain_lanes();
        pass_motion(&mut net, std::slice::from_ref(&change));
        net.ledger.govern(64, &[]);
        let block = net.submit();
        assert_eq!(slashed_for_an_objection(&mut net, block), slashed, "{change:?}");
    }
}

#[test]
fn a_new_producer_key_changes_nothing_for_a_block_that_the_old_one_has_logged() {
    let mut net = after_plain_lanes();
    let block = net.submit();
    pass_motion(&mut net, &[Change::Producer { shard: 0, key: HexBytes([1; 32]) }]);
    net.ledger.govern(64, &[]);
    assert_eq!(slashed_for_an_objection(&mut net, block), [0; 0]);
}

/// Encodes as the entries of protocols 3 to 6 did, in which a block had no parts.
pub fn released(entries: impl IntoIterator<Item = Entry>) -> Vec<impl serde::Serialize> {
    #[derive(serde::Serialize)]
    #[serde(untagged)]
    enum Released {
        Block(u8, Block, Signature),
        Other(Entry),
    }
    let release = |entry| match entry {
        Entry::Block(it) => Released::Block(0, it.message.block(), it.signature),
        other => Released::Other(other),
    };
    entries.into_iter().map(release).collect()
}

/// Its producer got a 200 from the old release, and has no reason to send it again.
#[test]
#[should_panic(expected = "it has lapsed")]
fn known_issue_k66_an_old_block_gets_its_verdict_however_late_its_data_comes() {
    let mut net = Net::cold(rules(4, 1, 1));
    net.ledger = Inheritance::from(inherit(&rules(4, 1, 1), 5, Vec::new())).into();
    let block = net.ledger.open_blocks().next().unwrap().reference;
    net.log(&Vec::from_iter((0..4).map(|id| lacks(id, block))));
    assert!(net.wait(300).lapsed.is_empty(), "it has lapsed");
    assert_eq!(net.read_all(&[0, 1, 2, 3], block, valid(400)).verdicts[0].decision, Accept);
}

/// Validators 0 and 1 have deleted its bytes at the lapse, so at most one holds them.
#[test]
#[should_panic(expected = "it is accepted on votes from before its lapse")]
fn known_issue_k118_votes_that_protocol_7_restored_do_not_count_after_the_switch() {
    let (mut old, sent) = (Released::new(7, rules(4, 1, 3)), Entry::Block(signed(block(0, 0))));
    let block = block(0, 0).reference();
    old.log(Vec::from_iter((0..4).map(|by| old.net.hello(by, PROBE_NS))), &[]);
    old.log([sent], &[]);
    old.log([0, 1].map(|by| read(by, block, valid(100))), &[]);
    old.log([2, 3].map(|by| lacks(by, block)), &[]);
    (0..300).for_each(|_| old.log([], &[]));
    assert!(old.net.ledger.lapsed_block(0, 0).is_some());
    old.log([sent], &[]);
    assert!(old.net.open(block).may_lapse());
    let mut verdicts = old.net.read_all(&[2], block, valid(100)).verdicts;
    verdicts.extend((0..60).flat_map(|_| old.net.wait(1).verdicts));
    let is_accepted = verdicts.iter().any(|it| it.decision == Accept);
    assert!(!is_accepted, "it is accepted on votes from before its lapse");
}
