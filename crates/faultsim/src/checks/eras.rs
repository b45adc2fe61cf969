//! One line of committees, which a client can follow from the genesis file alone.

use crate::plan::{Set, quorum_in};
use anyhow::{Context, Result, ensure};
use lattice_node::Handle;
use lattice_protocol::{
    Change, Committee, Digest, Election, Finality, Handover, Header, Proof, Succession, Verdict,
    era_of,
};
use std::{collections::BTreeMap, sync::Arc};

pub struct Eras {
    pub succession: Succession,
}

/// Those before `era`, up to any that has rotted.
pub fn readable_handovers(node: &Handle, era: u64) -> Vec<Handover> {
    node.succession().handovers(0..era).map_while(Result::ok).collect()
}

impl Eras {
    pub fn new(genesis: Arc<Committee>) -> Self {
        Self { succession: Succession::new(genesis) }
    }

    /// The seats of this era, or else of the latest that is known. They are worked out here, so that
    /// the checks do not take the nodes' word for them.
    pub fn set_in(&self, era: u64) -> Set {
        let mut set = Set::from_iter(0..self.succession.first().rules().validators);
        let ended = self.succession.handovers().iter().take_while(|it| it.era() < era);
        for change in ended.flat_map(|handover| &handover.changes) {
            match change {
                Change::AddSeat { validator, .. } => set.insert(*validator),
                Change::VacateSeat { validator } => set.remove(validator),
                _ => continue,
            };
        }
        set
    }

    /// The set in which it was reached.
    pub fn judges_of(&self, verdict: &Verdict) -> Set {
        let handovers = self.succession.handovers();
        self.set_in(handovers.partition_point(|it| it.header.time_us < verdict.closed_us) as u64)
    }

    pub fn latest_set(&self) -> Set {
        self.set_in(u64::MAX)
    }

    /// A quorum of each era's operators stays, so one honest signer of its last header does. An election
    /// is held to more: its losers switch off, and nothing may be lost with them.
    fn check_pace(&self, handover: &Handover) -> Result<()> {
        let (old, new) = (self.set_in(handover.era()), self.set_in(handover.era() + 1));
        let stays = |&&seat: &&_| handover.changes.iter().all(|it| it.unseats() != Some(seat));
        let is_slow = old.is_subset(&new) || old.iter().filter(stays).count() >= quorum_in(&old);
        ensure!(
            is_slow || Election::named_by(&handover.changes).is_some(),
            "era: {old:?} became {new:?}"
        );
        Ok(())
    }

    /// Returns the last headers of the eras that no node had shown to be over.
    pub fn read(&mut self, node: &Handle) -> Result<Vec<Header>> {
        let known = self.succession.handovers().len();
        self.succession.extend(&readable_handovers(node, u64::MAX)).context("fork: a handover")?;
        if self.succession.handovers().len() > known {
            self.check_revisions()?;
            self.succession.handovers()[known..].iter().try_for_each(|it| self.check_pace(it))?;
        }
        Ok(self.succession.handovers()[known..].iter().map(|handover| handover.header).collect())
    }

    /// No change of stake is made twice, or to its seat's next operator.
    fn check_revisions(&self) -> Result<()> {
        let mut revisions = BTreeMap::<_, u32>::new();
        for change in self.succession.handovers().iter().flat_map(|handover| &handover.changes) {
            let given = change.validator().filter(|_| change.gives_a_seat());
            let Some(seat) = given.or(change.stake().map(|it| it.validator)) else { continue };
            let revision = revisions.entry(seat).or_default();
            ensure!(change.stake().is_none_or(|it| it.revision == *revision), "stake: {change:?}");
            *revision += 1;
        }
        Ok(())
    }

    /// An era begins on the last header of the one before, and nowhere else.
    pub fn check_step(&self, parent: &Header, child: &Header) -> Result<()> {
        let ends_era = self.succession.handovers().iter().any(|end| end.header == *parent);
        let is_due = era_of(child.view) == era_of(parent.view) + u64::from(ends_era);
        ensure!(is_due, "era: {child:?} follows {parent:?}");
        Ok(())
    }

    /// As a client would that asks this node for all that it needs.
    pub fn check_verdict(
        &mut self,
        node: &Handle,
        finality: &Finality,
        path: Vec<Digest>,
        verdict: &Verdict,
    ) -> Result<()> {
        let era = era_of(finality.header.view);
        let is_whole = node.succession().current().era() >= era;
        ensure!(is_whole || !node.is_ready(), "proof: it lacks handovers");
        let handovers = readable_handovers(node, era);
        let proof = Proof { finality: finality.clone(), path, handovers };
        self.succession.verify(&proof, verdict).context("proof")?;
        let stray = verdict
            .reports
            .iter()
            .find(|report| self.succession.signer_of(verdict, report).is_none());
        ensure!(stray.is_none(), "replaced key: {stray:?} counted in {verdict:?}");
        let judges = self.judges_of(verdict);
        let mut plain = verdict.reports.iter().filter(|report| !report.reading().is_guarded());
        let stray = plain.find(|report| !judges.contains(&report.validator));
        ensure!(stray.is_none(), "era: {stray:?} is not of the set that judged {verdict:?}");
        let handovers = self.succession.handovers();
        let era_at = |time_us| handovers.partition_point(|it| it.header.time_us < time_us) as u64;
        let eras = era_at(verdict.logged_us)..=era_at(verdict.closed_us);
        let seated = Set::from_iter(eras.flat_map(|era| self.set_in(era)));
        let stray = verdict.reports.iter().find(|report| !seated.contains(&report.validator));
        ensure!(stray.is_none(), "era: {stray:?} had no seat in the life of {verdict:?}");
        Ok(())
    }

    pub fn check_stakes(&mut self, node: &Handle) -> Result<()> {
        let Some(proof) = node.stake_proof() else { return Ok(()) };
        self.succession.verify_stakes(&proof).context("proof: stakes")?;
        let settled = node.settled();
        if let Some(proof) = settled.head_proof() {
            self.succession.verify_heads(&proof).context("proof: heads")?;
        }
        if let Some(proof) = settled.work_proof() {
            self.succession.verify_work(&proof).context("proof: work")?;
        }
        let held = settled.ledger.validators().iter().map(|validator| validator.stake);
        let is_now = proof.height == proof.finality.header.height;
        ensure!(!is_now || held.eq(proof.stakes.iter().copied()), "proof: stakes are {proof:?}");
        Ok(())
    }
}
