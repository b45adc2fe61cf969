//! The entries of one height, as they travel and are stored.

use crate::petitions::fit_a_batch;
use bytes::Bytes;
use lattice_ledger::{TOSS_LISTS, max_signatures, max_vouches};
use lattice_protocol::{
    Beacon, BlockReading, BlockRef, Committee, Digest, Entry, Link, Petition, Reading, Report,
    Seats, Secret, Sheet, Signature, Signed, Signers, ValidatorId,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};

/// In any network. It fits a proposal, and a page of history beside the shorter batches before it.
pub const MAX_BODY_BYTES: usize = 768 << 10;
/// A block without parts, whose numbers are the largest.
const LONGEST_ENTRY_BYTES: usize = 150;
const LONGEST_PARENT_BYTES: usize = 69;
const LONGEST_CONTENT_BYTES: usize = 37;
/// What a coin takes beyond that block.
const FURTHER_COIN_BYTES: usize = 25;
/// The most petitions, the beacon and the lists.
const MOST_OTHER_BYTES: usize = 34 << 10;
/// A line of a sheet whose numbers are the largest, and its block in the table.
const LONGEST_LINE_BYTES: usize = 66;

pub struct Body {
    encoded_bytes: usize,
    beacon: Beacon,
    /// Those with signatures of their own, and then the lines of the sheets.
    pub entries: Vec<Entry>,
    sheets: Vec<Signed<Sheet>>,
    pub petitions: Vec<Petition>,
    /// The validators whom the leader would have later walks skip, ascending.
    pub skipped: Vec<ValidatorId>,
    /// The leader says that blocks are being turned away.
    pub is_crowded: bool,
    /// The leader holds finality back, so the era must not end here.
    pub puts_off_changes: bool,
    /// It counts only in this protocol's first height. See [`lattice_ledger::Ledger::has_motion_outdated_by`].
    pub drops_doubtful_motions: bool,
    /// The lists for which the leader calls a toss, if any (O4).
    pub toss: Vec<Vec<ValidatorId>>,
    /// Those that the leader has chosen for its blocks (O1).
    pub windows: Vec<u8>,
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

/// Each block is named once, and lines refer to it by its index.
#[derive(Serialize, Deserialize)]
struct Sheets {
    blocks: Vec<BlockRef>,
    sheets: Vec<PackedSheet>,
}

#[derive(Serialize, Deserialize)]
struct PackedSheet {
    validator: ValidatorId,
    front: Option<Link>,
    lines: Vec<(u32, Reading)>,
    signature: Signature,
}

impl Sheets {
    fn of(sheets: &[Signed<Sheet>]) -> Self {
        let (mut blocks, mut indices) = (Vec::new(), HashMap::new());
        let mut index = |block: BlockRef| {
            *indices.entry(block).or_insert_with(|| {
                blocks.push(block);
                blocks.len() as u32 - 1
            })
        };
        let pack = |Signed { message: sheet, signature }: &Signed<Sheet>| PackedSheet {
            validator: sheet.validator,
            front: sheet.front,
            lines: sheet.lines.iter().map(|&(block, reading)| (index(block), reading)).collect(),
            signature: *signature,
        };
        let sheets = sheets.iter().map(pack).collect();
        Self { blocks, sheets }
    }

