//! Which seat a node holds, and with which keys, when the genesis file no longer says.

use crate::{
    NodeError,
    courier::{Caller, Courier},
};
use lattice_ordering::Socket;
use lattice_protocol::{Committee, Identity, Secret, Succession};
use lattice_store::{Disk, Handovers};
use std::{future::poll_fn, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

const CALL_EVERY: Duration = Duration::from_millis(100);

/// Where a node looks for its seat's keys when they have been rotated.
pub trait Keyring: Send {
    fn find(&mut self, identity: &Identity) -> Option<Secret>;
}

impl Keyring for Vec<Secret> {
    fn find(&mut self, identity: &Identity) -> Option<Secret> {
        self.iter().find(|secret| secret.signing_key() == identity.signing_key).cloned()
    }
}

/// The handovers in a data folder. They were checked before they were written.
pub(crate) struct Stored(Handovers);

impl Stored {
    pub fn open(
        genesis: &Arc<Committee>,
        disk: Arc<dyn Disk>,
    ) -> Result<(Self, Succession), NodeError> {
        let (file, records) = Handovers::open(disk, genesis.id())?;
        let mut succession = Succession::new(genesis.clone());
        for record in records {
            succession.push_checked(postcard::from_bytes(&record)?)?;
        }
        Ok((Self(file), succession))
    }

    /// Returns once all of them are durable.
    pub fn save(&mut self, succession: &Succession) -> Result<(), NodeError> {
        let encode = |handover| postcard::to_stdvec(handover).expect("a handover is plain data");
        let new: Vec<_> = succession.handovers()[self.0.count()..].iter().map(encode).collect();
        if new.is_empty() { Ok(()) } else { Ok(self.0.append(&new)?) }
    }
}

/// As far as this data folder knows it.
pub fn stored_succession(
    genesis: &Arc<Committee>,
    disk: Arc<dyn Disk>,
) -> Result<Succession, NodeError> {
    Ok(Stored::open(genesis, disk)?.1)
}

/// Asks the validators for handovers until one gives `secret` a seat, and keeps them in the data
/// folder for [`crate::start`]. Validators answer only at the address of that seat, and only once
/// it is the key's. It returns at once if the genesis or the folder has the key.
pub async fn find_seat(
    genesis: &Arc<Committee>,
    secret: &Secret,
    disk: Arc<dyn Disk>,
    socket: &mut dyn Socket,
) -> Result<Succession, NodeError> {
    let ((mut stored, succession), key) = (Stored::open(genesis, disk)?, secret.signing_key());
    // No one else can work this out, and a simulation repeats.
    let seed = secret.beacon(genesis.id(), 0).seed().0;
    let mut courier = Courier::new(Caller::Key(key), succession, seed, Instant::now());
    let mut next_call = Instant::now();
    loop {
        let now = Instant::now();
        if let Some(known) = courier.settled(now).filter(|known| known.seat_of(&key).is_some()) {
            stored.save(known)?;
            return Ok(known.clone());
        }
        if now >= next_call {
            next_call = now + CALL_EVERY;
            courier.call_anyone(now, socket);
        }
        let mut datagrams = Vec::new();
        let read = poll_fn(|context| {
            socket.poll_receive(context, &mut |one| datagrams.push(one.to_vec()))
        });
        timeout_at(next_call, read).await.unwrap_or(Ok(()))?;
        datagrams.iter().for_each(|datagram| courier.receive(datagram, Instant::now(), socket));
    }
}
