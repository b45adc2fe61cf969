//! Leaders who log what they like about a good block, held back only by the voters' canvass (D4).

use crate::harness::*;
use lattice_ledger::{Effects, Ledger, speaks_for};
use lattice_protocol::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

fn is_refused(parent: &Ledger, effects: &Effects, batch: &[Entry], answers: &[Entry]) -> bool {
    let blocks = Vec::from_iter(effects.given_up());
    answers.iter().any(|it| speaks_for(it, &blocks) && parent.is_left_out(it, batch))
}

/// The first `f` lie, and lead until a batch of theirs is refused. Returns how many were.
fn play(seed: u64) -> usize {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let count = rng.random_range(4..=12);
    let (mut net, liars) = (Net::new(count, 1, 3), 0..count / 3);
    let block = net.submit();
    let lies = Vec::from_iter(liars.clone().flat_map(|by| {
        let readings = [timeout(), overrun(), valid(100), valid(900), valid(1900), valid(2900)];
        let [one, other] = [(); 2].map(|()| *readings.choose(rng).unwrap());
        let all =
            [unable(by, block), pass(by, block), read(by, block, one), report(by, block, other)];
        Vec::from_iter(all.into_iter().filter(|_| rng.random()))
    }));
    let truths = Vec::from_iter((0..count).map(|_| valid(rng.random_range(450..900))));
    let chances = Vec::from_iter((0..count).map(|_| *[0.0, 0.2, 1.0].choose(rng).unwrap()));
    let (mut refusals, longest_step_us) =
        (0, *[SECOND, 4 * SECOND, 10 * SECOND].choose(rng).unwrap());
    loop {
        let (parent, band) = (net.ledger.clone(), net.open(block).band);
        let answers = Vec::from_iter((liars.end..count).map(|by| match band {
            Some(band) => {
                report(by, block, band.restate(parent.rules(), truths[usize::from(by)]).unwrap())
            }
            None => read(by, block, truths[usize::from(by)]),
        }));
        let is_logged = |it: &Entry| rng.random_bool(chances[usize::from(it.validator().unwrap())]);
        let batch = Vec::from_iter(lies.iter().chain(&answers).copied().filter(is_logged));
        let step_us = rng.random_range(SECOND / 2..longest_step_us);
        let mut effects = net.after(step_us, &batch);
        if is_refused(&parent, &effects, &batch, &answers) {
            (net.ledger, refusals) = (parent, refusals + 1);
            effects = net.after(step_us, &[batch, answers].concat());
        }
        if let Some(verdict) = effects.verdicts.pop() {
            assert_eq!(verdict.reason, None, "seed {seed}: {:?}", effects.closed[0]);
            return refusals;
        }
    }
}

#[test]
fn no_choice_of_entries_and_times_gets_a_good_block_rejected() {
    assert!((0..5000).map(play).sum::<usize>() > 1000);
}
