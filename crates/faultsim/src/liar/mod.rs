//! Validators that break the protocol: a real node behind a tap that rewrites what it says.

mod distortion;
mod double_signing;
mod relaying;
mod sheets;
mod spoiling;
mod stalling;

use crate::{Millis, Rng, keys::Keys};
use double_signing::DoubleSigner;
use lattice_liar::{Sends, Signer};
use lattice_node::{Message, Tap};
use lattice_ordering as ordering;
use lattice_protocol::{Entry, Finding, Seats, Sheet, Signed, ValidatorId, VoteKind};
use rand::{RngExt, seq::IndexedRandom};
use relaying::DAMAGE_CHANCE;
use spoiling::Spoiler;
use std::{sync::Arc, time::Duration};
use tokio::{sync::watch, time::Instant};

const REMEMBERED: usize = 256;
/// A flooder adds messages to this share of its own.
const FLOOD_CHANCE: f64 = 0.02;
const FLOOD_MESSAGES: usize = 60;
/// Short enough for its views to end in time, or its terms would only be silent ones.
const DAWDLE: Millis = 1000;
/// Or flooders that answer each other would flood ever faster.
const FLOOD_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trick {
    /// Proposes two batches, casts every vote, and certifies whatever the gang's votes complete.
    DoubleSign,
    /// Proposes rightly signed batches that are wrong.
    Mispropose,
    /// Logs no entries.
    Censor,
    /// Censors, and hears everything late while it leads, so that its terms drag on.
    Dawdle,
    /// Gives tickets, proposals and certificates to only a few.
    Withhold,
    /// Gives them to some at once, and to others up to a term later.
    Hoard,
    /// Stands for leader, and then proposes nothing.
    Squat,
    /// Builds on old batches, and votes for whatever the gang proposes.
    Backslide,
    /// Asks its relays to pass each proposal on again and again.
    Resend,
    /// Sends hundreds of copies of its entries, and fills its sheets with lines that no one wants.
    Stuff,
    /// Sends false signatures, and sheets in others' names.
    Forge,
    /// Lies to nodes that are catching up.
    Mislead,
    /// Sends a second version of each reading and report, and puts the guard on some false ones.
    /// It also hides votes against blocks in its sheets.
    DoubleReport,
    /// Replays old messages and sends absurd ones, in bursts.
    Flood,
    /// Changes bytes of its messages at random.
    Garble,
    /// Neither sends nor collects finalize votes. It is not drawn at random, since it matters only while
    /// no quorum is up without the liar.
    NeverFinalize,
    /// Logs all entries but the reports that approve a block. It is not drawn at random, since it
    /// differs from `Censor` only where its gang leads all the terms of a dispute.
    Sift,
    /// Passes others' proposals and their pieces on to only some, and at times damaged.
    Misrelay,
    /// Damages all of those. It is not drawn at random.
    #[cfg_attr(not(test), expect(dead_code, reason = "only a written plan plays it"))]
    Deface,
    /// Signs pieces that do not fit together.
    Miscode,
    /// Keeps its notarizations to itself, and shows one late in a hold, so that the draft is dropped.
    /// It also takes back its word then, and turns its notarize votes into draft votes.
    Spoil,
    /// Neither leads nor votes, and shows its answers only to the canvass of validator 0. A forger
    /// whom all the others shun comes to the same. It is not drawn at random.
    #[cfg_attr(not(test), expect(dead_code, reason = "only a written plan plays it"))]
    Whisper,
}

impl Trick {
    pub const DRAWN: [Self; 15] = [
        Self::DoubleSign,
        Self::Mispropose,
        Self::Censor,
        Self::Dawdle,
        Self::Withhold,
        Self::Hoard,
        Self::Squat,
        Self::Backslide,
        Self::Resend,
        Self::Stuff,
        Self::Forge,
        Self::Mislead,
        Self::DoubleReport,
        Self::Flood,
        Self::Garble,
    ];

