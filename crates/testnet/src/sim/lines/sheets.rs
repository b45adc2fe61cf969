//! Sheets on their way to a leader. A vouch leaves with its author's next.

use super::{Lines, costs::sheet_bytes, micros};
use lattice_node::sheet_pause;
use lattice_protocol::ValidatorId;
use std::collections::{BTreeMap, VecDeque};

/// About how long an author goes on repeating a vouch: until it sees the batch that has it.
const UNLOGGED_US: u64 = 600_000;

/// Those for the present leader.
pub(super) type Sheets = BTreeMap<ValidatorId, Sent>;

#[derive(Default)]
pub(super) struct Sent {
    /// When the newest leaves and arrives, and when the next may leave.
    leaves_us: u64,
    arrives_us: u64,
    pause_ends_us: u64,
    /// When each of its lines was made.
    lines_us: VecDeque<u64>,
}

impl Lines {
    pub(super) fn deliver_vouch(
        &mut self,
        from: ValidatorId,
        leader: ValidatorId,
        at_us: u64,
    ) -> u64 {
        let ready_us = self.for_the_leader_us(from, at_us);
        let mut sent = self.sheets.remove(&from).unwrap_or_default();
        sent.lines_us.retain(|&made_us| made_us + UNLOGGED_US > ready_us);
        sent.lines_us.push_back(ready_us);
        if ready_us > sent.leaves_us {
            let lines = sent.lines_us.len();
            sent.leaves_us = ready_us.max(sent.pause_ends_us);
            sent.arrives_us = self.persist(from, leader, sheet_bytes(lines), sent.leaves_us);
            sent.pause_ends_us = sent.leaves_us + micros(sheet_pause(self.seen_us.len(), lines));
        }
        let arrives_us = sent.arrives_us;
        self.sheets.insert(from, sent);
        arrives_us
    }
}
