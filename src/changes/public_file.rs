//! Keeps the public file beside a validator's key true, since a later genesis is made of it.

use super::network::{Network, Operator};
use crate::{files, key_files::PublicFile, keyring::KeyFiles};
use lattice_protocol::{Change, Identity};
use lattice_wording::tell;

/// Brings it up to the operator's seat, with the changes that it has just made. They stand whatever
/// happens here, so a file that cannot be written is only reported.
pub fn renew(keys: &KeyFiles, by: &Operator, network: &Network, changes: &[Change]) {
    let (retired, held) = (retired_identities(by, network), keys.secrets().unwrap_or_default());
    let is_own = |file: &PublicFile| {
        retired.contains(&file.identity) || held.iter().any(|it| it.identity() == file.identity)
    };
    let keeps_seat = |change: &&Change| !change.gives_a_seat();
    let moves = network.coming_changes().chain(changes).filter(keeps_seat);
    let present = &network.committee().genesis().validators[usize::from(by.validator)].address;
    let moved = moves.filter_map(Change::new_address).filter(|it| it.0 == by.validator).last();
    let address = moved.map_or(present.as_str(), |(_, address)| address);
    for path in keys.public_files().into_iter().filter(|path| path.is_file()) {
        let Some(old) = PublicFile::read(&path).ok().filter(is_own) else { continue };
        let mut new = old.clone();
        new.address = Some(address.into());
        // Any other key of its own may be newer than the one with which this command began.
        if retired.contains(&old.identity) {
            new.identity = by.secret.identity();
        }
        let mut rotations = changes.iter().filter(keeps_seat).filter_map(Change::new_identity);
        if let Some((_, identity)) = rotations.rfind(|it| it.0 == by.validator) {
            new.identity = identity.clone();
        }
        if new != old
            && let Err(error) = files::replace_json(&path, &new)
        {
            tell!("{error:#}. It is out of date: make no genesis of it.");
        }
    }
}

/// Those that it has rotated away from, and may have deleted.
fn retired_identities(by: &Operator, network: &Network) -> Vec<Identity> {
    let tenures = network.succession.tenures(by.validator);
    let seated = tenures.iter().rposition(|tenure| tenure.is_new_operator).unwrap_or(0);
    tenures[seated..tenures.len() - 1].iter().map(|tenure| tenure.identity.clone()).collect()
}
