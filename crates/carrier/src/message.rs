//! What validators say to each other about data.

use crate::{Key, Part};
use lattice_protocol::ValidatorId;
use serde::{Deserialize, Serialize};

/// A `holder` is someone who, as far as the sender knows, has the whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// If the asker `waits`, a keeper that lacks a part sends it once it has come.
    Ask {
        key: Key,
        parts: Vec<u32>,
        waits: bool,
    },
    Part {
        key: Key,
        part: Part,
        reason: Reason,
        holder: Option<ValidatorId>,
    },
    Lack {
        key: Key,
        parts: Vec<u32>,
        holder: Option<ValidatorId>,
    },
    /// It withdraws the sender's requests.
    Enough(Key),
    /// "Do you have the whole?" Only those who do answer.
    Seek(Key),
    Have(Key),
    /// It withdraws the sender's request for this part, which another has sent. A guest's own part is
    /// acknowledged so.
    Got(Key, u32),
    /// To a keeper of the first part: "Shall I spread this?" It answers one of those who ask, if it lacks that part.
    Offer(Key),
    Spread(Key),
    /// As [`Self::Seek`], and those who lack it say so too.
    Inquire(Key),
    HaveNot(Key),
}

/// Why a part is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    Asked,
    /// The receiver is one of its keepers.
    ToKeep,
    /// The same, and it is to send the part to the others.
    ToPassOn,
}

/// Turns each message that a validator is about to send into any others. Test networks make liars with it.
pub type Tamper = Box<dyn FnMut(ValidatorId, Message) -> Vec<(ValidatorId, Message)> + Send>;
