//! Nodes that lose their folders get recent blocks' bytes back.

use crate::cluster::{Cluster, UNRUN_UNITS, pass};
use lattice_protocol::{
    Block, BlockReading, Committee, Content, DataRules, Decision, Entry, Finding, Genesis,
    Manifest, Parent, Reading, Rules, Secret,
};
use lattice_store::Part;

const DATA: &str = "data";

fn part() -> Part {
    (0, Content::of(DATA.as_bytes()).unwrap())
}

fn block(slot: u32, units: u64, parent: Option<Parent>) -> Manifest {
    let (salt, result) = <_>::default();
    Manifest { parent, ..Block { shard: 0, slot, units, salt, result }.into() }
}

fn with_data(block: Manifest) -> Manifest {
    Manifest { data: Some(part().1), ..block }
}

impl Cluster {
    /// These lanes fetch nothing, so only node 0 holds the bytes.
    async fn with_bytes_on_the_first(head: Option<Parent>) -> Self {
        let rules = Rules { validators: 4, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
        let mut cluster = Self::stopped(rules);
        let heads = head.map(|head| (0, head)).into_iter().collect();
        let genesis = Genesis { heads, ..cluster.committee.genesis().clone() };
        cluster.committee = Committee::new(genesis).unwrap().into();
        for node in 0..4 {
            cluster.machines[node].vouches = true;
            cluster.start(node, None);
        }
        pass(40).await;
        cluster.node(0).archive().blocks().write(&part(), &DATA.into()).unwrap();
        cluster
    }

    async fn with_one_holder() -> Self {
        let cluster = Self::with_bytes_on_the_first(None).await;
        cluster.log(with_data(block(1, 1, None))).await;
        pass(20).await;
        assert_eq!(cluster.served(0)[0].decision, Decision::Accept);
        cluster
    }

    async fn log(&self, block: Manifest) {
        let signed = Secret::test_producer(0, 0).sign(self.committee.id(), block);
        self.node(0).submit(Entry::Block(signed)).await.unwrap();
    }

    async fn vouch(&self, validator: u16, block: &Manifest) {
        let reading = Reading {
            finding: Finding::Valid,
            time_us: 200_000,
            ratio_ppm: 1_000_000,
            probe_ns: 1000,
        };
        let reading = BlockReading { validator, block: block.reference(), reading };
        let signed = Secret::test_validator(0, validator).sign(self.committee.id(), reading);
        self.node(0).submit(Entry::Reading(signed)).await.unwrap();
    }

    /// Returns once bytes that nothing keeps would be gone.
    async fn accept_and_wait(&self, block: &Manifest, verdicts: usize) {
        assert!(self.served(0).is_empty());
        for validator in 0..4 {
            self.vouch(validator, block).await;
        }
        pass(150).await;
        let accepted = self.served(0).into_iter().filter(|it| it.decision == Decision::Accept);
        assert_eq!(accepted.count(), verdicts);
    }

    async fn set(&self, rules: DataRules) {
        self.pass_motion(vec![rules.into()]).await;
        self.await_changes().await;
        assert_eq!(self.node(0).settled().ledger.data_rules(), rules);
    }

    fn wipe_and_start(&mut self, node: usize) {
        self.kill(node);
        self.machines[node].disk = <_>::default();
        self.start(node, None);
    }

    fn owes(&self, node: usize) -> u64 {
        self.node(node).arrears().files
    }

    fn holds_the_bytes(&self, node: usize) -> bool {
        self.node(node).archive().blocks().read(&part()) == Some(DATA.into())
    }
}

#[tokio::test(start_paused = true)]
async fn wiping_every_node_in_turn_loses_no_bytes() {
    let mut cluster = Cluster::with_one_holder().await;
    for node in [1, 0, 2, 3] {
        cluster.wipe_and_start(node);
        pass(40).await;
        assert_eq!(cluster.owes(node), 0);
    }
    // Longer than bytes stay that nothing keeps.
    pass(140).await;
    assert!((0..4).all(|node| cluster.holds_the_bytes(node)));
}

#[tokio::test(start_paused = true)]
async fn a_node_goes_on_asking_through_its_own_restart_and_its_holder_s_absence() {
    let mut cluster = Cluster::with_one_holder().await;
    cluster.kill(2);
    cluster.machines[2].disk = <_>::default();
    // All copies are out of reach when node 2 comes back empty.
    let holders = [0, 1, 3].map(|node| cluster.machines[node].disk.clone());
    let files = holders.each_ref().map(|disk| lattice_store::Disk::block_files(&**disk));
    let names = files.each_ref().map(|it| it.list().unwrap().remove(0));
    (0..3).for_each(|nth| files[nth].rename(&names[nth], "away").unwrap());
    pass(5).await;
    cluster.start(2, None);
    pass(10).await;
    // It holds another file meanwhile, and so has a reason to write its mark.
    let other = (0, Content::of(b"other").unwrap());
    cluster.node(2).archive().blocks().write(&other, &"other".into()).unwrap();
    pass(50).await;
    assert_eq!((cluster.owes(2), cluster.holds_the_bytes(2)), (1, false));

    cluster.kill(2);
    cluster.start(2, None);
    pass(30).await;
    assert_eq!(cluster.owes(2), 1);
    cluster.kill(1);
    lattice_store::Disk::block_files(&*cluster.machines[1].disk).rename("away", &names[1]).unwrap();
    cluster.start(1, None);
    pass(60).await;
    assert_eq!((cluster.owes(2), cluster.holds_the_bytes(2)), (0, true));
}

#[tokio::test(start_paused = true)]
async fn nor_does_wiping_them_while_a_block_waits_for_its_parent() {
    let head = Parent { slot: 0, digest: <_>::default(), result: <_>::default() };
    let mut cluster = Cluster::with_bytes_on_the_first(Some(head)).await;
    let parent = block(1, UNRUN_UNITS, Some(head));
    cluster.log(parent).await;
    cluster.log(with_data(block(2, 1, Some(parent.as_parent())))).await;
    pass(5).await;
    assert!(cluster.node(0).settled().ledger.waiting_block(0, 2).is_some());
    for node in [1, 0, 2, 3] {
        cluster.wipe_and_start(node);
        pass(20).await;
        assert_eq!(cluster.owes(node), 0);
    }
    cluster.accept_and_wait(&parent, 2).await;
    assert!((0..4).all(|node| cluster.holds_the_bytes(node)));
}

#[tokio::test(start_paused = true)]
async fn a_wiped_node_gets_back_an_open_block_only_if_it_has_run_it() {
    let mut cluster = Cluster::with_bytes_on_the_first(None).await;
    let open = with_data(block(1, UNRUN_UNITS, None));
    cluster.log(open).await;
    cluster.vouch(1, &open).await;
    for node in [1, 2, 0] {
        cluster.wipe_and_start(node);
        pass(20).await;
        assert_eq!(cluster.owes(node), 0);
    }
    assert_eq!([1, 2].map(|node| cluster.holds_the_bytes(node)), [true, false]);
    cluster.accept_and_wait(&open, 1).await;
    assert!((0..4).all(|node| cluster.holds_the_bytes(node)));
}

#[tokio::test(start_paused = true)]
async fn bytes_that_come_back_only_after_their_verdict_are_kept() {
    let mut cluster = Cluster::with_bytes_on_the_first(None).await;
    let open = with_data(block(1, UNRUN_UNITS, None));
    cluster.wipe_and_start(0);
    pass(20).await;
    cluster.log(open).await;
    cluster.vouch(1, &open).await;
    cluster.wipe_and_start(1);
    pass(20).await;
    cluster.accept_and_wait(&open, 1).await;
    assert_eq!(cluster.owes(1), 1);
    cluster.node(0).archive().blocks().write(&part(), &DATA.into()).unwrap();
    pass(150).await;
    assert_eq!((cluster.owes(1), cluster.holds_the_bytes(1)), (0, true));
}

#[tokio::test(start_paused = true)]
async fn a_promise_of_earlier_rules_outlasts_two_changes_and_a_wipe() {
    let mut cluster = Cluster::with_one_holder().await;
    let short = DataRules { kept_s: 60, ..DataRules::default() };
    for (rules, pause_s) in [(short, 2400), (DataRules { bytes_per_s: 1 << 20, ..short }, 0)] {
        cluster.set(rules).await;
        pass(pause_s).await;
    }
    cluster.wipe_and_start(1);
    pass(40).await;
    assert_eq!((cluster.owes(1), cluster.holds_the_bytes(1)), (0, true));
}

#[tokio::test(start_paused = true)]
async fn a_longer_rule_calls_for_no_bytes_whose_time_was_over() {
    let mut cluster = Cluster::with_bytes_on_the_first(None).await;
    cluster.set(DataRules { kept_s: 10, ..DataRules::default() }).await;
    cluster.node(0).archive().blocks().write(&part(), &DATA.into()).unwrap();
    cluster.log(with_data(block(1, 1, None))).await;
    pass(100).await;
    assert!(cluster.served(0).len() == 1 && !cluster.holds_the_bytes(0));
    cluster.set(DataRules::default()).await;
    cluster.wipe_and_start(1);
    pass(40).await;
    assert_eq!(cluster.owes(1), 0);
}
