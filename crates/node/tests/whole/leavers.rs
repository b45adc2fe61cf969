//! The history outlasts the operators who made it.

use crate::cluster::{Cluster, Machine, pass};
use lattice_node::{Departure, Item, Message, Tap};
use lattice_protocol::{Change, Secret, ValidatorId};
use std::time::Duration;

/// Stands in for a history that takes long to fetch.
struct FetchesNoVerdicts;

impl Tap for FetchesNoVerdicts {
    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        match &message {
            Message::Fetch(fetch)
                if matches!(fetch.item, Item::Verdicts { .. } | Item::Remnant { .. }) =>
            {
                Vec::new()
            }
            _ => vec![(to, message)],
        }
    }
}

impl Cluster {
    /// Returns the leaver, which still runs. The newcomer has yet to be started.
    async fn give_seat_three_away(&mut self) -> Machine {
        self.give_seat_three_to(Secret::test_newcomer(0, 0), "new:1").await
    }

    async fn give_seat_three_to(&mut self, secret: Secret, address: &str) -> Machine {
        let seat =
            Change::Seat { validator: 3, identity: secret.identity(), address: address.into() };
        self.pass_motion(vec![seat]).await;
        let leaver = std::mem::take(&mut self.machines[3]);
        assert_eq!(self.seek(3, secret, address).await.unwrap(), Some(3));
        leaver
    }

    fn as_seat_three<T>(&mut self, leaver: &mut Machine, act: impl FnOnce(&mut Self) -> T) -> T {
        std::mem::swap(leaver, &mut self.machines[3]);
        let outcome = act(self);
        std::mem::swap(leaver, &mut self.machines[3]);
        outcome
    }

    fn departure(&mut self, leaver: &mut Machine) -> Departure {
        self.as_seat_three(leaver, |it| it.node(3).departure()).expect("it knows that it has left")
    }

    /// Afterwards no seat holds the old verdicts, and the leaver that does is stopped.
    async fn strand_the_history(&mut self) -> Machine {
        self.produce(6).await;
        let mut leaver = self.give_seat_three_away().await;
        self.stop_and_wipe_the_seats(&mut leaver).await;
        assert!((0..4).all(|node| self.node(node).archive().missing() == 12));
        leaver
    }

    async fn stop_and_wipe_the_seats(&mut self, leaver: &mut Machine) {
        pass(1).await;
        self.as_seat_three(leaver, |it| it.kill(3));
        self.start(3, Some(Box::new(FetchesNoVerdicts)));
        for node in 0..3 {
            pass(40).await;
            self.kill(node);
            self.machines[node].disk = <_>::default();
            self.start(node, Some(Box::new(FetchesNoVerdicts)));
        }
        pass(40).await;
        self.restart_all().await;
        pass(40).await;
    }

    async fn assert_all_get_the_history_of(&mut self, leaver: &mut Machine) {
        self.as_seat_three(leaver, |it| it.start(3, None));
        pass(60).await;
        assert!((0..4).all(|node| self.node(node).archive().missing() == 0), "it is stranded");
        let history = self.as_seat_three(leaver, |it| it.served(3));
        assert!(history.len() == 12 && (0..4).all(|node| self.served(node) == history));
        assert_eq!(
            self.departure(leaver),
            Departure { holders: 4, needed: 3, keeps_bytes_for_s: 0 }
        );
    }
}

#[tokio::test(start_paused = true)]
async fn verdicts_that_only_a_leaver_holds_are_fetched_after_restarts_and_later_handovers() {
    let mut cluster = Cluster::started(2);
    let mut leaver = cluster.strand_the_history().await;
    cluster.move_to(&[1], "moved").await;
    leaver.address = Some("an-address-that-no-log-names:1".into());
    cluster.assert_all_get_the_history_of(&mut leaver).await;
}

#[tokio::test(start_paused = true)]
async fn a_leaver_that_knows_no_address_in_use_is_sought_at_its_old_one() {
    let mut cluster = Cluster::started(2);
    let mut leaver = cluster.strand_the_history().await;
    cluster.move_to(&[0, 1, 2, 3], "moved").await;
    cluster.assert_all_get_the_history_of(&mut leaver).await;
}

#[tokio::test(start_paused = true)]
async fn the_log_goes_on_from_the_last_batches_of_an_era_that_only_its_leaver_holds() {
    let mut cluster = Cluster::started(2);
    cluster.produce(6).await;
    cluster.kill(2);
    let mut leaver = cluster.give_seat_three_away().await;
    // Without seats 2 and 3 the new era has certified nothing.
    for node in 0..2 {
        cluster.kill(node);
        cluster.machines[node].disk = <_>::default();
    }
    (0..4).for_each(|node| cluster.start(node, None));
    pass(60).await;
    assert!((0..4).all(|node| cluster.node(node).is_ready()), "the log has halted");
    let history = cluster.as_seat_three(&mut leaver, |it| it.served(3));
    cluster.assert_grows(&[0, 1, 2, 3]).await;
    assert!(cluster.served(3).starts_with(&history));
}

