//! A node's succession of committees. Only the latest are in memory, so that neither the start
//! nor the memory grows with the number of handovers.
//!
//! Each is also synced beside the signing record before the node acts on it. So a record never names
//! an era that the node cannot prove, even once the data folder is lost.

mod shelf;

pub(crate) use shelf::{begins_with_handover, begins_with_handover_of};

use crate::{Disk, SigningDisk, StoreError};
use lattice_protocol::{
    Change, Committee, Finality, Handover, HexBytes, ProofError, Rules, Seating, ValidatorId,
    era_of,
};
use serde::{Deserialize, Serialize};
use shelf::{Shelf, rekeyed_by};
use std::{collections::BTreeMap, ops::Range, sync::Arc};

/// How many handovers and changes may wait in memory, at under 1 kB each.
const UNSAVED_PARTS: usize = 4096;
/// A commit of the index takes four syncs, for which every node's votes would wait at a handover.
/// So it comes only after this many, which a start reads in a moment.
const UNLISTED_PARTS: usize = 256;
const SCRUBBED_HANDOVERS: u64 = 8;

/// What pages ask about every verdict. It grows only with changes of the rules, and of their counts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Milestones {
    /// Each new set of rules, with the log time of its handover.
    rules: Vec<(u64, Rules)>,
    /// The log time of the handover that last gave each seat away.
    seated_us: BTreeMap<ValidatorId, u64>,
}

#[derive(Serialize, Deserialize)]
struct Checkpoint {
    seating: Seating,
    milestones: Milestones,
    end: u64,
}

/// How far a data folder's handovers lead.
pub struct Known {
    pub committee: Arc<Committee>,
    /// More follows them in their file, which is damaged or torn.
    pub is_cut_short: bool,
}

impl Known {
    /// Writes nothing, and so uses no index: it reads every handover.
    pub fn read(genesis: Arc<Committee>, disk: Arc<dyn Disk>) -> Self {
        Self::read_each(genesis, disk, drop)
    }

    /// The same, and it gives each to `take`, oldest first.
    pub fn read_each(
        genesis: Arc<Committee>,
        disk: Arc<dyn Disk>,
        mut take: impl FnMut(Handover),
    ) -> Self {
        let (shelf, mut committee) = (Shelf::new(genesis.clone(), disk, None), genesis);
        let mut cursor = <_>::default();
        while let Some((handover, next)) = shelf.next(committee.era(), cursor)
            && Committee::follow(&mut committee, &handover).is_ok()
        {
            cursor = next;
            take(handover);
        }
        Self { committee, is_cut_short: shelf.goes_on_after(cursor[0]) }
    }
}

/// Clones share the files, and only one of them may be added to. The others go on reading.
#[derive(Clone, Debug)]
pub struct StoredSuccession {
    shelf: Arc<Shelf>,
    current: Arc<Committee>,
    last: Option<Arc<Handover>>,
    milestones: Arc<Milestones>,
    /// The latest, which the index lacks.
    unlisted: Vec<Handover>,
    /// Where the saved ones among those begin.
    places: Vec<u64>,
    /// Of the saved ones, in their file.
    end: u64,
}

impl StoredSuccession {
    /// Of the data folder alone. If it finds damage, it keeps the handovers before that. Any peer
    /// has the rest.
    pub fn open(genesis: Arc<Committee>, disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        Self::open_on(Shelf::new(genesis, disk, None))
    }

    /// As a node needs it. The data folder and the copy beside the record each get what they lack
    /// from the other.
    pub fn open_with_copy(
        genesis: Arc<Committee>,
        disk: Arc<dyn Disk>,
        signing: &dyn SigningDisk,
    ) -> Result<Self, StoreError> {
        Self::open_on(Shelf::new(genesis, disk, signing.handovers().map_err(StoreError::Signing)?))
    }

    fn open_on(shelf: Shelf) -> Result<Self, StoreError> {
        let mut succession = Self::empty(Arc::new(shelf));
        let opened = succession.resume().and_then(|()| succession.read_on());
        let damage = opened.as_ref().err().map(StoreError::to_string);
        succession.rebuild_after(opened)?;
        if !succession.shelf.is_given_up(succession.end) {
            damage.inspect(|damage| tracing::error!("{damage}"));
        }
        Ok(succession)
    }

    fn empty(shelf: Arc<Shelf>) -> Self {
        let (current, (last, milestones, unlisted, places, end)) =
            (shelf.genesis.clone(), <_>::default());
        Self { shelf, current, last, milestones, unlisted, places, end }
    }

