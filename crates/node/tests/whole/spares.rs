//! Among 48 near nodes a quarter rest in each view. They vote once they are called, and are witnesses all the same.

use crate::cluster::{Cluster, pass};
use lattice_node::{Handle, Message, Tap};
use lattice_ordering::{self as ordering, Ballot, Proposal, is_spare, spares_in};
use lattice_protocol::{
    Beacon, BlockRef, Digest, Entry, Finality, Header, Pass, PassCause, Rules, Secret, ValidatorId,
    VoteKind,
};
use lattice_store::MemoryDisk;
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

const VALIDATORS: u16 = 48;
const LONG_VIEW: u64 = 34;

#[derive(Default)]
struct Seen {
    leader: Option<ValidatorId>,
    has_prodded: bool,
    /// Each node's first vote on the batch, and whether that came only after a prod.
    answers: BTreeMap<ValidatorId, (VoteKind, bool)>,
}

/// One view's leader adds 200 entries to its batch, and hears no vote on it.
struct Lengthener {
    me: ValidatorId,
    network: Digest,
    entries: Vec<Entry>,
    seen: Arc<Mutex<Seen>>,
}

impl Lengthener {
    fn lengthen(&self, Proposal { ballot, batch, .. }: &mut Proposal) {
        let ((beacon, mut entries), rest): ((Beacon, Vec<Entry>), _) =
            postcard::take_from_bytes(&batch.body).unwrap();
        entries.extend(&self.entries);
        batch.body = [&postcard::to_stdvec(&(beacon, entries)).unwrap(), rest].concat().into();
        batch.header.body = Digest::of(&[&batch.body]);
        let revised = Ballot { header: batch.header.digest(), ..ballot.message };
        *ballot = Secret::test_validator(0, self.me).sign(&self.network, revised);
    }
}

impl Tap for Lengthener {
    fn outbound(
        &mut self,
        mut to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        let Message::Ordering(mut message) = message else { return vec![(to, message)] };
        let Seen { leader, has_prodded, answers } = &mut *self.seen.lock().unwrap();
        match &mut message {
            ordering::Message::Proposal { proposal, .. }
                if (proposal.leader(), proposal.ballot().view) == (self.me, LONG_VIEW) =>
            {
                *leader = Some(self.me);
                self.lengthen(proposal);
            }
            ordering::Message::Prod { view: LONG_VIEW, .. } => {
                (*has_prodded, to) = (true, Vec::from_iter(0..VALIDATORS));
            }
            ordering::Message::Vote(vote) if vote.ballot.view >= LONG_VIEW => {
                answers.entry(self.me).or_insert((vote.ballot.kind, *has_prodded));
                to.clear();
            }
            _ => {}
        }
        vec![(to, Message::Ordering(message))]
    }
}

