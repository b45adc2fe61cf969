//! The changes that lie between the network, once all that has passed is in force, and a roster.
//!
//! Every node with the same roster finds the same ones. Making some leaves the rest as they were, so
//! motions that hold different ones can pass in any order.

use super::file::{Elected, Payment, Roster};
use anyhow::ensure;
use lattice_ledger::Ledger;
use lattice_protocol::{Change, HexBytes, Identity, StakeChange, ValidatorId};
use std::collections::BTreeMap;

/// What a signing key or a link key has been to the network.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holding {
    Never,
    /// Its operator has this seat, though it may have rotated to other keys.
    Seat(ValidatorId),
    Ended,
}

/// A motion takes its changes from one group, so that none waits for what holds up another.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Gap {
    pub shards: Vec<Change>,
    pub stakes: Vec<Change>,
    /// A newcomer takes a leaver's seat if there is one, so the leaver stays until it has arrived.
    pub seatings: Vec<Change>,
    pub vacatings: Vec<Change>,
    /// Payments to newcomers whose seats have passed, which must wait for the handover.
    later_payments: usize,
    /// Why each of the elected who can have no seat cannot. A leaver stays for each, as for one who
    /// has yet to arrive. So an old file does not put out those who have succeeded its operators.
    pub unfit: Vec<String>,
}

fn coming(ledger: &Ledger) -> impl DoubleEndedIterator<Item = &Change> {
    ledger.scheduled().iter().flat_map(|passed| &passed.motion.changes)
}

fn is_being_given(ledger: &Ledger, seat: ValidatorId) -> bool {
    coming(ledger).any(|it| it.gives_a_seat() && it.validator() == Some(seat))
}

pub fn has_key(identity: &Identity, key: &HexBytes<32>) -> bool {
    [identity.signing_key, identity.link_key].contains(key)
}

fn after(holding: Holding, key: &HexBytes<32>, change: &Change) -> Holding {
    match change.new_identity() {
        Some((seat, new)) if has_key(new, key) => Holding::Seat(seat),
        _ if change.unseats().map(Holding::Seat) == Some(holding) => Holding::Ended,
        _ => holding,
    }
}

