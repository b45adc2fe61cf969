//! Each shared limit of the link, against 299 of 900 validators that act together.

use super::*;
use crate::{queue::with_headers, timers::ms};
use std::{collections::BTreeMap, ops::Range};

const LIARS: Range<ValidatorId> = 1..300;
const HONEST: ValidatorId = 300;
/// The envelope's line, in bytes a second.
const RATE: f64 = 12.5e6;

fn link(now: Instant) -> Link {
    let link = Link::new(committee(HONEST + 1), secret(0), 0, 1, now);
    Link { pacer: Pacer::new(RATE), ..link }
}

/// Counts the bytes for each peer.
#[derive(Default)]
struct Meter(BTreeMap<ValidatorId, usize>);

impl Meter {
    fn share_of_honest(&self) -> f64 {
        self.0.get(&HONEST).map_or(0.0, |&it| it as f64) / self.0.values().sum::<usize>() as f64
    }
}

impl Socket for Meter {
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]) {
        *self.0.entry(to).or_default() += with_headers(datagrams.len());
    }

    fn reply(&mut self, _: std::net::SocketAddr, _: &[u8]) {}

    fn poll_receive(
        &mut self,
        _: &mut Context<'_>,
        _: &mut dyn FnMut(&[u8], std::net::SocketAddr),
    ) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}

fn parcel(to: ValidatorId, bytes: usize) -> Parcel {
    Parcel::new(Destination::Seat(to), vec![0; bytes])
}

#[test]
fn their_unfinished_messages_push_out_no_part_and_no_proposal() {
    let (now, payload) = (Instant::now(), [0; PAYLOAD_BYTES]);
    let link = link(now);
    let rooms = [(link.reassembly, MAX_MESSAGE_BYTES), (link.freight.reassembly, MAX_BULK_BYTES)];
    for (mut room, longest) in rooms {
        let count = (longest / PAYLOAD_BYTES) as u16;
        // Each stays as small as will fill what is shared, or takes all that it can.
        for (id, left) in (0..).zip([13, count - 1, count - 1, count - 1, count - 1, count - 1]) {
            let fill = |room: &mut Reassembly, index: u16| {
                let place = Place { id, index: index % left, count };
                LIARS.for_each(|liar| _ = room.gather(liar, place, &payload, now));
            };
            (0..left).for_each(|index| fill(&mut room, index));
            let whole = (0..count).find_map(|index| {
                fill(&mut room, index);
                room.gather(HONEST, Place { id, index, count }, &payload, now)
            });
            assert!(whole.is_some(), "{longest} bytes, beside {left} fragments of each");
        }
    }
}

#[test]
fn data_and_history_have_their_shares_of_the_line_whatever_they_ask_for() {
    use Priority::*;
    for (drawn, wanted, least) in [(Asked, Bulk, 0.3), (History, Bulk, 0.3), (Asked, History, 0.1)]
    {
        let (mut pacer, mut now, mut sent) = (Pacer::new(RATE), Instant::now(), Meter::default());
        for liar in LIARS.cycle().take(1000) {
            pacer.push(parcel(liar, 50 * DATAGRAM_BYTES), drawn, Some(liar), now);
            if pacer.delay_of(wanted) < ms(30) {
                pacer.push(parcel(HONEST, 60 * DATAGRAM_BYTES), wanted, Some(HONEST), now);
            }
            now += ms(2);
            pacer.release(now, &mut sent);
        }
        let share = sent.share_of_honest();
        assert!((least..least + 0.05).contains(&share), "{wanted:?} beside {drawn:?}: {share}");
    }
}

#[test]
fn a_short_burst_of_answers_still_waits_for_no_data() {
    let (mut pacer, mut now, mut sent) = (Pacer::new(RATE), Instant::now(), Meter::default());
    pacer.push(parcel(1, 4000 * DATAGRAM_BYTES), Priority::Bulk, Some(1), now);
    pacer.release(now, &mut sent);
    pacer.push(parcel(HONEST, 200 * DATAGRAM_BYTES), Priority::Asked, Some(HONEST), now);
    let data = sent.0[&1];
    while pacer.delay_of(Priority::Asked) > Duration::ZERO {
        assert_eq!(sent.0[&1], data);
        now += ms(2);
        pacer.release(now, &mut sent);
    }
}

/// Of the bytes, where it has short answers and the liars have long ones.
fn share_of_short_answers() -> f64 {
    let (mut pacer, mut now, mut sent) = (Pacer::new(RATE), Instant::now(), Meter::default());
    let mut push = |to, bytes| pacer.push(parcel(to, bytes), Priority::Asked, Some(to), now);
    LIARS.for_each(|liar| push(liar, 100 * DATAGRAM_BYTES));
    (0..300).for_each(|_| push(HONEST, 300));
    for _ in 0..1000 {
        now += ms(2);
        pacer.release(now, &mut sent);
    }
    sent.share_of_honest()
}

/// These are a quarter full.
#[test]
fn their_long_answers_get_no_more_datagrams_than_anothers_short_ones() {
    assert!(share_of_short_answers() > 0.2 / 300.0, "{}", share_of_short_answers());
}

#[test]
#[should_panic(expected = "short answers get less of the line")]
fn known_issue_k175_their_long_answers_get_no_more_of_the_line_than_short_ones() {
    assert!(share_of_short_answers() > 0.6 / 300.0, "short answers get less of the line");
}

#[test]
fn their_requests_for_repairs_do_not_shut_the_link_to_new_data() {
    let (mut now, mut sent) = (Instant::now(), Meter::default());
    let (mut link, part) = (link(now), Bulk::new(&[0; MAX_BULK_BYTES]));
    let mut ids = Vec::new();
    for liar in LIARS.take(100) {
        link.send_bulk(liar, part.clone(), &mut sent);
        ids.push((liar, link.next_id));
    }
    while let Some(due) = link.pace(now, &mut sent) {
        now = due;
    }
    sent.0.clear();
    let all: Signers = (0..60).collect();
    for &(liar, id) in ids.iter().cycle().take(1500) {
        link.repair(liar, id, u64::MAX, &all, &mut sent);
        if link.has_room_for_bulk() {
            link.send_bulk(HONEST, part.clone(), &mut sent);
        }
        now += ms(2);
        link.pace(now, &mut sent);
    }
    assert!(sent.share_of_honest() > 0.2, "{}", sent.share_of_honest());
}

#[test]
fn the_repairs_that_they_make_a_node_ask_for_do_not_hold_up_its_votes() {
    let (now, mut sent) = (Instant::now(), Meter::default());
    let mut link = link(now);
    for (liar, id) in LIARS.flat_map(|liar| (0..48).map(move |id| (liar, id))) {
        link.reassembly.add(liar, Place { id, index: 0, count: MAX_FRAGMENTS }, &[0], now);
    }
    link.tick(now + ms(200), &mut sent);
    assert!(!sent.0.is_empty() && link.backlog() < ms(10), "{:?}", link.backlog());
}

#[test]
fn the_answers_that_they_draw_leave_a_proposal_to_be_repaired() {
    let (now, mut sent) = (Instant::now(), Meter::default());
    let (mut link, long) = (link(now), Bytes::from(vec![0; 40_000]));
    link.send(&[HONEST], long.clone(), &mut sent);
    let proposal = link.next_id;
    LIARS.for_each(|liar| link.send_with(Priority::Asked, &[liar], long.clone(), &mut sent));
    assert!(link.kept.find(proposal, HONEST).is_some());
}
