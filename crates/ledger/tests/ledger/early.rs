//! Guarded reports that come before their block's band or dispute (N5).

use crate::{changes, harness::*};
use lattice_ledger::{Admissibility, Class, Refusal, Vote};
use lattice_protocol::*;

fn deep() -> Reading {
    reading(Finding::Unfinished, 1600)
}

fn all_guarded(by: &[ValidatorId], block: BlockRef, reading: Reading) -> Vec<Entry> {
    by.iter().map(|&by| guarded(by, block, reading)).collect()
}

#[test]
fn one_height_of_early_reports_gives_a_bad_block_its_class_dispute_quorum_and_verdict() {
    let mut net = Net::new(30, 3, 5);
    let (block, backers) = net.backed();
    let silent = net.silent(block);
    let batch =
        [all_guarded(&silent[..19], block, deep()), vec![guarded(silent[19], block, overrun())]];
    let effects = net.log(&batch.concat());
    assert_eq!(effects.admissions, [Refusal::NoBand.into(); 20]);
    let [verdict] = &effects.verdicts[..] else { panic!("{effects:?}") };
    assert_eq!((&verdict.slashed, verdict.reports.len()), (&backers, 23));
    assert_eq!(effects.closed[0].dispute().unwrap().opener, Some(silent[19]));
}

#[test]
fn they_wait_for_an_objection_which_one_of_their_authors_can_still_make() {
    let mut net = Net::new(30, 3, 5);
    let (block, backers) = net.backed();
    let silent = net.silent(block);
    assert_eq!(net.log(&all_guarded(&silent, block, deep())).opened, []);
    assert_eq!((net.open(block).class, net.open(block).evidence.len()), (Some(Class::Bad), 3));
    assert!(!net.ledger.wants(&guarded(silent[0], block, reading(Finding::Unfinished, 2999))));
    let verdict = net.log(&[guarded(silent[0], block, overrun())]).verdicts.remove(0);
    assert_eq!((verdict.slashed, verdict.reports.len()), (backers, 30));
}

#[test]
fn early_approvals_count_with_the_band_and_one_outside_it_is_no_first_version() {
    let mut net = Net::new(30, 3, 5);
    let (block, _, objector) = net.objected();
    let silent = net.silent(block);
    let (stray, rest) = (silent[0], &silent[1..]);
    net.log(
        &[all_guarded(&rest[..10], block, valid(400)), vec![guarded(stray, block, valid(900))]]
            .concat(),
    );
    assert_eq!(net.silent(block), silent, "a guarded approval is no vote");
    net.read_until_band(block, valid(400));
    assert_eq!((net.open(block).evidence.len(), net.open(block).early.len()), (14, 0));
    assert_eq!(net.log_one(guarded(stray, block, valid(565))), Admissibility::Admissible);
    let verdict = net.log(&all_guarded(&rest[10..], block, valid(400))).verdicts.remove(0);
    assert_eq!((verdict.decision, verdict.slashed), (Decision::Accept, vec![objector]));
}

/// As a lane would sign for a bad band, if a lost batch had shown it one.
#[test]
fn a_good_blocks_runs_that_are_signed_as_unfinished_are_no_votes_and_never_count() {
    let mut net = Net::new(30, 3, 5);
    let (block, ..) = net.objected();
    let silent = net.silent(block);
    net.log(&all_guarded(&silent, block, reading(Finding::Unfinished, 1400)));
    assert_eq!((net.open(block).class, net.silent(block)), (None, silent.clone()));
    net.read_until_band(block, valid(400));
    let verdict = net.log(&all_guarded(&silent, block, valid(400))).verdicts.remove(0);
    assert_eq!((verdict.decision, verdict.reports.len()), (Decision::Accept, 30));
}

#[test]
fn the_ledger_keeps_them_only_where_someone_has_staked() {
    let mut net = Net::new(30, 3, 5);
    let (unstaked, (backed, _)) = (net.submit(), net.backed());
    let by = net.silent(backed)[0];
    let is_wanted = |block, reading| net.ledger.wants(&guarded(by, block, reading));
    assert!(!is_wanted(unstaked, overrun()) && !is_wanted(backed, valid(400)));
    assert!(is_wanted(backed, overrun()));
}

#[test]
fn they_open_no_dispute_on_a_bad_block_without_backers() {
    let mut net = Net::new(30, 3, 5);
    let block = net.submit();
    let order = net.order(block);
    net.report_all(&order[29..], block, valid(1300));
    let effects = net.log(&all_guarded(&order[..29], block, overrun()));
    assert_eq!((effects.opened.len(), effects.verdicts[0].reason), (0, Some(Reason::Refused)));
}

#[test]
fn a_replaced_key_loses_its_early_report() {
    let mut net = Net::new(30, 3, 5);
    let (block, ..) = net.objected();
    let by = net.silent(block)[0];
    net.log_one(guarded(by, block, valid(400)));
    assert_eq!((net.open(block).early.len(), net.open(block).vote(by)), (1, Vote::Silent));
    changes::pass_motion(&mut net, &[changes::keys(by, 0)]);
    net.ledger.govern(net.ledger.scheduled()[0].height, &[]);
    assert!(net.ledger.handover().is_some() && net.open(block).early.is_empty());
}

#[test]
fn a_censor_cannot_log_an_early_approval_in_place_of_its_authors_vote() {
    let mut net = Net::new(30, 3, 5);
    let (block, ..) = net.objected();
    let by = net.silent(block)[0];
    assert!(
        net.ledger.is_left_out(&read(by, block, valid(400)), &[guarded(by, block, valid(400))])
    );
}

/// An honest lane signs twice: early as measured, and then corrected into the band.
#[test]
fn a_censor_cannot_log_a_refused_early_report_in_place_of_the_one_that_counts() {
    let mut net = Net::new(30, 3, 5);
    let (block, ..) = net.objected();
    let by = net.order(block)[29];
    let (early, corrected) = (guarded(by, block, valid(900)), guarded(by, block, valid(565)));
    net.log_one(early);
    net.read_until_band(block, valid(400));
    assert_eq!(net.ledger.admissibility(&early), Refusal::OutsideBand.into());
    assert_eq!(net.ledger.admissibility(&corrected), Admissibility::Admissible);
    assert!(net.ledger.is_left_out(&corrected, &[early]));
    assert!(net.ledger.is_left_out(&read(by, block, valid(900)), &[early]));
}
