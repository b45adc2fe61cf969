//! An elected newcomer, until it has its seat. It follows the log through [`Note`]s, answers the ledger's
//! call once it holds the whole history, and tells the voters when it has stored their last batch.

use super::{
    Answer, Note, Request,
    keepers::{Reminder, Stored},
    study::Study,
};
use crate::{Fetch, NodeError, courier::Courier};
use lattice_link::Socket;
use lattice_ordering::CertifiedBallot;
use lattice_protocol::{Committee, Digest, Secret, ValidatorId};
use lattice_store::{CANDIDATE, Disk, Journaled};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::time::Instant;

/// Validators that it turns to on each tick, so that one that is down or lies seldom costs the tick.
const ASKED_AT_ONCE: usize = 2;

pub struct Candidate<'a> {
    secret: &'a Secret,
    disk: Arc<dyn Disk>,
    seed: [u8; 32],
    /// The seat that validators have welcomed it to in this run.
    welcomed_to: Option<ValidatorId>,
    study: Option<Study>,
    turn: usize,
    tokens: BTreeMap<ValidatorId, Digest>,
    /// The last request to each, to be sent again if it needs another token.
    requests: BTreeMap<ValidatorId, Option<Fetch>>,
    /// Those whose certificates it awaits. No one gets more checked than it was asked for.
    asked: BTreeSet<ValidatorId>,
    reminder: Reminder,
    has_warned: bool,
}

impl<'a> Candidate<'a> {
    /// `seed` is secret, and new with each run.
    pub fn new(
        secret: &'a Secret,
        genesis: &Arc<Committee>,
        disk: Arc<dyn Disk>,
        seed: [u8; 32],
    ) -> Result<Self, NodeError> {
        let journal = Journaled::read(&*disk, genesis.id());
        let has_begun = journal.is_ok_and(|it| it.is_some_and(|it| it.validator == CANDIDATE));
        let (welcomed_to, study, tokens, requests, asked, reminder, has_warned) = <_>::default();
        // Newcomers should not all begin with the same validators.
        let turn = u16::from_be_bytes([seed[0], seed[1]]).into();
        let mut candidate = Self {
            secret,
            disk,
            seed,
            welcomed_to,
            study,
            turn,
            tokens,
            requests,
            asked,
            reminder,
            has_warned,
        };
        // Validators that have gone back to before its election will not answer, and it must show what it holds.
        if has_begun {
            candidate.begin(genesis, Instant::now())?;
        }
        Ok(candidate)
    }

    pub fn study(&self) -> Option<&Study> {
        self.study.as_ref()
    }

    /// Keeps strangers from sending an answer, and one validator from sending another's.
    fn nonce(&self, validator: ValidatorId) -> Digest {
        Digest::of(&[b"lattice-candidate", &self.seed, &validator.to_be_bytes()])
    }

    /// `ready_for` is the seat that validators have welcomed it to. It asks without one too, since the
    /// era's last batch may wait for it while too few can give a welcome.
    pub fn tick(
        &mut self,
        ready_for: Option<ValidatorId>,
        courier: &Courier,
        now: Instant,
        socket: &mut dyn Socket,
    ) -> Result<(), NodeError> {
        self.welcomed_to = ready_for;
        let committee = courier.succession().current();
        self.turn += ASKED_AT_ONCE;
        let due = (self.turn..self.turn + ASKED_AT_ONCE).map(|it| committee.seats().at_rank(it));
        for seat in due.clone() {
            self.asked.insert(seat);
            self.ask(seat, None, courier, socket);
        }
        let Some(study) = &mut self.study else { return Ok(()) };
        study.tend(now)?;
        let call = study.reached().ledger.call_to(&self.secret.signing_key());
        if let Some(arrival) = call.filter(|it| ready_for == Some(it.validator) && study.is_whole())
        {
            study.sync()?;
            let arrived = Note::Arrived(self.secret.sign(committee.id(), arrival));
            due.for_each(|seat| arrived.post(seat, courier, socket));
        }
        Ok(())
    }

