use super::*;
use crate::{tests::block, timers::TICK};
use lattice_carrier::{MemoryFolder, Porter};
use lattice_protocol::{Genesis, Rules};
use lattice_store::{MemoryDisk, StoredSuccession};
use std::net::SocketAddr;

struct Void;

impl Socket for Void {
    fn send(&mut self, _: ValidatorId, _: &[u8]) {}

    fn reply(&mut self, _: SocketAddr, _: &[u8]) {}

    fn poll_receive(
        &mut self,
        _: &mut Context<'_>,
        _: &mut dyn FnMut(&[u8], SocketAddr),
    ) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}

/// Of the uplink, for a backlog that is offered to these leaders whenever there is room.
async fn share_of_offers(leaders: &[ValidatorId]) -> f64 {
    let rules = Rules { validators: 4, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
    let committee =
        Arc::new(Committee::new(Genesis::for_test(0, rules, |_| String::new())).unwrap());
    let link = Link::new(committee.clone(), Secret::test_validator(0, 0), 0, 0, Instant::now());
    let (calls, folder) = (lattice_carrier::channel().1, Arc::new(MemoryFolder::default()));
    let (_, dock) = Porter::new(0, &link, &committee, calls, folder);
    let succession = StoredSuccession::open(committee, Arc::new(MemoryDisk::new())).unwrap();
    let courier = Courier::new(Some(0), succession, [0; 32], Instant::now());
    let mut network = Network::new(0, link, dock, courier, Box::new(Void), None);
    let backlog = vec![block(0, 1, 1); 2000];
    for _ in 0..100 {
        while network.has_room_for_offers(Instant::now()) {
            network.send(leaders.into(), Message::Entries(backlog.clone()));
            assert_eq!(network.link.backlog(), Duration::ZERO);
        }
        tokio::time::advance(TICK).await;
    }
    network.link.traffic().bytes_sent as f64 / 10.0 / network.link.uplink_rate()
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_entries_takes_a_small_share_of_the_uplink_and_holds_up_no_vote() {
    for leaders in [&[1][..], &[1, 2]] {
        let share = share_of_offers(leaders).await;
        assert!((0.11..0.14).contains(&share), "{share} for {leaders:?}");
    }
}
