//! Nodes that are away in mid-backlog, and then catch up on the log. Their store is slow but sound.

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Absence {
    Paused,
    /// It still reaches its store.
    CutOff,
    Down,
}

/// The log goes on without the node, which then sees every `step`-th of the heights that it has missed.
fn assert_passes_on_none(store: Store, absence: Absence, away_s: Range<u64>, step: usize) {
    let (mut net, mut planner) = (Net::new(4, 1, 3), Planner::default());
    let (mut stock, mut requests, mut served) = (Stock::new(0), Vec::<Request>::new(), Vec::new());
    let (mut unseen, mut real, mut lacking) = (Vec::new(), Duration::ZERO, 6);
    for now_s in 0..300 {
        let burst = (0..6).filter(|_| now_s == 0).map(|slot| Entry::Block(signed(block(0, slot))));
        let effects = net.after(1_000_000, &Vec::from_iter(burst));
        planner.follow(&net.ledger, &effects);
        unseen.push((net.ledger.clone(), planner.agenda(&net.ledger, 0)));
        real += Duration::from_secs(1);
        store.serve_for_a_second(&mut requests);
        served.extend(requests.extract_if(.., |it| it.served >= 1.0));
        let is_away = away_s.contains(&now_s);
        if is_away && absence == Absence::Down {
            (stock, requests, served, lacking) = (Stock::new(0), Vec::new(), Vec::new(), 6);
        }
        if !is_away || absence == Absence::CutOff {
            lacking -= served.len();
            served.drain(..).for_each(|it| stock.note_fetch(it.block, Ok(()), 0));
        }
        if is_away {
            continue;
        }
        for (ledger, agenda) in std::mem::take(&mut unseen).into_iter().rev().step_by(step).rev() {
            stock.skip_what_it_missed(std::mem::take(&mut real), ledger.now_us());
            stock.follow(&ledger, agenda);
            for action in stock.actions() {
                let Action::Fetch { block, .. } = action else {
                    panic!("it gives up at {now_s} s: {store:?}, {absence:?} in {away_s:?}");
                };
                requests.push(Request { block: block.reference(), began_s: now_s, served: 0.0 });
            }
        }
        if lacking == 0 {
            return;
        }
    }
    panic!("{lacking} blocks never come: {store:?}, {absence:?} in {away_s:?}");
}

fn sweep(absence: Absence, lengths_s: &[u64]) {
    for store in [8, 12, 18].into_iter().flat_map(|it| [Store::InTurn(it), Store::Distant(it)]) {
        for (from_s, for_s) in (0..50).flat_map(|it| lengths_s.iter().map(move |&s| (it, s))) {
            for step in [1, 100] {
                assert_passes_on_none(store, absence, from_s..from_s + for_s, step);
            }
        }
    }
}

#[test]
fn a_restart_costs_a_slow_store_none_of_its_time() {
    sweep(Absence::Down, &[1, 10, 32]);
}

#[test]
fn nor_does_a_pause() {
    sweep(Absence::Paused, &[5, 11, 20, 32, 60]);
}

#[test]
fn nor_does_a_cut_that_leaves_the_store_in_reach() {
    sweep(Absence::CutOff, &[5, 11, 20, 32, 60]);
}
