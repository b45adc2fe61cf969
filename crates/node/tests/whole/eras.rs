use crate::cluster::{Cluster, Machine, pass};
use lattice_ledger::{Denial, INITIAL_STAKE};
use lattice_node::{Busy, Message, Tap, Wait};
use lattice_ordering as ordering;
use lattice_protocol::*;
use lattice_store::{DataFile, Disk, Known, MemoryDisk, MemorySigningDisk};
use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

fn newcomer(nth: u16) -> Secret {
    Secret::test_newcomer(0, nth)
}

async fn soon<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), work).await.expect("no answer in a minute")
}

impl Machine {
    fn damage_both_copies_of_the_handovers(&self, offset: u64) {
        for disk in [&self.disk, &self.signing.handovers] {
            disk.write_at(DataFile::Handovers, offset, b"rot").unwrap();
        }
    }
}

impl Cluster {
    /// Each node can find `newcomer(node)` and `newcomer(4 + node)`.
    fn with_spare_keys(tap: impl Fn() -> Option<Box<dyn Tap>>) -> Self {
        let mut cluster = Self::started(2);
        for node in 0..4 {
            cluster.kill(node);
            cluster.machines[node].spare_keys.extend([0, 4].map(|nth| newcomer(nth + node as u16)));
            cluster.start(node, tap());
        }
        cluster
    }

    fn era(&self, node: usize) -> u64 {
        self.node(node).succession().current().era()
    }

    fn key(&self, seat: ValidatorId) -> Secret {
        let committee = self.node(0).succession().current().clone();
        let mut secrets = (0..8).map(newcomer).chain([Secret::test_validator(0, seat)]);
        secrets.find(|secret| committee.validator_of(secret) == Some(seat)).unwrap()
    }

    pub async fn propose(&self, validator: ValidatorId, changes: Vec<Change>) -> Digest {
        let network = self.committee.id();
        let find = |key: &_| (0..16).map(newcomer).find(|new| new.signing_key() == *key);
        let proposal = self.node(0).settled().ledger.proposal(validator, changes);
        let signed = self.key(validator).sign(network, proposal.with_key_proof(network, find));
        let id = signed.message.motion.id();
        assert_eq!(soon(self.node(0).petition(signed.into())).await, Ok(Ok(())));
        id
    }

    pub async fn pass_motion(&self, changes: Vec<Change>) {
        let motion = self.propose(0, changes).await;
        for validator in 1..3 {
            let approval =
                self.key(validator).sign(self.committee.id(), Approval { validator, motion });
            assert_eq!(soon(self.node(1).petition(Petition::Approval(approval))).await, Ok(Ok(())));
        }
        // Node 0 may put off checking that the last approval is final.
        pass(5).await;
    }

    async fn rotate_all(&self, first_key: u16) {
        for validator in 0..4 {
            let identity = newcomer(first_key + validator).identity();
            self.propose(validator, vec![Change::Keys { validator, identity }]).await;
        }
        self.await_changes().await;
    }

    pub async fn await_changes(&self) {
        for _ in 0..120 {
            pass(1).await;
            if self.node(0).settled().ledger.scheduled().is_empty() {
                return pass(5).await;
            }
        }
        panic!("the log stands at height {}", self.height(0));
    }

