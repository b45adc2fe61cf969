//! Which of a seat's latest motions have come into force. A handover from before protocol 7 names only
//! their changes, and the same change may be made more than once.

use serde::{Deserialize, Serialize};

const REMEMBERED: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enactments {
    /// None with this serial or a later one is left out.
    pub known_from: u32,
    /// Each one's serial, and the height of its handover. The oldest comes first.
    pub latest: Vec<(u32, u64)>,
}

impl Enactments {
    pub(crate) fn note(&mut self, serial: u32, height: u64) {
        self.latest.push((serial, height));
        if self.latest.len() > REMEMBERED {
            self.known_from = self.known_from.max(self.latest.remove(0).0.saturating_add(1));
        }
    }
}
