//! The entries of one height, as they travel and are stored.

use crate::petitions::fit_a_batch;
use bytes::Bytes;
use lattice_ledger::max_entries;
use lattice_protocol::{
    Beacon, BlockReading, BlockRef, Committee, Digest, Entry, Petition, Reading, Report, Seats,
    Secret, Signature, Signed, Signers, ValidatorId,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// In any network. It fits a proposal, and a page of history beside the shorter batches before it.
pub const MAX_BODY_BYTES: usize = 768 << 10;
/// A block whose numbers are the largest.
const LONGEST_ENTRY_BYTES: usize = 147;
/// The most petitions, the beacon and the skipped validators.
const MOST_OTHER_BYTES: usize = 32 << 10;
/// A signed report, about.
const USUAL_ENTRY_BYTES: usize = 120;
/// What a leader may log however thin its line is.
const FEWEST_ENTRIES: usize = 32;

/// How many entries a leader takes if the lines have room for so many bytes.
pub fn entries_in(bytes: usize) -> usize {
    (bytes / USUAL_ENTRY_BYTES).max(FEWEST_ENTRIES)
}

pub struct Body {
    encoded_bytes: usize,
    beacon: Beacon,
    pub entries: Vec<Entry>,
    pub petitions: Vec<Petition>,
    /// The validators whom the leader would have later walks skip, ascending.
    pub skipped: Vec<ValidatorId>,
    /// The leader says that blocks are being turned away.
    pub is_crowded: bool,
    /// The leader holds finality back, so the era must not end here.
    pub puts_off_changes: bool,
    /// It counts only in this protocol's first height. See [`lattice_ledger::Ledger::has_motion_outdated_by`].
    pub drops_doubtful_motions: bool,
}

/// Reports or readings of one block name it once, which saves a third.
type ByBlock = BTreeMap<BlockRef, Vec<(ValidatorId, Reading, Signature)>>;

#[derive(Default, Serialize, Deserialize)]
struct Entries {
    others: Vec<Entry>,
    reports: ByBlock,
    readings: ByBlock,
}

impl Entries {
    fn of(entries: &[Entry]) -> Self {
        let mut packed = Self::default();
        for entry in entries {
            match *entry {
                Entry::Report(Signed {
                    message: Report { validator, block, reading },
                    signature,
                }) => {
                    packed.reports.entry(block).or_default().push((validator, reading, signature));
                }
                Entry::Reading(Signed {
                    message: BlockReading { validator, block, reading },
                    signature,
                }) => {
                    packed.readings.entry(block).or_default().push((validator, reading, signature));
                }
                other => packed.others.push(other),
            }
        }
        packed
    }
}

/// The room that these entries take in a batch.
pub fn body_bytes(entries: &[Entry]) -> usize {
    postcard::to_stdvec(&Entries::of(entries)).expect("entries are plain data").len()
}

#[derive(Serialize, Deserialize)]
struct Packed {
    beacon: Beacon,
    entries: Entries,
    petitions: Vec<Petition>,
    /// One bit for each validator.
    skipped: Signers,
    is_crowded: bool,
    puts_off_changes: bool,
    drops_doubtful_motions: bool,
}

impl Body {
    pub fn encode(
        network: &Digest,
        view: u64,
        leader: &Secret,
        entries: &[Entry],
        petitions: &[Petition],
        skipped: &[ValidatorId],
        is_crowded: bool,
    ) -> Bytes {
        let beacon = leader.beacon(network, view);
        let packed = Packed {
            beacon,
            entries: Entries::of(entries),
            petitions: petitions.to_vec(),
            skipped: skipped.iter().copied().collect(),
            is_crowded,
            puts_off_changes: false,
            drops_doubtful_motions: false,
        };
        postcard::to_stdvec(&packed).expect("entries are plain data").into()
    }

    /// Takes what [`Self::encode`] has made.
    pub fn putting_off_changes(bytes: &[u8]) -> Bytes {
        Self::amended(bytes, |packed| Packed { puts_off_changes: true, ..packed })
    }

    /// Likewise.
    pub fn dropping_doubtful_motions(bytes: &[u8]) -> Bytes {
        Self::amended(bytes, |packed| Packed { drops_doubtful_motions: true, ..packed })
    }

    fn amended(bytes: &[u8], amend: impl FnOnce(Packed) -> Packed) -> Bytes {
        let packed = amend(postcard::from_bytes(bytes).expect("it is our own"));
        postcard::to_stdvec(&packed).expect("entries are plain data").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let bytes = Some(bytes).filter(|bytes| bytes.len() <= MAX_BODY_BYTES)?;
        let Packed {
            beacon,
            entries: Entries { others: mut entries, reports, readings },
            petitions,
            skipped,
            is_crowded,
            puts_off_changes,
            drops_doubtful_motions,
        } = postcard::from_bytes(bytes).ok()?;
        for (block, reports) in reports {
            entries.extend(reports.into_iter().map(|(validator, reading, signature)| {
                Entry::Report(Signed { message: Report { validator, block, reading }, signature })
            }));
        }
        for (block, readings) in readings {
            entries.extend(readings.into_iter().map(|(validator, reading, signature)| {
                let message = BlockReading { validator, block, reading };
                Entry::Reading(Signed { message, signature })
            }));
        }
        Some(Self {
            encoded_bytes: bytes.len(),
            beacon,
            entries,
            petitions,
            skipped: skipped.iter().collect(),
            is_crowded,
            puts_off_changes,
            drops_doubtful_motions,
        })
    }

    pub fn is_rightly_signed(&self, committee: &Committee, view: u64, leader: ValidatorId) -> bool {
        let draw_key = &committee.genesis().validators[usize::from(leader)].identity.draw_key;
        self.beacon.is_of(draw_key, committee.history(), view)
            && self.entries.len() <= max_entries(committee.rules())
            && !self.is_padded()
            && self.skips_few_enough(committee.seats())
            && committee.verify_entries(&self.entries)
            && fit_a_batch(&self.petitions)
            && self.petitions.iter().all(|petition| committee.verify_petition(petition).is_ok())
    }

    /// So a batch's bytes are bounded by its entries, and those by the shards and the validators.
    pub fn is_padded(&self) -> bool {
        self.encoded_bytes > self.entries.len() * LONGEST_ENTRY_BYTES + MOST_OTHER_BYTES
    }

    fn skips_few_enough(&self, seats: &Seats) -> bool {
        self.skipped.len() <= seats.faulty()
            && self.skipped.iter().all(|&validator| seats.contains(validator))
    }

    /// What seeds this height's draws.
    pub fn seed(&self) -> Digest {
        self.beacon.seed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::Finding;

    #[test]
    fn readings_take_the_room_of_reports_and_come_back_as_readings() {
        let (block, signature) =
            (BlockRef { shard: 1, slot: 2, digest: Digest::default() }, Signature::default());
        let reading = Reading { finding: Finding::Valid, time_us: 3, ratio_ppm: 4, probe_ns: 5 };
        let reports = Vec::from_iter((0..35).map(|validator| {
            Entry::Report(Signed { message: Report { validator, block, reading }, signature })
        }));
        let readings = Vec::from_iter((0..35).map(|validator| {
            Entry::Reading(Signed {
                message: BlockReading { validator, block, reading },
                signature,
            })
        }));
        let leader = Secret::test_newcomer(0, 0);
        let encode =
            |entries| Body::encode(&Digest::default(), 1, &leader, entries, &[], &[], false);
        assert_eq!(encode(&readings).len(), encode(&reports).len());
        let both = [&reports[..], &readings].concat();
        assert_eq!(Body::decode(&encode(&both)).unwrap().entries, both);
    }
}