    /// Call it after each tick and each read. Returns when it is due again, if that may be before the next.
    pub fn advance(
        &mut self,
        courier: &Courier,
        now: Instant,
        socket: &mut dyn Socket,
    ) -> Result<Option<Instant>, NodeError> {
        let Some(study) = &mut self.study else { return Ok(None) };
        let (committee, key) = (courier.succession().current(), self.secret.signing_key());
        let (fetches, due) = (study.advance(committee, now)?, study.next_request(now));
        let last = study.tip().filter(|it| it.ledger.ends_in_an_election());
        if let Some(last) = last.filter(|it| it.ledger.elected(&key).is_some())
            && self.reminder.take_due(last.digest, now)
        {
            study.sync()?;
            let stored =
                Stored { key, batch: last.digest, is_welcomed: self.welcomed_to.is_some() };
            let stored = Note::Stored(self.secret.sign(committee.id(), stored));
            committee.seats().ids().for_each(|seat| stored.post(seat, courier, socket));
        }
        for (peer, fetch) in fetches {
            if let Some(seat) = peer.seat() {
                self.ask(seat, Some(fetch), courier, socket);
            }
        }
        Ok(due)
    }

    /// Takes any bytes.
    pub fn receive(
        &mut self,
        datagram: &[u8],
        courier: &Courier,
        now: Instant,
        socket: &mut dyn Socket,
    ) -> Result<(), NodeError> {
        let Some(Note::Answer { from, nonce, answer }) = Note::read(datagram) else {
            return Ok(());
        };
        if nonce != self.nonce(from) || !courier.succession().current().seats().contains(from) {
            return Ok(());
        }
        match (answer, &mut self.study) {
            (Answer::Token(token), _) => {
                self.tokens.insert(from, token);
                if let Some(fetch) = self.requests.remove(&from) {
                    self.send(from, fetch, courier, socket);
                }
            }
            (Answer::Certificates(newest), _) if self.asked.remove(&from) => {
                newest.into_iter().flatten().try_for_each(|it| self.note(it, courier, now))?
            }
            (Answer::Fetched(fetched), Some(study)) => study.receive(from.into(), fetched, now)?,
            (Answer::Certificates(_) | Answer::Fetched(_), _) => {}
        }
        Ok(())
    }

    /// Leaves the folder to the node.
    pub fn finish(self) -> Result<(), NodeError> {
        self.study.map_or(Ok(()), |mut study| study.sync())
    }

    fn note(
        &mut self,
        certified: CertifiedBallot,
        courier: &Courier,
        now: Instant,
    ) -> Result<(), NodeError> {
        let (known, is_news) = (courier.succession(), |it: &Study| it.is_news(&certified));
        // Validators give tokens only to the elected. Until an honest one has, the folder is left alone.
        let is_elected = self.study.is_some()
            || self.welcomed_to.is_some()
            || self.tokens.len() > known.current().seats().faulty();
        let is_wanted = is_elected && self.study.as_ref().is_none_or(is_news);
        if !(is_wanted && certified.is_valid(known.current())) {
            return Ok(());
        }
        if self.study.is_none() {
            self.begin(known.first(), now)?;
        }
        self.study.iter_mut().for_each(|study| study.note(certified.clone()));
        Ok(())
    }

    fn begin(&mut self, genesis: &Arc<Committee>, now: Instant) -> Result<(), NodeError> {
        if self.may_begin(genesis)? {
            tracing::info!("this key is elected: fetching the history");
            let seed = Digest::of(&[b"lattice-study", &self.seed]).0;
            self.study = Some(Study::open(genesis, self.disk.clone(), seed, now)?);
        }
        Ok(())
    }

    /// A motion by hand lets a newcomer use its leaver's folder, and one liar can make it seem elected.
    /// So such a folder is no error.
    fn may_begin(&mut self, genesis: &Committee) -> Result<bool, NodeError> {
        let journaled = Journaled::read(&*self.disk, genesis.id())?.map(|it| it.validator);
        let owner = self.disk.label().map(|it| it.validator).or(journaled);
        let other = owner.filter(|&owner| owner != CANDIDATE);
        if let Some(seat) = other.filter(|_| !std::mem::replace(&mut self.has_warned, true)) {
            tracing::warn!(
                "this key is elected, and cannot fetch the history, since the data folder is validator \
                 {seat}'s: start the node on an empty one"
            );
        }
        Ok(other.is_none())
    }

    fn ask(
        &mut self,
        to: ValidatorId,
        fetch: Option<Fetch>,
        courier: &Courier,
        socket: &mut dyn Socket,
    ) {
        self.requests.insert(to, fetch.clone());
        self.send(to, fetch, courier, socket);
    }

    fn send(
        &self,
        to: ValidatorId,
        fetch: Option<Fetch>,
        courier: &Courier,
        socket: &mut dyn Socket,
    ) {
        let (key, token) =
            (self.secret.signing_key(), self.tokens.get(&to).copied().unwrap_or_default());
        Note::Request(Request { key, nonce: self.nonce(to), token, fetch })
            .post(to, courier, socket);
    }
}
