//! Among 48 near nodes, one view's leader adds 200 entries to its batch and hears no vote on it.

use crate::cluster::{Cluster, pass};
use lattice_node::{Message, Tap};
use lattice_ordering::{self as ordering, Ballot, Proposal, is_spare};
use lattice_protocol::{
    Beacon, BlockRef, Digest, Entry, Pass, PassCause, Rules, Secret, ValidatorId, VoteKind,
};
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
