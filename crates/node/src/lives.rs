//! Keeps a history that was reset apart from the one that follows it (`docs/storage.md`).
//!
//! A reset keeps the network's id and keys, so the old certificates stay valid, and a validator that
//! was left out still hands them on. So each reset begins another *life*, whose number is in the
//! signing record and on every message, and no node learns anything from an earlier life.
//!
//! It still learns from a later one, and so finds the fork. No one peer can move a node to another life.

use crate::Message;
use bytes::Bytes;
use lattice_ordering as ordering;
use lattice_protocol::{Rules, ValidatorId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// No message starts with it. The first life's messages go without it and what follows it.
const MARK: u8 = 0xff;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    /// How many resets came before it.
    pub number: u32,
    /// Whether the node has had a certificate of it.
    pub has_begun: bool,
}

impl Life {
    const FIRST: Self = Self { number: 0, has_begun: true };

    pub fn wrap(self, message: &Message) -> Bytes {
        if self.number == 0 {
            return message.encode();
        }
        postcard::to_stdvec(&(MARK, self, message)).expect("messages hold only plain data").into()
    }

    pub fn unwrap(bytes: &[u8]) -> postcard::Result<(Self, Message)> {
        let (life, rest) = match bytes.strip_prefix(&[MARK]) {
            Some(marked) => postcard::take_from_bytes(marked)?,
            None => (Self::FIRST, bytes),
        };
        Ok((life, Message::decode(rest)?))
    }
}

/// This node's, and what its peers have last said of theirs.
pub struct Lives {
    ours: Life,
    /// Whether this node is to begin the log, and so may side with others that are.
    is_beginner: bool,
    /// That of the peer whose handovers it has taken, and to which it therefore belongs.
    handovers_from: Option<u32>,
    heard: BTreeMap<ValidatorId, Life>,
    witnesses_needed: usize,
}

impl Lives {
    pub fn new(ours: Life, is_beginner: bool, rules: &Rules) -> Self {
        let (heard, witnesses_needed) = (BTreeMap::new(), rules.faulty() + 1);
        Self { ours, is_beginner, handovers_from: None, heard, witnesses_needed }
    }

    /// For a node that knows nothing yet.
    pub fn unknown(rules: &Rules) -> Self {
        Self::new(Life { number: 0, has_begun: false }, false, rules)
    }

    pub fn ours(&self) -> Life {
        self.ours
    }

    /// A node without a history takes its peers' life: it was wiped, or reset on its own.
    pub fn note(&mut self, peer: ValidatorId, theirs: Life) {
        let before = self.heard.insert(peer, theirs);
        if before.is_none() && theirs.number < self.ours.number {
            tracing::warn!(peer, "a validator has not been reset as this one has, or was wiped");
        }
        if !self.ours.has_begun
            && before != Some(theirs)
            && let Some(usual) = self.usual()
            && self.handovers_from.is_none_or(|from| from == usual)
        {
            self.ours.number = usual;
        }
    }

    /// That of most peers, if one of them must be honest.
    fn usual(&self) -> Option<u32> {
        let mut counts = BTreeMap::<u32, usize>::new();
        let counted = |life: &&Life| life.has_begun || self.is_beginner;
        self.heard
            .values()
            .filter(counted)
            .for_each(|life| *counts.entry(life.number).or_default() += 1);
        let (number, count) = counts.into_iter().max_by_key(|&(number, count)| (count, number))?;
        (count >= self.witnesses_needed).then_some(number)
    }

    /// Questions teach a node nothing, and its answers tell the asker its life.
    pub fn admits(&self, theirs: Life, message: &Message) -> bool {
        theirs.number == self.ours.number
            || (theirs.number > self.ours.number && self.ours.has_begun)
            || matches!(
                message,
                Message::Fetch(_) | Message::Ordering(ordering::Message::Ask { .. })
            )
    }

    /// A node that lacks handovers can read no message, so it cannot wait to learn its life.
    pub fn admits_handovers(&self, theirs: Life) -> bool {
        theirs.number >= self.ours.number
    }

    pub fn note_handover(&mut self, theirs: Life) {
        self.handovers_from = Some(theirs.number);
    }

    pub fn note_certificate(&mut self) {
        (self.ours.has_begun, self.is_beginner) = (true, false);
    }

    /// The node's own history has just grown, and is up to date. After a reset only the new one can,
    /// so a node that was left out with nothing to lose has come into that.
    pub fn note_progress(&mut self) {
        if self.heard.values().any(|life| life.number > self.ours.number) {
            self.ours.number = self.ours.number.max(self.usual().unwrap_or(0));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of one of four, after it has heard these.
    fn number_after(ours: Life, is_beginner: bool, heard: &[Life]) -> u32 {
        let mut lives = Lives::new(ours, is_beginner, &Rules { validators: 4, ..Rules::default() });
        (1..).zip(heard).for_each(|(peer, &life)| lives.note(peer, life));
        lives.ours().number
    }

    #[test]
    fn only_a_node_without_a_history_changes_its_life_and_not_on_one_peers_word() {
        let (begun, blank) =
            (|number| Life { number, has_begun: true }, |number| Life { number, has_begun: false });
        assert_eq!(number_after(blank(0), false, &[begun(1), begun(0), begun(1)]), 1);
        assert_eq!(number_after(blank(0), false, &[begun(7), begun(0)]), 0);
        assert_eq!(number_after(begun(0), false, &[begun(1); 3]), 0);
        assert_eq!(number_after(blank(0), false, &[blank(1); 2]), 0, "two resets are no quorum");
        assert_eq!(number_after(blank(1), true, &[begun(0), blank(1), blank(1)]), 1);
        assert_eq!(number_after(blank(1), true, &[begun(0); 2]), 0, "it was reset on its own");
        assert_eq!(number_after(blank(2), true, &[blank(1); 2]), 1);
    }
}
