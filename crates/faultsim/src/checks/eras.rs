//! One line of committees, which a client can follow from the genesis file alone.

use anyhow::{Context, Result, ensure};
use lattice_node::Handle;
use lattice_protocol::{Digest, Finality, Handover, Header, Proof, Succession, Verdict, era_of};
use std::collections::BTreeMap;

pub struct Eras {
    pub succession: Succession,
}

/// Those before `era`, up to any that has rotted.
pub fn readable_handovers(node: &Handle, era: u64) -> Vec<Handover> {
    node.succession().handovers(0..era).map_while(Result::ok).collect()
}

impl Eras {
    /// Returns the last headers of the eras that no node had shown to be over.
    pub fn read(&mut self, node: &Handle) -> Result<Vec<Header>> {
        let known = self.succession.handovers().len();
        self.succession.extend(&readable_handovers(node, u64::MAX)).context("fork: a handover")?;
        if self.succession.handovers().len() > known {
            self.check_revisions()?;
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
        Ok(())
    }

    pub fn check_stakes(&mut self, node: &Handle) -> Result<()> {
        let Some(proof) = node.stake_proof() else { return Ok(()) };
        self.succession.verify_stakes(&proof).context("proof: stakes")?;
        let settled = node.settled();
        if let Some(proof) = settled.work_proof() {
            self.succession.verify_work(&proof).context("proof: work")?;
        }
        let held = settled.ledger.validators().iter().map(|validator| validator.stake);
        let is_now = proof.height == proof.finality.header.height;
        ensure!(!is_now || held.eq(proof.stakes.iter().copied()), "proof: stakes are {proof:?}");
        Ok(())
    }
}