    fn unpack(self) -> Option<Vec<Signed<Sheet>>> {
        let line = |(index, reading)| Some((*self.blocks.get(index as usize)?, reading));
        let unpack = |PackedSheet { validator, front, lines, signature }| {
            let lines = lines.into_iter().map(line).collect::<Option<_>>()?;
            Some(Signed { message: Sheet { validator, front, lines }, signature })
        };
        self.sheets.into_iter().map(unpack).collect()
    }
}

/// The room that these entries take in a batch, where each sheet has lost some of its front.
pub fn body_bytes(entries: &[Entry]) -> usize {
    let (vouches, alone): (Vec<Entry>, Vec<_>) = entries.iter().partition(|it| it.is_in_a_sheet());
    let sheets = vouches.chunk_by(|a, b| a.validator() == b.validator()).map(|vouches| {
        let lines = vouches.iter().filter_map(Entry::as_reading).map(|it| (it.block, it.reading));
        let (validator, front) =
            (vouches[0].validator().unwrap_or_default(), Some(Link::default()));
        let message = Sheet { validator, front, lines: lines.collect() };
        Signed { message, signature: Signature::default() }
    });
    let both = (Entries::of(&alone), Sheets::of(&Vec::from_iter(sheets)));
    postcard::to_stdvec(&both).expect("entries are plain data").len()
}

#[derive(Serialize, Deserialize)]
struct Packed {
    beacon: Beacon,
    entries: Entries,
    sheets: Sheets,
    petitions: Vec<Petition>,
    /// One bit for each validator.
    skipped: Signers,
    is_crowded: bool,
    puts_off_changes: bool,
    drops_doubtful_motions: bool,
    toss: Vec<Signers>,
    /// It stays last, for [`Body::choosing_windows`].
    windows: Vec<u8>,
}

impl Body {
    pub fn encode(
        network: &Digest,
        view: u64,
        leader: &Secret,
        (entries, sheets): (&[Entry], &[Signed<Sheet>]),
        petitions: &[Petition],
        skipped: &[ValidatorId],
        is_crowded: bool,
    ) -> Bytes {
        let beacon = leader.beacon(network, view);
        let packed = Packed {
            beacon,
            entries: Entries::of(entries),
            sheets: Sheets::of(sheets),
            petitions: petitions.to_vec(),
            skipped: skipped.iter().copied().collect(),
            is_crowded,
            puts_off_changes: false,
            drops_doubtful_motions: false,
            toss: Vec::new(),
            windows: Vec::new(),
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

    /// Likewise.
    pub fn calling_a_toss(bytes: &[u8], lists: &[Vec<ValidatorId>]) -> Bytes {
        let toss = lists.iter().map(|names| names.iter().copied().collect()).collect();
        Self::amended(bytes, |packed| Packed { toss, ..packed })
    }

    /// Likewise. Most batches have some, so this replaces the empty list at the end and reads nothing else.
    pub fn choosing_windows(bytes: &[u8], windows: &[u8]) -> Bytes {
        let front = bytes.strip_suffix(&[0]).expect("it is our own, and has none");
        postcard::to_extend(windows, front.to_vec()).expect("bytes are plain data").into()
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
            sheets,
            petitions,
            skipped,
            is_crowded,
            puts_off_changes,
            drops_doubtful_motions,
            toss,
            windows,
        } = postcard::from_bytes(bytes).ok()?;
        if toss.len() > TOSS_LISTS {
            return None;
        }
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
        let sheets = sheets.unpack()?;
        entries.extend(sheets.iter().flat_map(|sheet| sheet.message.entries()));
        Some(Self {
            sheets,
            encoded_bytes: bytes.len(),
            beacon,
            entries,
            petitions,
            skipped: skipped.iter().collect(),
            is_crowded,
            puts_off_changes,
            drops_doubtful_motions,
            toss: toss.iter().map(|names| names.iter().collect()).collect(),
            windows,
        })
    }

    pub fn is_rightly_signed(&self, committee: &Committee, view: u64, leader: ValidatorId) -> bool {
        let draw_key = &committee.genesis().validators[usize::from(leader)].identity.draw_key;
        self.beacon.is_of(draw_key, committee.history(), view)
            && self.signatures() <= max_signatures(committee.rules())
            && self.vouches() <= max_vouches(committee.rules())
            && self.coins() <= committee.seats().faulty() + 1
            && !self.is_padded()
            && self.skips_few_enough(committee.seats())
            && self.are_entries_signed(committee)
            && fit_a_batch(&self.petitions)
            && self.petitions.iter().all(|petition| committee.verify_petition(petition).is_ok())
    }

    pub fn are_entries_signed(&self, committee: &Committee) -> bool {
        let signed_alone = &self.entries[..self.entries.len() - self.vouches()];
        committee.verify_with_sheets(signed_alone, &self.sheets)
    }

    fn vouches(&self) -> usize {
        self.sheets.iter().map(|sheet| sheet.message.lines.len()).sum()
    }

    /// Each costs as much to check as thirty signatures.
    fn coins(&self) -> usize {
        self.entries.iter().filter(|entry| matches!(entry, Entry::Coin(_))).count()
    }

    fn signatures(&self) -> usize {
        self.entries.len() - self.vouches() + self.sheets.len()
    }

    /// So a batch's bytes are bounded by its entries, and those by the shards and the validators.
    pub fn is_padded(&self) -> bool {
        let parts_bytes = |entry: &Entry| match entry {
            Entry::Block(Signed { message, .. }) => {
                message.parent.map_or(0, |_| LONGEST_PARENT_BYTES)
                    + message.contents().count() * LONGEST_CONTENT_BYTES
            }
            Entry::Coin(_) => FURTHER_COIN_BYTES,
            _ => 0,
        };
        let needed = self.signatures() * LONGEST_ENTRY_BYTES
            + self.entries.iter().map(parts_bytes).sum::<usize>()
            + self.windows.len().min(self.signatures())
            + self.vouches() * LONGEST_LINE_BYTES;
        self.encoded_bytes > needed + MOST_OTHER_BYTES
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
            |entries| Body::encode(&Digest::default(), 1, &leader, (entries, &[]), &[], &[], false);
        assert_eq!(encode(&readings).len(), encode(&reports).len());
        let both = [&reports[..], &readings].concat();
        assert_eq!(Body::decode(&encode(&both)).unwrap().entries, both);
        let chosen = Body::decode(&Body::choosing_windows(&encode(&both), &[7; 200])).unwrap();
        assert_eq!((chosen.entries, chosen.windows), (both, vec![7; 200]));
    }
}
