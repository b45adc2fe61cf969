//! The rule, on every network of 4 to 7 nodes. Each may be in any state, so this covers whatever
//! crashes, restarts, operators and lost answers can leave behind.

use super::*;
use std::collections::BTreeMap;

/// What a node with `--previous` knows of a switch. Nodes differ in this at the edge of a lapse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Knows {
    Nothing,
    Switch,
    /// From a witness, while its own files lack it.
    LostSwitch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Node {
    Down,
    Old,
    WithChild(Knows),
    WithoutChild(Knows),
    Plain,
    Upgraded,
}

use Node::*;

const STATES: [Node; 8] = [
    Down,
    Old,
    WithChild(Knows::Nothing),
    WithChild(Knows::Switch),
    WithoutChild(Knows::Nothing),
    WithoutChild(Knows::Switch),
    Plain,
    Upgraded,
];
const RESTORED: [Node; 2] = [WithChild(Knows::LostSwitch), WithoutChild(Knows::LostSwitch)];

impl Node {
    fn standing(self) -> Option<Standing> {
        let (has_previous, knows) = match self {
            WithChild(knows) | WithoutChild(knows) => (true, knows),
            Plain => (false, Knows::Nothing),
            Down | Old | Upgraded => return None,
        };
        let (is_called, may_be_restored) = (knows != Knows::Nothing, knows == Knows::LostSwitch);
        Some(Standing { has_seat: true, has_previous, is_called, may_be_restored })
    }

    fn stance(self) -> Option<Stance> {
        match self {
            Old | WithChild(_) => Some(Stance::Previous),
            Upgraded => Some(Stance::Upgraded),
            _ => self.standing().map(Standing::stance),
        }
    }

    fn after(self, others: Tally, seats: &Seats, listened: Listened) -> Self {
        match (self, self.standing().map(|it| it.course(others, seats, listened))) {
            (WithChild(knows) | WithoutChild(knows), Some(Course::RunPrevious)) => WithChild(knows),
            (WithChild(knows), _) if listened == Listened::ToTheEnd => WithoutChild(knows),
            (WithoutChild(_) | Plain, Some(Course::TakeFiles)) => Upgraded,
            _ => self,
        }
    }
}

/// Sorted, since the rule treats all seats alike.
type Network = Vec<Node>;

fn networks(states: &[Node]) -> Vec<Network> {
    let grown = |networks: &Vec<Network>| {
        let pairs = networks.iter().flat_map(|it| states.iter().map(move |next| (it, next)));
        let sorted = pairs.filter(|(network, next)| network.last() <= Some(next));
        Some(Vec::from_iter(sorted.map(|(network, &next)| [network, &[next][..]].concat())))
    };
    std::iter::successors(Some(vec![Vec::new()]), grown).take(8).skip(4).flatten().collect()
}

fn seats(network: &Network) -> Seats {
    Seats::full(network.len() as u16)
}

fn count(network: &Network, is_such: impl Fn(Node) -> bool) -> usize {
    network.iter().filter(|&&node| is_such(node)).count()
}

fn is_quorum(network: &Network, is_such: impl Fn(Node) -> bool) -> bool {
    count(network, is_such) >= seats(network).quorum()
}

fn runs(network: &Network, stance: Stance) -> bool {
    is_quorum(network, |node| node.stance() == Some(stance))
}

fn could_run_previous(network: &Network) -> bool {
    is_quorum(network, |node| matches!(node, Old | WithChild(_) | WithoutChild(_)))
}

fn could_run_this(network: &Network) -> bool {
    is_quorum(network, |node| !matches!(node, Down | Old))
}

/// What one node's next step can make of it.
fn steps(network: &Network) -> Vec<Network> {
    let mut steps = Vec::new();
    for seat in 0..network.len() {
        for listened in [Listened::Briefly, Listened::ToAll, Listened::ToTheEnd] {
            let mut next = network.clone();
            let node = next.remove(seat);
            let others = next.iter().filter_map(|it| it.stance()).collect();
            next.push(node.after(others, &seats(network), listened));
            next.sort();
            steps.extend((next != *network).then_some(next));
        }
    }
    steps
}

/// Panics if some order of steps never ends.
fn most_steps(network: &Network, known: &mut BTreeMap<Network, Option<usize>>) -> usize {
    if let Some(most) = known.get(network) {
        return most.unwrap_or_else(|| panic!("{network:?} can go round in circles"));
    }
    known.insert(network.clone(), None);
    let most = steps(network).iter().map(|next| 1 + most_steps(next, known)).max().unwrap_or(0);
    known.insert(network.clone(), Some(most));
    most
}

