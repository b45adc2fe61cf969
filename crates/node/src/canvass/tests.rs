use super::*;
use crate::{tests::block, timers::TICK};
use rand::RngExt;

/// The canvass of the first so many validators.
fn of_the_first(all: &mut Canvasses, missing: u16, now: Instant) -> &mut Canvass {
    all.about((Digest::default(), &[]), |_| (0..missing).collect(), TICK, now)
}

fn begun(missing: u16, now: Instant) -> Canvasses {
    let mut all = Canvasses::new([0; 32]);
    of_the_first(&mut all, missing, now);
    all
}

#[test]
fn it_asks_the_silent_three_times_and_takes_no_answer_once_it_is_over() {
    let start = Instant::now();
    let mut all = begun(5, start);
    all.note_answers(0, &[]);
    let asked = |ticks| all.take_due_asks(start + TICK * ticks).pop().map(|(to, _)| to.len());
    assert_eq!([0, 0, 1, 2, 3].map(asked), [Some(4), None, Some(4), Some(4), None]);
    let canvass = of_the_first(&mut all, 5, start);
    assert_eq!([3, 4].map(|ticks| canvass.conclude(start, start + TICK * ticks)), [false, true]);
    all.note_answers(1, &[block(0, 1, 1)]);
    assert_eq!(all.find_left_out(0, |_| true, |_| true), None);
}

#[test]
fn one_that_asked_only_some_listens_to_the_others_for_each_proposal() {
    let start = Instant::now();
    let mut all = begun(300, start);
    let canvass = of_the_first(&mut all, 300, start);
    let is_over = |(proposed, now)| canvass.conclude(start + TICK * proposed, start + TICK * now);
    assert_eq!([(0, 4), (0, 5), (30, 33), (30, 34)].map(is_over), [false, true, false, true]);
    all.note_left_out(1, block(0, 1, 1));
    assert_eq!(all.find_left_out(0, |_| true, |_| true), Some(block(0, 1, 1)));
}

#[test]
fn with_164_questions_each_even_a_far_validator_on_lossy_paths_is_hardly_ever_missed() {
    for validators in [100, 900, 2000] {
        let start = Instant::now();
        let mut all = begun(validators, start);
        let asks = (0..10).flat_map(|ticks| all.take_due_asks(start + TICK * ticks));
        let asked = Vec::from_iter(asks.map(|(to, _)| to.len()));
        // All are missing, and only its answer to the first ask would be in time.
        let is_heard = asked[0] as f64 / f64::from(validators) * 0.7 * 0.7;
        let all_miss_it = (1.0 - is_heard).powi((validators / 3).into());
        assert!(all_miss_it < 1e-7, "{all_miss_it} among {validators}");
        assert_eq!(asked.iter().sum::<usize>(), 164);
    }
}

#[test]
fn a_forged_answer_stops_nothing_and_hides_no_other() {
    let (mut all, forged, signed) = (begun(5, Instant::now()), block(0, 1, 1), block(0, 2, 1));
    all.note_answers(1, &[forged]);
    all.note_left_out(3, forged);
    assert_eq!(all.find_left_out(0, |_| true, |it| *it == signed), None);
    all.note_answers(1, &[forged]);
    all.note_answers(2, &[signed]);
    assert_eq!(all.find_left_out(0, |_| true, |it| *it == signed), Some(signed));
    assert_eq!(all.find_left_out(0, |_| true, |_| false), None);
}

#[test]
fn twelve_proposals_are_refused_for_each_block_and_height_whatever_comes_between() {
    let mut all = Canvasses::new([0; 32]);
    let mut refuses = |height, slot| {
        let block = BlockRef { shard: 0, slot, digest: Digest::default() };
        all.still_defended(height, &[block]).pop().map(|it| all.count_refusal(it)).is_some()
    };
    for slot in [1, 2] {
        assert_eq!((0..40).filter(|nth| refuses(5 - nth % 2, slot)).count(), 12);
    }
    assert!(!refuses(5, 1) && refuses(6, 1));
}

#[test]
fn neither_other_blocks_nor_a_child_undo_a_parents_canvass() {
    let (mut all, start) = (Canvasses::new([0; 32]), Instant::now());
    let mut is_over = |parent: &[u8], slot, ticks| {
        let (blocks, now) =
            ([BlockRef { shard: 0, slot, digest: Digest::default() }], start + TICK * ticks);
        all.about((Digest::of(&[parent]), &blocks), |_| vec![1], TICK, now).conclude(now, now)
    };
    assert!(!is_over(b"parent", 1, 0) && !is_over(b"parent", 2, 0) && !is_over(b"child", 1, 0));
    assert!(is_over(b"parent", 1, 4));
    assert!(!is_over(b"child", 1, 40), "it had gone stale");
}

/// The censor's best case: all are missing, only validator 0 has an answer, a third pass nothing on,
/// and there is time for just two hops. Returns how many of the `shown` honest voters do not refuse.
fn votes_for_a_censor(validators: u16, shown: u16, loss: f64, seed: u64) -> usize {
    let (mut rng, start, answer) = (StdRng::seed_from_u64(seed), Instant::now(), block(0, 1, 1));
    let mut voters = BTreeMap::new();
    for id in 1..=shown {
        let voter = voters.entry(id).or_insert(Canvasses::new(rng.random()));
        of_the_first(voter, validators, start);
        for ticks in 0..3 {
            let asks = voter.take_due_asks(start + TICK * ticks);
            if asks[0].0.contains(&0) && rng.random_bool((1.0 - loss).powi(2)) {
                voter.note_answers(0, &[answer]);
            }
        }
    }
    let refuses = |&id: &_, it: &mut Canvasses| it.find_left_out(id, |_| true, |_| true).is_some();
    for _hop in 0..2 {
        for (id, mut refuser) in Vec::from_iter(voters.extract_if(.., refuses)) {
            for peer in refuser.whom_to_tell(0..validators) {
                if let Some(voter) = voters.get_mut(&peer).filter(|_| !rng.random_bool(loss)) {
                    voter.note_left_out(id, answer);
                }
            }
        }
    }
    voters.retain(|id, voter| !refuses(id, voter));
    voters.len()
}

#[test]
fn one_censored_answer_among_hundreds_of_missing_costs_the_batch_its_quorum() {
    for (validators, loss) in [(100, 0.3), (900, 0.0), (900, 0.3), (2000, 0.0)] {
        let needed = validators / 3;
        for (seed, shown) in (0..4).flat_map(|seed| [(seed, needed + 1), (seed, 2 * needed)]) {
            let votes = votes_for_a_censor(validators, shown, loss, seed);
            assert!(votes < needed.into(), "{votes} of {shown} among {validators}, seed {seed}");
        }
    }
}
