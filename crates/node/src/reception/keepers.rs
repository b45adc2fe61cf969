//! Which of an elected set have stored the batch that hands the network over to them.
//!
//! Those who lose an election may switch off once that batch is final. So no one votes to finalize it
//! until a quorum of the elected say that they have it (`docs/changes.md`, rule G14).

use crate::{chain::State, timers::REPEATS_APART};
use lattice_protocol::{
    Change, Digest, HexBytes, Seats, Signed, Signers, Statement, ValidatorId, is_signed_by,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tokio::time::Instant;

/// About 8 kB of them.
const RELAYED_AT_ONCE: usize = 64;
const MOST_NAMED: usize = 8;

/// A newcomer's word that a power cut would leave it this batch, and the ledger after it. One who
/// stays says so over the link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    pub key: HexBytes<32>,
    pub batch: Digest,
    /// Enough validators have welcomed it in this run, so it will take its seat intact.
    pub is_welcomed: bool,
}

impl Statement for Stored {
    const NAMESPACE: &'static [u8] = b"lattice-stored";

    fn to_bytes(&self) -> Vec<u8> {
        [&self.key.0[..], &self.batch.0, &[self.is_welcomed.into()]].concat()
    }
}

/// By seat, the batch that each has last named. A seat's leaver does not speak for its newcomer.
#[derive(Default)]
pub struct Keepers {
    seated: BTreeMap<ValidatorId, Digest>,
    newcomers: BTreeMap<ValidatorId, Signed<Stored>>,
    relays: usize,
}

fn seats_given_after(last: &State) -> Signers {
    let changes = last.ledger.handover().unwrap_or_default().iter();
    changes.filter(|change| change.gives_a_seat()).filter_map(Change::validator).collect()
}

pub fn stays_after(last: &State, seat: ValidatorId) -> bool {
    last.ledger.seats().contains(seat) && !seats_given_after(last).contains(seat)
}

impl Keepers {
    pub fn note_seated(&mut self, seat: ValidatorId, batch: Digest) {
        self.seated.insert(seat, batch);
    }

    pub fn note_newcomers(&mut self, words: Vec<Signed<Stored>>, last: &State, network: &Digest) {
        for stored in words.into_iter().take(RELAYED_AT_ONCE) {
            let Stored { key, batch, is_welcomed } = stored.message;
            if batch == last.digest
                && let Some((seat, _)) = last.ledger.elected(&key)
                && !self.has_word(seat, batch, is_welcomed)
            {
                if !is_signed_by(&key, network, &stored) {
                    return;
                }
                self.newcomers.insert(seat, stored);
            }
        }
    }

    fn has_word(&self, seat: ValidatorId, batch: Digest, needs_welcome: bool) -> bool {
        let word = self.newcomers.get(&seat).map(|it| &it.message);
        word.is_some_and(|it| it.batch == batch && (it.is_welcomed || !needs_welcome))
    }

    /// The next few of the newcomers' words, and the voter to pass them to. Both go round.
    pub fn next_relay(
        &mut self,
        last: &State,
        (me, voters): (ValidatorId, &Seats),
    ) -> Option<(ValidatorId, Vec<Signed<Stored>>)> {
        let words = self.newcomers.values().filter(|it| it.message.batch == last.digest);
        let count = words.clone().count();
        let first = (self.relays * RELAYED_AT_ONCE).checked_rem(count)?;
        self.relays += 1;
        let words = words.cycle().skip(first).take(count.min(RELAYED_AT_ONCE));
        Some((voters.at_rank(usize::from(me) + self.relays), words.cloned().collect()))
    }

    /// The seats of the elected that have not said so.
    fn silent(&self, last: &State, needs_welcome: bool) -> impl Iterator<Item = ValidatorId> {
        let given = seats_given_after(last);
        last.ledger.seats().ids().filter(move |&seat| match given.contains(seat) {
            true => !self.has_word(seat, last.digest, needs_welcome),
            false => self.seated.get(&seat) != Some(&last.digest),
        })
    }

    pub fn are_a_quorum(&self, last: &State) -> bool {
        self.silent(last, false).count() <= last.ledger.seats().faulty()
    }

    /// Whom an operator should start, unless they are a quorum.
    pub fn name_the_silent(&self, last: &State) -> Option<String> {
        let (silent, elected) = (Vec::from_iter(self.silent(last, false)), last.ledger.seats());
        let lacking = silent.len().checked_sub(elected.faulty()).filter(|&it| it > 0)?;
        let changes = last.ledger.handover().unwrap_or_default().iter();
        let given = changes.filter(|it| it.gives_a_seat());
        let newcomers = BTreeMap::from_iter(given.filter_map(Change::new_address));
        let name = |seat: &ValidatorId| match newcomers.get(seat) {
            Some(address) => format!("the newcomer of seat {seat} at {address}"),
            None => format!("validator {seat}"),
        };
        let names = Vec::from_iter(silent.iter().take(MOST_NAMED).map(name)).join(", ");
        Some(format!(
            "the log waits until {lacking} more of the elected have stored its last batch: start those \
             that are down, such as {names}"
        ))
    }

    pub fn are_a_welcomed_quorum(&self, last: &State) -> bool {
        self.silent(last, true).count() <= last.ledger.seats().faulty()
    }
}

/// When a keeper says so. Datagrams get lost, and voters restart.
#[derive(Default)]
pub struct Reminder(Option<(Digest, Instant)>);

impl Reminder {
    pub fn take_due(&mut self, batch: Digest, now: Instant) -> bool {
        let is_due = self.0.is_none_or(|(told, at)| told != batch || now - at >= REPEATS_APART);
        if is_due {
            self.0 = Some((batch, now));
        }
        is_due
    }
}
