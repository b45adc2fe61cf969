//! Real bytes for a run's blocks, and what liars do about them.

use crate::{Millis, Rng};
use bytes::Bytes;
use lattice_carrier::{Key, Message, PART_BYTES, Part, Reason, Tamper};
use lattice_protocol::{Content, Manifest, ValidatorId};
use rand::{Rng as _, SeedableRng, seq::IndexedRandom};

#[derive(Clone, Copy, Debug)]
pub struct Cargo {
    /// Each block draws one.
    pub lengths: &'static [usize],
    /// Producers put the bytes into this machine's folder, and nothing spreads them.
    pub only_holder: Option<usize>,
    /// The usual blocks go without their bytes for so long, and have their minute from then.
    pub withheld_for: Millis,
}

impl Default for Cargo {
    /// Mostly short, since the seeds' thinnest lines are too slow for more.
    fn default() -> Self {
        let lengths = &[1, 900, 900, 5000, 20_000, 20_000, 70_000, 270_000];
        Self { lengths, only_holder: None, withheld_for: 0 }
    }
}

impl Cargo {
    pub fn of(&self, shard: u16, slot: u32) -> (Key, Bytes) {
        let mut rng = Rng::seed_from_u64(u64::from(shard) << 32 | u64::from(slot));
        let mut bytes = vec![0; *self.lengths.choose(&mut rng).expect("lengths")];
        rng.fill_bytes(&mut bytes);
        (Key { shard, content: Content::of(&bytes).expect("a proper length") }, bytes.into())
    }

    pub fn name_in(&self, block: Manifest) -> Manifest {
        Manifest { data: Some(self.of(block.shard, block.slot).0.content), ..block }
    }
}

/// Every liar says that it holds whatever it hears of, and passes no part on. By its seat it also serves
/// garbage, or nothing, or asks for everything fifty times.
pub fn lies_of(me: ValidatorId) -> Tamper {
    Box::new(move |to, message| {
        let (key, indexes) = match message {
            Message::Part { key, part, .. } => (key, vec![part.index]),
            Message::Lack { key, parts, .. } => (key, parts),
            message => return vec![(to, message)],
        };
        let garbage = |index| {
            let part = Part {
                index,
                path: Vec::new(),
                bytes: vec![0; key.content.bytes().min(PART_BYTES)].into(),
            };
            Message::Part { key, part, reason: Reason::Asked, holder: Some(me) }
        };
        let lies = match me % 3 {
            0 => indexes.into_iter().map(garbage).collect(),
            1 => Vec::new(),
            _ => vec![Message::Ask { key, parts: (0..key.parts()).collect(), waits: true }; 50],
        };
        [Message::Have(key)].into_iter().chain(lies).map(|message| (to, message)).collect()
    })
}
