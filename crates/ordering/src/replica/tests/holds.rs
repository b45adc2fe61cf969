//! A quorum comes back from disks of one moment and votes, and its witnesses get through late.
//!
//! `pasts.rs` shows that whoever joins without having heard of a final batch holds. The rule under
//! test here: no rival of that batch becomes final if a witness is heard before the hold is over.

use super::network::{finalize, join_at_once, sent};
use crate::{
    Action, Ballot, Batch, CertifiedBallot, Claim, HoldNote, Mark, Message, Replica, SigningRecord,
    fixtures::{certify, committee, secret},
};
use lattice_protocol::{Committee, Digest, Header, ValidatorId, VoteKind};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::Instant;

const STEPS_A_SECOND: u32 = 10;
const HEIGHTS_APART: Duration = Duration::from_millis(700);
/// Held views soon outrun a lost history that ends in the first, and never reach the second.
const SHORT: u64 = 7;
const LONG: u64 = 999;

/// All that a witness has kept of the lost history.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Evidence {
    Finalization,
    Lock,
    Marks,
}

#[derive(Clone, Copy, Debug)]
struct Story {
    validators: u16,
    /// The last so many never saw the lost batch. The first that make a quorum with them go back.
    laggards: u16,
    lost_view: u64,
    evidence: Evidence,
    /// The rest are witnesses. If they kept running, they hear all from the start.
    kept_running: bool,
    heard_in_second: u32,
}

#[derive(Default)]
struct Disk {
    record: (SigningRecord, Claim),
    certificates: Vec<CertifiedBallot>,
    holds: Vec<HoldNote>,
    marks: Vec<(ValidatorId, Mark)>,
}

struct Stage {
    story: Story,
    committee: Arc<Committee>,
    disks: Vec<Disk>,
    nodes: BTreeMap<ValidatorId, Replica>,
    under_way: Vec<(ValidatorId, ValidatorId, Message)>,
    parents: BTreeMap<Digest, Digest>,
    lost: Digest,
    began: Instant,
    step: u32,
    /// In which second the first rival of the lost batch became final.
    replaced_in: Option<u32>,
}

impl Stage {
    fn set(story: Story) -> Self {
        let committee = committee(story.validators);
        let certified = |ballot| certify(&committee, committee.rules().quorum() as u16, ballot);
        let base = Ballot::notarize(&Header { view: 1, ..<_>::default() }, 0);
        let lost = Header { view: story.lost_view, parent: base.header, ..<_>::default() };
        let lost = Ballot::notarize(&lost, 1);
        let mut stage = Self {
            story,
            committee: committee.clone(),
            disks: Vec::new(),
            nodes: BTreeMap::new(),
            under_way: Vec::new(),
            parents: BTreeMap::new(),
            lost: lost.header,
            began: Instant::now(),
            step: 0,
            replaced_in: None,
        };
        for id in 0..story.validators {
            let kept = stage.is_witness(id).then_some(story.evidence);
            let knows_batch = !matches!(kept, None | Some(Evidence::Marks));
            let lock = if knows_batch && !story.kept_running { lost } else { base };
            let record = SigningRecord { voted: lock.view + 1, lock: Some(certified(lock)) };
            let shown = if kept == Some(Evidence::Finalization) { lost } else { base };
            let mark = |peer| (peer, Mark::new(committee.id(), &secret(peer), story.lost_view));
            let marked = (0..stage.gone_back()).filter(|_| kept == Some(Evidence::Marks));
            stage.disks.push(Disk {
                record: (record, Claim::Own),
                certificates: vec![certified(finalize(shown))],
                marks: marked.map(mark).collect(),
                ..Disk::default()
            });
            if !stage.is_witness(id) {
                stage.start(id);
            } else if story.kept_running {
                stage.start(id);
                let witness = stage.nodes.get_mut(&id).unwrap();
                join_at_once(witness, stage.began);
                if knows_batch {
                    witness.receive(0, Message::Certified(certified(lost)), stage.began);
                    witness.finalize();
                }
            }
        }
        stage
    }

