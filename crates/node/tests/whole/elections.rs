//! Those who lose an election can switch off at its handover.

use crate::cluster::{Cluster, Machine, first_address, handovers, pass};
use lattice_node::{FoundSeat, Handle, Incomplete, Node, anchor_in, find_seat, trust_record};
use lattice_ordering::{CertifiedBallot, Claim, DraftMemory, SigningRecord};
use lattice_protocol::*;
use lattice_store::{DataFile, Disk, Found, MemorySigningDisk, SigningStore};
use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};
use tokio::task::JoinHandle;

/// The founders' machines come first, and then the newcomers'.
struct Electorate {
    cluster: Cluster,
    seeking: BTreeMap<usize, JoinHandle<FoundSeat>>,
    searches: u64,
    /// A founder that stays down.
    crashed: Option<usize>,
}

impl Electorate {
    /// Its history reaches past two snapshots, so a newcomer cannot replay it.
    async fn of(validators: u16) -> Self {
        let rules = Rules { validators, shards: 2, backers: 1, checkers: 1, ..Rules::default() };
        let mut cluster = Cluster::stopped(rules);
        for node in 0..validators {
            cluster.machines[usize::from(node)].address = Some(first_address(node));
            cluster.start(node.into(), None);
        }
        cluster.produce(10).await;
        assert!(cluster.height(0) > 2 * SNAPSHOT_HEIGHTS);
        Self { cluster, seeking: BTreeMap::new(), searches: 0, crashed: None }
    }

    /// Starts a newcomer for each of these seats, and logs their election.
    async fn elect(&mut self, seats: Range<ValidatorId>) {
        let (founders, network) =
            (self.cluster.committee.seats().clone(), *self.cluster.committee.id());
        let mut slate = Vec::new();
        for validator in seats {
            let (secret, address) =
                (Secret::test_newcomer(0, validator), format!("new:{}", validator + 1));
            let identity = secret.identity();
            self.cluster.machines.push(Machine::default());
            let node = self.cluster.machines.len() - 1;
            self.cluster.machines[node].newcomer = Some(secret);
            self.cluster.machines[node].address = Some(address.clone());
            self.seek(node);
            slate.push(match founders.contains(validator) {
                true => Change::Seat { validator, identity, address },
                false => Change::AddSeat { validator, identity, address },
            });
        }
        let expiry = Expiry { time_us: u64::MAX }.into();
        let motion = self.cluster.propose(0, vec![Election::of(&slate).into(), expiry]).await;
        let key = |validator| Secret::test_validator(0, validator);
        let approve = |validator| key(validator).sign(&network, Approval { validator, motion });
        let part = Petition::Slate(key(0).sign(&network, SlatePart::first_of(0, &slate)));
        let approvals = (1..founders.quorum() as ValidatorId).map(approve).map(Petition::Approval);
        for petition in approvals.chain([part]) {
            assert_eq!(self.cluster.node(0).petition(petition).await, Ok(Ok(())));
        }
    }

    fn seek(&mut self, node: usize) {
        let (mut socket, genesis) = (self.cluster.plug_in(node), self.cluster.committee.clone());
        let Machine { newcomer, disk, signing, .. } = &self.cluster.machines[node];
        let (secret, disk, signing) = (newcomer.clone().unwrap(), disk.clone(), signing.clone());
        let seed = Digest::of(&[&node.to_be_bytes(), &self.searches.to_be_bytes()]).0;
        self.searches += 1;
        let search =
            async move { find_seat(&genesis, &secret, disk, signing, &mut socket, seed).await };
        self.seeking.insert(node, tokio::spawn(async { search.await.unwrap() }));
    }

    fn stop_seeking(&mut self, node: usize) {
        self.seeking.remove(&node).unwrap().abort();
        self.cluster.machines[node].disk = Arc::new(self.cluster.machines[node].disk.copy());
    }

