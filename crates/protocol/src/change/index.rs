//! Which motions a handover's changes come from. With that, a motion's id is looked up in the handovers,
//! where it would otherwise have to be guessed from every author, serial and run of changes.
//!
//! From protocol 7 on the ledger ends a handover with it, as [`Change::Extension`]s that verifiers hash and
//! pass over. No motion may hold one.

use crate::{Change, Election, Extension, Handover, Motion};

const TAG: &[u8] = b"motions";
const INDEXED_SINCE_PROTOCOL: u16 = 7;
/// A motion's author and serial, and the place and number of its changes.
const ENTRY_BYTES: usize = 11;
/// A change must fit one of the courier's letters, where an extension travels in hexadecimal.
const MOST_ENTRIES: usize = 32;

impl Motion {
    /// Those that its id covers: all but the slate that an election has gained by the time it passes.
    pub fn signed_changes(&self) -> &[Change] {
        let is_election = Election::named_by(&self.changes).is_some();
        let is_signed = |it: &&Change| !is_election || matches!(it, Change::Extension(_));
        &self.changes[..self.changes.iter().take_while(is_signed).count()]
    }
}

impl Change {
    /// The changes of these motions in their order, and then their index.
    pub fn indexed<'a>(motions: impl IntoIterator<Item = &'a Motion>) -> Vec<Self> {
        let (mut changes, mut entries) = (Vec::new(), Vec::new());
        for motion in motions {
            entries.extend(motion.validator.to_be_bytes());
            entries.extend(motion.serial.to_be_bytes());
            entries.extend((changes.len() as u32).to_be_bytes());
            entries.push(motion.signed_changes().len() as u8);
            changes.extend_from_slice(&motion.changes);
        }
        let index = entries.chunks(MOST_ENTRIES * ENTRY_BYTES);
        changes.extend(index.map(|part| Self::Extension(Extension([TAG, part].concat()))));
        changes
    }

    /// It changes nothing, so people are not shown it.
    pub fn is_index(&self) -> bool {
        self.index_entries().is_some()
    }

    fn index_entries(&self) -> Option<&[[u8; ENTRY_BYTES]]> {
        let Self::Extension(Extension(bytes)) = self else { return None };
        Some(bytes.strip_prefix(TAG)?.as_chunks().0)
    }
}

impl Handover {
    /// Whether [`Self::motions`] gives all that it has brought into force.
    pub fn has_index(&self) -> bool {
        self.header.version >= INDEXED_SINCE_PROTOCOL
    }

    pub fn motions(&self) -> impl Iterator<Item = Motion> {
        let entries = self.changes.iter().filter_map(Change::index_entries).flatten();
        entries.filter_map(|&[v0, v1, s0, s1, s2, s3, p0, p1, p2, p3, count]| {
            let place = u32::from_be_bytes([p0, p1, p2, p3]) as usize;
            Some(Motion {
                validator: u16::from_be_bytes([v0, v1]),
                serial: u32::from_be_bytes([s0, s1, s2, s3]),
                changes: self.changes.get(place..)?.get(..count.into())?.to_vec(),
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Certificate, ChangeError, Expiry};

    #[test]
    fn a_handover_gives_back_each_of_its_motions_as_it_was_signed() {
        let retiring =
            |shards| Vec::from_iter((0..shards).map(|shard| Change::RetireShard { shard }));
        let motion = |nth: u16| Motion {
            validator: nth * 9,
            serial: u32::from(nth) << 9,
            changes: retiring(1 + nth % 16),
        };
        let mut signed = Vec::from_iter((0..200).map(motion));
        signed[3].changes = vec![Election::of(&[]).into(), Expiry { time_us: 1 }.into()];
        let mut passed = signed.clone();
        passed[3].changes.extend((0..900).map(|validator| Change::VacateSeat { validator }));

        let certificate = Certificate { signers: <_>::default(), signature: <_>::default() };
        let ((header, view, parent_view, stakes, state), changes) =
            (<_>::default(), Change::indexed(&passed));
        let handover = Handover { header, view, parent_view, certificate, stakes, state, changes };
        assert_eq!(Vec::from_iter(handover.motions()), signed);
        let index = Vec::from_iter(handover.changes.iter().filter(|it| it.is_index()));
        assert_eq!(index.len(), 7);
        assert_eq!(index[0].check_parts(), Err(ChangeError::Extension), "a motion can forge one");
    }
}
