use crate::{Progress, TERM_VIEWS, overlay::rejoin::Rejoin};
use std::time::Duration;
use tokio::time::Instant;

const SECOND: Duration = Duration::from_secs(1);
/// In the second term.
const JOINED: u64 = TERM_VIEWS + 3;
const NEXT_TERM: u64 = 2 * TERM_VIEWS + 1;

fn sitting_out(now: Instant) -> Rejoin {
    let mut rejoin = Rejoin::new(0);
    [1, 2].into_iter().for_each(|peer| rejoin.answered(peer, 3, JOINED, now));
    rejoin
}

#[test]
fn without_a_quorum_of_answers_it_never_votes() {
    let (mut rejoin, now) = (Rejoin::new(0), Instant::now());
    [0, 1, 1].into_iter().for_each(|peer| rejoin.answered(peer, 3, JOINED, now));
    rejoin.observe(Progress { view: 1000, finalized: 999 }, now, now + 3600 * SECOND);
    assert_eq!((rejoin.joined(), rejoin.may_vote(1000)), (None, false));
    assert!(rejoin.awaits(2) && !rejoin.awaits(1));
}

#[test]
fn it_sits_out_until_the_next_term_has_a_finalization() {
    let mut now = Instant::now();
    let mut rejoin = sitting_out(now);
    for view in JOINED..=NEXT_TERM + 1 {
        assert!(!rejoin.may_vote(view));
        now += 3 * SECOND;
        rejoin.observe(Progress { view, finalized: view - 1 }, now, now);
    }
    assert!(rejoin.may_vote(NEXT_TERM + 1) && !rejoin.may_vote(NEXT_TERM));
    assert_eq!(rejoin.joined(), Some(JOINED));
}

#[test]
fn it_sits_out_a_whole_next_term_that_finalizes_nothing() {
    let now = Instant::now();
    let (mut rejoin, after) = (sitting_out(now), NEXT_TERM + TERM_VIEWS);
    for view in [after - 1, after] {
        rejoin.observe(Progress { view, finalized: 0 }, now, now);
        assert_eq!(rejoin.may_vote(after), view == after);
    }
}

#[test]
fn a_network_that_is_stuck_gets_its_vote_but_not_in_an_earlier_view() {
    let moved = Instant::now();
    let answered = moved + 100 * SECOND;
    let (mut rejoin, progress) = (sitting_out(answered), Progress { view: JOINED, finalized: 0 });
    rejoin.observe(progress, moved, answered + 3 * SECOND);
    assert!(!rejoin.may_vote(JOINED));
    rejoin.observe(progress, moved, answered + 5 * SECOND);
    assert!(rejoin.may_vote(JOINED) && !rejoin.may_vote(JOINED - 1));
}
