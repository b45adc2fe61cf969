//! Which of a seat's latest motions have come into force. A handover from before protocol 7 names only
//! their changes, and the same change may be made more than once.

use serde::{Deserialize, Serialize};

const REMEMBERED: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Enactments {
    /// None with this serial or a later one is left out.
    pub known_from: u32,
    /// Each one's serial, and the height of its handover. The oldest comes first.
    pub latest: Vec<(u32, u64)>,
}

impl Enactments {
    pub fn note(&mut self, serial: u32, height: u64) {
        self.latest.push((serial, height));
        if self.latest.len() > REMEMBERED {
            self.known_from = self.known_from.max(self.latest.remove(0).0.saturating_add(1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_forgotten_is_not_claimed_to_be_known_in_whatever_order_motions_pass() {
        let (mut enactments, serials) =
            (Enactments::default(), [7, 0, 1, 2, 3, 4, 5, 8, 9, 11, 12]);
        for (at, serial) in serials.into_iter().enumerate() {
            enactments.note(serial, 64);
            let mut claimed = serials[..=at].iter().filter(|&&it| it >= enactments.known_from);
            assert!(claimed.all(|&it| enactments.latest.contains(&(it, 64))));
        }
        assert_eq!((enactments.known_from, enactments.latest.len()), (8, REMEMBERED));
    }
}
