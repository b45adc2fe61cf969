//! Nodes that are away in mid-backlog, and then catch up on the log. Their store is slow but sound.

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Absence {
    Paused,
    /// It still reaches its store.
    CutOff,
    Down,
    /// As are all others, so the log stands still.
    AllCutOff,
}

/// The log goes on without the node, which then sees every `step`-th of the heights that it has missed.
/// Gives the second in which it first passes on a block.
fn first_pass_s(store: Store, absence: Absence, away_s: Range<u64>, step: usize) -> Option<u64> {
    let (mut net, mut planner) = (Net::new(4, 1, 3), Planner::default());
    let (mut stock, mut requests, mut served) = (Stock::new(0), Vec::<Request>::new(), Vec::new());
    let (mut unseen, mut real, mut lacking) = (Vec::new(), Duration::ZERO, 6);
    for now_s in 0..300 {
        let burst = (0..6).filter(|_| now_s == 0).map(|slot| Entry::Block(signed(block(0, slot))));
        let is_away = away_s.contains(&now_s);
        if now_s == 0 || !is_away || absence != Absence::AllCutOff {
            let effects = net.after(1_000_000, &Vec::from_iter(burst));
            planner.follow(&net.ledger, &effects);
            unseen.push((net.ledger.clone(), planner.agenda(&net.ledger, 0)));
        }
        real += Duration::from_secs(1);
        store.serve_for_a_second(&mut requests);
        served.extend(requests.extract_if(.., |it| it.served >= 1.0));
        if is_away && absence == Absence::Down {
            (stock, requests, served, lacking) = (Stock::new(0), Vec::new(), Vec::new(), 6);
        }
        if !is_away || matches!(absence, Absence::CutOff | Absence::AllCutOff) {
            lacking -= served.len();
            for it in served.drain(..) {
                stock.note_fetch(it.block, Ok(()), (now_s - it.began_s) * 1_000_000);
            }
        }
        if is_away {
            continue;
        }
        for (ledger, agenda) in std::mem::take(&mut unseen).into_iter().rev().step_by(step).rev() {
            stock.skip_what_it_missed(std::mem::take(&mut real), ledger.now_us());
            stock.follow(&ledger, agenda);
            for action in stock.actions() {
                let Action::Fetch { block, .. } = action else {
                    return Some(now_s);
                };
                requests.push(Request { block: block.reference(), began_s: now_s, served: 0.0 });
            }
        }
        if lacking == 0 {
            return None;
        }
    }
    panic!("{lacking} blocks never come: {store:?}, {absence:?} in {away_s:?}");
}

fn assert_passes_on_none(store: Store, absence: Absence, away_s: Range<u64>, step: usize) {
    let pass_s = first_pass_s(store, absence, away_s.clone(), step);
    assert_eq!(pass_s, None, "it gives up: {store:?}, {absence:?} in {away_s:?}");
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

/// The first fetch shows how much of the line the others need, though the log has not seen all of it.
#[test]
fn no_absence_makes_a_shared_line_look_quick() {
    for absence in [Absence::Paused, Absence::CutOff, Absence::AllCutOff] {
        for store in [8, 10, 14].map(Store::SharingALine) {
            for (from_s, for_s) in (1..50).flat_map(|it| [5, 10, 14, 32].map(|s| (it, s))) {
                assert_passes_on_none(store, absence, from_s..from_s + for_s, 1);
            }
        }
    }
}

/// The time that it catches up on counts as a wait for places, so the crowd begins before the first answer.
#[test]
#[should_panic(expected = "good blocks are passed on")]
fn known_issue_a_node_that_catches_up_on_a_backlog_does_not_swamp_its_line() {
    let stories = [8, 10, 14].into_iter().flat_map(|it| [5, 10, 14, 32].map(|s| (it, s)));
    let wrong = Vec::from_iter(stories.filter(|&(each_s, for_s)| {
        first_pass_s(Store::SharingALine(each_s), Absence::Down, 0..for_s, 1).is_some()
    }));
    assert!(wrong.len() <= 5, "it has grown worse: {wrong:?}");
    assert!(wrong.is_empty(), "good blocks are passed on: {wrong:?}");
}

/// Shard 1 sends a good block, during whose fetch all nodes pause, and shard 0 eight that are missing.
fn after_a_pause_of_all_s(for_s: u64) -> u64 {
    let store = Store::LackingAShard(8);
    let burst = |_| Vec::from_iter((0..8).map(|slot| block(0, slot)).chain([block(1, 0)]));
    play_with_a_pause(Net::new(4, 1, 3), 0..4, store.into(), 1, 3..3 + for_s, burst)
        .longest_wait_if_right_s(store)
}

/// The whole pause counts as the good fetch's share of the line, and each missing block is owed twice that.
#[test]
#[should_panic(expected = "a rejection is late")]
fn known_issue_a_pause_during_a_good_fetch_delays_rejections_only_by_its_length() {
    let [usual_s, wait_s] = [0, 20].map(after_a_pause_of_all_s);
    assert!(wait_s < 190, "it has grown worse: {wait_s} s");
    assert!(wait_s <= usual_s + 20, "a rejection is late: {wait_s} s, and {usual_s} s without it");
}
