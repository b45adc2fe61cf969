//! Keeps a program that is started by hand off the earlier release's files while the network still
//! runs on that release. It could never use them again, and the node would be out until the switch.
//! A network that has stopped is taken over, as from the releases that could not stage.

use super::ratchet;
use crate::{config::Config, signing_record};
use anyhow::ensure;
use lattice_link::UdpSocket;
use lattice_node::{protocol_after, runs_an_earlier_protocol};
use lattice_protocol::{Committee, PROTOCOL_VERSION};
use lattice_store::{FolderDisk, StoredSuccession};
use std::{net::SocketAddr, path::Path, sync::Arc};

/// From earlier ones, all nodes are stopped and replaced, and no handover names the next.
const FIRST_PROTOCOL_THAT_STAGES: u16 = 7;

/// A node that was down at the switch learns of it from its peers. Only their handovers are written.
pub async fn refuse_before_the_switch(
    (config, record): (&Config, &Path),
    genesis: &Arc<Committee>,
    listen: SocketAddr,
) -> anyhow::Result<()> {
    let used = ratchet::last_user(&config.data, Some(record)).map(|mark| mark.release.protocol);
    // An empty disk shows nothing, and the network may still run any protocol since its first.
    let may_run = used.unwrap_or(genesis.genesis().version.max(FIRST_PROTOCOL_THAT_STAGES));
    if !(FIRST_PROTOCOL_THAT_STAGES..PROTOCOL_VERSION).contains(&may_run) {
        return Ok(());
    }
    let signing = signing_record::open(config, genesis.id(), record)?;
    let disk = Arc::new(FolderDisk::open(&config.data)?.with_record(signing.path()));
    let mut socket = UdpSocket::bind(listen, genesis.genesis())?;
    let (mut asked_in, mut is_too_early) = (None, false);
    loop {
        let known = StoredSuccession::open_with_copy(genesis.clone(), disk.clone(), &signing)?;
        if known.last().is_some_and(|last| protocol_after(last) >= PROTOCOL_VERSION) {
            return Ok(());
        }
        let era = known.current().era();
        if asked_in.replace(era) == Some(era) {
            break;
        }
        is_too_early = runs_an_earlier_protocol(known, &mut socket, rand::random()).await?;
    }
    ensure!(
        !is_too_early,
        "the network has not switched to protocol {PROTOCOL_VERSION}, and over a third of its \
         validators run an earlier one, so this program has left the files alone. Start their \
         release's program, and stage this one (docs/upgrades.md)"
    );
    Ok(())
}