    fn resume(&mut self) -> Result<(), StoreError> {
        let checkpoint = self.shelf.open_index(|checkpoint: &Checkpoint| checkpoint.seating.era)?;
        let Some(Checkpoint { seating, milestones, end }) = checkpoint else { return Ok(()) };
        // This also shows that the index is of this file, and of this network.
        self.last = Some(Arc::new(self.shelf.handover(seating.era - 1)?));
        if !self.shelf.copy_up_to(seating.era - 1, end)? {
            return self.rebuild();
        }
        let current = self.first().resume(seating, self.shelf.clone());
        let unusable = || StoreError::corrupt(crate::DataFile::HandoverIndex, "a key is no key");
        (self.current, self.milestones, self.end) =
            (current.ok_or_else(unusable)?.into(), milestones.into(), end);
        Ok(())
    }

    fn rebuild_after(&mut self, outcome: Result<(), StoreError>) -> Result<(), StoreError> {
        if matches!(outcome, Err(StoreError::Corrupt { .. })) { self.rebuild() } else { outcome }
    }

    fn rebuild(&mut self) -> Result<(), StoreError> {
        self.shelf.forget_index();
        *self = Self::empty(self.shelf.clone());
        self.read_on()?;
        *self.shelf.damage.lock() = None;
        Ok(())
    }

    /// Takes the records that the index lacks. They are written again, since after a failed sync
    /// they may be only in the page cache, which then counts them as written.
    fn read_on(&mut self) -> Result<(), StoreError> {
        let mut cursor = [self.end; 2];
        while let Some((handover, next)) = self.shelf.next(self.current.era(), cursor)
            && self.push_checked(handover).is_ok()
        {
            cursor = next;
            if self.should_save() {
                tracing::info!(era = self.current.era(), "indexing the handovers");
                self.write()?;
            }
        }
        self.write()
    }

    pub fn has_copy(&self) -> bool {
        self.shelf.copy.is_some()
    }

    pub fn known(&self) -> Known {
        Known { committee: self.current.clone(), is_cut_short: self.shelf.goes_on_after(self.end) }
    }

    /// The genesis file's.
    pub fn first(&self) -> &Arc<Committee> {
        &self.shelf.genesis
    }

    /// That of the latest era that is known.
    pub fn current(&self) -> &Arc<Committee> {
        &self.current
    }

    /// The handover that began that era.
    pub fn last(&self) -> Option<&Handover> {
        self.last.as_deref()
    }

    /// The seat that this key holds, or once held.
    pub fn seat_of(&self, signing_key: &HexBytes<32>) -> Option<ValidatorId> {
        self.current.seat_of(signing_key)
    }

    /// The rules of a block that was logged at this log time.
    pub fn rules_at(&self, logged_us: u64) -> &Rules {
        let latest = self.milestones.rules.iter().rfind(|(time_us, _)| *time_us < logged_us);
        latest.map_or(self.first().rules(), |(_, rules)| rules)
    }

    /// The log time at which the seat last went to a new operator.
    pub fn seated_us(&self, validator: ValidatorId) -> Option<u64> {
        self.milestones.seated_us.get(&validator).copied()
    }

    /// The handovers that end these eras, as far as they are known.
    pub fn handovers(
        &self,
        eras: Range<u64>,
    ) -> impl Iterator<Item = Result<Handover, StoreError>> {
        (eras.start..eras.end.min(self.current.era())).map(|era| {
            match era.checked_sub(self.listed()) {
                Some(index) => Ok(self.unlisted[index as usize].clone()),
                None => self.shelf.handover(era),
            }
        })
    }

    /// Whether a quorum of its era has signed this. For a past era that reads all earlier handovers.
    pub fn is_final(&self, finality: &Finality) -> bool {
        let era = era_of(finality.header.view);
        let mut committee =
            if era >= self.current.era() { &self.current } else { self.first() }.clone();
        let follow =
            |it: Result<_, _>| it.is_ok_and(|it| Committee::follow(&mut committee, &it).is_ok());
        let is_reached = era >= self.current.era() || self.handovers(0..era).all(follow);
        is_reached && finality.verify(&committee).is_ok()
    }

    /// The latest `most` handovers that changed a seat's keys or vacated it, oldest first.
    pub fn new_keys(&self, seat: ValidatorId, most: usize) -> Result<Vec<Handover>, StoreError> {
        let is_its = |change: &Change| rekeyed_by(change) == Some(seat);
        let mut latest =
            Vec::from_iter(self.unlisted.iter().filter(|it| it.changes.iter().any(is_its)));
        latest.drain(..latest.len().saturating_sub(most));
        let eras = self.shelf.new_keys(seat, self.listed(), most - latest.len())?;
        let listed = eras.into_iter().map(|era| self.shelf.handover(era));
        listed.chain(latest.into_iter().cloned().map(Ok)).collect()
    }