    /// Blocks keep coming meanwhile.
    async fn until(&mut self, holds: impl Fn(&Self) -> bool) {
        for step in 0..60_000 {
            if holds(self) {
                return;
            } else if step % 200 == 0 {
                self.cluster.submit_round();
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        panic!("nothing came of it by height {}", self.cluster.height(0));
    }

    async fn until_all_have_answered(&mut self) {
        let is_called = |node: &Handle| node.settled().ledger.roll_call_us().is_some();
        self.until(|it| {
            it.cluster.height(0) % SNAPSHOT_HEIGHTS >= 57 && is_called(it.cluster.node(0))
        })
        .await
    }

    async fn until_it_passes(&mut self) {
        self.until(|it| !it.cluster.node(0).settled().ledger.scheduled().is_empty()).await
    }

    /// Kills all four founders in the moment in which one shows the new era. The newcomers have stored
    /// the last batch, and restart before they can hear that it is final.
    async fn elect_four_and_cut_the_power(&mut self) {
        self.cluster.delay = Duration::from_millis(20);
        self.elect(0..4).await;
        self.until(|it| it.cluster.node(0).succession().current().era() == 1).await;
        (0..4).for_each(|node| self.cluster.kill(node));
        (4..8).for_each(|node| self.stop_seeking(node));
        pass(1).await;
        (4..8).for_each(|node| self.seek(node));
    }

    /// Two newcomers are elected beside founders 2 and 3. Machine 5 has yet to start, so the election passes
    /// with a bare quorum. `mishap` comes after their answers, and the last batch then waits.
    async fn elect_a_bare_quorum(mishap: impl FnOnce(&mut Self)) -> Self {
        let mut network = Self::of(4).await;
        network.elect(0..2).await;
        network.wipe(5);
        network.cluster.machines[5].signing = <_>::default();
        let has_called = |it: &Self| {
            it.cluster.node(0).settled().ledger.election().is_some_and(|it| it.1.has_called())
        };
        network.until(|it| has_called(it) && it.cluster.height(0) % SNAPSHOT_HEIGHTS < 32).await;
        network.until_all_have_answered().await;
        mishap(&mut network);
        network.until_it_passes().await;
        pass(15).await;
        assert_eq!(network.cluster.node(0).succession().current().era(), 0, "it did not wait");
        network
    }

    fn wipe(&mut self, newcomer: usize) {
        self.stop_seeking(newcomer);
        self.cluster.machines[newcomer].disk = <_>::default();
    }

    fn crash(&mut self, founder: usize) {
        self.cluster.kill(founder);
        self.crashed = Some(founder);
    }

    fn restart_the_founders(&mut self) {
        let up = Vec::from_iter((0..4).filter(|&node| self.crashed != Some(node)));
        up.iter().for_each(|&node| self.cluster.kill(node));
        up.iter().for_each(|&node| self.cluster.start(node, None));
    }

    /// The first restart raises their locks to the batch that waits.
    async fn restart_the_founders_twice(&mut self, between: fn(&Cluster, usize)) {
        self.restart_the_founders();
        pass(45).await;
        let up = Vec::from_iter((0..4).filter(|&node| self.crashed != Some(node)));
        up.iter().for_each(|&node| self.cluster.kill(node));
        up.iter().for_each(|&node| between(&self.cluster, node));
        up.iter().for_each(|&node| self.cluster.start(node, None));
        pass(45).await;
    }

    /// Founder 2 is down and the other newcomer restarts, so the new set needs the late one to be welcomed.
    async fn assert_a_late_newcomer_stands_in_after_two_restarts(between: fn(&Cluster, usize)) {
        let mut network = Self::elect_a_bare_quorum(|it| it.crash(2)).await;
        network.restart_the_founders_twice(between).await;
        network.stop_seeking(4);
        (4..6).for_each(|node| network.seek(node));
        network.assert_goes_on_without(0..3).await;
    }

    fn has_seated_one(&self) -> bool {
        self.seeking.values().any(JoinHandle::is_finished)
    }

    /// Kills these machines as soon as one newcomer has learnt its seat. The others must then go on with
    /// every verdict that node 0 had served.
    async fn assert_goes_on_without(mut self, gone: Range<usize>) {
        self.until(Self::has_seated_one).await;
        let served = self.cluster.served(0);
        gone.clone().filter(|&it| self.crashed != Some(it)).for_each(|it| self.cluster.kill(it));
        for _ in 0..200 {
            let found = Vec::from_iter(self.seeking.extract_if(.., |_, it| it.is_finished()));
            for (node, search) in found {
                self.cluster.machines[node].found = Some(search.await.unwrap());
                self.cluster.start(node, None);
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        assert!(self.seeking.is_empty());
        // The wires have room for as many seats as there are machines.
        self.cluster.machines.rotate_left(gone.end);
        let nodes = Vec::from_iter(0..self.cluster.machines.len() - gone.len());
        pass(40).await;
        self.cluster.assert_grows(&nodes).await;
        for &node in &nodes {
            assert!(
                served.len() >= 20 && self.cluster.served(node).starts_with(&served),
                "node {node}"
            );
            assert_eq!(handovers(self.cluster.node(node), u64::MAX).len(), 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn five_newcomers_take_over_from_four_founders_that_all_switch_off_at_the_handover() {
    let mut network = Electorate::of(4).await;
    network.elect(0..5).await;
    network.assert_goes_on_without(0..4).await;
}

/// The three leavers and one who stays are a quorum of the old set, and all four are then lost.
#[tokio::test(start_paused = true)]
async fn an_era_does_not_end_while_only_its_leavers_and_one_other_have_its_last_batch() {
    let mut network = Electorate::of(6).await;
    network.elect(0..3).await;
    network.until_all_have_answered().await;
    (4..6).for_each(|node| network.cluster.kill(node));
    (6..9).for_each(|node| network.stop_seeking(node));
    network.until_it_passes().await;
    pass(60).await;
    assert_eq!(network.cluster.node(0).succession().current().era(), 0, "the leavers have let go");

    (4..6).for_each(|node| network.cluster.start(node, None));
    (6..9).for_each(|node| network.seek(node));
    network.assert_goes_on_without(0..4).await;
}

/// No voter is then ready, and none can become so before the newcomers have been served.
#[tokio::test(start_paused = true)]
async fn an_election_outlasts_a_restart_of_every_machine_just_before_its_handover() {
    let mut network = Electorate::of(4).await;
    network.elect(0..4).await;
    network.until_all_have_answered().await;
    (4..8).for_each(|node| network.stop_seeking(node));
    network.until_it_passes().await;
    pass(5).await;
    (0..4).for_each(|node| network.cluster.kill(node));
    (0..4).for_each(|node| network.cluster.start(node, None));
    (4..8).for_each(|node| network.seek(node));
    network.assert_goes_on_without(0..4).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_names_the_elected_for_whom_the_log_waits() {
    let mut network = Electorate::elect_a_bare_quorum(|it| it.crash(2)).await;
    let said = network.cluster.node(0).awaited_elected().unwrap();
    assert!(said.contains("until 1 more of the elected"), "{said}");
    assert!(said.ends_with("such as the newcomer of seat 1 at new:2, validator 2"), "{said}");
    network.seek(5);
    network.until(Electorate::has_seated_one).await;
    pass(5).await;
    assert_eq!([0, 3].map(|node| network.cluster.node(node).awaited_elected()), [None, None]);
}

#[tokio::test(start_paused = true)]
async fn newcomers_on_empty_folders_end_the_wait_for_the_elected() {
    for all_restart in [false, true] {
        let mut network = Electorate::elect_a_bare_quorum(|it| it.wipe(4)).await;
        if all_restart {
            network.restart_the_founders();
        }
        (4..6).for_each(|node| network.seek(node));
        network.assert_goes_on_without(0..2).await;
    }
}

/// The new set then needs all three that are up, so the late one must also have been given its record.
#[tokio::test(start_paused = true)]
async fn a_late_newcomer_stands_in_for_a_founder_who_crashed_before_the_handover() {
    for all_restart in [false, true] {
        let mut network = Electorate::elect_a_bare_quorum(|it| it.crash(2)).await;
        if all_restart {
            network.restart_the_founders();
            network.stop_seeking(4);
            network.seek(4);
        }
        network.seek(5);
        network.assert_goes_on_without(0..3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn founders_that_restart_twice_in_the_wait_still_welcome_the_elected() {
    Electorate::assert_a_late_newcomer_stands_in_after_two_restarts(|_, _| {}).await;
}

/// It does not say whether its lock is a vote.
fn save_record_as_0_7_0(cluster: &Cluster, node: usize) {
    let (signing, history) = (cluster.machines[node].signing.clone(), cluster.committee.history());
    let (mut store, found) = SigningStore::open(signing, history, node as ValidatorId).unwrap();
    let Found::Record(bytes) = found else { panic!("{found:?}") };
    let known: (SigningRecord, Claim, DraftMemory, Vec<CertifiedBallot>) =
        postcard::from_bytes(&bytes).unwrap();
    store.save(postcard::to_stdvec(&known).unwrap()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_the_elected_ends_though_no_founder_can_welcome_them() {
    let mut network = Electorate::elect_a_bare_quorum(|it| it.wipe(4)).await;
    network.restart_the_founders_twice(save_record_as_0_7_0).await;
    (4..6).for_each(|node| network.seek(node));
    network.assert_goes_on_without(0..2).await;
}

/// No one can welcome the late one, so too few are intact (`journal/locks-that-are-no-votes.md`).
#[tokio::test(start_paused = true)]
#[should_panic(expected = "node 0")]
async fn known_issue_k126_the_elected_start_though_0_7_0_has_restarted_in_the_wait_for_them() {
    Electorate::assert_a_late_newcomer_stands_in_after_two_restarts(save_record_as_0_7_0).await;
}

/// Her folder is full of certificates that her seat's last operator has signed.
#[tokio::test(start_paused = true)]
async fn trust_counts_the_votes_of_a_seat_only_against_the_operator_who_cast_them() {
    let mut network = Electorate::of(4).await;
    network.elect(0..4).await;
    network.until(|it| it.seeking.values().all(JoinHandle::is_finished)).await;
    let Electorate { cluster, seeking, .. } = &mut network;
    let trusts = |cluster: &Cluster, me: ValidatorId, secret: Secret| {
        let signing = Arc::<MemorySigningDisk>::default();
        let blank =
            (SigningRecord::default(), Claim::Own, DraftMemory::default(), [(); 0].as_slice());
        let (mut store, _) =
            SigningStore::open(signing.clone(), cluster.committee.history(), me).unwrap();
        store.save(postcard::to_stdvec(&blank).unwrap()).unwrap();
        let folder = Arc::new(cluster.machines[4 + usize::from(me)].disk.copy());
        trust_record(signing, folder, &cluster.committee, (me, &[secret])).unwrap()
    };
    let refused = |cluster: &Cluster, key: fn(ValidatorId) -> Secret| {
        (0..4).filter(|&me| trusts(cluster, me, key(me)) == Err(Incomplete::RolledBack)).count()
    };
    let (newcomer, leaver) =
        (|me| Secret::test_newcomer(0, me), |me| Secret::test_validator(0, me));
    (0..4).for_each(|node| cluster.kill(node));
    for (node, search) in std::mem::take(seeking) {
        cluster.machines[node].found = Some(search.await.unwrap());
    }
    // Each takes its seat alone, so none can vote.
    for node in 4..8 {
        cluster.start(node, None);
        pass(3).await;
        cluster.kill(node);
    }
    assert_eq!(refused(cluster, newcomer), 0);
    assert!(refused(cluster, leaver) >= 3);

    (4..8).for_each(|node| cluster.start(node, None));
    pass(60).await;
    assert!(refused(cluster, newcomer) >= 3, "a blank record now lacks their own votes");
}

/// The election waits for two absent newcomers. The founders go back to snapshots from before it.
#[tokio::test(start_paused = true)]
async fn a_newcomer_is_a_witness_and_a_founder_can_go_on_from_its_folder() {
    let mut network = Electorate::of(4).await;
    let copy = |it: &Machine| (Arc::new(it.disk.copy()), Arc::new(it.signing.copy()));
    let snapshots = Vec::from_iter(network.cluster.machines.iter().map(copy));
    network.elect(0..3).await;
    (5..7).for_each(|node| network.stop_seeking(node));
    network.cluster.produce(3).await;
    pass(20).await;
    let Electorate { cluster, .. } = &mut network;
    let served = cluster.served(0);
    (0..4).for_each(|node| cluster.kill(node));
    for (node, snapshot) in snapshots.into_iter().enumerate() {
        (cluster.machines[node].disk, cluster.machines[node].signing) = snapshot;
        cluster.start(node, None);
    }
    pass(60).await;
    assert!(!cluster.node(0).is_ready(), "they have gone on without its verdicts");
    let kept_and_lacking = |cluster: &Cluster| {
        let (genesis, folder) = (&cluster.committee, cluster.machines[0].disk.clone());
        let anchor = anchor_in(genesis, folder.clone(), [0; 32]).unwrap().unwrap();
        let lacking = Node::batch_lacking(genesis, folder, &anchor).unwrap();
        (anchor.header.verdict_count == served.len() as u64, lacking.is_some())
    };
    assert_eq!(kept_and_lacking(cluster), (false, true), "a continuation would not be warned");

    cluster.kill(0);
    cluster.machines[0].disk = Arc::new(cluster.machines[4].disk.copy());
    cluster.start(0, None);
    pass(20).await;
    assert!(kept_and_lacking(cluster).0);
    assert_eq!(cluster.served(0), served);
}

#[tokio::test(start_paused = true)]
async fn one_leaver_that_comes_back_seats_all_who_missed_the_handover() {
    let mut network = Electorate::of(4).await;
    network.elect_four_and_cut_the_power().await;
    network.cluster.start(0, None);
    pass(10).await;
    assert!(network.seeking.values().all(JoinHandle::is_finished));
}

/// They have what they would have if the founders were only cut off, and went on from another batch
/// (`journal/leavers-that-vanish.md`).
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the elected wait for a leaver")]
async fn known_issue_k7_the_elected_go_on_though_no_leaver_has_told_them() {
    let mut network = Electorate::of(4).await;
    network.elect_four_and_cut_the_power().await;
    pass(60).await;
    assert!(network.has_seated_one(), "the elected wait for a leaver");
}

/// Fault seeds 45700069 and 45700082 stood still for good.
#[tokio::test(start_paused = true)]
async fn a_voter_that_no_newcomer_reaches_still_helps_to_end_the_era() {
    let mut network = Electorate::of(4).await;
    network.cluster.kill(3);
    network.cluster.unreached = vec![first_address(2)];
    network.elect(0..4).await;
    network.until(Electorate::has_seated_one).await;
}

/// They have no link yet, and so no detours (`journal/newcomers-have-no-detours.md`).
#[tokio::test(start_paused = true)]
#[should_panic(expected = "nothing came of it")]
async fn known_issue_k68_newcomers_that_reach_one_validator_get_their_seats() {
    let mut network = Electorate::of(4).await;
    network.cluster.unreached = (1..4).map(first_address).collect();
    network.elect(0..4).await;
    network.until(Electorate::has_seated_one).await;
}

/// To a newcomer, a verdict that all have lost looks like one whose last holder is down.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the election waits for the lost verdict")]
async fn known_issue_k27_newcomers_get_their_seats_though_a_verdict_is_lost_everywhere() {
    let elects = async |seats| {
        let mut network = Electorate::of(4).await;
        (0..4).for_each(|node| network.cluster.kill(node));
        for Machine { disk, .. } in &network.cluster.machines {
            disk.write_at(DataFile::Verdicts, 0, &[0; 200]).unwrap();
        }
        (0..4).for_each(|node| network.cluster.start(node, None));
        pass(50).await;
        assert!((0..4).all(|node| network.cluster.node(node).archive().get(0).is_err()));
        network.elect(seats).await;
        let end = network.cluster.height(3) + 6 * SNAPSHOT_HEIGHTS;
        network.until(|it| it.has_seated_one() || it.cluster.height(3) > end).await;
        network.has_seated_one()
    };
    assert!(elects(0..1).await, "those who stay are a quorum, and need no newcomer");
    assert!(elects(0..2).await, "the election waits for the lost verdict");
}
