//! One queue behind all uplinks, as on a host or at a site's router. It serves the lines in turn.

use crate::{Millis, address::Datagram, network::HEADER_BYTES};
use std::collections::{BTreeMap, VecDeque};

/// What one line may have waiting: 20 ms of its own 100 Mbit/s.
const LINE_BYTES: usize = 250_000;

#[derive(Default)]
struct Line {
    /// Each with the machine that it is for. It is never empty.
    packets: VecDeque<(usize, Datagram)>,
    bytes: usize,
}

pub struct SharedQueue {
    packets_a_second: u64,
    lines: BTreeMap<usize, Line>,
    /// The line whose turn is next, if it has a packet.
    turn: usize,
    /// In packets since time zero, with the turns that found none.
    served: u64,
}

impl SharedQueue {
    pub fn new(packets_a_second: u64, now: Millis) -> Self {
        let served = now * packets_a_second / 1000;
        Self { packets_a_second, lines: BTreeMap::new(), turn: 0, served }
    }

    pub fn push(&mut self, from: usize, to: usize, datagram: Datagram) {
        let line = self.lines.entry(from).or_default();
        if line.bytes < LINE_BYTES {
            line.bytes += datagram.bytes.len() + HEADER_BYTES;
            line.packets.push_back((to, datagram));
        }
    }

    /// The next packet that is through by `now`, with its two machines.
    pub fn pop(&mut self, now: Millis) -> Option<(usize, usize, Datagram)> {
        let due = now * self.packets_a_second / 1000;
        let next = self.lines.range(self.turn..).next().or(self.lines.first_key_value());
        let Some((&from, _)) = next.filter(|_| self.served < due) else {
            self.served = due;
            return None;
        };
        (self.turn, self.served) = (from + 1, self.served + 1);
        let line = self.lines.get_mut(&from)?;
        let (to, datagram) = line.packets.pop_front()?;
        line.bytes -= datagram.bytes.len() + HEADER_BYTES;
        if line.packets.is_empty() {
            self.lines.remove(&from);
        }
        Some((from, to, datagram))
    }
}
