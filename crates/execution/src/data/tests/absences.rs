//! A node is away in mid-backlog, and then catches up on the log. Its store is slow but sound.

use super::*;

const BLOCKS: u32 = 6;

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
fn assert_fetches_all(store: Store, absence: Absence, away_s: Range<u64>, step: usize) {
    let (mut net, mut planner) = (Net::new(4, 1, 3), Planner::default());
    let (mut stock, mut requests, mut served) = (Stock::new(0), Vec::<Request>::new(), Vec::new());
    let (mut unseen, mut lacking, mut entries) = (Vec::new(), BLOCKS as usize, Vec::new());
    entries.extend(burst(0, BLOCKS).into_iter().map(|it| Entry::Block(signed(it))));
    for now_s in 0..300 {
        let is_away = away_s.contains(&now_s);
        if now_s == 0 || !is_away || absence != Absence::AllCutOff {
            let effects = net.after(1_000_000, &std::mem::take(&mut entries));
            planner.follow(&net.ledger, &effects);
            unseen.push((net.ledger.clone(), planner.agenda(&net.ledger, 0)));
        }
        store.serve_for_a_second(&mut requests);
        served.extend(requests.extract_if(.., |it| it.served >= 1.0));
        if is_away && absence == Absence::Down {
            (stock, lacking) = (Stock::new(0), BLOCKS as usize);
            (requests, served) = <_>::default();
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
            stock.follow(&ledger, agenda);
            for action in stock.actions() {
                match action {
                    Action::Fetch { block, .. } => {
                        let block = block.reference();
                        requests.push(Request { block, began_s: now_s, served: 0.0 })
                    }
                    Action::Cancel(block) => {
                        requests.retain(|request| request.block != block);
                        stock.note_fetch(block, Err("cancelled".into()), 0);
                    }
                    Action::SayNoData(block) => entries.push(lacks(0, block)),
                    Action::Release(salt) => panic!("it releases {salt}, which is needed"),
                }
            }
        }
        if lacking == 0 {
            return;
        }
    }
    panic!("{lacking} blocks never come: {store:?}, {absence:?} in {away_s:?}");
}

fn sweep(stores: &[Store], absence: Absence, lengths_s: &[u64], steps: &[usize]) {
    for &store in stores {
        for (from_s, for_s) in (0..50).flat_map(|it| lengths_s.iter().map(move |&s| (it, s))) {
            for &step in steps {
                assert_fetches_all(store, absence, from_s..from_s + for_s, step);
            }
        }
    }
}

fn slow_stores() -> Vec<Store> {
    [8, 12, 18].into_iter().flat_map(|it| [Store::InTurn(it), Store::Distant(it)]).collect()
}

#[test]
fn every_block_comes_after_a_restart() {
    sweep(&slow_stores(), Absence::Down, &[1, 10, 32], &[1, 100]);
}

#[test]
fn so_it_does_after_a_pause() {
    sweep(&slow_stores(), Absence::Paused, &[5, 11, 20, 32, 60], &[1, 100]);
}

#[test]
fn so_it_does_after_a_cut_that_leaves_the_store_in_reach() {
    sweep(&slow_stores(), Absence::CutOff, &[5, 11, 20, 32, 60], &[1, 100]);
}

#[test]
fn so_it_does_on_a_shared_line_after_any_absence() {
    for absence in [Absence::Paused, Absence::CutOff, Absence::Down, Absence::AllCutOff] {
        sweep(&[8, 10, 14].map(Store::SharingALine), absence, &[5, 10, 14, 32], &[1]);
    }
}