#[tokio::test(start_paused = true)]
async fn a_leaver_that_keeps_a_block_s_bytes_is_needed_for_their_time() {
    let mut cluster = Cluster::started(2);
    cluster.produce(6).await;
    let part = (0, lattice_protocol::Content::of(b"data").unwrap());
    cluster.node(3).archive().blocks().write(&part, &"data".into()).unwrap();
    let mut leaver = cluster.give_seat_three_away().await;
    cluster.start(3, None);
    pass(40).await;
    let early = cluster.departure(&mut leaver);
    assert!(early.holders >= early.needed && !early.is_safe(), "{early:?}");
    assert!((3550..3660).contains(&early.keeps_bytes_for_s), "{early:?}");
    assert!(early.to_string().contains("keep this node running"));

    // Only the leaver's clock need run.
    (0..4).for_each(|node| cluster.kill(node));
    pass(early.keeps_bytes_for_s + 1).await;
    assert!(cluster.departure(&mut leaver).is_safe());
}

#[tokio::test(start_paused = true)]
async fn a_leaver_may_delete_its_folder_only_while_a_quorum_holds_all_its_verdicts() {
    let mut cluster = Cluster::started(2);
    cluster.produce(6).await;
    cluster.kill(2);
    let mut leaver = cluster.give_seat_three_away().await;
    cluster.start(3, Some(Box::new(FetchesNoVerdicts)));
    pass(60).await;
    assert!(cluster.node(3).is_ready());
    // The newcomer gets from the leaver what its link does not bring.
    assert_eq!(
        cluster.departure(&mut leaver),
        Departure { holders: 3, needed: 3, keeps_bytes_for_s: 0 }
    );

    cluster.as_seat_three(&mut leaver, |it| it.kill(3));
    cluster.kill(3);
    cluster.as_seat_three(&mut leaver, |it| it.start(3, None));
    pass(60).await;
    assert!(!cluster.departure(&mut leaver).is_safe(), "two are no quorum");
    cluster.start(2, None);
    pass(60).await;
    assert!(cluster.departure(&mut leaver).is_safe());

    cluster.kill(2);
    cluster.machines[2].disk = <_>::default();
    cluster.kill(1);
    cluster.start(2, None);
    pass(10).await;
    assert_eq!(cluster.departure(&mut leaver).holders, 2, "a wiped node still counts");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_only_lost_its_key_is_not_told_to_delete_anything() {
    let mut cluster = Cluster::started(2);
    cluster.produce(1).await;
    let identity = Secret::test_newcomer(0, 3).identity();
    cluster.propose(3, vec![Change::Keys { validator: 3, identity }]).await;
    cluster.await_changes().await;
    pass(30).await;
    assert!(cluster.node(3).wait().is_some() && cluster.node(3).departure().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_claims_custody_only_once_it_holds_the_old_verdicts() {
    let mut cluster = Cluster::started(2);
    cluster.produce(6).await;
    let mut leaver = cluster.give_seat_three_away().await;
    cluster.as_seat_three(&mut leaver, |it| it.kill(3));
    cluster.start(3, Some(Box::new(FetchesNoVerdicts)));
    pass(60).await;
    let is_novice = |cluster: &Cluster| cluster.node(0).settled().ledger.is_novice(3);
    assert!(cluster.node(3).is_ready() && is_novice(&cluster));
    cluster.kill(3);
    cluster.start(3, None);
    pass(20).await;
    assert!(cluster.node(3).archive().missing() == 0 && !is_novice(&cluster));
}

#[tokio::test(start_paused = true)]
async fn validators_that_vote_and_lack_its_verdicts_do_not_release_a_leaver() {
    let mut cluster = Cluster::started(2);
    let mut leaver = cluster.strand_the_history().await;
    cluster.as_seat_three(&mut leaver, |it| it.start(3, None));
    for _ in 0..6000 {
        tokio::time::sleep(Duration::from_millis(10)).await;
        let whole = (0..4).filter(|&node| cluster.node(node).archive().missing() == 0).count();
        assert!(cluster.departure(&mut leaver).holders <= whole as u64);
    }
    assert!(cluster.departure(&mut leaver).is_safe());
}

#[tokio::test(start_paused = true)]
async fn verdicts_that_are_split_over_two_generations_of_leavers_come_back_from_each_alone() {
    for order in [[0, 1], [1, 0]] {
        let mut cluster = Cluster::started(2);
        let first = cluster.strand_the_history().await;
        cluster.produce(5).await;
        let mut second = cluster.give_seat_three_to(Secret::test_newcomer(0, 1), "newer:1").await;
        cluster.stop_and_wipe_the_seats(&mut second).await;
        let (mut leavers, mut missing) = ([(first, 12), (second, 10)], 22);
        for (leaver, count) in leavers.get_disjoint_mut(order).unwrap() {
            assert_eq!(cluster.node(0).archive().missing(), missing);
            cluster.as_seat_three(leaver, |it| it.start(3, None));
            pass(60).await;
            cluster.as_seat_three(leaver, |it| it.kill(3));
            missing -= *count;
        }
        assert!((0..4).all(|node| cluster.served(node).len() == 22));
    }
}
