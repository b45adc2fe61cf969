//! How a committee becomes the next era's. A long line of handovers is checked on several cores.

use super::{Committee, decode_key, used_keys, vacant_key};
use crate::{Change, Handover, Member, ProofError, ValidatorId, bls};
use blst::min_sig::PublicKey;
use commonware_cryptography::ed25519;
use commonware_cryptography_curve25519::signing::VerifyingKey;
use std::{collections::HashSet, mem::take, sync::Arc, thread};

/// A seat's first address, its last true one, and the four mistakes that it may make in a row.
const MAX_ADDRESSES: usize = 6;
/// Each has a copy of the committee, which is 1 MB at 900 validators.
const MOST_THREADS: usize = 8;
/// Fewer handovers are not worth a thread and that copy.
const LEAST_SHARE: usize = 4;

/// The keys that a list of changes brings, in its order. Decoding them is most of the work of applying it.
#[derive(Default)]
struct NewKeys {
    signing: Vec<(VerifyingKey, ed25519::PublicKey)>,
    voting: Vec<PublicKey>,
}

impl NewKeys {
    fn of(changes: &[Change]) -> Option<Self> {
        let mut keys = Self::default();
        for change in changes {
            if let Some((_, identity)) = change.new_identity() {
                keys.signing.push(decode_key(&identity.signing_key)?);
                keys.voting.push(PublicKey::uncompress(&identity.voting_key.0).ok()?);
            } else if let Some((_, key)) = change.new_producer() {
                keys.signing.push(decode_key(&key)?);
            }
        }
        Some(keys)
    }
}

/// The caller's thread does the first. No pool stays behind, since a node needs this once in its life.
/// The caller also does those for which the process can get no thread.
fn side_by_side<T: Clone + Send, U: Send>(
    mut jobs: impl Iterator<Item = T>,
    work: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    thread::scope(|scope| {
        let first = jobs.next();
        let work = &work;
        let start = |job: T| {
            let copy = job.clone();
            thread::Builder::new().spawn_scoped(scope, move || work(copy)).map_err(|_| job)
        };
        let others: Vec<_> = jobs.map(start).collect();
        let others = others.into_iter().map(|other| match other {
            Ok(thread) => thread.join().expect("no job panics"),
            Err(job) => work(job),
        });
        first.map(work).into_iter().chain(others).collect()
    })
}

/// `index` is in the list, or the next after it.
fn put<T>(list: &mut Vec<T>, index: u16, item: T) {
    match list.get_mut(usize::from(index)) {
        Some(old) => *old = item,
        None => list.push(item),
    }
}

impl Committee {
    /// Becomes the next era's, by a handover whose certificate and changes the caller has checked.
    pub fn follow(this: &mut Arc<Self>, handover: &Handover) -> Result<(), ProofError> {
        Self::follow_with(this, handover, NewKeys::of(&handover.changes).as_ref())
    }

    /// Checks consecutive handovers and follows them, up to the first that is false.
    pub fn follow_true(this: &mut Arc<Self>, handovers: &[Handover]) -> Result<(), ProofError> {
        let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
        let shares = || handovers.chunks(handovers.len().div_ceil(threads).max(LEAST_SHARE));
        let keys = side_by_side(shares(), |share| {
            Vec::from_iter(share.iter().map(|handover| NewKeys::of(&handover.changes)))
        });
        // Each share starts from the committee that the earlier ones lead to, if they are all true.
        let mut hoped = Arc::new(Arc::make_mut(this).copy_for_certificates());
        let jobs = shares().zip(&keys).map(|(share, keys)| {
            let start = hoped.clone();
            _ = Self::follow_each(&mut hoped, share, keys);
            (start, share, keys)
        });
        let checked = side_by_side(jobs, |(start, share, keys)| Self::check(start, share, keys));
        shares().zip(&keys).zip(checked).try_for_each(|((share, keys), (count, outcome))| {
            Self::follow_each(this, &share[..count], keys).and(outcome)
        })
    }

    /// Without the two maps, which would be most of it. A client's used keys grow with the network's age.
    fn copy_for_certificates(&mut self) -> Self {
        let maps = (take(&mut self.used_keys), take(&mut self.dalek_keys));
        let copy = self.clone();
        (self.used_keys, self.dalek_keys) = maps;
        copy
    }

