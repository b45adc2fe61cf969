//! A [`Bulk`] between nodes that share no link, such as a leaver and a validator.

use super::{Arrival, Bulk, most_fragments, spares_for};
use crate::{Limiter, PAYLOAD_BYTES, frame::Place, reassembly::Reassembly};
use bytes::Bytes;
use lattice_protocol::ValidatorId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tokio::time::Instant;

/// A fragment or a spare, for the caller to put into a datagram of its own.
#[derive(Serialize, Deserialize)]
pub struct Slip {
    id: u32,
    index: u8,
    count: u8,
    payload: Bytes,
}

impl Bulk {
    /// Nothing repairs them. But the copies of a message in one `round` fill each other's gaps.
    pub fn slips(&self, round: u64) -> Vec<Slip> {
        let hash =
            blake3::Hasher::new().update(&round.to_be_bytes()).update(&self.plain).finalize();
        let id = u32::from_be_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"));
        let count = self.plain.len().div_ceil(PAYLOAD_BYTES) as u8;
        let plain = self.plain.chunks(PAYLOAD_BYTES).map(|it| self.plain.slice_ref(it));
        let all = plain.chain(self.spares.iter().cloned().map(Bytes::from));
        (0..).zip(all).map(|(index, payload)| Slip { id, index, count, payload }).collect()
    }
}

pub struct Slips {
    reassembly: Reassembly,
    allowances: BTreeMap<ValidatorId, [Limiter; 2]>,
}

impl Default for Slips {
    fn default() -> Self {
        Self { reassembly: Reassembly::for_data(), allowances: <_>::default() }
    }
}

impl Slips {
    /// Takes any slip.
    pub fn add(&mut self, from: ValidatorId, slip: Slip, now: Instant) -> Option<Arrival> {
        let place @ Place { index, count, .. } =
            Place { id: slip.id, index: slip.index.into(), count: slip.count.into() };
        let fragments = match count {
            _ if !(1..=most_fragments(0)).contains(&count)
                || index >= count + spares_for(count) =>
            {
                return None;
            }
            1 => [(0, slip.payload.to_vec())].into(),
            _ => self.reassembly.gather(from, place, &slip.payload, now)?,
        };
        Arrival { from, count, fragments }.admitted(self.allowances.entry(from).or_default(), now)
    }
}