    /// With these nodes alone, which must all be ready.
    pub async fn assert_grows(&mut self, nodes: &[usize]) {
        let before = self.served(0);
        self.produce(7).await;
        for &node in nodes {
            let served = self.served(node);
            assert!(self.node(node).is_ready() && served.starts_with(&before), "node {node}");
            assert!(served.len() > before.len(), "node {node}");
            assert_eq!((self.node(node).stats().peers_shunned, self.node(node).fork()), (0, None));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_wiped_node_follows_the_genesis_through_eras_in_which_every_key_has_changed() {
    let mut cluster = Cluster::with_spare_keys(|| None);
    cluster.produce(6).await;
    cluster.rotate_all(0).await;
    cluster.assert_grows(&[0, 1, 2, 3]).await;
    cluster.kill(3);
    cluster.rotate_all(4).await;
    cluster.kill(2);
    pass(20).await;
    cluster.machines[3].disk = <_>::default();
    cluster.start(3, None);
    pass(10).await;
    cluster.assert_grows(&[0, 1, 3]).await;
    assert!(cluster.era(3) >= 2);

    let replaced = Approval { validator: 1, motion: Digest::default() };
    let replaced = Petition::Approval(newcomer(1).sign(cluster.committee.id(), replaced));
    assert_eq!(soon(cluster.node(3).petition(replaced)).await, Ok(Err(Denial::ReplacedKey)));
}

#[tokio::test(start_paused = true)]
async fn a_seat_changes_hands_only_once_the_newcomer_is_reached_and_the_old_one_stands_down() {
    let mut cluster = Cluster::started(2);
    cluster.produce(6).await;
    let (identity, address) = (newcomer(0).identity(), "new:1".into());
    cluster.pass_motion(vec![Change::Seat { validator: 3, identity, address }]).await;
    // While the newcomer listens elsewhere, the old operator is needed for the quorum, and stays.
    cluster.kill(2);
    let mut old = std::mem::take(&mut cluster.machines[3]);
    let astray = cluster.seek(3, newcomer(0), "typo:1");
    std::mem::swap(&mut old, &mut cluster.machines[3]);
    cluster.produce(10).await;
    cluster.assert_grows(&[0, 1, 3]).await;
    assert_eq!(cluster.era(0), 0);
    astray.abort();

    let old = cluster.node(3).clone();
    let found = cluster.seek(3, newcomer(0), "new:1");
    pass(5).await;
    cluster.await_changes().await;
    assert_eq!(old.wait(), Some(Wait::Key { era: 1 }));
    assert!(!old.is_ready());
    assert_eq!(soon(found).await.unwrap(), Some(3));
    cluster.start(3, None);
    pass(10).await;
    cluster.assert_grows(&[0, 1, 3]).await;

    let mut stakes = cluster.node(3).stake_proof().unwrap();
    stakes.handovers = crate::cluster::handovers(cluster.node(3), u64::MAX);
    assert_eq!(Succession::new(cluster.committee.clone()).verify_stakes(&stakes), Ok(()));
    assert_eq!(stakes.stakes, [INITIAL_STAKE; 4]);
}

#[tokio::test(start_paused = true)]
async fn a_leavers_folder_has_the_last_height_that_it_shows() {
    let mut cluster = Cluster::started(2);
    cluster.produce(6).await;
    let (identity, address) = (newcomer(0).identity(), "new:1".into());
    cluster.pass_motion(vec![Change::Seat { validator: 3, identity, address }]).await;
    let leaver = cluster.node(3).clone();
    let old = std::mem::take(&mut cluster.machines[3]);
    assert_eq!(soon(cluster.seek(3, newcomer(0), "new:1")).await.unwrap(), Some(3));
    pass(6).await;
    assert_eq!(leaver.wait(), Some(Wait::Key { era: 1 }));
    let anchor = lattice_node::anchor_in(&cluster.committee, old.disk.clone(), [0; 32]).unwrap();
    let shown = leaver.settled().finality.as_ref().unwrap().header;
    assert_eq!(anchor.unwrap().header.height, shown.height);
}

#[tokio::test(start_paused = true)]
async fn a_leaver_that_missed_its_handover_is_told_when_it_returns() {
    let mut cluster = Cluster::started(2);
    cluster.produce(6).await;
    cluster.kill(3);
    let mut old = std::mem::take(&mut cluster.machines[3]);
    let (identity, address) = (newcomer(0).identity(), "new:1".into());
    cluster.pass_motion(vec![Change::Seat { validator: 3, identity, address }]).await;
    let found = cluster.seek(3, newcomer(0), "new:1");
    assert_eq!(soon(found).await.unwrap(), Some(3));
    cluster.start(3, None);
    pass(10).await;
    std::mem::swap(&mut old, &mut cluster.machines[3]);
    cluster.start(3, None);
    pass(10).await;
    assert_eq!(cluster.node(3).wait(), Some(Wait::Key { era: 1 }));
    std::mem::swap(&mut old, &mut cluster.machines[3]);
    cluster.assert_grows(&[0, 1, 2, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_has_the_old_handovers_before_the_seat_is_its_own() {
    let mut cluster = Cluster::started(2);
    cluster.produce(6).await;
    cluster.announce_moves(&[0], "elsewhere").await;
    let (identity, address) = (newcomer(0).identity(), "new:1".into());
    cluster.pass_motion(vec![Change::Seat { validator: 3, identity, address }]).await;
    let _old = std::mem::take(&mut cluster.machines[3]);
    let found = cluster.seek(3, newcomer(0), "new:1");
    pass(5).await;
    let disk = cluster.machines[3].disk.clone();
    assert_eq!((cluster.era(0), disk.len(DataFile::Handovers).unwrap() > 0), (1, true));
    cluster.await_changes().await;
    assert_eq!((cluster.era(0), soon(found).await.unwrap()), (2, Some(3)));
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_with_another_seats_files_leaves_the_seat_to_its_holder() {
    let mut cluster = Cluster::started(2);
    cluster.produce(1).await;
    let (identity, address) = (newcomer(0).identity(), "new:1".into());
    cluster.pass_motion(vec![Change::Seat { validator: 3, identity, address }]).await;
    for cause in ["the data folder belongs to validator 2", "record belongs to validator 2"] {
        let (mut machine, other) = (Machine::default(), &cluster.machines[2]);
        machine.address = Some("new:1".into());
        match cause.contains("folder") {
            true => machine.disk = other.disk.copy().into(),
            false => machine.signing = other.signing.copy().into(),
        }
        let refusal = cluster.refusal_of(machine, newcomer(0)).await.to_string();
        assert!(refusal.contains(cause), "{refusal}");
    }
    cluster.produce(10).await;
    assert_eq!(cluster.era(0), 0);
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_is_seated_though_only_one_validator_is_where_the_genesis_says() {
    let mut cluster = Cluster::started(2);
    cluster.produce(1).await;
    cluster.announce_moves(&[1, 2, 3], "moved").await;
    for node in 1..4 {
        cluster.kill(node);
        cluster.machines[node].address = Some(format!("moved:{}", node + 1));
        cluster.start(node, None);
    }
    pass(20).await;
    let (identity, address) = (newcomer(0).identity(), "new:1".into());
    cluster.pass_motion(vec![Change::Seat { validator: 3, identity, address }]).await;
    let _old = std::mem::take(&mut cluster.machines[3]);
    let found = cluster.seek(3, newcomer(0), "new:1");
    assert_eq!(soon(found).await.unwrap(), Some(3));
}

#[tokio::test(start_paused = true)]
async fn a_plain_restart_of_a_bare_quorum_points_no_one_to_trust() {
    let mut cluster = Cluster::started(2);
    cluster.produce(1).await;
    (0..4).for_each(|node| cluster.kill(node));
    (0..3).for_each(|node| cluster.start(node, None));
    while !cluster.node(0).is_ready() {
        assert!(!matches!(cluster.node(0).wait(), Some(Wait::Intact { .. })));
        pass(1).await;
    }
}

impl Cluster {
    async fn announce_moves(&self, seats: &[ValidatorId], host: &str) {
        for &validator in seats {
            let address = format!("{host}:{}", validator + 1);
            self.propose(validator, vec![Change::Address { validator, address }]).await;
        }
        self.await_changes().await;
    }

    pub async fn restart_all(&mut self) {
        (0..4).for_each(|node| self.kill(node));
        (0..4).for_each(|node| self.start(node, None));
        pass(10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_addresses_stop_no_verdict_even_after_a_restart() {
    for seats in [&[2, 3][..], &[0, 1, 2, 3]] {
        let mut cluster = Cluster::started(2);
        cluster.produce(6).await;
        for host in ["typo", "another-typo"] {
            cluster.announce_moves(seats, host).await;
            cluster.assert_grows(&[0, 1, 2, 3]).await;
        }
        assert!(cluster.era(3) >= 2);
        cluster.restart_all().await;
        cluster.assert_grows(&[0, 1, 2, 3]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_are_followed_when_they_move_at_last_even_one_that_missed_the_handover() {
    let mut cluster = Cluster::started(2);
    cluster.produce(6).await;
    cluster.kill(3);
    cluster.announce_moves(&[1, 2, 3], "new").await;
    // The three are exactly a quorum, so each must be found where it is.
    for node in [2, 1] {
        cluster.assert_grows(&[0, 1, 2]).await;
        cluster.kill(node);
        cluster.machines[node].address = Some(format!("new:{}", node + 1));
        cluster.start(node, None);
        pass(10).await;
    }
    cluster.machines[3].address = Some("new:4".into());
    cluster.start(3, None);
    pass(20).await;
    cluster.assert_grows(&[0, 1, 2, 3]).await;
    assert!((0..4).all(|node| cluster.node(node).stats().peers_silent == 0));
}

impl Cluster {
    pub async fn move_to(&mut self, seats: &[ValidatorId], host: &str) {
        self.announce_moves(seats, host).await;
        for &seat in seats {
            self.kill(seat.into());
            self.machines[usize::from(seat)].address = Some(format!("{host}:{}", seat + 1));
            self.start(seat.into(), None);
        }
        pass(10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_missed_moves_and_rotations_learns_them_from_those_that_moved() {
    let mut cluster = Cluster::with_spare_keys(|| None);
    cluster.produce(6).await;
    cluster.move_to(&[3], "own").await;
    cluster.kill(3);
    cluster.move_to(&[0, 1], "new").await;
    for (validator, nth) in [(0, 0), (1, 1), (0, 4)] {
        let identity = newcomer(nth).identity();
        cluster.propose(validator, vec![Change::Keys { validator, identity }]).await;
        cluster.await_changes().await;
    }
    cluster.move_to(&[0, 1], "newer").await;
    cluster.kill(2);
    cluster.start(3, None);
    pass(10).await;
    assert_eq!(cluster.era(3), cluster.era(0));
    cluster.assert_grows(&[0, 1, 3]).await;
}

/// On a thin line such calls would crowd out the votes that end the standstill.
#[tokio::test(start_paused = true)]
async fn a_node_that_is_heard_in_the_same_era_is_not_called() {
    let mut cluster = Cluster::started(2);
    cluster.produce(6).await;
    cluster.move_to(&[0], "new").await;
    [2, 3].into_iter().for_each(|node| cluster.kill(node));
    pass(10).await;
    *cluster.letters_to.lock().unwrap() = [0; 4];
    pass(30).await;
    let letters = *cluster.letters_to.lock().unwrap();
    assert!(letters[1] < 30 && letters[2] > 30, "{letters:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_knows_no_address_in_use_catches_up_though_the_log_goes_on_without_it() {
    let mut cluster = Cluster::started(2);
    cluster.produce(6).await;
    cluster.kill(3);
    cluster.move_to(&[0, 1, 2], "new").await;
    cluster.start(3, None);
    pass(20).await;
    assert_eq!(cluster.era(3), cluster.era(0));
    cluster.assert_grows(&[0, 1, 2, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn trust_replaces_no_verdict_that_a_running_node_has_at_an_address_that_the_others_forgot() {
    let mut cluster = Cluster::started(2);
    cluster.produce(6).await;
    cluster.move_to(&[0], "new").await;
    cluster.produce(6).await;
    let served = cluster.served(0);
    (1..4).for_each(|node| cluster.kill(node));
    for node in 1..4 {
        cluster.machines[node] = Machine::default();
        cluster.start(node, None);
    }
    pass(15).await;
    for node in 1..4 {
        cluster.kill(node);
        cluster.trust(node);
        cluster.start(node, None);
    }
    pass(30).await;
    assert_eq!(cluster.era(1), cluster.era(0));
    assert!(cluster.served(1).starts_with(&served));
}

/// Loses every finalize vote that is cast in the view in which a snapshot height was first proposed.
#[derive(Default)]
struct NoFirstFinalization(Vec<u64>);

impl Tap for NoFirstFinalization {
    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        self.note(&message);
        let is_lost = matches!(&message, Message::Ordering(ordering::Message::Vote(vote))
            if vote.ballot.kind == VoteKind::Finalize && self.0.contains(&vote.ballot.view));
        if is_lost { Vec::new() } else { vec![(to, message)] }
    }

    fn inbound(&mut self, _: ValidatorId, message: Message) -> Option<Message> {
        self.note(&message);
        Some(message)
    }
}

impl NoFirstFinalization {
    fn note(&mut self, message: &Message) {
        if let Message::Ordering(ordering::Message::Proposal { proposal, .. }) = message
            && proposal.batch.header.height.is_multiple_of(SNAPSHOT_HEIGHTS)
        {
            self.0.push(proposal.batch.header.view);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_last_batch_that_misses_its_finalization_is_proposed_again_and_nothing_is_built_on_it() {
    let mut cluster = Cluster::with_spare_keys(|| Some(Box::new(NoFirstFinalization::default())));
    cluster.produce(6).await;
    let mut applied = cluster.node(0).subscribe();
    let reading = tokio::spawn(async move {
        let mut headers: Vec<Header> = Vec::new();
        while headers.last().is_none_or(|last| era_of(last.view) == 0) {
            headers.push(applied.recv().await.unwrap().header);
        }
        headers
    });
    cluster.rotate_all(0).await;
    let handover = crate::cluster::handovers(cluster.node(0), 1).remove(0);
    assert!(handover.view > handover.header.view);

    let headers = soon(reading).await.unwrap();
    assert!(headers.windows(2).all(|pair| pair[1].parent == pair[0].digest()));
    let next = headers.iter().find(|header| header.parent == handover.header.digest()).unwrap();
    assert_eq!(era_of(next.view), 1);
    cluster.assert_grows(&[0, 1, 2, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_waits_for_its_handovers_only_if_it_has_lost_both_copies() {
    let mut cluster = Cluster::with_spare_keys(|| None);
    cluster.produce(6).await;
    cluster.rotate_all(0).await;
    // Until its journal starts anew, a node makes the handover again from that.
    cluster.produce(6).await;
    (0..4).for_each(|node| cluster.kill(node));
    let era =
        Known::read(cluster.committee.clone(), cluster.machines[0].disk.clone()).committee.era();
    cluster.machines[0].disk.write_at(DataFile::Handovers, 40, b"rot").unwrap();
    cluster.start(0, None);
    assert_eq!(cluster.era(0), era);
    cluster.kill(0);
    cluster.machines[0].damage_both_copies_of_the_handovers(40);
    cluster.start(0, None);
    pass(5).await;
    let waits = cluster.node(0).wait();
    assert!(matches!(waits, Some(Wait::Handovers { known: 0, reached: 1.. })), "{waits:?}");
    (1..3).for_each(|node| cluster.start(node, None));
    pass(10).await;
    cluster.assert_grows(&[0, 1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn a_replaced_producer_logs_nothing_more_and_new_rules_reach_every_ledger() {
    let cluster = Cluster::started(2);
    let rules = Rules { window_us: 10_000_000, ..cluster.committee.rules().clone() };
    let producer = Change::Producer { shard: 1, key: newcomer(0).signing_key() };
    cluster.pass_motion(vec![producer, Change::Rules(rules.clone())]).await;
    cluster.await_changes().await;
    assert!((0..4).all(|node| *cluster.node(node).settled().ledger.rules() == rules));

    let block = Block { shard: 1, slot: 1, units: 1, salt: <_>::default(), result: <_>::default() };
    let submit = |key: Secret| {
        cluster.node(2).submit(Entry::Block(key.sign(cluster.committee.id(), block.into())))
    };
    assert_eq!(submit(Secret::test_producer(0, 1)).await, Err(Busy));
    assert_eq!(soon(submit(newcomer(0))).await, Ok(lattice_ledger::Admissibility::Admissible));
}

/// A leader that swaps what it should propose: a repeat for an empty child, or a child for a repeat.
struct Usurper {
    me: ValidatorId,
    network: Digest,
    /// The height of the parent on which it does so.
    above: u64,
    repeats: bool,
    batches: Vec<ordering::Batch>,
    swapped: Arc<Mutex<Vec<ordering::Ballot>>>,
    voted: Arc<Mutex<Vec<ordering::Ballot>>>,
}

impl Usurper {
    fn swap(&self, proposal: &mut ordering::Proposal) -> Option<()> {
        let (secret, certified) =
            (Secret::test_validator(0, self.me), proposal.parent.as_ref()?.ballot);
        let parent = self.batches.iter().find(|batch| batch.is(&certified.header))?;
        (proposal.leader() == self.me && parent.header.height == self.above).then_some(())?;
        let view = proposal.ballot().view;
        let no_entries = (secret.beacon(&self.network, view), [0u8; 12]);
        let body: bytes::Bytes = postcard::to_stdvec(&no_entries).unwrap().into();
        let header = Header {
            height: self.above + 1,
            view,
            time_us: parent.header.time_us + 400_000,
            parent: certified.header,
            body: Digest::of(&[&body]),
            ..parent.header
        };
        proposal.batch =
            if self.repeats { parent.clone() } else { ordering::Batch { header, body } };
        let ballot =
            ordering::Ballot { header: proposal.batch.header.digest(), ..*proposal.ballot() };
        proposal.ballot = secret.sign(&self.network, ballot);
        self.swapped.lock().unwrap().push(ballot);
        Some(())
    }
}

impl Tap for Usurper {
    fn inbound(&mut self, _: ValidatorId, message: Message) -> Option<Message> {
        if let Message::Ordering(ordering::Message::Proposal { proposal, .. }) = &message {
            self.batches.push(proposal.batch.clone());
        }
        Some(message)
    }

    /// The parent is kept from finality until a leader has tried.
    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        mut message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        match &mut message {
            Message::Ordering(ordering::Message::Proposal { proposal, .. }) => {
                self.batches.push(proposal.batch.clone());
                let first = self.swapped.lock().unwrap().first().map(|ballot| ballot.view);
                if first.is_none_or(|view| view == proposal.ballot().view) {
                    self.swap(proposal);
                }
            }
            Message::Ordering(ordering::Message::Vote(vote)) => {
                self.voted.lock().unwrap().push(vote.ballot);
                let is_parent = |batch: &ordering::Batch| {
                    batch.header.height == self.above && batch.is(&vote.ballot.header)
                };
                if vote.ballot.kind == VoteKind::Finalize
                    && self.batches.iter().any(is_parent)
                    && self.swapped.lock().unwrap().is_empty()
                {
                    return Vec::new();
                }
            }
            _ => {}
        }
        vec![(to, message)]
    }
}

#[tokio::test(start_paused = true)]
async fn voters_take_no_child_of_an_eras_last_batch_and_no_repeat_of_any_other() {
    for (above, repeats, is_taken) in
        [(62, false, true), (62, true, false), (64, false, false), (64, true, true)]
    {
        let (mut cluster, (swapped, voted)) =
            (Cluster::started(1), <(Arc<Mutex<Vec<_>>>, Arc<Mutex<Vec<_>>>)>::default());
        for me in 0..4 {
            let (network, swapped, voted) =
                (*cluster.committee.id(), swapped.clone(), voted.clone());
            cluster.kill(me.into());
            cluster.start(
                me.into(),
                Some(Box::new(Usurper {
                    me,
                    network,
                    above,
                    repeats,
                    batches: Vec::new(),
                    swapped,
                    voted,
                })),
            );
        }
        cluster.propose(1, vec![Change::Address { validator: 1, address: "moved:1".into() }]).await;
        cluster.await_changes().await;
        let swapped = swapped.lock().unwrap()[0];
        assert_eq!(voted.lock().unwrap().contains(&swapped), is_taken, "{above} {repeats}");
        assert_eq!(cluster.era(0), 1);
    }
}

/// Makes its node take any start for a cold one. It notes whether the node proposes height 64.
struct Gloomy(ValidatorId, Arc<Mutex<bool>>);

impl Tap for Gloomy {
    fn inbound(&mut self, _: ValidatorId, mut message: Message) -> Option<Message> {
        if let Message::Ordering(ordering::Message::Answer { credence, .. }) = &mut message {
            *credence = ordering::Credence::Intact;
        }
        Some(message)
    }

    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        if let Message::Ordering(ordering::Message::Proposal { proposal, .. }) = &message {
            *self.1.lock().unwrap() |=
                proposal.leader() == self.0 && proposal.batch.header.height == 64;
        }
        vec![(to, message)]
    }
}

#[tokio::test(start_paused = true)]
async fn no_leader_can_put_a_change_off_while_heights_become_final() {
    let has_tried = Arc::<Mutex<bool>>::default();
    // Who leads that height is a matter of lots, and of when the node restarts.
    for (round, me) in (0..8).flat_map(|round| (0..4).map(move |me| (round, me))) {
        if round > 0 && *has_tried.lock().unwrap() {
            break;
        }
        let mut cluster = Cluster::started(1);
        cluster.produce(1).await;
        tokio::time::sleep(Duration::from_millis(700 * round)).await;
        cluster.kill(me.into());
        cluster.start(me.into(), Some(Box::new(Gloomy(me, has_tried.clone()))));
        let mover = (me + 1) % 4;
        let change = Change::Address { validator: mover, address: "moved:1".into() };
        cluster.propose(mover, vec![change]).await;
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert_eq!(cluster.node(0).succession().last().unwrap().header.height, 64);
    }
    assert!(*has_tried.lock().unwrap());
}

/// Keeps a machine's disks as they were when it last voted to finalize.
struct LastVote {
    disks: (Arc<MemoryDisk>, Arc<MemorySigningDisk>),
    kept: Arc<Mutex<Machine>>,
}

impl Tap for LastVote {
    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        if let Message::Ordering(ordering::Message::Vote(vote)) = &message
            && vote.ballot.kind == VoteKind::Finalize
        {
            let mut kept = self.kept.lock().unwrap();
            (kept.disk, kept.signing) = (self.disks.0.copy().into(), self.disks.1.copy().into());
        }
        vec![(to, message)]
    }
}

/// The old operator of seat 3 and a laggard are both intact, and neither knows that era 0 has ended.
#[tokio::test(start_paused = true)]
async fn a_node_that_rejoins_as_an_era_ends_is_in_doubt_about_the_next() {
    let mut cluster = Cluster::started(2);
    cluster.produce(1).await;
    [2, 3].into_iter().for_each(|node| cluster.kill(node));
    let (kept, Machine { disk, signing, .. }) = (Arc::<Mutex<_>>::default(), &cluster.machines[3]);
    let tap = LastVote { disks: (disk.clone(), signing.clone()), kept: kept.clone() };
    cluster.start(3, Some(Box::new(tap)));
    pass(10).await;
    let (identity, address) = (newcomer(0).identity(), "new:1".into());
    cluster.pass_motion(vec![Change::Seat { validator: 3, identity, address }]).await;
    let leaver = cluster.node(3).clone();
    let found = cluster.seek(3, newcomer(0), "new:1");
    soon(found).await.unwrap();
    cluster.start(3, None);
    pass(10).await;
    cluster.assert_grows(&[0, 1, 3]).await;
    assert_eq!(leaver.wait(), Some(Wait::Key { era: 1 }));
    let served = cluster.served(0);

    // Node 1 alone remembers era 1, and is down. The leaver is back as if it had died at its last vote.
    [0, 1, 3].into_iter().for_each(|node| cluster.kill(node));
    cluster.machines[0] = Machine::default();
    cluster.machines[3] = std::mem::take(&mut kept.lock().unwrap());
    // Their records are whole, so the word is true. Two that were stopped do not count without it.
    [2, 3].into_iter().for_each(|node| cluster.trust(node));
    [0, 2, 3].into_iter().for_each(|node| cluster.start(node, None));
    pass(60).await;
    assert_eq!(cluster.era(0), 1);
    cluster.kill(3);
    soon(cluster.seek(3, newcomer(0), "new:1")).await.unwrap();
    cluster.start(3, None);
    pass(60).await;
    assert!(!cluster.node(0).is_ready(), "it has begun era 1 again");

    cluster.trust(1);
    cluster.start(1, None);
    pass(60).await;
    cluster.assert_grows(&[0, 1, 2, 3]).await;
    assert!(cluster.served(0).starts_with(&served));
}

/// All four are down. The first handover has `first` and the second gives seats 0 and 1 new keys.
async fn stopped_after_two_handovers(first: Change) -> Cluster {
    let mut cluster = Cluster::with_spare_keys(|| None);
    cluster.produce(6).await;
    cluster.propose(first.validator().unwrap(), vec![first]).await;
    cluster.await_changes().await;
    // Past the last height from which a rotation makes the next snapshot, so both end one era.
    pass(10).await;
    for validator in [0, 1] {
        let identity = newcomer(validator).identity();
        cluster.propose(validator, vec![Change::Keys { validator, identity }]).await;
    }
    cluster.await_changes().await;
    assert_eq!([0, 1, 2, 3].map(|node| cluster.era(node)), [2; 4]);
    (0..4).for_each(|node| cluster.kill(node));
    for node in 0..3 {
        let disk = &cluster.machines[node].disk;
        let offset = if node == 1 { disk.len(DataFile::Handovers).unwrap() - 40 } else { 40 };
        cluster.machines[node].damage_both_copies_of_the_handovers(offset);
    }
    cluster
}

fn rotation_of_three() -> Change {
    Change::Keys { validator: 3, identity: newcomer(3).identity() }
}

/// Node 1 alone has the first handover, and the others alone have the second.
#[tokio::test(start_paused = true)]
async fn a_node_that_lost_the_handover_of_its_key_serves_the_earlier_ones() {
    for has_journal in [true, false] {
        let mut cluster = stopped_after_two_handovers(rotation_of_three()).await;
        for journal in [DataFile::JournalEven, DataFile::JournalOdd].iter().filter(|_| !has_journal)
        {
            cluster.machines[1].disk.set_len(*journal, 0).unwrap();
        }
        [0, 2].into_iter().for_each(|node| cluster.start(node, None));
        let seeking = cluster.seek_on_its_disk(1, newcomer(1));
        pass(60).await;
        assert!(seeking.is_finished() && cluster.era(0) == 2, "the nodes did not mend each other");
    }
}

#[tokio::test(start_paused = true)]
async fn so_it_does_to_another_that_has_lost_its_own() {
    let mut cluster = stopped_after_two_handovers(rotation_of_three()).await;
    let [first, second] = [0, 1].map(|seat| cluster.seek_on_its_disk(seat.into(), newcomer(seat)));
    assert_eq!(soon(first).await.unwrap(), Some(0));
    cluster.start(0, None);
    assert_eq!(soon(second).await.unwrap(), Some(1));
}

#[tokio::test(start_paused = true)]
async fn and_to_those_who_have_forgotten_its_move() {
    let moved = Change::Address { validator: 1, address: "moved:1".into() };
    let mut cluster = stopped_after_two_handovers(moved).await;
    cluster.machines[1].address = Some("moved:1".into());
    [0, 2].into_iter().for_each(|node| cluster.start(node, None));
    assert_eq!(soon(cluster.seek_on_its_disk(1, newcomer(1))).await.unwrap(), Some(1));
}

/// The journal gets the last finalization only with the next vote's sync, and a node shows that
/// height's verdicts on its handover's word.
#[tokio::test(start_paused = true)]
async fn an_anchor_keeps_a_height_that_only_the_handover_shows_to_be_final() {
    let cluster = Cluster::with_spare_keys(|| None);
    pass(5).await;
    cluster.propose(3, vec![Change::Keys { validator: 3, identity: newcomer(3).identity() }]).await;
    while cluster.era(0) == 0 {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let folder = Arc::new(cluster.machines[0].disk.copy());
    let anchor = lattice_node::anchor_in(&cluster.committee, folder, [0; 32]).unwrap();
    assert_eq!(anchor.unwrap().header, cluster.node(0).succession().last().unwrap().header);
}

/// That is how operators get past a newcomer who never starts.
#[tokio::test(start_paused = true)]
async fn a_newcomer_that_has_arrived_for_a_stuck_motion_arrives_for_another() {
    let mut cluster = Cluster::with_spare_keys(|| None);
    pass(5).await;
    let add = |validator| {
        let (identity, address) = (newcomer(8 + validator).identity(), format!("new:{validator}"));
        Change::AddSeat { validator, identity, address }
    };
    cluster.kill(3);
    let seeking = cluster.seek(3, newcomer(12), "new:4");
    let rules = cluster.committee.rules();
    cluster.pass_motion(lattice_ledger::with_fitting_rules(rules, vec![add(4), add(5)])).await;
    assert!(cluster.node(0).settled().ledger.open_motions().any(|open| open.arrived.contains(4)));
    let motion = cluster.propose(1, lattice_ledger::with_fitting_rules(rules, vec![add(4)])).await;
    for validator in [0, 2] {
        let approval =
            cluster.key(validator).sign(cluster.committee.id(), Approval { validator, motion });
        assert_eq!(soon(cluster.node(0).petition(Petition::Approval(approval))).await, Ok(Ok(())));
    }
    assert_eq!(soon(seeking).await.unwrap(), Some(4));
}

#[tokio::test(start_paused = true)]
async fn a_new_operator_whose_move_was_lost_is_found_where_the_genesis_file_says() {
    for is_in_list in [true, false] {
        let mut cluster = Cluster::started(2);
        cluster.produce(1).await;
        let (identity, address) = (newcomer(0).identity(), "new:1".into());
        cluster.pass_motion(vec![Change::Seat { validator: 3, identity, address }]).await;
        cluster.kill(3);
        assert_eq!(cluster.seek(3, newcomer(0), "new:1").await.unwrap(), Some(3));
        cluster.start(3, None);
        pass(30).await;
        (0..4).for_each(|node| cluster.kill(node));
        let mut genesis = cluster.committee.genesis().clone();
        match is_in_list {
            true => genesis.validators[3].address = "unlogged:1".into(),
            false => genesis.moved = [(3, "unlogged:1".into())].into(),
        }
        cluster.committee = lattice_protocol::Committee::new(genesis).unwrap().into();
        cluster.machines[3].address = Some("unlogged:1".into());
        [0, 1, 3].into_iter().for_each(|node| cluster.start(node, None));
        pass(45).await;
        cluster.assert_grows(&[0, 1, 3]).await;
    }
}

/// The client gives its proof once, and no validator is up.
#[tokio::test(start_paused = true)]
async fn a_handover_without_its_changes_stops_nodes_that_have_gone_back_to_before_it() {
    for is_shown in [false, true] {
        let mut cluster = Cluster::with_spare_keys(|| None);
        cluster.produce(1).await;
        let copy = |it: &Machine| (it.disk.copy().into(), it.signing.copy().into());
        let snapshots = Vec::from_iter(cluster.machines.iter().map(copy));
        cluster.rotate_all(0).await;
        let mut head = crate::cluster::handovers(cluster.node(0), 1).remove(0);
        head.changes.clear();
        (0..4).for_each(|node| cluster.kill(node));
        for (node, snapshot) in snapshots.into_iter().enumerate() {
            (cluster.machines[node].disk, cluster.machines[node].signing) = snapshot;
            cluster.start(node, None);
        }
        pass(15).await;
        if is_shown {
            cluster.node(0).witness_ending(head);
        }
        pass(45).await;
        assert_eq!([0, 1, 2, 3].map(|node| cluster.node(node).is_ready()), [!is_shown; 4]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_learns_its_seat_from_a_client_keeps_the_rest_of_the_proof() {
    let mut cluster = Cluster::with_spare_keys(|| None);
    cluster.produce(1).await;
    cluster.rotate_all(0).await;
    let finality = cluster.node(0).settled().finality.clone().unwrap();
    let handovers = crate::cluster::handovers(cluster.node(0), 1);
    let mut proof = Some(lattice_node::Testimony {
        handovers,
        finality: Some(finality.clone()),
        ..<_>::default()
    });
    assert_eq!(era_of(finality.header.view), 1);
    (0..4).for_each(|node| cluster.kill(node));

    let (mut machine, secret) = (Machine::default(), newcomer(3));
    let found = lattice_node::find_seat_beside_clients(
        &cluster.committee,
        &secret,
        machine.disk.clone(),
        machine.signing.clone(),
        &mut cluster.plug_in(3),
        (|| proof.take(), drop),
        [0; 32],
    )
    .await;
    (machine.newcomer, machine.found) = (Some(secret), Some(found.unwrap()));
    cluster.machines[3] = machine;
    cluster.start(3, None);
    pass(20).await;
    let journal =
        lattice_store::Journaled::read(&*cluster.machines[3].disk, cluster.committee.id());
    assert_eq!(
        lattice_node::Node::era_reached(&journal.unwrap().unwrap()),
        1,
        "it has dropped the finalization"
    );
}

/// Their records hold no vote, as a new operator's does, and the leaver can show only the handover.
#[tokio::test(start_paused = true)]
async fn a_handover_exposes_founders_on_images_from_before_their_first_votes() {
    for head_start in [0, 1, 3, 10] {
        let mut cluster = Cluster::started(1);
        cluster.produce(1).await;
        let (identity, address) = (newcomer(0).identity(), "new:1".into());
        cluster.pass_motion(vec![Change::Seat { validator: 3, identity, address }]).await;
        let leaver = std::mem::take(&mut cluster.machines[3]);
        let found = cluster.seek(3, newcomer(0), "new:1");
        cluster.await_changes().await;
        assert_eq!(soon(found).await.unwrap(), Some(3));
        cluster.start(3, None);
        cluster.produce(2).await;
        assert_eq!(cluster.served(0).len(), 3);

        (0..4).for_each(|node| cluster.kill(node));
        cluster.machines[3] = leaver;
        for node in 0..3 {
            cluster.machines[node] = <_>::default();
            cluster.start(node, None);
            pass(head_start).await;
        }
        pass(90).await;
        assert!((0..3).all(|node| cluster.era(node) == 1), "the leaver was not heard");
        assert!((0..3).all(|node| !cluster.node(node).is_ready()), "{head_start} s apart");
    }
}
