//! The newest sheet that a leader has of each validator, from each peer that has sent one.

use lattice_ledger::Ledger;
use lattice_protocol::{BriefSheet, Entry, MAX_SHEET_LINES, Sheet, Signed, ValidatorId};
use std::collections::BTreeMap;

/// In all the sheets of others that one peer passes on.
const MOST_LINES_PASSED_ON: usize = 2 * MAX_SHEET_LINES;
/// The same of all peers together. To pass a sheet on only saves time: its author sends it too, and
/// always has room.
const MOST_LINES_PASSED_ON_BY_ALL: usize = 4 * MOST_LINES_PASSED_ON;

/// The peer that has sent it, and its author.
pub(crate) type SheetId = (ValidatorId, ValidatorId);

#[derive(Default)]
pub(crate) struct Sheets {
    /// The serial of the newest that has come, and the length of the longest.
    newest: BTreeMap<SheetId, (u64, usize)>,
    /// They are read only when a batch is near, since most are replaced before.
    unread: BTreeMap<SheetId, BriefSheet>,
    /// Those that named a block which the ledger of this log time lacked. They wait for the next, since
    /// a leader looks at its pool many times for each.
    unreadable: (u64, BTreeMap<SheetId, BriefSheet>),
    read: BTreeMap<SheetId, Held>,
    /// By peer, and of all.
    lines_passed_on: (BTreeMap<ValidatorId, usize>, usize),
}

pub(crate) struct Held {
    pub sheet: Signed<Sheet>,
    /// One for each of its lines.
    pub entries: Vec<Entry>,
}

impl Sheets {
    pub fn add_brief(&mut self, from: ValidatorId, brief: BriefSheet) {
        let (id, lines) = ((from, brief.validator), brief.lines.len());
        let last = self.newest.get(&id).copied();
        if last.is_some_and(|it| brief.serial < it.0) || !(1..=MAX_SHEET_LINES).contains(&lines) {
            return;
        }
        if brief.validator != from {
            let (by_peer, by_all) = &mut self.lines_passed_on;
            let by_peer = by_peer.entry(from).or_default();
            // A longer one that has been read stays until this one is.
            let more = lines.saturating_sub(last.map_or(0, |it| it.1));
            if *by_peer + more > MOST_LINES_PASSED_ON
                || *by_all + more > MOST_LINES_PASSED_ON_BY_ALL
            {
                return;
            }
            (*by_peer, *by_all) = (*by_peer + more, *by_all + more);
        }
        self.newest.insert(id, (brief.serial, lines.max(last.map_or(0, |it| it.1))));
        self.unreadable.1.remove(&id);
        self.unread.insert(id, brief);
    }

    pub fn add(&mut self, from: ValidatorId, sheet: Signed<Sheet>) {
        let entries = sheet.message.entries().collect();
        self.read.insert((from, sheet.message.validator), Held { sheet, entries });
    }

    pub fn read_briefs(&mut self, ledger: &Ledger) {
        if std::mem::replace(&mut self.unreadable.0, ledger.now_us()) != ledger.now_us() {
            self.unread.append(&mut self.unreadable.1);
        }
        for (id, brief) in std::mem::take(&mut self.unread) {
            match brief.in_full(|shard, slot| ledger.block_at(shard, slot)) {
                Some(sheet) => self.add(id.0, sheet),
                None => _ = self.unreadable.1.insert(id, brief),
            }
        }
    }

    pub fn drop_those_from(&mut self, peers: &[ValidatorId]) {
        self.unread.retain(|id, _| !peers.contains(&id.0));
        self.unreadable.1.retain(|id, _| !peers.contains(&id.0));
        self.read.retain(|id, _| !peers.contains(&id.0));
    }

    pub fn of(&self, peer: ValidatorId) -> impl Iterator<Item = &Held> {
        self.read.range((peer, 0)..=(peer, ValidatorId::MAX)).map(|(_, held)| held)
    }

    pub fn iter(&self) -> impl Iterator<Item = (SheetId, &Held)> {
        self.read.iter().map(|(&id, held)| (id, held))
    }
}