    fn gone_back(&self) -> u16 {
        self.committee.rules().quorum() as u16 - self.story.laggards
    }

    fn is_witness(&self, id: ValidatorId) -> bool {
        (self.gone_back()..self.story.validators - self.story.laggards).contains(&id)
    }

    fn now(&self) -> Instant {
        self.began + Duration::from_secs(self.step.into()) / STEPS_A_SECOND
    }

    fn start(&mut self, id: ValidatorId) {
        let (Disk { record, certificates, holds, marks }, now) =
            (&self.disks[usize::from(id)], self.now());
        let seed = Digest::of(&[&id.to_be_bytes(), &self.step.to_be_bytes()]).0;
        let mut replica = Replica::new(
            self.committee.clone(),
            (id, secret(id)),
            record.clone(),
            certificates,
            seed,
            now,
        );
        replica.recall_marks(marks.clone());
        replica.recall_holds(holds.clone());
        replica.set_fit_to_lead(true);
        self.nodes.insert(id, replica);
    }

    fn is_rival(&self, batch: Digest) -> bool {
        let mut lineage = std::iter::successors(Some(batch), |it| self.parents.get(it).copied());
        self.parents.contains_key(&batch) && !lineage.any(|it| it == self.lost)
    }

    fn play_until(&mut self, second: u32) {
        while self.step < second * STEPS_A_SECOND && self.replaced_in.is_none() {
            let heard_from = self.story.heard_in_second * STEPS_A_SECOND;
            for id in 0..self.story.validators {
                if self.step == heard_from && self.is_witness(id) && !self.story.kept_running {
                    self.start(id);
                }
            }
            let now = self.now();
            for (from, to, message) in std::mem::take(&mut self.under_way) {
                let is_heard = self.step >= heard_from || !self.is_witness(from);
                if let Some(node) = self.nodes.get_mut(&to).filter(|_| is_heard) {
                    node.receive(from, message, now);
                }
            }
            Vec::from_iter(self.nodes.keys().copied()).into_iter().for_each(|id| self.turn(id));
            self.step += 1;
        }
    }

    /// Whatever becomes final meanwhile.
    fn play_on_until(&mut self, second: u32) {
        while self.step < second * STEPS_A_SECOND {
            self.play_until(second);
            self.replaced_in = None;
        }
    }

    /// What a node does with its replica. Only one that holds the lost finalization can tell a rival.
    fn turn(&mut self, id: ValidatorId) {
        let (now, mut node) = (self.now(), self.nodes.remove(&id).unwrap());
        node.tick(now);
        let parent = node.notarization().unwrap().ballot.header;
        let knows_better = self.is_witness(id) && self.story.evidence == Evidence::Finalization;
        if !(knows_better && self.is_rival(parent)) {
            let view = node.view_to_propose(now);
            if let Some(view) = view.filter(|_| now >= node.view_began() + HEIGHTS_APART) {
                let header = Header { view, parent, body: Digest::of(&[&[]]), ..<_>::default() };
                self.parents.insert(header.digest(), parent);
                node.propose(Batch { header, body: <_>::default() }, now);
            }
            node.finalize();
            node.notarize();
        }
        for action in node.take_actions() {
            if let Action::Advanced(CertifiedBallot { ballot, .. }) = &action
                && ballot.kind == VoteKind::Finalize
                && self.is_rival(ballot.header)
            {
                self.replaced_in.get_or_insert(self.step / STEPS_A_SECOND);
            }
            let disk = &mut self.disks[usize::from(id)];
            match action {
                Action::Advanced(certified) => disk.certificates.push(certified),
                Action::MakeDurable(_, Some(record)) => disk.record = record,
                Action::NoteHold(note) => disk.holds.push(note),
                Action::Keep(peer, mark) => disk.marks.push((peer, mark)),
                Action::Misbehaved { peer, how } => panic!("{peer} {how}: {:?}", self.story),
                other => {
                    let sends = sent(vec![other]).into_iter();
                    self.under_way.extend(sends.map(|(to, message)| (id, to, message)));
                }
            }
        }
        self.nodes.insert(id, node);
    }
}

