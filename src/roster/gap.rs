//! The changes that lie between the network, once all that has passed is in force, and a roster.
//!
//! Every node with the same roster finds the same ones. Making some leaves the rest as they were, so
//! motions that hold different ones can pass in any order.

use super::file::{Elected, Payment, Roster};
use anyhow::ensure;
use lattice_ledger::{Ledger, with_fitting_rules};
use lattice_protocol::{Change, Digest, Election, HexBytes, Identity, StakeChange, ValidatorId};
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
    /// Names the slate, unless that is empty and no other election has to be called off.
    pub election: Option<Change>,
    /// All changes to the seats, with the rules that they require. Newcomers take leavers' seats first.
    pub slate: Vec<Change>,
    /// Payments to newcomers whose seats have passed, which must wait for the handover.
    later_payments: usize,
    /// Why each entry that is refused is. A leaver stays for each, in a place that would have been a
    /// faulty one's. So an old file does not put out those who have succeeded its operators.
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
        (ledger, present, history): (&Ledger, &[HexBytes<32>], &Digest),
        roster: &Roster,
        holding_of: impl Fn(&HexBytes<32>) -> anyhow::Result<Holding>,
        is_unused: impl Fn(&Identity) -> anyhow::Result<bool>,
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
                (Holding::Seat(seat), _) => {
                    let (first, payments) = stayers.entry(seat).or_insert((at, &elected.stake_changes[..]));
                    if *first != at {
                        unfit.push(refuse_copy(seat, (*first, payments), (at, elected)));
                    }
                }
                (_, Some(flaw)) => unfit.push(format!("validators[{at}]: {flaw}")),
                (Holding::Never, None) if is_unused(&elected.identity)? => _ = newcomers.insert(key.0, elected),
                (Holding::Never, None) => unfit.push(format!(
                    "one of the keys of validators[{at}] is, or once was, a validator's: that operator needs new keys"
                )),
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
        let payments =
            seated.into_iter().map(|(&seat, &(_, listed))| due_payment(ledger, seat, listed));
        let mut slate = Vec::from_iter(newcomers.into_values().map(seat));
        slate.extend(leavers.skip(unfit.len()).map(|validator| Change::VacateSeat { validator }));
        let mut slate = with_fitting_rules(&ledger.coming_rules(), slate);
        if !slate.is_empty()
            && let Err(misfit) = ledger.check_slate(&slate)
        {
            unfit.push(format!("the elected set is refused: {misfit}"));
            slate.clear();
        }
        let mut is_needed = !slate.is_empty() || ledger.election().is_some();
        if let Some(doubt) = doubt_of_keys((ledger, history), roster, &slate) {
            unfit.push(doubt);
            (slate, is_needed) = (Vec::new(), false);
        }
        Ok(Self {
            shards: shard_changes((ledger, present), roster)?,
            stakes: payments.filter_map(Result::transpose).collect::<Result<_, _>>()?,
            election: is_needed.then(|| Election::of(&slate).into()),
            slate,
            later_payments: unseated.iter().map(|(_, (_, listed))| listed.len()).sum(),
            unfit,
        })
    }

    pub fn changes_to_come(&self) -> usize {
        let seats = self.slate.iter().filter_map(Change::validator).count();
        self.shards.len() + self.stakes.len() + seats + self.later_payments + self.unfit.len()
    }

    pub fn groups(&self) -> [&[Change]; 3] {
        [self.election.as_slice(), &self.shards, &self.stakes]
    }
}

/// A continuation may have given up a rotation. The operator's new key then looks like a stranger's, who
/// would get its seat with a new stake. An election that the log has kept is from before any such rotation.
fn doubt_of_keys(
    (ledger, history): (&Ledger, &Digest),
    roster: &Roster,
    slate: &[Change],
) -> Option<String> {
    let reseated = slate.iter().filter(|it| it.gives_a_seat()).filter_map(Change::unseats).count();
    let is_approved =
        ledger.election().is_some_and(|it| it.0.election() == Some(Election::of(slate)));
    let is_checked = roster.history.unwrap_or(roster.network) == *history;
    (reseated > 0 && !is_approved && !is_checked).then(|| {
        format!(
            "it would give {reseated} of the seats to new operators with new stakes, and was not written for \
             this history. Where a continuation has given up a rotation, list that operator's earlier key. \
             Then put \"history\": \"{history}\" into the file"
        )
    })
}

/// Anyone can copy public keys and an address, so nothing shows which entry is the operator's. To
/// refuse the whole file would let one copier stop every election.
fn refuse_copy(
    seat: ValidatorId,
    (first, payments): (usize, &mut &[Payment]),
    (at, copy): (usize, &Elected),
) -> String {
    let refused = match *payments == copy.stake_changes {
        true => "one of them is refused",
        false => {
            *payments = &[];
            "the stake_changes of both are refused"
        }
    };
    let flaw =
        copy.flaw.as_ref().map(|it| format!(" (validators[{at}]: {it})")).unwrap_or_default();
    format!(
        "validators[{}] and validators[{}] have the same keys, old or new, of seat {seat}, so {refused}: \
         delete the entry that is not its operator's{flaw}",
        first.min(at),
        first.max(at)
    )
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
