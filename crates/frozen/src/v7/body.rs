//! The body of a height, and the order in which the ledger takes its parts.

use super::{
    Chance, Effects, Ledger,
    statements::{Entry, Petition},
};
use crate::{Replayed, v2::handover::recode, wire::Packed};
use lattice_protocol::{
    BlockReading, BlockRef, Digest, Header, HexBytes, Reading, Signature, Signed, Signers,
    ValidatorId,
};
use serde::Deserialize;
use std::collections::BTreeMap;

const TERM_VIEWS: u64 = 2;

#[derive(Deserialize)]
pub(crate) struct Body {
    packed: Packed<Entry>,
    readings: BTreeMap<BlockRef, Vec<(ValidatorId, Reading, Signature)>>,
    /// The sheets' lines name them by their indices.
    vouched: Vec<BlockRef>,
    sheets: Vec<Sheet>,
    petitions: Vec<Petition>,
    skipped: Signers,
    is_crowded: bool,
    puts_off_changes: bool,
    drops_doubtful_motions: bool,
    toss: Vec<Signers>,
    windows: Vec<u8>,
}

#[derive(Deserialize)]
struct Sheet {
    validator: ValidatorId,
    _front: Option<HexBytes<20>>,
    lines: Vec<(u32, Reading)>,
    _signature: Signature,
}

impl Body {
    /// `None` if a line names no block.
    pub fn apply(
        self,
        ledger: &mut Ledger,
        header: &Header,
        may_keep_outdated_motions: bool,
    ) -> Option<Replayed> {
        let (beacon, mut entries): (Digest, _) = self.packed.unpack(Entry::Report);
        for (block, readings) in self.readings {
            entries.extend(readings.into_iter().map(|(validator, reading, signature)| {
                let message = BlockReading { validator, block, reading };
                Entry::Reading(Signed { message, signature })
            }));
        }
        for Sheet { validator, lines, .. } in self.sheets {
            for (index, reading) in lines {
                let block = *self.vouched.get(index as usize)?;
                entries.push(Entry::Vouch(BlockReading { validator, block, reading }));
            }
        }
        let (term, starts_term) = (header.view.div_ceil(TERM_VIEWS), header.view % TERM_VIEWS == 1);
        let (chance, names) =
            (Chance { beacon, term, starts_term }, |it: &Signers| it.iter().collect());
        let skipped: Vec<_> = names(&self.skipped);
        let Effects { read, counted, opened, verdicts, unlisted, mut alarms, .. } =
            ledger.apply_choosing(&self.windows, header.time_us, chance, &entries, &skipped);
        if self.is_crowded {
            alarms.extend(ledger.note_crowding());
        }
        ledger.call_toss(&Vec::from_iter(self.toss.iter().map(names)));
        if self.puts_off_changes {
            ledger.put_off_changes(header.height);
        }
        if self.drops_doubtful_motions && may_keep_outdated_motions {
            ledger.drop_doubtful_motions();
        }
        ledger.govern(header.height, &self.petitions);
        Some(Replayed { read, counted, opened, verdicts, unlisted, alarms: recode(&alarms) })
    }
}
