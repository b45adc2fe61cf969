//! Among 45 nodes 14 are down, and the others bring a list of them into use by a toss.

use crate::cluster::{Cluster, pass};
use lattice_node::{Message, Tap};
use lattice_ordering as ordering;
use lattice_protocol::{Coin, Entry, Rules, Secret, ValidatorId, VoteKind};
use std::sync::{Arc, Mutex};

const UP: ValidatorId = 31;

#[derive(Default)]
struct Lines {
    lose_some_sheets: bool,
    lose_finalize_votes: bool,
    has_seen_a_coin: bool,
}

struct Shared(Arc<Mutex<Lines>>, usize);

impl Tap for Shared {
    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        let mut lines = self.0.lock().unwrap();
        let is_lost = match &message {
            Message::Sheet(_) => lines.lose_some_sheets && self.1 >= 22,
            Message::Ordering(ordering::Message::Vote(vote)) => {
                lines.lose_finalize_votes && vote.ballot.kind == VoteKind::Finalize
            }
            Message::Entries(entries) => {
                lines.has_seen_a_coin |= entries.iter().any(|it| matches!(it, Entry::Coin(_)));
                false
            }
            _ => false,
        };
        if is_lost { Vec::new() } else { vec![(to, message)] }
    }
}

fn stopped() -> Cluster {
    Cluster::stopped(Rules { validators: 45, shards: 20, checkers: 20, ..Rules::default() })
}

#[tokio::test(start_paused = true)]
async fn coins_wait_for_the_call_to_be_final_and_its_list_then_counts() {
    let (mut cluster, lines) = (stopped(), Arc::<Mutex<Lines>>::default());
    for node in 0..45 {
        cluster.machines[node].vouches = true;
        cluster.start(node, Some(Box::new(Shared(lines.clone(), node))));
    }
    pass(5).await;
    (UP.into()..45).for_each(|node| cluster.kill(node));
    pass(5).await;
    // Blocks must stay open with half of the answers, or no one would owe them any.
    *lines.lock().unwrap() =
        Lines { lose_some_sheets: true, lose_finalize_votes: true, ..Lines::default() };
    cluster.submit_round();
    pass(7).await;
    lines.lock().unwrap().lose_some_sheets = false;
    pass(6).await;
    assert!(!lines.lock().unwrap().has_seen_a_coin);

    lines.lock().unwrap().lose_finalize_votes = false;
    pass(3).await;
    let ledger = cluster.node(0).settled().ledger.clone();
    let toss = ledger.toss_in_force().expect("all coins have come");
    assert!(toss.called_us + 3_500_000 < ledger.now_us(), "its call has not waited for finality");
    // Those whose sheets were lost looked as dead as the dead.
    let [.., list] = ledger.lists_in_use();
    assert!(list.len() > 8 && (0..22).all(|id| !list.skips(id)), "{list:?}");
}

#[test]
fn a_validator_has_one_coin_for_a_toss() {
    let committee = stopped().committee;
    let (network, [own, other]) = (committee.id(), [0, 1].map(|id| Secret::test_validator(0, id)));
    let counts = |coin| {
        let entry = Entry::Coin(own.sign(network, coin));
        assert_eq!(committee.verify_entry(&entry).is_ok(), committee.verify_entries(&[entry]));
        committee.verify_entries(&[entry])
    };
    assert!(counts(Coin::new(network, 0, &own, 7)));
    assert!(!counts(Coin::new(network, 0, &other, 7)));
    let mut of_another_toss = Coin::new(network, 0, &own, 8);
    of_another_toss.toss = 7;
    assert!(!counts(of_another_toss));
}
