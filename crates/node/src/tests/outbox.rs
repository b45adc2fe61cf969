use super::{COMMITTEE, SECOND, block, ledger};
use crate::{
    author::{Author, Ledgers},
    outbox::Outbox,
};
use lattice_execution::Output;
use lattice_ledger::{Admissibility, Effects, Ledger, Refusal};
use lattice_planner::Planner;
use lattice_protocol::{
    BlockReading, Entry, Evidence, Finding, PROTOCOL_VERSION, Reading, Report, Role, Secret, Signed,
};
use tokio::{
    sync::oneshot::{self, Receiver, error::TryRecvError},
    time::Instant,
};

fn submit(outbox: &mut Outbox, entry: Entry) -> Receiver<Admissibility> {
    let (reply, admissibility) = oneshot::channel();
    outbox.add_from_client(entry, reply, 0);
    admissibility
}

fn one_admissible() -> Effects {
    Effects { admissions: vec![Admissibility::Admissible], ..Effects::default() }
}

/// By a planner that has yet to find any room.
fn review(outbox: &mut Outbox, settled: &Ledger, tip: &Ledger) {
    outbox.review(Ledgers { settled, tip, parent: tip, planner: &Planner::default() });
    outbox.answer_clients(true);
}

#[test]
fn a_block_for_which_there_is_no_room_is_turned_away_after_two_seconds() {
    let (mut outbox, open) = (Outbox::default(), [block(0, 1, 1), block(0, 2, 1)]);
    let mut clients = [0, 1].map(|shard| submit(&mut outbox, block(shard, 3, 1)));
    for (now_us, left) in [(1_900_000, 2), (2_000_000, 1)] {
        review(&mut outbox, &ledger(now_us, &open), &ledger(now_us, &open));
        assert_eq!(outbox.len(), left);
    }
    let answers = clients.each_mut().map(|client| client.try_recv());
    assert_eq!(answers, [Ok(Refusal::ShardBusy.into()), Err(TryRecvError::Empty)]);
}

/// Its client would otherwise be back at once, and a backlog's requests would have no bound.
#[test]
fn nor_is_one_of_a_full_shard_turned_away_sooner() {
    let open = Vec::from_iter((0..64).map(|slot| block(0, slot, 1)));
    let mut outbox = Outbox::default();
    let mut client = submit(&mut outbox, block(0, 64, 1));
    let answers = [1_900_000, 2_000_000].map(|now_us| {
        review(&mut outbox, &ledger(now_us, &open), &ledger(now_us, &open));
        client.try_recv()
    });
    assert_eq!(answers, [Err(TryRecvError::Empty), Ok(Refusal::ShardBusy.into())]);
}

#[test]
fn a_request_for_a_block_is_forgotten_once_its_client_has_gone() {
    let (mut outbox, empty) = (Outbox::default(), ledger(1, &[]));
    drop(submit(&mut outbox, block(0, 1, 1)));
    review(&mut outbox, &empty, &empty);
    assert_eq!(outbox.len(), 0);
}

#[test]
fn an_objection_that_may_yet_open_a_dispute_is_not_answered_as_refused() {
    let logged @ Entry::Block(Signed { message, signature }) = block(0, 1, 1) else {
        unreachable!()
    };
    let reading =
        Reading { finding: Finding::Invalid, time_us: 1, ratio_ppm: 1_000_000, probe_ns: 1 };
    let message = Report { validator: 0, block: message.reference(), reading };
    let (mut outbox, objection) = (Outbox::default(), Entry::Report(Signed { message, signature }));
    let (mut client, unbacked) = (submit(&mut outbox, objection), ledger(1, &[logged]));
    review(&mut outbox, &unbacked, &unbacked);
    assert_eq!(outbox.due(1, &unbacked, Instant::now()), [objection]);
    let passed = ledger(2, &[logged, objection]);
    review(&mut outbox, &passed, &passed);
    assert_eq!((client.try_recv(), outbox.len()), (Err(TryRecvError::Empty), 1));

    // The first copy is logged once the block is backed, wherever the client has sent the second.
    for outbox in [&mut outbox, &mut Outbox::default()] {
        let mut again = submit(outbox, objection);
        review(outbox, &passed, &passed);
        assert_eq!(again.try_recv(), Err(TryRecvError::Empty));
    }
}

#[test]
fn an_entry_goes_again_with_back_off_and_at_once_to_a_new_leader() {
    let (mut outbox, start) = (Outbox::default(), Instant::now());
    let (open, entry) = (block(0, 1, 1), report(1, Finding::Valid, 1000));
    outbox.add_own(entry, 0);
    let (empty, logged) = (ledger(1, &[open]), ledger(1, &[open, entry]));
    let is_sent = |tenths: &u32| !outbox.due(1, &empty, start + SECOND / 10 * *tenths).is_empty();
    assert_eq!((0..100).filter(is_sent).collect::<Vec<_>>(), [0, 7, 21, 42, 70, 98]);
    assert_eq!(outbox.due(2, &empty, start + 10 * SECOND), [entry]);
    assert_eq!(outbox.due(3, &logged, start + 10 * SECOND), []);
}

