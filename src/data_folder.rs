//! What every command of a validator makes sure of before it uses a data folder.

use crate::{config::Config, upgrade::ratchet};
use anyhow::ensure;
use lattice_protocol::Committee;
use lattice_store::{FolderView, NO_SEAT, Ownership};
use std::sync::Arc;

/// Refuses another network's folder, a follower's, a later release's, and history that nothing claims.
/// It changes nothing.
pub fn inspect(
    config: &Config,
    genesis: &Committee,
) -> anyhow::Result<(Arc<FolderView>, Ownership)> {
    ratchet::check(&config.data)?;
    let folder = Arc::new(FolderView::open(&config.data)?);
    let ownership = folder.ownership(genesis)?;
    ensure!(
        ownership.validator != Some(NO_SEAT),
        "{} belongs to a follower, and a validator needs a folder of its own",
        config.data.display()
    );
    ensure!(
        config.adopt || !ownership.is_unclaimed,
        "{} holds history, but neither a label nor a journal says whose, so nothing was changed. If \
         it is this validator's, in this network, confirm that once with --adopt",
        config.data.display()
    );
    Ok((folder, ownership))
}
