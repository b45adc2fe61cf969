//! Where a node listens unless it is told.

use anyhow::Context;
use lattice_protocol::{Committee, Identity, Secret, ValidatorId};
use lattice_store::{Disk, Known};
use std::{
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
};

/// The last address that seat `me` had under the operator of `secrets`, by the `handovers` that reach
/// furthest. The seat's present one may be a successor's.
pub fn last_of_tenure(
    genesis: &Arc<Committee>,
    handovers: Vec<Arc<dyn Disk>>,
    (me, secrets): (ValidatorId, &[Secret]),
) -> Option<String> {
    let is_own = |it: &Identity| secrets.iter().any(|own| own.signing_key() == it.signing_key);
    let read = |disk| {
        let mut is_seated = genesis.member(me).is_some_and(|it| is_own(&it.identity));
        let mut present = genesis.member(me).map(|it| it.address.clone());
        let mut last = present.clone().filter(|_| is_seated);
        let known = Known::read_each(genesis.clone(), disk, |handover| {
            for change in handover.changes.iter().filter(|it| it.validator() == Some(me)) {
                is_seated = (is_seated && !change.gives_a_seat())
                    || change.new_identity().is_some_and(|(_, identity)| is_own(identity));
                present = change.new_address().map(|(_, it)| it.into()).or(present.take());
                last = present.clone().filter(|_| is_seated).or(last.take());
            }
        });
        (known.committee.era(), last)
    };
    handovers.into_iter().map(read).max()?.1
}

/// A genesis file comes from others, so it alone never opens a port to the outside.
pub fn loopback(advertised: &str) -> anyhow::Result<SocketAddr> {
    let own = advertised.to_socket_addrs().into_iter().flatten().find(|at| at.ip().is_loopback());
    own.with_context(|| {
        let port = advertised.rsplit(':').next().unwrap_or_default();
        format!(
            "other validators will send to {advertised}, but a node listens on loopback unless \
             told otherwise; give --listen 0.0.0.0:{port} or one of this machine's addresses"
        )
    })
}
