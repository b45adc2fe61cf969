use super::*;
use crate::timers::TICK;

const VALIDATORS: u16 = 31;

struct Addressed(Vec<(ValidatorId, Vec<u8>)>);

impl Socket for Addressed {
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]) {
        self.0.extend(datagrams.chunks(DATAGRAM_BYTES).map(|datagram| (to, datagram.to_vec())));
    }

    fn reply(&mut self, _: std::net::SocketAddr, _: &[u8]) {
        unreachable!("a link answers no source");
    }

    fn poll_receive(
        &mut self,
        _: &mut Context<'_>,
        _: &mut dyn FnMut(&[u8], std::net::SocketAddr),
    ) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}

/// What validator 0 makes of a line that passes a datagram by its peer and its place in its burst.
fn is_taken_for_thin(run: u32, mut passes: impl FnMut(ValidatorId, usize) -> bool) -> bool {
    let committee = committee(VALIDATORS);
    let start = |me| Link::new(committee.clone(), secret(me), me, run);
    let (mut us, mut now) = (start(0), Instant::now());
    let mut peers: Vec<_> = (1..VALIDATORS).map(start).collect();
    for peer in &mut peers {
        prove(&mut us, peer, now);
        prove(peer, &mut us, now);
    }
    us.spread_bursts(now);
    for _ in 0..20 {
        now += TICK;
        let mut sent = Addressed(Vec::new());
        us.tick(now, &mut sent);
        for (place, (to, datagram)) in sent.0.into_iter().enumerate() {
            if passes(to, place) {
                receive(
                    &mut us,
                    &receive(&mut peers[usize::from(to) - 1], &[datagram], now).1,
                    now,
                );
            }
        }
    }
    us.thin_line_rate().is_some()
}

#[test]
fn a_queue_of_a_few_datagrams_is_found_and_a_long_one_is_left_alone() {
    for (queue, is_thin) in [(3, true), (12, true), (20, false), (1000, false)] {
        assert_eq!(is_taken_for_thin(0, |_, place| place < queue), is_thin, "{queue}");
    }
}

#[test]
fn liars_who_answer_only_the_front_of_a_burst_cannot_make_a_lossy_line_look_thin() {
    let mut rng = StdRng::seed_from_u64(0);
    for run in 0..20 {
        let passes = |peer, place| (peer > VALIDATORS / 3 || place < 3) && rng.random_bool(0.7);
        assert!(!is_taken_for_thin(run, passes), "{run}");
    }
}

#[test]
fn a_line_that_is_down_during_the_burst_does_not_look_thin() {
    let mut sent = 0;
    assert!(!is_taken_for_thin(0, |_, _| {
        sent += 1;
        sent > 36
    }));
}