const PLAIN: Story = Story {
    validators: 4,
    laggards: 0,
    lost_view: SHORT,
    evidence: Evidence::Finalization,
    kept_running: false,
    heard_in_second: 28,
};
const NEVER: u32 = 1000;

fn each_witness(story: Story) -> impl Iterator<Item = Story> {
    let kinds = [Evidence::Finalization, Evidence::Lock, Evidence::Marks].into_iter();
    kinds.flat_map(move |evidence| {
        [false, true].map(|kept_running| Story { evidence, kept_running, ..story })
    })
}

/// `meanwhile` plays the beginning.
fn assert_nothing_is_replaced(story: Story, meanwhile: impl Fn(&mut Stage)) {
    let mut stage = Stage::set(story);
    meanwhile(&mut stage);
    stage.play_until(story.heard_in_second + 45);
    assert_eq!(stage.replaced_in, None, "{story:?}");
}

#[test]
fn a_quorum_that_hears_no_witness_works_at_once_and_finalizes_when_the_hold_is_over() {
    let mut stage = Stage::set(Story { heard_in_second: NEVER, ..PLAIN });
    stage.play_until(15);
    assert!(stage.nodes[&0].progress().notarized > SHORT);
    stage.play_until(60);
    assert!((33..=36).contains(&stage.replaced_in.unwrap()), "{:?}", stage.replaced_in);
}

#[test]
fn any_witness_that_is_heard_during_the_hold_keeps_the_batch() {
    for (laggards, lost_view) in [(0, SHORT), (0, LONG), (1, SHORT), (1, LONG)] {
        for story in each_witness(Story { laggards, lost_view, ..PLAIN }) {
            assert_nothing_is_replaced(story, |_| {});
        }
    }
}

/// Witnesses and laggards are over a third, on whose word a node that was rolled back would rejoin.
#[test]
fn so_do_the_witnesses_of_a_larger_network_with_the_most_laggards() {
    for (validators, laggards) in [(5, 1), (7, 2)] {
        for story in each_witness(Story { validators, laggards, heard_in_second: 15, ..PLAIN }) {
            assert_nothing_is_replaced(story, |_| {});
        }
    }
}

#[test]
fn a_restart_during_the_hold_leaves_no_node_blind_to_a_witness() {
    for story in each_witness(Story { heard_in_second: 40, ..PLAIN }) {
        assert_nothing_is_replaced(story, |stage| {
            for second in [15, 25] {
                stage.play_until(second);
                (0..3).for_each(|id| stage.start(id));
            }
        });
    }
}

#[test]
fn a_node_that_has_stopped_stays_so_through_a_restart() {
    let story = Story { laggards: 1, evidence: Evidence::Lock, heard_in_second: 15, ..PLAIN };
    assert_nothing_is_replaced(story, |stage| {
        stage.play_until(20);
        (0..2).for_each(|id| stage.start(id));
        assert!((0..2).all(|id| stage.nodes[&id].has_strayed()));
    });
}

#[test]
fn the_rest_remember_it_if_those_that_have_strayed_are_wiped_or_go_back_again() {
    for story in each_witness(Story { laggards: 1, heard_in_second: 15, ..PLAIN }) {
        for (are_wiped, do_the_rest_restart) in [(true, false), (false, false), (false, true)] {
            assert_nothing_is_replaced(story, |stage| {
                stage.play_until(40);
                let snapshots = Stage::set(story).disks.into_iter().take(2);
                let wiped =
                    |disk: Disk| Disk { certificates: disk.certificates, ..Disk::default() };
                let disks = snapshots.map(|disk| if are_wiped { wiped(disk) } else { disk });
                stage.disks.splice(..2, disks);
                (0..if do_the_rest_restart { 3 } else { 2 }).for_each(|id| stage.start(id));
                stage.play_until(80);
            });
        }
    }
}

