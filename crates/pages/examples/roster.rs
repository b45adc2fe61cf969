//! Prints the Validators page of a made-up network of 900, for the browser tests.

use lattice_api::wire::ValidatorEntry;
use lattice_ledger::INITIAL_STAKE;
use lattice_pages::{roster, view::STYLE};
use maud::{DOCTYPE, PreEscaped, html};

fn entry(validator: u16) -> ValidatorEntry {
    let is_one_in = |count| validator % count == count - 1;
    let (is_ruined, is_fined) = (is_one_in(18), is_one_in(25));
    ValidatorEntry {
        vacant: false,
        validator,
        stake: if is_ruined { 0 } else { INITIAL_STAKE / 10 * (10 - u64::from(is_fined)) },
        lanes: Default::default(),
        executor: if is_one_in(7) { "1.4.0" } else { "1.5.0" }.parse().expect("it is plain"),
        slashes: u32::from(is_ruined) + u32::from(is_fined),
        ratio_ppm: Some(450_000 + u32::from(validator) * 7919 % 1800 * 1000),
        benched: is_ruined || is_one_in(50),
        benched_until_us: (is_one_in(50) && !is_ruined).then_some(3_000_000_000),
        absent: is_one_in(9),
        refused_ratio: is_one_in(300),
        double_report: is_one_in(150),
        work: <_>::default(),
        suspected_co_scaler: is_one_in(30),
    }
}

fn main() {
    let validators: Vec<_> = (0..900).map(entry).collect();
    let down = validators.iter().filter(|entry| entry.absent).map(|entry| entry.validator);
    let page = html! {
        (DOCTYPE)
        meta charset="utf-8";
        style { (PreEscaped(STYLE)) }
        main { (roster(&validators, 0, &down.collect(), 0)) }
    };
    println!("{}", page.into_string());
}