    fn listed(&self) -> u64 {
        self.current.era() - self.unlisted.len() as u64
    }

    /// Takes the next handover, whose certificate and changes the caller has checked.
    pub fn push_checked(&mut self, handover: Handover) -> Result<(), ProofError> {
        Committee::follow(&mut self.current, &handover).map(|()| self.keep(handover))
    }

    /// Checks the next handovers, and takes those before the first that is false.
    pub fn extend(&mut self, handovers: Vec<Handover>) -> Result<(), ProofError> {
        let before = self.current.era();
        let outcome = Committee::follow_true(&mut self.current, &handovers);
        let followed = (self.current.era() - before) as usize;
        handovers.into_iter().take(followed).for_each(|handover| self.keep(handover));
        outcome
    }

    fn keep(&mut self, handover: Handover) {
        let before = self.rules_at(u64::MAX);
        let rules = Some(before.after(&handover.changes)).filter(|after| after != before);
        let (milestones, time_us) = (Arc::make_mut(&mut self.milestones), handover.header.time_us);
        milestones.rules.extend(rules.map(|rules| (time_us, rules)));
        let seats = handover.changes.iter().filter(|change| change.gives_a_seat());
        milestones.seated_us.extend(seats.filter_map(|seat| Some((seat.validator()?, time_us))));
        self.last = Some(Arc::new(handover.clone()));
        self.unlisted.push(handover);
    }

    pub fn should_save(&self) -> bool {
        self.unlisted_parts() >= UNSAVED_PARTS
    }

    fn unlisted_parts(&self) -> usize {
        self.unlisted.iter().map(|each| 1 + each.changes.len()).sum()
    }

    /// Returns once all are durable. If they replace damaged ones, it takes the sound ones behind.
    pub fn save(&mut self) -> Result<(), StoreError> {
        if self.unlisted.len() == self.places.len() {
            return Ok(());
        }
        let written = self.write().and_then(|()| self.read_on());
        self.rebuild_after(written)
    }

    fn write(&mut self) -> Result<(), StoreError> {
        let unsaved = &self.unlisted[self.places.len()..];
        if unsaved.is_empty() {
            return Ok(());
        }
        self.places.extend(self.shelf.write(unsaved, &mut self.end)?);
        let is_relied_on =
            (self.listed() + 1..=self.current.era()).contains(&self.shelf.most_listed.lock());
        if self.unlisted_parts() < UNLISTED_PARTS && !is_relied_on {
            return Ok(());
        }
        let (seating, milestones) = (self.current.seating(), Milestones::clone(&self.milestones));
        let checkpoint = Checkpoint { seating, milestones, end: self.end };
        self.shelf.list(&self.unlisted, &self.places, &checkpoint)?;
        (self.unlisted, self.places) = <_>::default();
        Arc::make_mut(&mut self.current).rest_on(self.shelf.clone());
        Ok(())
    }

    /// Reads a few handovers from `from`, to find damage before a client does. Returns where to go on.
    pub fn scrub(&self, from: u64) -> u64 {
        let saved = self.listed() + self.places.len() as u64;
        let from = from.checked_rem(saved).unwrap_or(0);
        let end = saved.min(from + SCRUBBED_HANDOVERS);
        for era in from..end {
            match era.checked_sub(self.listed()) {
                Some(index) => self.shelf.check_unlisted(era, self.places[index as usize]),
                None => self.shelf.check_listed(era),
            }
        }
        end
    }

    /// Mends damage that a reader has found, and returns whether there was any. Handovers that are
    /// in memory are written again. For others it makes a new index, of those that are sound and
    /// follow each other.
    pub fn repair(&mut self) -> Result<bool, StoreError> {
        let unlisted_damage = self.shelf.unlisted_damage.lock().take();
        if let Some(damage) = unlisted_damage {
            tracing::error!("{damage}");
            self.end = std::mem::take(&mut self.places).first().copied().unwrap_or(self.end);
            return self.save().map(|()| true);
        }
        let Some(damage) = self.shelf.damage.lock().clone() else { return Ok(false) };
        tracing::error!("{damage}");
        self.save().and_then(|()| self.rebuild()).map(|()| true)
    }
}
