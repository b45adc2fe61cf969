//! The newest sheet that a leader has of each validator, from each peer that has sent one.

use lattice_ledger::Ledger;
use lattice_protocol::{BriefSheet, Entry, MAX_SHEET_LINES, Sheet, Signed, ValidatorId};
use std::collections::BTreeMap;

/// In all the sheets of others that one peer passes on.
const MOST_LINES_PASSED_ON: usize = 2 * MAX_SHEET_LINES;

/// The peer that has sent it, and its author.
pub(crate) type SheetId = (ValidatorId, ValidatorId);

#[derive(Default)]
pub(crate) struct Sheets {
    /// The serial and the length of the newest that has come.
    newest: BTreeMap<SheetId, (u64, usize)>,
    /// They are read only when a batch is near, since most are replaced before. One may also name a
    /// block that the leader has yet to see.
    unread: BTreeMap<SheetId, BriefSheet>,
    read: BTreeMap<SheetId, Held>,
}

pub(crate) struct Held {
    pub sheet: Signed<Sheet>,
    /// One for each of its lines.
    pub entries: Vec<Entry>,
}

impl Sheets {
    pub fn add_brief(&mut self, from: ValidatorId, brief: BriefSheet) {
        let (id, lines) = ((from, brief.validator), brief.lines.len());
        let others = self.newest.range((from, 0)..=(from, ValidatorId::MAX));
        let others = others.filter(|(other, _)| **other != id && other.1 != from);
        let has_room = brief.validator == from
            || others.map(|(_, newest)| newest.1).sum::<usize>() + lines <= MOST_LINES_PASSED_ON;
        let is_newer = self.newest.get(&id).is_none_or(|newest| brief.serial >= newest.0);
        if has_room && is_newer && (1..=MAX_SHEET_LINES).contains(&lines) {
            self.newest.insert(id, (brief.serial, lines));
            self.unread.insert(id, brief);
        }
    }

    pub fn add(&mut self, from: ValidatorId, sheet: Signed<Sheet>) {
        let entries = sheet.message.entries().collect();
        self.read.insert((from, sheet.message.validator), Held { sheet, entries });
    }

    pub fn read_briefs(&mut self, ledger: &Ledger) {
        for (id, brief) in std::mem::take(&mut self.unread) {
            match brief.in_full(|shard, slot| ledger.block_at(shard, slot)) {
                Some(sheet) => self.add(id.0, sheet),
                None => _ = self.unread.insert(id, brief),
            }
        }
    }

    pub fn drop_those_from(&mut self, peers: &[ValidatorId]) {
        self.unread.retain(|id, _| !peers.contains(&id.0));
        self.read.retain(|id, _| !peers.contains(&id.0));
    }

    pub fn iter(&self) -> impl Iterator<Item = (SheetId, &Held)> {
        self.read.iter().map(|(&id, held)| (id, held))
    }
}
