//! A new operator's machine, until it has learnt its seat and can start a node.

use crate::{
    drive::Drive,
    keys::Keys,
    process::{Cable, MemorySocket, Sent, paused_runtime},
};
use lattice_node::{FoundSeat, NodeError, find_seat};
use lattice_protocol::Secret;
use std::{sync::Arc, time::Duration};
use tokio::{runtime::Runtime, task::JoinHandle};

pub struct Seeker {
    pub cable: Cable,
    search: JoinHandle<Result<FoundSeat, NodeError>>,
    runtime: Runtime,
}

impl Seeker {
    pub fn start(keys: &Keys, secret: Secret, drive: Drive, seed: [u8; 32]) -> Self {
        let (runtime, (mut socket, cable)) = (paused_runtime(), MemorySocket::new());
        let (genesis, drive) = (keys.committee.clone(), Arc::new(drive));
        let search = async move {
            find_seat(&genesis, &secret, drive.clone(), drive, &mut socket, seed).await
        };
        Self { cable, search: runtime.spawn(search), runtime }
    }

    /// What it has sent meanwhile, and how the search has ended, if it has.
    pub fn run_for(&mut self, time: Duration) -> (Vec<Sent>, Option<Result<FoundSeat, NodeError>>) {
        self.runtime.block_on(async { tokio::time::sleep(time).await });
        let sent =
            self.cable.outgoing.try_iter().map(|(_, to, datagram)| Sent { to, datagram, late: 0 });
        let ended = self.search.is_finished().then(|| self.runtime.block_on(&mut self.search));
        (sent.collect(), ended.map(|ended| ended.expect("the search does not panic")))
    }
}
