//! Keeps the public file beside a validator's key true, since a later genesis is made of it.

use super::network::Operator;
use crate::{files, key_files::PublicFile, keyring::KeyFiles};
use lattice_protocol::{Change, Identity, Secret, Succession};
use lattice_testnet::tell;

/// Applies the changes that an operator has made to its own seat. They stand whatever happens
/// here, so a file that cannot be written is only reported.
pub fn renew(keys: &KeyFiles, by: &Operator, succession: &Succession, changes: &[Change]) {
    let own = own_identities(keys, by, succession);
    for path in keys.public_files().into_iter().filter(|path| path.is_file()) {
        let Some(old) = PublicFile::read(&path).ok().filter(|it| own.contains(&it.identity)) else {
            continue;
        };
        let mut new = old.clone();
        for change in changes.iter().filter(|change| !change.gives_a_seat()) {
            if let Some((_, identity)) = change.new_identity().filter(|it| it.0 == by.validator) {
                new.identity = identity.clone();
            }
            if let Some((_, address)) = change.new_address().filter(|it| it.0 == by.validator) {
                new.address = Some(address.into());
            }
        }
        if new != old
            && let Err(error) = files::replace_json(&path, &new)
        {
            tell!("{error:#}. It is out of date: make no genesis of it.");
        }
    }
}

/// Those in its files, and those that it has rotated away from and may have deleted.
fn own_identities(keys: &KeyFiles, by: &Operator, succession: &Succession) -> Vec<Identity> {
    let tenures = succession.tenures(by.validator);
    let seated = tenures.iter().rposition(|tenure| tenure.is_new_operator).unwrap_or(0);
    let held = tenures[seated..].iter().map(|tenure| tenure.identity.clone());
    held.chain(keys.secrets().iter().flatten().map(Secret::identity)).collect()
}