#[test]
fn every_network_comes_to_rest_in_whatever_order_its_nodes_act() {
    let mut known = BTreeMap::new();
    for network in networks(&[&STATES[..], &RESTORED].concat()) {
        assert!(most_steps(&network, &mut known) <= network.len().pow(2), "{network:?}");
    }
}

#[test]
fn no_network_rests_in_a_halt_while_some_release_could_have_a_quorum() {
    for network in networks(&STATES).iter().filter(|it| steps(it).is_empty()) {
        let goes_on = runs(network, Stance::Previous) || runs(network, Stance::Upgraded);
        assert_eq!(goes_on, could_run_previous(network) || could_run_this(network), "{network:?}");
    }
}

#[test]
fn no_step_costs_a_network_its_last_possible_quorum() {
    let has_hope = |network: &Network| could_run_previous(network) || could_run_this(network);
    for network in networks(&STATES).into_iter().filter(has_hope) {
        assert!(steps(&network).iter().all(has_hope), "{network:?}");
    }
}

#[test]
fn without_a_switch_no_files_are_taken_while_the_previous_release_could_go_on() {
    let uncalled = STATES.into_iter().filter(|it| it.standing().is_none_or(|it| !it.is_called));
    for network in networks(&Vec::from_iter(uncalled)).into_iter().filter(could_run_previous) {
        let upgraded = |network: &Network| count(network, |node| node == Upgraded);
        assert!(steps(&network).iter().all(|it| upgraded(it) == upgraded(&network)), "{network:?}");
    }
}

/// A node that has taken its files never runs the previous release again, so only such a quorum could
/// fork. A child that hears the witness is stopped, and the others are stopped before it may return.
#[test]
fn restored_nodes_that_have_heard_a_witness_complete_no_quorum_of_the_previous_release() {
    let mut reached = networks(&[Down, Old, WithoutChild(Knows::LostSwitch), Plain, Upgraded]);
    reached.retain(|network| !runs(network, Stance::Previous));
    let mut seen = std::collections::BTreeSet::new();
    while let Some(network) = reached.pop() {
        assert!(!runs(&network, Stance::Previous), "{network:?}");
        reached.extend(steps(&network).into_iter().filter(|next| seen.insert(next.clone())));
    }
}

/// What becomes of nodes 1 and 2 of four, which hear all but each other.
fn across_a_cut_link(mut network: [Node; 4]) -> [Node; 2] {
    for seat in (0..4).cycle().take(16) {
        let heard = (0..4).filter(|&peer| peer != seat && peer * seat != 2);
        let others = heard.filter_map(|peer| network[peer].stance()).collect();
        network[seat] = network[seat].after(others, &Seats::full(4), Listened::ToTheEnd);
    }
    [network[1], network[2]]
}

#[test]
fn a_switch_passes_a_cut_link() {
    let ready = WithoutChild(Knows::Switch);
    for fourth in [Down, Old, Plain, ready] {
        assert_eq!(across_a_cut_link([ready, ready, ready, fourth]), [Upgraded; 2], "{fourth:?}");
    }
}

#[test]
#[should_panic(expected = "each counts too few")]
fn known_issue_a_mixed_upgrade_passes_a_cut_link() {
    let flagged = WithChild(Knows::Nothing);
    let outcome = across_a_cut_link([Plain, flagged, flagged, Down]);
    assert_eq!(outcome, [Upgraded; 2], "each counts too few");
}

/// Whether the three honest nodes of four go on, beside one that answers as a `pose` and never votes.
fn go_on_beside_a_liar(honest: [Node; 3], pose: Node) -> bool {
    let mut network = [&honest[..], &[pose]].concat();
    network.sort();
    while let Some(next) = steps(&network).pop() {
        network = next;
    }
    *network.iter_mut().find(|node| **node == pose).unwrap() = Down;
    runs(&network, Stance::Previous) || runs(&network, Stance::Upgraded)
}

/// It looks like an honest node that dies just after the switch (`journal/a-failed-switch.md`).
#[test]
#[should_panic(expected = "two of four gave up the previous release")]
fn known_issue_a_liar_cannot_lead_too_few_into_a_switch() {
    let honest = [Old, WithoutChild(Knows::Switch), WithoutChild(Knows::Switch)];
    assert!(go_on_beside_a_liar(honest, Upgraded), "two of four gave up the previous release");
}

#[test]
#[should_panic(expected = "two of four kept to the previous release")]
fn known_issue_a_liar_cannot_keep_a_mixed_upgrade_split() {
    let honest = [WithChild(Knows::Nothing), WithChild(Knows::Nothing), Plain];
    assert!(go_on_beside_a_liar(honest, Old), "two of four kept to the previous release");
}