/// The last of the entries is validator 0's, and has the signature of `signer`.
async fn assert_answers(signer: ValidatorId, kind: VoteKind) {
    let rules = Rules { validators: VALIDATORS, shards: 1, checkers: 5, ..Rules::default() };
    let (mut cluster, seen) = (Cluster::stopped(rules), Arc::<Mutex<Seen>>::default());
    cluster.delay = Duration::from_millis(1);
    let (network, block) =
        (*cluster.committee.id(), BlockRef { shard: 0, slot: 1, digest: Digest::default() });
    let sign = |signer| {
        let pass = Pass { validator: 0, block, cause: PassCause::Refused };
        Entry::Pass(Secret::test_validator(0, signer).sign(&network, pass))
    };
    let entries = Vec::from_iter([sign(0); 199].into_iter().chain([sign(signer)]));
    for me in 0..VALIDATORS {
        let tap = Lengthener { me, network, entries: entries.clone(), seen: seen.clone() };
        cluster.start(me.into(), Some(Box::new(tap)));
    }
    // It ends before any timeout, which would look like a refusal.
    for _ in (0..300).take_while(|_| seen.lock().unwrap().leader.is_none()) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    pass(1).await;

    let seen = seen.lock().unwrap();
    for node in (0..VALIDATORS).filter(|&node| Some(node) != seen.leader) {
        let rests = is_spare(cluster.committee.seats(), node, LONG_VIEW);
        assert_eq!(seen.answers.get(&node), Some(&(kind, rests)), "validator {node}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_votes_for_a_long_batch_once_it_is_called() {
    assert_answers(0, VoteKind::Notarize).await;
}

#[tokio::test(start_paused = true)]
async fn a_spare_checks_a_long_batch_only_when_called_and_then_refuses_one_false_signature() {
    assert_answers(1, VoteKind::Nullify).await;
}

/// How far the only witness of a final height has come when it stops.
#[derive(Clone, Copy, PartialEq)]
enum Stop {
    BeforeItHearsOfFinality,
    OnceItShowsTheHeight,
}

/// One node rests in a view. All others go back to snapshots from just before that view, as soon as it is final.
async fn rollback_beside_a_spare(stop: Stop, keeps_its_folder: bool) -> (Cluster, Header) {
    const VIEW: u64 = 34;
    let rules = Rules { validators: VALIDATORS, shards: 1, checkers: 5, ..Rules::default() };
    let (mut cluster, all) = (Cluster::stopped(rules), 0..usize::from(VALIDATORS));
    cluster.delay = Duration::from_millis(5);
    all.clone().for_each(|node| cluster.start(node, None));
    let until = async |cluster: &Cluster, holds: &dyn Fn(&Handle) -> bool| loop {
        match all.clone().find(|&node| holds(cluster.node(node))) {
            Some(node) => break node,
            None => tokio::time::sleep(Duration::from_millis(1)).await,
        }
    };
    let last_final = |node: &Handle| node.settled().finality.clone();
    let shows_it = |node: &Handle| last_final(node).is_some_and(|it| it.header.view == VIEW);

    until(&cluster, &|node| node.stats().view == VIEW).await;
    let snapshots =
        Vec::from_iter(cluster.machines.iter().map(|it| (it.disk.copy(), it.signing.copy())));
    let leader = until(&cluster, &shows_it).await;
    let Finality { header, certificate, .. } = last_final(cluster.node(leader)).unwrap();
    let witness = spares_in(cluster.committee.seats(), VIEW).find(|&it| usize::from(it) != leader);
    let witness = witness.filter(|&it| !certificate.signers.contains(it)).expect("it has rested");
    if stop == Stop::OnceItShowsTheHeight {
        until(&cluster, &|node| node.validator() == witness && shows_it(node)).await;
    }

    let witness = usize::from(witness);
    all.clone().for_each(|node| cluster.kill(node));
    for (node, (disk, signing)) in snapshots.into_iter().enumerate() {
        let machine = &mut cluster.machines[node];
        if node != witness {
            (machine.disk, machine.signing) = (disk.into(), signing.into());
        } else if !keeps_its_folder {
            machine.disk = MemoryDisk::new().into();
        }
    }
    pass(1).await;
    all.filter(|&node| node != witness).for_each(|node| cluster.start(node, None));
    pass(5).await;
    cluster.start(witness, None);
    (cluster, header)
}

/// What node 0 makes final at this height, by well after the hold.
async fn final_at(cluster: &Cluster, height: u64) -> Option<Header> {
    let mut heights = cluster.node(0).subscribe();
    let reached = async {
        loop {
            let header = heights.recv().await.unwrap().header;
            if header.height == height {
                break header;
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(40), reached).await.ok()
}

#[tokio::test(start_paused = true)]
async fn a_spare_saves_the_height_that_it_has_just_shown() {
    let (cluster, header) = rollback_beside_a_spare(Stop::OnceItShowsTheHeight, true).await;
    assert_eq!(final_at(&cluster, header.height).await, Some(header));
}

#[tokio::test(start_paused = true)]
async fn a_spare_with_only_its_record_stops_a_rollback_though_it_never_heard_of_finality() {
    let (cluster, header) = rollback_beside_a_spare(Stop::BeforeItHearsOfFinality, false).await;
    assert_eq!(final_at(&cluster, header.height).await, None);
}
