//! Vouches on their way to the log, among four nodes of which a verdict needs three.

use crate::cluster::{Cluster, pass};
use lattice_node::{Message, Tap};
use lattice_protocol::{Block, BlockRef, Decision, Entry, Rules, ValidatorId};
use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

type Sends = Vec<(Vec<ValidatorId>, Message)>;

/// Notes the readings that become final, and may tamper with the sheets that its node sends.
#[derive(Clone, Default)]
pub struct Watcher {
    pub logged: Arc<Mutex<Vec<Entry>>>,
    pub loses_sheets: bool,
    pub forges_sheets: bool,
    /// With each of its sheets, it asks all for their answers on these.
    pub canvasses: Vec<BlockRef>,
}

impl Tap for Watcher {
    fn outbound(&mut self, to: Vec<ValidatorId>, mut message: Message) -> Sends {
        match &mut message {
            Message::Sheet(_) if self.loses_sheets => return Vec::new(),
            Message::Sheet(brief) if self.forges_sheets => brief.signature.0[0] ^= 1,
            Message::Sheet(_) if !self.canvasses.is_empty() => {
                let question = Message::Canvass(self.canvasses.clone());
                return vec![(vec![0, 1, 2], question), (to, message)];
            }
            _ => {}
        }
        vec![(to, message)]
    }

    fn settled(&mut self, _: u64, entries: &[Entry]) {
        self.logged.lock().unwrap().extend(entries.iter().filter(|it| it.as_reading().is_some()));
    }
}

/// Only the first three lanes vouch, unless `all` do. The other says nothing about the last shard.
fn stopped(all: bool) -> Cluster {
    let rules = Rules { validators: 4, shards: 5, backers: 1, checkers: 3, ..Rules::default() };
    let mut cluster = Cluster::stopped(rules);
    cluster.machines.iter_mut().take(if all { 4 } else { 3 }).for_each(|it| it.vouches = true);
    cluster
}

fn accepted(cluster: &Cluster) -> usize {
    cluster.served(0).iter().filter(|verdict| verdict.decision == Decision::Accept).count()
}

#[tokio::test(start_paused = true)]
async fn forged_sheets_cost_no_term_and_no_verdict() {
    let (mut cluster, watcher) = (stopped(true), Watcher::default());
    cluster.start(0, Some(Box::new(watcher.clone())));
    (1..3).for_each(|node| cluster.start(node, None));
    cluster.start(3, Some(Box::new(Watcher { forges_sheets: true, ..Watcher::default() })));
    pass(3).await;
    let abandoned = cluster.node(0).stats().terms_abandoned;
    cluster.submit_round();
    pass(5).await;
    assert_eq!((accepted(&cluster), cluster.node(0).stats().terms_abandoned), (5, abandoned));
    let logged = watcher.logged.lock().unwrap();
    assert!(
        logged.len() == 15
            && logged.iter().all(|it| it.is_in_a_sheet() && it.validator() < Some(3))
    );
}

#[tokio::test(start_paused = true)]
async fn a_canvass_about_routine_blocks_takes_no_vouch_out_of_its_sheet() {
    let (mut cluster, watcher) = (stopped(true), Watcher::default());
    let (salt, result) = <_>::default();
    let block = |shard| Block { shard, slot: 1, units: 1, salt, result }.reference();
    cluster.delay = Duration::from_millis(10);
    cluster.start(0, Some(Box::new(watcher.clone())));
    (1..3).for_each(|node| cluster.start(node, None));
    let canvasses = (0..5).map(block).collect();
    cluster.start(3, Some(Box::new(Watcher { canvasses, ..Watcher::default() })));
    pass(3).await;
    cluster.submit_round();
    pass(5).await;
    assert_eq!(accepted(&cluster), 5);
    assert!(watcher.logged.lock().unwrap().iter().all(Entry::is_in_a_sheet));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_forgotten_its_sheet_vouches_anew() {
    let mut cluster = stopped(false);
    [0, 1, 3].into_iter().for_each(|node| cluster.start(node, None));
    cluster.start(2, Some(Box::new(Watcher { loses_sheets: true, ..Watcher::default() })));
    pass(3).await;
    cluster.submit_round();
    pass(3).await;
    assert_eq!(accepted(&cluster), 0);
    cluster.kill(2);
    cluster.start(2, None);
    pass(5).await;
    assert_eq!(accepted(&cluster), 5);
}

#[tokio::test(start_paused = true)]
async fn the_sheets_of_a_node_that_reaches_every_leader_too_late_are_passed_on() {
    let mut cluster = stopped(false);
    [0, 1, 3].into_iter().for_each(|node| cluster.start(node, None));
    cluster.delay = Duration::from_secs(4);
    cluster.start(2, None);
    pass(40).await;
    cluster.submit_round();
    pass(20).await;
    assert_eq!(accepted(&cluster), 5);
}
