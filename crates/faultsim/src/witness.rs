//! The tap on every process: it notes what the node says, and can cut the power as it does.

use crate::drive::Drive;
use lattice_node::{Fetch, Item, Message, Tap};
use lattice_ordering::{self as ordering, Ballot};
use lattice_protocol::{Entry, Sheet, Signed, ValidatorId, VoteKind};
use std::sync::{Arc, Mutex, MutexGuard};

/// Something that left a node.
#[derive(Clone, Debug)]
pub enum Deed {
    Voted(Ballot),
    Signed(Box<Entry>),
    /// It passed another's proposal on.
    Relayed {
        view: u64,
        copies: usize,
    },
    Shunned(ValidatorId, String),
}

/// The kind of message right after which the power goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fuse {
    Vote(VoteKind),
    /// Only the first of the leader's relays gets it.
    Proposal,
    Entry,
}

#[derive(Default)]
pub struct Notes {
    pub deeds: Vec<Deed>,
    pub fuse: Option<Fuse>,
    /// The drive at the moment that the fuse blew. The process runs on to the end of its step, but
    /// nothing more leaves it.
    pub blown: Option<Drive>,
    /// Its requests for verdicts are lost meanwhile, which stands for a history that is long to fetch.
    pub is_fetching_slow: bool,
}

#[derive(Clone, Default)]
pub struct Notebook(Arc<Mutex<Notes>>);

impl Notebook {
    pub fn open(&self) -> MutexGuard<'_, Notes> {
        self.0.lock().expect("no holder panics")
    }
}

pub struct Witness {
    pub me: ValidatorId,
    pub drive: Drive,
    pub notebook: Notebook,
    pub liar: Option<Box<dyn Tap>>,
}

impl Witness {
    /// What this node has signed in `message`.
    fn read(&self, message: &Message) -> Option<(Fuse, Vec<Deed>)> {
        match message {
            Message::Ordering(ordering::Message::Vote(vote)) => {
                Some((Fuse::Vote(vote.ballot.kind), vec![Deed::Voted(vote.ballot)]))
            }
            Message::Ordering(ordering::Message::Proposal { proposal, .. }) => {
                (proposal.leader() == self.me).then(|| (Fuse::Proposal, Vec::new()))
            }
            Message::Ordering(ordering::Message::Piece(piece)) => {
                (piece.leader() == self.me).then(|| (Fuse::Proposal, Vec::new()))
            }
            Message::Entries(entries) => {
                let own = entries.iter().filter(|entry| entry.validator() == Some(self.me));
                Some((Fuse::Entry, own.map(|&entry| Deed::Signed(entry.into())).collect()))
            }
            // It is not synced, so the power takes it from its author's memory.
            Message::Sheet(brief) => {
                (brief.validator == self.me).then(|| (Fuse::Entry, Vec::new()))
            }
            _ => None,
        }
    }
}

impl Tap for Witness {
    fn inbound(&mut self, from: ValidatorId, message: Message) -> Option<Message> {
        match &mut self.liar {
            Some(liar) => liar.inbound(from, message),
            None => Some(message),
        }
    }

    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        let mut notes = self.notebook.open();
        let asks_for_verdicts = matches!(
            message,
            Message::Fetch(Fetch {
                item: Item::Verdicts { .. } | Item::Leaf { .. } | Item::Remnant { .. },
                ..
            })
        );
        if notes.blown.is_some() || (notes.is_fetching_slow && asks_for_verdicts) {
            return Vec::new();
        }
        if let Message::Ordering(ordering::Message::Proposal { proposal, .. }) = &message
            && proposal.leader() != self.me
        {
            notes.deeds.push(Deed::Relayed { view: proposal.ballot().view, copies: to.len() });
        }
        if let Some((kind, deeds)) = self.read(&message) {
            notes.deeds.extend(deeds);
            if notes.fuse.take_if(|fuse| *fuse == kind).is_some() {
                notes.blown = Some(self.drive.copy());
            }
        }
        match &mut self.liar {
            Some(liar) => liar.outbound(to, message),
            None => vec![(to, message)],
        }
    }

    fn vouching(&mut self, sheet: &Signed<Sheet>) {
        self.liar.iter_mut().for_each(|liar| liar.vouching(sheet));
    }

    fn shunned(&mut self, peer: ValidatorId, how: &str) {
        self.notebook.open().deeds.push(Deed::Shunned(peer, how.into()));
    }
}