#[test]
fn clients_are_answered_only_from_final_state_and_one_copy_counts() {
    let (mut outbox, entry) = (Outbox::default(), block(0, 1, 1));
    let mut clients = [entry, entry, block(0, 1, 2)].map(|entry| submit(&mut outbox, entry));
    let (empty, logged) = (ledger(1, &[]), ledger(2, &[entry]));
    review(&mut outbox, &empty, &empty);
    review(&mut outbox, &empty, &logged);
    assert!(clients.iter_mut().all(|client| client.try_recv() == Err(TryRecvError::Empty)));

    outbox.note_final(&[entry], &one_admissible());
    review(&mut outbox, &logged, &logged);
    let admissions = clients.map(|mut client| client.try_recv().unwrap());
    assert_eq!(
        admissions,
        [Admissibility::Admissible, Admissibility::Repeat, Refusal::OtherBlock.into()]
    );
    assert_eq!(outbox.len(), 0);
}

#[test]
fn a_copy_that_comes_between_its_logging_and_its_finality_is_a_repeat() {
    let (mut outbox, entry) = (Outbox::default(), block(0, 1, 1));
    let (mut client, logged) = (submit(&mut outbox, entry), ledger(1, &[entry]));
    review(&mut outbox, &ledger(0, &[]), &logged);
    outbox.note_final(&[entry], &one_admissible());
    review(&mut outbox, &logged, &logged);
    assert_eq!(client.try_recv(), Ok(Admissibility::Repeat));
}

#[test]
fn a_full_outbox_turns_clients_away_but_takes_our_own() {
    let (mut outbox, entry) = (Outbox::default(), block(0, 1, 1));
    let mut clients: Vec<_> = (0..2000).map(|_| submit(&mut outbox, entry)).collect();
    assert_eq!(clients[1999].try_recv(), Err(TryRecvError::Closed));
    outbox.add_own(entry, 0);
    assert_eq!((outbox.len(), outbox.own().count()), (1025, 1));
}

#[test]
fn only_our_own_entries_wait_for_more_than_a_minute_of_log_time() {
    let mut outbox = Outbox::default();
    outbox.add_own(report(1, Finding::Valid, 1000), 0);
    let mut client = submit(&mut outbox, block(1, 1, 1));
    for (now_us, left) in [(59_000_000, 2), (60_000_000, 1)] {
        review(&mut outbox, &ledger(now_us, &[]), &ledger(now_us, &[]));
        assert_eq!(outbox.len(), left);
    }
    assert_eq!(client.try_recv(), Err(TryRecvError::Closed));
}

/// Validator 0's, on the block of shard 0 in this slot.
fn report(slot: u32, finding: Finding, time_us: u64) -> Entry {
    let Entry::Block(Signed { message, signature }) = block(0, slot, 1) else { unreachable!() };
    let reading = Reading { finding, time_us, ratio_ppm: 1_000_000, probe_ns: 1 };
    let message = Report { validator: 0, block: message.reference(), reading };
    Entry::Report(Signed { message, signature })
}

#[test]
fn our_vote_on_a_block_that_has_left_the_log_does_not_outlast_its_bytes() {
    let Entry::Report(Signed { message, signature }) = report(1, Finding::Valid, 1_200_000) else {
        unreachable!()
    };
    let message = BlockReading { validator: 0, block: message.block, reading: message.reading };
    let mut outbox = Outbox::default();
    outbox.add_own(Entry::Reading(Signed { message, signature }), 0);
    let open = ledger(70_000_000, &[block(0, 1, 1)]);
    review(&mut outbox, &ledger(59_000_000, &[]), &ledger(59_000_000, &[]));
    review(&mut outbox, &ledger(69_000_000, &[]), &open);
    review(&mut outbox, &open, &open);
    assert_eq!(outbox.len(), 1);
    review(&mut outbox, &ledger(71_000_000, &[]), &ledger(71_000_000, &[]));
    assert_eq!(outbox.len(), 0);
}

#[test]
fn all_that_is_due_goes_in_messages_that_a_leader_takes_whole() {
    let blocks = [block(0, 1, 1)];
    let (mut outbox, open, now) = (Outbox::default(), ledger(1, &blocks), Instant::now());
    (0..6000).for_each(|time_us| outbox.add_own(report(1, Finding::Valid, time_us), 0));
    let lengths = [(); 7].map(|()| outbox.due(1, &open, now).len());
    assert_eq!(lengths, [1024, 1024, 1024, 1024, 1024, 880, 0]);
}