impl Gap {
    /// `present` are the producers' keys that are in force.
    pub fn between(
        (ledger, present): (&Ledger, &[HexBytes<32>]),
        roster: &Roster,
        holding_of: impl Fn(&HexBytes<32>) -> anyhow::Result<Holding>,
    ) -> anyhow::Result<Self> {
        let (mut stayers, mut newcomers) = (BTreeMap::new(), BTreeMap::new());
        let (mut unfit, mut entries) =
            (Vec::new(), Vec::from_iter(roster.validators.iter().enumerate()));
        // A flawed entry may have copied a sound one's signing key.
        entries.sort_by_key(|(_, elected)| elected.flaw.is_some());
        for (at, elected) in entries {
            let key = &elected.identity.signing_key;
            let coming_of = |key| {
                holding_of(key)
                    .map(|now| coming(ledger).fold(now, |it, change| after(it, key, change)))
            };
            // A sitting operator whose signing key is garbled must not pass for a leaver.
            let holding = match elected
                .flaw
                .as_ref()
                .map(|_| coming_of(&elected.identity.link_key))
                .transpose()?
            {
                Some(seated @ Holding::Seat(_)) => seated,
                _ => coming_of(key)?,
            };
            match (holding, &elected.flaw) {
                (Holding::Seat(seat), _) if !stayers.contains_key(&seat) => {
                    stayers.insert(seat, &elected.stake_changes[..]);
                }
                // Anyone can copy public keys and an address, so nothing shows which is the operator's.
                (Holding::Seat(seat), flaw) => {
                    stayers.insert(seat, &[]);
                    let flaw = flaw.as_deref().unwrap_or("old keys are listed beside new ones");
                    unfit.push(format!(
                        "validators[{at}]: {flaw}; the stake of seat {seat} will not change while it \
                         is listed twice"
                    ));
                }
                (_, Some(flaw)) => unfit.push(format!("validators[{at}]: {flaw}")),
                (Holding::Never, None) => _ = newcomers.insert(key.0, elected),
                (Holding::Ended, None) => unfit.push(format!(
                    "the keys of validators[{at}] have lost their seat, and cannot serve again: the \
                     file is out of date, or that operator needs new keys"
                )),
            }
        }

        let seats = ledger.coming_seats();
        let mut leavers = seats.ids().filter(|seat| !stayers.contains_key(seat));
        let mut vacant = (0..).filter(|&seat| !seats.contains(seat));
        let seat = |elected: &Elected| {
            let Elected { identity, address, .. } = elected.clone();
            match leavers.next() {
                Some(validator) => Change::Seat { validator, identity, address },
                None => {
                    let validator = vacant.next().expect("the numbers do not end");
                    Change::AddSeat { validator, identity, address }
                }
            }
        };
        // Until a newcomer is seated, the count of payments is that of the seat's last operator.
        let (unseated, seated): (Vec<_>, Vec<_>) =
            stayers.iter().partition(|&(&seat, _)| is_being_given(ledger, seat));
        let payments = seated.into_iter().map(|(&seat, &listed)| due_payment(ledger, seat, listed));
        Ok(Self {
            shards: shard_changes((ledger, present), roster)?,
            stakes: payments.filter_map(Result::transpose).collect::<Result<_, _>>()?,
            seatings: newcomers.into_values().map(seat).collect(),
            vacatings: leavers
                .skip(unfit.len())
                .map(|validator| Change::VacateSeat { validator })
                .collect(),
            later_payments: unseated.iter().map(|(_, it)| it.len()).sum(),
            unfit,
        })
    }

    pub fn changes_to_come(&self) -> usize {
        self.groups().map(<[_]>::len).into_iter().sum::<usize>()
            + self.later_payments
            + self.unfit.len()
    }

    pub fn groups(&self) -> [&[Change]; 4] {
        [&self.shards, &self.stakes, &self.seatings, &self.vacatings]
    }
}

fn due_payment(
    ledger: &Ledger,
    validator: ValidatorId,
    listed: &[Payment],
) -> anyhow::Result<Option<Change>> {
    let made = ledger.stake_changes(validator);
    let due = listed.iter().find(|it| it.number >= made);
    let Some(&Payment { number, amount }) = due else {
        return Ok(None);
    };
    ensure!(number == made, "it lacks stake change number {made} of validator {validator}");
    Ok(Some(StakeChange { validator, revision: ledger.stake_revision(validator), amount }.into()))
}

fn shard_changes(
    (ledger, present): (&Ledger, &[HexBytes<32>]),
    roster: &Roster,
) -> anyhow::Result<Vec<Change>> {
    let Some(producers) = &roster.producers else { return Ok(Vec::new()) };
    let (listed, shards) = (producers.len(), ledger.coming_rules().shards);
    ensure!(
        listed >= shards.into(),
        "it lists {listed} producers for {shards} shards; a retired shard keeps its place, as null"
    );
    let mut changes = Vec::new();
    for (shard, &wanted) in (0..).zip(producers) {
        ensure!(shard < shards || wanted.is_some(), "shard {shard} is new, so it needs a producer");
        let key = present.get(usize::from(shard)).copied();
        let key = key.filter(|_| !ledger.retired_shards().contains(&shard));
        let latest = coming(ledger).rfind(|change| change.shard() == Some(shard));
        changes.extend(match (latest.map_or(key, |it| it.new_producer().map(|it| it.1)), wanted) {
            (None, Some(key)) => Some(Change::AddShard { shard, key }),
            (Some(old), Some(key)) if old != key => Some(Change::Producer { shard, key }),
            (Some(_), None) => Some(Change::RetireShard { shard }),
            _ => None,
        });
    }
    Ok(changes)
}
