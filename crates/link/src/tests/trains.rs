//! Whole soundings of a line with room, in which each datagram's fate is made up.

use super::*;
use crate::{
    sounding::{FIRST_RATE, Sounding},
    train::{Part, Train, WITNESSES},
};
use rand::seq::{IndexedRandom, IteratorRandom};

const PEERS: u16 = 30;

/// `comes` says, by the number of the train, whether a witness will tell that a datagram has come.
fn is_taken_for_thin(seed: u64, mut comes: impl FnMut(u32, ValidatorId, Part) -> bool) -> bool {
    let (mut rng, now) = (StdRng::seed_from_u64(seed), Instant::now());
    let mut sounding = Sounding::new(FIRST_RATE, 400_000, 1.0, 8192);
    for number in 0.. {
        let witnesses = (0..PEERS).sample(&mut rng, WITNESSES);
        let (mut train, mut fates) = (Train::default(), vec![Vec::new(); PEERS.into()]);
        let mut send = |train: &mut Train, peer: ValidatorId, part| {
            let fates = &mut fates[usize::from(peer)];
            let (serial, has_come) = (fates.len() as u64, comes(number, peer, part));
            train.sent(peer, serial, part);
            if has_come && matches!(part, Part::Question { .. }) {
                let arrived = (0..serial as u16).filter(|&offset| fates[usize::from(offset)]);
                train.on_answer(peer, serial, arrived.collect(), now);
            }
            fates.push(has_come);
        };
        for place in 0..sounding.length {
            let part = if place < sounding.length / 3 { Part::Front } else { Part::Tail };
            send(&mut train, *witnesses.choose(&mut rng).unwrap(), part);
        }
        while let questions @ [_, ..] = &train.questions(SECOND, now)[..] {
            questions.iter().for_each(|&(peer, _, part)| send(&mut train, peer, part));
        }
        if !sounding.goes_on_after(train.outcome()) {
            break;
        }
    }
    sounding.rate < FIRST_RATE / 2.0
}

#[test]
fn liars_who_admit_only_the_front_of_a_train_cannot_make_a_lossy_line_look_thin() {
    let mut rng = StdRng::seed_from_u64(0);
    let mut with_liars = |liars, seed| {
        is_taken_for_thin(seed, |_, peer, part| {
            (peer >= liars || part != Part::Tail) && rng.random_bool(0.7)
        })
    };
    assert!((0..200).all(|seed| !with_liars(PEERS / 3, seed)));
    assert!((0..20).any(|seed| with_liars(PEERS * 5 / 6, seed)), "the lie has no effect at all");
}

#[test]
fn a_line_that_is_down_for_a_train_or_for_its_tail_does_not_look_thin() {
    for lost in [&[Part::Front, Part::Tail][..], &[Part::Tail]] {
        for unlucky in 0..3 {
            assert!(
                !is_taken_for_thin(0, |train, _, part| train != unlucky || !lost.contains(&part))
            );
        }
    }
}