    /// How many are true, and what is wrong with the next.
    fn check(
        mut committee: Arc<Self>,
        handovers: &[Handover],
        keys: &[Option<NewKeys>],
    ) -> (usize, Result<(), ProofError>) {
        let mut claims = Vec::new();
        let outcome = handovers.iter().zip(keys).try_for_each(|(handover, keys)| {
            let vote = handover.vote(&committee, Change::digest_of(&handover.changes))?;
            let key = committee.aggregate_key(&handover.certificate.signers);
            claims.push((&handover.certificate.signature, vote, key.ok_or(ProofError::Signature)?));
            Self::follow_with(&mut committee, handover, keys.as_ref())
        });
        let count = bls::count_true(&claims);
        (count, if count < claims.len() { Err(ProofError::Signature) } else { outcome })
    }

    fn follow_each(
        this: &mut Arc<Self>,
        handovers: &[Handover],
        keys: &[Option<NewKeys>],
    ) -> Result<(), ProofError> {
        let mut steps = handovers.iter().zip(keys);
        steps.try_for_each(|(handover, keys)| Self::follow_with(this, handover, keys.as_ref()))
    }

    /// Changes nothing if no honest validator would have voted for the changes.
    fn follow_with(
        this: &mut Arc<Self>,
        handover: &Handover,
        keys: Option<&NewKeys>,
    ) -> Result<(), ProofError> {
        if handover.era() != this.era {
            return Err(ProofError::Era { found: handover.era(), known: this.era });
        }
        let fit = Change::follow(&handover.changes, this.rules(), &this.seats).is_ok();
        let keys = keys.filter(|_| fit).ok_or(ProofError::Changes(this.era))?;
        Arc::make_mut(this).hand_over(&handover.changes, keys);
        Ok(())
    }

    fn hand_over(&mut self, changes: &[Change], keys: &NewKeys) {
        self.seats = self.seats.after(changes);
        let id_space = self.seats.id_space();
        self.genesis.validators.resize_with(id_space, Member::vacant);
        self.former_addresses.resize_with(id_space, Vec::new);
        self.signing_keys.resize_with(id_space, vacant_key);
        self.dalek_keys.extend(keys.signing.iter().cloned());
        let mut signing = keys.signing.iter().map(|(key, _)| key.clone());
        let mut voting = keys.voting.iter();
        for change in changes {
            if let Some((validator, identity)) = change.new_identity() {
                let index = usize::from(validator);
                self.used_keys.extend(used_keys((validator, identity)));
                self.genesis.validators[index].identity = identity.clone();
                self.signing_keys[index] = signing.next().expect("it was decoded");
                self.voting_keys.set(index, *voting.next().expect("it was decoded"));
            } else if let Change::VacateSeat { validator } = *change {
                self.vacate(validator);
            } else if let Some((shard, key)) = change.new_producer() {
                put(&mut self.genesis.producers, shard, key);
                put(&mut self.producer_keys, shard, signing.next().expect("it was decoded"));
            }
            self.note_address(change);
        }
        self.genesis.rules = self.genesis.rules.after(changes);
        // Not every time, since it looks at each seat.
        if self.dalek_keys.len() > 2 * (self.signing_keys.len() + self.producer_keys.len()) {
            let present: HashSet<_> = self.signing_keys.iter().chain(&self.producer_keys).collect();
            self.dalek_keys.retain(|key, _| present.contains(key));
        }
        self.era += 1;
    }

    fn vacate(&mut self, validator: ValidatorId) {
        let index = usize::from(validator);
        self.genesis.validators[index] = Member::vacant();
        self.former_addresses[index].clear();
        self.signing_keys[index] = vacant_key();
        self.voting_keys.set(index, PublicKey::default());
    }

    fn note_address(&mut self, change: &Change) {
        let Some((validator, address)) = change.new_address() else { return };
        let (seat, address) = (usize::from(validator), address.to_owned());
        let former = &mut self.former_addresses[seat];
        former.push(std::mem::replace(&mut self.genesis.validators[seat].address, address.clone()));
        former.retain(|old| *old != address && !change.gives_a_seat());
        if former.len() >= MAX_ADDRESSES {
            // The first stays, since it is the one that an operator can mend in the genesis file.
            former.remove(1);
        }
    }
}
