use super::{SECOND, block, ledger};
use crate::outbox::Outbox;
use lattice_ledger::{Refusal, Standing};
use lattice_protocol::Entry;
use tokio::{
    sync::oneshot::{self, Receiver, error::TryRecvError},
    time::Instant,
};

fn submit(outbox: &mut Outbox, entry: Entry) -> Receiver<Standing> {
    let (reply, standing) = oneshot::channel();
    outbox.add_from_client(entry, reply, 0);
    standing
}

#[test]
fn an_entry_goes_again_with_back_off_and_at_once_to_a_new_leader() {
    let (mut outbox, entry, start) = (Outbox::default(), block(0, 1, 1), Instant::now());
    outbox.add_own(entry, 0);
    let (empty, logged) = (ledger(1, &[]), ledger(1, &[entry]));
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
    outbox.due(1, &empty, Instant::now());
    outbox.review(&empty, &logged);
    assert!(clients.iter_mut().all(|client| client.try_recv() == Err(TryRecvError::Empty)));

    outbox.note_final(&[entry], &[Standing::Admissible]);
    outbox.review(&logged, &logged);
    let standings = clients.map(|mut client| client.try_recv().unwrap());
    assert_eq!(standings, [Standing::Admissible, Standing::Repeat, Refusal::OtherBlock.into()]);
    assert_eq!(outbox.len(), 0);
}

#[test]
fn a_copy_that_comes_between_its_logging_and_its_finality_is_a_repeat() {
    let (mut outbox, entry) = (Outbox::default(), block(0, 1, 1));
    let (mut client, logged) = (submit(&mut outbox, entry), ledger(1, &[entry]));
    assert_eq!(outbox.due(1, &logged, Instant::now()), []);
    outbox.note_final(&[entry], &[Standing::Admissible]);
    outbox.review(&logged, &logged);
    assert_eq!(client.try_recv(), Ok(Standing::Repeat));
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
fn nothing_waits_for_more_than_a_minute_of_log_time() {
    let mut outbox = Outbox::default();
    outbox.add_own(block(0, 1, 1), 0);
    let mut client = submit(&mut outbox, block(1, 1, 1));
    for (now_us, left) in [(59_000_000, 2), (60_000_000, 0)] {
        outbox.review(&ledger(now_us, &[]), &ledger(now_us, &[]));
        assert_eq!(outbox.len(), left);
    }
    assert_eq!(client.try_recv(), Err(TryRecvError::Closed));
}
