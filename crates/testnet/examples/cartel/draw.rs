//! Random attacks, as command lines, so that each can be repeated and varied by hand.

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// One choice from each row. A choice that is listed twice is twice as likely.
const CHOICES: &[(&str, &[&str])] = &[
    ("--validators", &["4", "4", "5", "6", "7", "7", "10", "13", "20", "34", "40", "100"]),
    ("--jitter", &["0.04", "0.12", "0.25", "0.4", "0.4"]),
    ("--misfits", &["0", "0", "0", "0.1"]),
    ("--workload", &["chain", "memory"]),
    ("--median", &["100ms", "300ms", "550ms"]),
    ("--pick", &["random", "fastest", "slowest"]),
    ("--seats", &["claim", "claim", "silent", "unable", "refuse", "grudge", "oppose"]),
    ("--percent", &["10", "37", "60", "160", "300", "500"]),
    ("--escape", &["silence", "fellows", "late-fellows", "unable", "pull", "pull", "guarded"]),
    ("--objectors", &["1", "1", "2"]),
    ("--producers", &["0", "1"]),
    ("--their-work", &["1500ms", "2500ms", "4s", "30s"]),
    ("--their-slot", &["15s"]),
    ("--duration", &["90s"]),
];

/// The same for options that are given in only this share of the attacks.
const RARE_CHOICES: &[(f64, &str)] = &[
    (0.3, "--staked"),
    (0.3, "--unasked"),
    (0.5, "--replay"),
    (0.4, "--censor"),
    (0.15, "--relentless"),
    (0.25, "--ambush 1.5"),
    (0.1, "--height 1500ms"),
];

pub fn attack(seed: u64) -> String {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut pick = |values: &[&'static str]| *values.choose(rng).expect("no row is empty");
    let mut words = Vec::from_iter(CHOICES.iter().flat_map(|&(name, all)| [name, pick(all)]));
    match pick(&["", "skewed", "skewed", "echo", "lure", "contrary"]) {
        "" => {}
        readings => words.extend(["--readings", readings]),
    }
    words.extend(RARE_CHOICES.iter().filter(|(share, _)| rng.random_bool(*share)).map(|it| it.1));
    format!("{} --seed {seed}", words.join(" "))
}
