//! Nodes that lose their folders get recent blocks' bytes back.

use crate::cluster::{Cluster, pass};
use lattice_protocol::{Block, Content, Decision, Entry, Manifest, Rules, Secret};
use lattice_store::Part;

const DATA: &str = "data";

fn part() -> Part {
    (0, Content::of(DATA.as_bytes()).unwrap())
}

impl Cluster {
    /// These lanes fetch nothing, so only node 0 holds the accepted block's bytes.
    async fn with_one_holder() -> Self {
        let rules = Rules { validators: 4, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
        let mut cluster = Self::stopped(rules);
        for node in 0..4 {
            cluster.machines[node].vouches = true;
            cluster.start(node, None);
        }
        pass(40).await;
        cluster.node(0).archive().blocks().write(&part(), &DATA.into()).unwrap();
        let (salt, result) = <_>::default();
        let block = Block { shard: 0, slot: 1, units: 1, salt, result }.into();
        let block = Manifest { data: Some(part().1), ..block };
        let signed = Secret::test_producer(0, 0).sign(cluster.committee.id(), block);
        cluster.node(0).submit(Entry::Block(signed)).await.unwrap();
        pass(20).await;
        assert_eq!(cluster.served(0)[0].decision, Decision::Accept);
        cluster
    }

    fn wipe_and_start(&mut self, node: usize) {
        self.kill(node);
        self.machines[node].disk = <_>::default();
        self.start(node, None);
    }

    fn owes(&self, node: usize) -> Option<u64> {
        self.node(node).archive().blocks().owed()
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
        assert_eq!(cluster.owes(node), Some(0));
    }
    // Longer than bytes stay that nothing keeps.
    pass(140).await;
    assert!((0..4).all(|node| cluster.holds_the_bytes(node)));
}

#[tokio::test(start_paused = true)]
async fn a_node_goes_on_asking_through_its_own_restart_and_its_holder_s_absence() {
    let mut cluster = Cluster::with_one_holder().await;
    cluster.wipe_and_start(1);
    pass(40).await;
    // Both copies are out of reach when node 2 comes back empty.
    cluster.kill(2);
    cluster.machines[2].disk = <_>::default();
    let holders = [0, 1].map(|node| cluster.machines[node].disk.clone());
    let files = holders.each_ref().map(|disk| lattice_store::Disk::block_files(&**disk));
    let names = files.each_ref().map(|it| it.list().unwrap().remove(0));
    (0..2).for_each(|node| files[node].rename(&names[node], "away").unwrap());
    cluster.start(2, None);
    pass(10).await;
    // It holds another file meanwhile, and so has a reason to write its mark.
    let other = (0, Content::of(b"other").unwrap());
    cluster.node(2).archive().blocks().write(&other, &"other".into()).unwrap();
    pass(50).await;
    assert_eq!((cluster.owes(2), cluster.holds_the_bytes(2)), (Some(1), false));

    cluster.kill(2);
    cluster.start(2, None);
    pass(30).await;
    assert_eq!(cluster.owes(2), Some(1));
    cluster.kill(1);
    lattice_store::Disk::block_files(&*cluster.machines[1].disk).rename("away", &names[1]).unwrap();
    cluster.start(1, None);
    pass(60).await;
    assert_eq!((cluster.owes(2), cluster.holds_the_bytes(2)), (Some(0), true));
}