#[test]
fn our_report_on_a_block_of_an_abandoned_branch_is_kept_until_its_slot_is_taken() {
    let (mut outbox, first) = (Outbox::default(), report(1, Finding::Valid, 1000));
    outbox.add_own(first, 0);
    let (later, again) = (ledger(600_000_000, &[]), ledger(600_000_000, &[block(0, 1, 1)]));
    review(&mut outbox, &later, &later);
    assert_eq!(outbox.due(1, &again, Instant::now()), [first]);
    let taken = ledger(600_000_000, &[block(0, 1, 2)]);
    review(&mut outbox, &taken, &taken);
    assert_eq!(outbox.len(), 0);
}

#[test]
fn such_reports_cannot_fill_the_outbox() {
    let (mut outbox, later) = (Outbox::default(), ledger(600_000_000, &[]));
    let reports: Vec<_> = (0..300).map(|slot| report(slot, Finding::Valid, 1000)).collect();
    reports.iter().for_each(|&report| outbox.add_own(report, 0));
    review(&mut outbox, &later, &later);
    assert_eq!(outbox.len(), 0);
}

/// The ledger holds an early objection, and counts it in a later height that has no copy of it.
#[test]
fn an_objection_that_counts_at_the_backing_is_no_repeat() {
    let logged @ Entry::Block(Signed { message, signature }) = block(0, 1, 1) else {
        unreachable!()
    };
    let (block, finding) = (message.reference(), Finding::Invalid);
    let reading = Reading { finding, time_us: 1, ratio_ppm: 1_000_000, probe_ns: 1 };
    let objection = Signed { message: Report { validator: 0, block, reading }, signature };
    let mut outbox = Outbox::default();
    let mut client = submit(&mut outbox, Entry::Report(objection));
    outbox.due(1, &ledger(1, &[logged]), Instant::now());
    let counted = vec![(block, Evidence::new(&objection, Role::Checker))];
    outbox.note_final(&[], &Effects { counted, ..Effects::default() });
    outbox.answer_clients(false);
    assert_eq!(client.try_recv(), Err(TryRecvError::Empty));
    outbox.answer_clients(true);
    assert_eq!(client.try_recv(), Ok(Admissibility::Admissible));
}

/// How many entries one author signs at each of these steps: an output, and the last final protocol.
fn signed(steps: &[(Option<Output>, u16)]) -> Vec<usize> {
    let mut author = Author::new(0, Secret::test_validator(0, 0), *COMMITTEE.id());
    let (tip, planner) = (&ledger(1, &[block(0, 1, 1)]), &Planner::default());
    let ledgers = Ledgers { settled: tip, tip, parent: tip, planner };
    let step = |&(output, under)| {
        let before = author.outbox.len();
        author.sign_all(output, ledgers, under);
        author.outbox.len() - before
    };
    steps.iter().map(step).collect()
}

#[test]
fn only_a_vouch_goes_into_a_sheet_and_needs_no_sync_until_it_is_signed_alone() {
    let (tip, planner) = (&ledger(1, &[block(0, 1, 1)]), &Planner::default());
    let ledgers = Ledgers { settled: tip, tip, parent: tip, planner };
    for (time_us, is_vouch) in [(1_000_000, true), (1_000_001, false)] {
        let mut author = Author::new(0, Secret::test_validator(0, 0), *COMMITTEE.id());
        let to_sync = author.sign_all(outputs(time_us)[0], ledgers, PROTOCOL_VERSION);
        let alone = author.tend(ledgers, Some(ledgers.door_of(1, 0)), Instant::now());
        let sheet = author.due_sheet(1, tip, Instant::now());
        assert_eq!([to_sync.is_empty(), alone.is_empty(), sheet.is_some()], [is_vouch; 3]);
        let to_sync = [to_sync, author.sign_alone(|_| true)].concat();
        assert!(author.outbox.own().eq(&to_sync) && to_sync.len() == 1);
        assert!(COMMITTEE.verify_entries(&to_sync));
    }
}

/// A reading, a guarded report and a plain one, all with this time.
fn outputs(time_us: u64) -> [Option<Output>; 3] {
    let Entry::Report(Signed { message, .. }) = report(1, Finding::Valid, time_us) else {
        unreachable!()
    };
    let Report { block, reading, .. } = message;
    let reports = [reading.guarded(), reading].map(|reading| Output::Report(block, reading));
    [Output::Reading(block, reading), reports[0], reports[1]].map(Some)
}

#[test]
fn an_author_signs_one_reading_and_one_plain_report_but_a_guarded_one_for_each_band() {
    let (first, second) = (outputs(100_000), outputs(900_000));
    let counts = [0, 1, 2].map(|kind| {
        signed(&[first[kind], first[kind], second[kind]].map(|it| (it, PROTOCOL_VERSION)))
    });
    assert_eq!(counts, [[1, 0, 0], [1, 0, 1], [1, 0, 0]]);
}

#[test]
fn a_guarded_report_is_signed_only_once_a_height_of_this_protocol_is_final() {
    let [reading, guarded, _] = outputs(100_000);
    let steps = [(reading, 4), (guarded, 4), (None, 4), (None, PROTOCOL_VERSION)];
    assert_eq!(signed(&steps), [1, 0, 0, 1]);
}
