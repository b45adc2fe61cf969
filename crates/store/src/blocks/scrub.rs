//! Looks for damage in the folder of blocks' bytes while peers still have sound copies. All times are log time.

use super::{BlockFolder, Part, holdings::parse};
use std::collections::BTreeSet;

const BYTES_A_SECOND: u64 = 4 << 20;
/// What opening a file counts for.
const LEAST_BYTES: u64 = 16 << 10;
/// So much of the time since the last call may be used at once.
const LONGEST_STEP_US: u64 = 3_000_000;
/// Of the readings of all files, and of the listings, which find those that are gone much sooner.
const PASSES_APART_US: u64 = 20_000_000;
/// A long listing is made more rarely.
const REST_FOR_EACH_NAME_US: u64 = 200;

#[derive(Default)]
pub struct Scrub {
    /// `None` between two passes.
    last: Option<Part>,
    began_us: u64,
    read_due_us: u64,
    listing_due_us: u64,
    damage_at_listing: u64,
}

impl Scrub {
    /// Reads the files whose turn has come. The folder notes what fails.
    pub fn go_on(&mut self, folder: &BlockFolder, now_us: u64) {
        self.read_on(folder, now_us);
        // Files seldom go alone, and a restart forgets those that have not been found.
        if now_us >= self.listing_due_us || folder.damage_found() != self.damage_at_listing {
            self.look_for_the_gone(folder, now_us);
            self.damage_at_listing = folder.damage_found();
        }
    }

    fn read_on(&mut self, folder: &BlockFolder, now_us: u64) {
        self.read_due_us = self.read_due_us.max(now_us.saturating_sub(LONGEST_STEP_US));
        while self.read_due_us <= now_us {
            if self.last.is_none() {
                self.began_us = now_us;
            }
            self.last = folder.holdings.lock().held_after(self.last).next();
            let Some(part) = self.last else {
                self.read_due_us = self.read_due_us.max(self.began_us + PASSES_APART_US);
                return;
            };
            folder.read(&part);
            self.read_due_us += part.1.room().max(LEAST_BYTES) * 1_000_000 / BYTES_A_SECOND;
        }
    }

    fn look_for_the_gone(&mut self, folder: &BlockFolder, now_us: u64) {
        let held = Vec::from_iter(folder.holdings.lock().held_after(None));
        let Ok(names) = folder.files.list() else { return };
        self.listing_due_us =
            now_us + PASSES_APART_US.max(names.len() as u64 * REST_FOR_EACH_NAME_US);
        let listed = BTreeSet::from_iter(names.iter().filter_map(|name| Some(parse(name)?.0)));
        held.iter().filter(|part| !listed.contains(part)).for_each(|part| _ = folder.read(part));
    }
}