/// All but a quorum lie. No disk has lost anything, so a "rival" is any batch that becomes final.
fn assert_false_strays_stop_nothing(validators: u16, in_second: u32) {
    let mut stage = Stage::set(Story { validators, heard_in_second: NEVER, ..PLAIN });
    stage.play_on_until(in_second);
    let (now, liars) = (stage.now(), stage.gone_back()..validators);
    for node in stage.nodes.values_mut() {
        let (progress, credence) = (node.progress(), crate::Credence::Strayed { voted: u64::MAX });
        let lie =
            Message::Answer { nonce: 0, progress, certificates: Vec::new(), credence, mark: None };
        liars.clone().for_each(|liar| node.receive(liar, lie.clone(), now));
    }
    stage.play_on_until(in_second + 2);
    stage.play_until(in_second + 30);
    assert!(stage.replaced_in.is_some(), "nothing became final");
}

#[test]
fn under_a_third_stops_no_hold_by_saying_that_it_has_strayed() {
    [4, 5, 7].into_iter().for_each(|validators| assert_false_strays_stop_nothing(validators, 10));
}

#[test]
fn exactly_a_third_stops_no_running_network_by_saying_so() {
    assert_false_strays_stop_nothing(6, 40);
}

/// The rest hear the same if those disks had gone back, and the newest batches are a rival's.
#[test]
#[should_panic(expected = "nothing became final")]
fn known_issue_exactly_a_third_that_only_says_so_stops_no_hold() {
    assert_false_strays_stop_nothing(6, 10);
}

/// None of them is ever up for as long as a hold lasts. Here no disk has lost anything.
#[test]
fn nodes_that_restart_in_turn_do_not_put_off_the_end_of_the_hold() {
    let mut stage = Stage::set(Story { heard_in_second: NEVER, ..PLAIN });
    for turn in 1..10 {
        stage.play_until(9 * u32::from(turn));
        stage.start(turn % 3);
    }
    assert!(stage.replaced_in.is_some_and(|second| second < 45), "{:?}", stage.replaced_in);
    assert!(!stage.nodes.values().any(Replica::has_strayed));
}

/// With a multiple of three validators, laggards and witnesses can be a quorum by themselves.
const OF_SIX: Story = Story { validators: 6, laggards: 2, heard_in_second: 15, ..PLAIN };

#[test]
fn a_quorum_of_laggards_and_witnesses_keeps_a_batch_that_it_knows_to_be_final() {
    assert_nothing_is_replaced(OF_SIX, |_| {});
    assert_nothing_is_replaced(Story { laggards: 1, evidence: Evidence::Lock, ..OF_SIX }, |_| {});
}

#[test]
fn so_it_does_with_only_locks_once_the_other_third_has_said_that_it_strayed() {
    for lost_view in [SHORT, LONG] {
        for story in each_witness(Story { lost_view, ..OF_SIX }) {
            assert_nothing_is_replaced(story, |_| {});
        }
    }
}

/// The other two go down before they have heard a witness. The four see the same if those had never
/// learned that the batch was notarized, so that it was never final. Then they must go on.
#[test]
#[should_panic(expected = "left: Some")]
fn known_issue_a_quorum_of_laggards_and_witnesses_that_have_only_locks_keeps_the_batch() {
    assert_nothing_is_replaced(Story { evidence: Evidence::Lock, ..OF_SIX }, |stage| {
        stage.play_until(OF_SIX.heard_in_second);
        (0..stage.gone_back()).for_each(|id| _ = stage.nodes.remove(&id));
    });
}

#[test]
fn a_finalization_takes_the_place_of_a_rival_that_was_notarized_in_its_view() {
    let mut network = super::network::Network::starting(<_>::default());
    let batch = |height| Ballot::notarize(&Header { view: 5, height, ..<_>::default() }, 0);
    network.certify(batch(1));
    let finalization = network.certify(finalize(batch(2)));
    assert_eq!(network.replica.notarization(), Some(&finalization));
}
