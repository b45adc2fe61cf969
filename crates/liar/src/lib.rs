//! The lies that a validator can tell with its own keys: second versions of its votes, proposals,
//! readings and reports. Test networks tell them as a scenario says, and the fault simulation at random.

use lattice_node::Message;
use lattice_ordering::{Ballot, Batch, Proposal, Vote};
use lattice_protocol::{
    BlockReading, BriefSheet, Digest, Entry, Reading, Report, Secret, Sheet, ValidatorId,
};

/// What a [`lattice_node::Tap`] sends in place of one message.
pub type Sends = Vec<(Vec<ValidatorId>, Message)>;

/// Signs anything in one validator's name.
pub struct Signer {
    pub me: ValidatorId,
    pub secret: Secret,
    pub network: Digest,
}

impl Signer {
    pub fn vote(&self, ballot: Ballot) -> Vote {
        ballot.sign(&self.network, &self.secret)
    }

    /// Changes its own proposal and signs it again. One that it only relays stays as it is.
    pub fn revise(&self, proposal: &mut Proposal, change: impl FnOnce(&mut Ballot, &mut Batch)) {
        let mut ballot = *proposal.ballot();
        if proposal.leader() == self.me {
            change(&mut ballot, &mut proposal.batch);
            proposal.batch.header.body = Digest::of(&[&proposal.batch.body]);
            ballot.header = proposal.batch.header.digest();
            proposal.ballot = self.secret.sign(&self.network, ballot);
        }
    }

    /// Makes its own proposal into another for the same view, which is as valid as the first.
    pub fn make_rival(&self, proposal: &mut Proposal) {
        self.revise(proposal, |_, batch| {
            batch.header.time_us = batch.header.time_us.wrapping_add(1)
        });
    }

    /// A second version of `entry`, if that is its own report and `reread` gives one.
    pub fn second_report(
        &self,
        entry: &Entry,
        reread: impl FnOnce(&Report) -> Option<Reading>,
    ) -> Option<Entry> {
        let Entry::Report(signed) = entry else { return None };
        let report = Some(signed.message).filter(|report| report.validator == self.me)?;
        let second = Report { reading: reread(&report)?, ..report };
        Some(Entry::Report(self.secret.sign(&self.network, second)))
    }

    /// Takes the place of any earlier sheet with this `serial`.
    pub fn sheet(&self, sheet: Sheet, serial: u64) -> Message {
        Message::Sheet(BriefSheet::of(&self.secret.sign(&self.network, sheet), serial, |_| false))
    }

    /// A second version of `entry`, if that is its own reading.
    pub fn second_reading(
        &self,
        entry: &Entry,
        reread: impl FnOnce(Reading) -> Reading,
    ) -> Option<Entry> {
        let first = *entry.as_reading().filter(|read| read.validator == self.me)?;
        let second = BlockReading { reading: reread(first.reading), ..first };
        Some(Entry::Reading(self.secret.sign(&self.network, second)))
    }
}