    /// What a drawn trick comes to when a proposal is in pieces, which it cannot rewrite as a whole.
    fn with_pieces(self) -> Self {
        match self {
            Self::DoubleSign | Self::Mispropose => Self::Miscode,
            Self::Forge => Self::Misrelay,
            other => other,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Lies {
    pub tricks: Vec<Trick>,
    /// All the liars. Each holds the others' keys.
    pub gang: Vec<ValidatorId>,
}

impl Lies {
    /// How long datagrams wait before the liar reads them, while it leads.
    pub fn lag(&self) -> Millis {
        if self.tricks.contains(&Trick::Dawdle) { DAWDLE } else { 0 }
    }
}

pub struct Liar {
    keys: Arc<Keys>,
    seats: watch::Receiver<Seats>,
    signer: Signer,
    lies: Lies,
    rng: Rng,
    heard: Vec<Message>,
    flooded: Option<Instant>,
    double_signer: DoubleSigner,
    spoiler: Spoiler,
    /// Its node's latest, in full.
    sheet: Option<Sheet>,
    /// Leaves with the node's next message.
    waiting: Sends,
    /// The same, once its time has come.
    hoarded: Vec<(Instant, Vec<ValidatorId>, Message)>,
}

impl Liar {
    pub fn new(keys: Arc<Keys>, me: ValidatorId, lies: Lies, rng: Rng) -> Self {
        let (heard, double_signer, waiting, hoarded) = <_>::default();
        let signer = Signer { me, secret: keys.secret(me).clone(), network: *keys.network() };
        let (_, seats) = watch::channel(keys.committee.seats().clone());
        Self {
            keys,
            seats,
            signer,
            lies,
            rng,
            heard,
            flooded: None,
            double_signer,
            spoiler: Spoiler::default(),
            sheet: None,
            waiting,
            hoarded,
        }
    }

    pub fn following(self, seats: watch::Receiver<Seats>) -> Self {
        Self { seats, ..self }
    }

    fn seats(&self) -> Seats {
        self.seats.borrow().clone()
    }

    fn plays(&self, trick: Trick) -> bool {
        self.lies.tricks.contains(&trick)
    }

    fn others(&self) -> Vec<ValidatorId> {
        self.seats().ids().filter(|&peer| peer != self.signer.me).collect()
    }

    fn some_of(&mut self, mut peers: Vec<ValidatorId>) -> Vec<ValidatorId> {
        let share = self.rng.random();
        peers.retain(|_| self.rng.random_bool(share));
        peers
    }

    fn play(&mut self, trick: Trick, to: Vec<ValidatorId>, message: Message) -> Sends {
        use ordering::Message::{Answer, Certified, Piece, Proposal, Ticket, Vote};
        let is_piece = matches!(message, Message::Ordering(Piece(_)));
        let trick = if is_piece { trick.with_pieces() } else { trick };
        let message = match (trick, message) {
            (Trick::Stuff | Trick::Forge | Trick::DoubleReport, Message::Sheet(brief)) => {
                return self.lie_in_sheet(trick, to, brief);
            }
            (Trick::DoubleSign, message) => return self.double_sign(to, message),
            (Trick::Mispropose, message) => self.mispropose(message),
            (
                Trick::Withhold,
                message @ Message::Ordering(
                    Certified(_) | Proposal { .. } | Piece(_) | Answer { .. } | Ticket(_),
                ),
            ) => return vec![(self.some_of(to), message)],
            (Trick::Misrelay, message) => return self.misrelay(to, message, DAMAGE_CHANCE),
            (Trick::Deface, message) => return self.misrelay(to, message, 1.0),
            (Trick::Miscode, message) => self.miscode(message),
            (Trick::Spoil, message) => return self.spoil(to, message),
            (Trick::Hoard, message) => return self.hoard(to, message),
            (Trick::Squat, Message::Ordering(Proposal { .. } | Piece(_))) => return Vec::new(),
            (Trick::Resend, message) => return self.resend(to, message),
            (Trick::Stuff, message) if self.rng.random_bool(0.2) => self.stuff(message),
            (Trick::Forge, message) if self.rng.random_bool(0.02) => self.forge(message),
            (Trick::Mislead, message) => self.mislead(message),
            (Trick::DoubleReport, message) => self.double_report(message),
            (Trick::Flood, message) if self.may_flood() => {
                let flood = (0..FLOOD_MESSAGES).map(|_| (self.others(), self.nonsense()));
                return flood.chain([(to, message)]).collect();
            }
            (Trick::Garble, message) if self.rng.random_bool(0.05) => self.garble(message),
            (Trick::NeverFinalize, message) if is_finalize_vote(&message) => return Vec::new(),
            (Trick::Whisper, Message::Ordering(Ticket(_) | Proposal { .. } | Vote(_))) => {
                return Vec::new();
            }
            (Trick::Whisper, Message::Unlogged(_)) if to != [0] => return Vec::new(),
            (Trick::Whisper, Message::LeftOut(_) | Message::Sheet(_)) => return Vec::new(),
            (Trick::Whisper, Message::Entries(mut entries)) => {
                entries.retain(|entry| entry.subject().is_none());
                Message::Entries(entries)
            }
            (_, message) => message,
        };
        vec![(to, message)]
    }

    fn may_flood(&mut self) -> bool {
        let is_rested = self.flooded.is_none_or(|at| at.elapsed() >= FLOOD_PAUSE);
        let floods = is_rested && self.rng.random_bool(FLOOD_CHANCE);
        self.flooded = floods.then(Instant::now).or(self.flooded);
        floods
    }

    fn nonsense(&mut self) -> Message {
        let replayed = self.heard.choose(&mut self.rng).cloned();
        // A replayed vote is another's, and would get the flooder shunned at once.
        let is_vote = |m: &Message| matches!(m, Message::Ordering(ordering::Message::Vote(_)));
        replayed.filter(|m| !is_vote(m) && self.rng.random()).unwrap_or_else(|| self.absurdity())
    }
}

fn is_finalize_vote(message: &Message) -> bool {
    let Message::Ordering(ordering::Message::Vote(vote)) = message else { return false };
    vote.ballot.kind == VoteKind::Finalize
}

fn is_approval(entry: &Entry) -> bool {
    matches!(entry, Entry::Report(report) if report.message.reading.finding == Finding::Valid)
}

impl Tap for Liar {
    fn inbound(&mut self, from: ValidatorId, message: Message) -> Option<Message> {
        let mut message =
            if self.plays(Trick::Backslide) { stalling::blinker(message)? } else { message };
        if self.plays(Trick::DoubleSign) || self.plays(Trick::Backslide) {
            self.overhear(from, &message);
        }
        if self.plays(Trick::Spoil) {
            self.spoiler.overhear(&message);
        }
        if self.heard.len() == REMEMBERED {
            self.heard.swap_remove(self.rng.random_range(0..REMEMBERED));
        }
        self.heard.push(message.clone());
        if let (true, Message::Entries(entries)) = (self.plays(Trick::Sift), &mut message) {
            entries.retain(|entry| !is_approval(entry));
        }
        let censors = self.plays(Trick::Censor) || self.plays(Trick::Dawdle);
        let is_censored = censors
            && matches!(message, Message::Entries(_) | Message::Sheet(_) | Message::Waiting(_));
        let is_uncollected = self.plays(Trick::NeverFinalize) && is_finalize_vote(&message);
        (!is_censored && !is_uncollected).then_some(message)
    }

    fn vouching(&mut self, sheet: &Signed<Sheet>) {
        self.sheet = Some(sheet.message.clone());
    }

    /// It tells itself the truth, so that it stays alive to lie.
    fn outbound(&mut self, mut to: Vec<ValidatorId>, message: Message) -> Sends {
        let own = (to.extract_if(.., |peer| *peer == self.signer.me).collect(), message.clone());
        let mut sends = vec![(to, message)];
        for trick in self.lies.tricks.clone() {
            sends = sends.into_iter().flat_map(|(to, sent)| self.play(trick, to, sent)).collect();
        }
        sends.extend(self.release_hoard());
        if self.plays(Trick::NeverFinalize) {
            self.waiting.retain(|(_, message)| !is_finalize_vote(message));
        }
        sends.into_iter().chain(self.waiting.drain(..)).chain([own]).collect()
    }
}
