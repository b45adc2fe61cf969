//! Whole replicas, of which a quorum comes back from disks of one moment, and their witnesses.

use super::network::{finalize, join_at_once, sent};
use crate::{
    Action, Ballot, Batch, CertifiedBallot, Claim, HoldNote, Mark, Message, Replica, SigningRecord,
    fixtures::{certify, committee, secret, vote},
};
use lattice_protocol::{Certificate, Committee, Digest, Header, ValidatorId, VoteKind};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::time::Instant;

const STEPS_A_SECOND: u32 = 10;
const HEIGHTS_APART: Duration = Duration::from_millis(700);
/// Held views soon outrun a lost history that ends in the first, and never reach the second.
pub const SHORT: u64 = 7;
pub const LONG: u64 = 999;

/// All that a witness has kept of the lost history.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Evidence {
    Finalization,
    Lock,
    Marks,
    /// A notarization from before the batch, which not all who went back have signed.
    StaleLock,
    /// The same of a draft.
    Draft,
}

#[derive(Clone, Copy, Debug)]
pub struct Story {
    pub validators: u16,
    /// The last so many never saw the lost batch. The first that make a quorum with them go back.
    pub laggards: u16,
    pub lost_view: u64,
    pub evidence: Evidence,
    /// The rest are witnesses. If they kept running, they hear all from the start.
    pub kept_running: bool,
    pub heard_in_second: u32,
}

#[derive(Default)]
pub struct Disk {
    pub record: (SigningRecord, Claim),
    pub certificates: Vec<CertifiedBallot>,
    pub marks: Vec<(ValidatorId, Mark)>,
    /// With the batches that release 0.5.0 journaled.
    pub released_hold: (Vec<HoldNote>, BTreeSet<Digest>),
}

pub struct Stage {
    story: Story,
    committee: Arc<Committee>,
    pub disks: Vec<Disk>,
    pub nodes: BTreeMap<ValidatorId, Replica>,
    under_way: Vec<(ValidatorId, ValidatorId, Message)>,
    parents: BTreeMap<Digest, Digest>,
    pub lost: Digest,
    began: Instant,
    step: u32,
    /// No message passes between these pairs.
    pub cuts: BTreeSet<[ValidatorId; 2]>,
    /// In which second the first rival of the lost batch became final.
    pub replaced_in: Option<u32>,
}

impl Stage {
    pub fn set(story: Story) -> Self {
        let committee = committee(story.validators);
        let certified = |ballot| certify(&committee, committee.rules().quorum() as u16, ballot);
        let base = Ballot::notarize(&Header { view: 1, ..<_>::default() }, 0);
        let lost = Header { view: story.lost_view, parent: base.header, ..<_>::default() };
        let lost = Ballot::notarize(&lost, 1);
        let is_stale = matches!(story.evidence, Evidence::StaleLock | Evidence::Draft);
        let kind = if story.evidence == Evidence::Draft { VoteKind::Draft } else { lost.kind };
        let (ballot, voters) =
            (Ballot { kind, ..lost }, (0..story.validators - story.laggards).rev());
        let votes = voters
            .take(committee.rules().quorum())
            .map(|it| (it, vote(&committee, it, ballot).signature));
        let certificate = Certificate::aggregate(&Vec::from_iter(votes)).unwrap();
        let newest =
            if is_stale { CertifiedBallot { ballot, certificate } } else { certified(lost) };
        let mut stage = Self {
            story,
            committee: committee.clone(),
            disks: Vec::new(),
            nodes: BTreeMap::new(),
            under_way: Vec::new(),
            parents: BTreeMap::new(),
            lost: if is_stale { Digest::default() } else { lost.header },
            began: Instant::now(),
            step: 0,
            cuts: BTreeSet::new(),
            replaced_in: None,
        };
        for id in 0..story.validators {
            let kept = stage.is_witness(id).then_some(story.evidence);
            let knows_batch = !matches!(kept, None | Some(Evidence::Marks));
            let saved = Some(&newest).filter(|_| knows_batch && !story.kept_running);
            let (lock, draft) = if kind.is_binding() { (saved, None) } else { (None, saved) };
            let lock = lock.cloned().unwrap_or_else(|| certified(base));
            let mut record =
                SigningRecord { voted: lock.ballot.view + 1, lock: Some(lock), ..<_>::default() };
            if knows_batch && !kind.is_binding() {
                record.drafts.note_vote(&newest.ballot, None);
            }
            record.drafts.note_stall(draft);
            let shown = if kept == Some(Evidence::Finalization) { lost } else { base };
            let mark = |peer| (peer, Mark::new(committee.id(), &secret(peer), story.lost_view));
            let marked = (0..stage.gone_back()).filter(|_| kept == Some(Evidence::Marks));
            stage.disks.push(Disk {
                record: (record, Claim::Own),
                certificates: vec![certified(finalize(shown))],
                marks: marked.map(mark).collect(),
                ..Disk::default()
            });
            if !stage.is_witness(id) {
                stage.start(id);
            } else if story.kept_running {
                stage.start(id);
                let witness = stage.nodes.get_mut(&id).unwrap();
                join_at_once(witness, stage.began);
                if knows_batch {
                    witness.receive(0, Message::Certified(newest.clone()), stage.began);
                    witness.finalize();
                }
            }
        }
        stage
    }

    pub fn gone_back(&self) -> u16 {
        self.committee.rules().quorum() as u16 - self.story.laggards
    }

    pub fn is_witness(&self, id: ValidatorId) -> bool {
        (self.gone_back()..self.story.validators - self.story.laggards).contains(&id)
    }

    pub fn now(&self) -> Instant {
        self.began + Duration::from_secs(self.step.into()) / STEPS_A_SECOND
    }

    pub fn start(&mut self, id: ValidatorId) {
        let (Disk { record, certificates, marks, released_hold }, now) =
            (&self.disks[usize::from(id)], self.now());
        let seed = Digest::of(&[&id.to_be_bytes(), &self.step.to_be_bytes()]).0;
        let mut replica = Replica::new(
            self.committee.clone(),
            (id, secret(id)),
            record.clone(),
            certificates,
            seed,
            now,
        );
        replica.recall_marks(marks.clone());
        replica.recall_released_hold(&released_hold.0, released_hold.1.clone());
        replica.set_fit_to_lead(true);
        self.nodes.insert(id, replica);
    }

    fn is_rival(&self, batch: Digest) -> bool {
        let mut lineage = std::iter::successors(Some(batch), |it| self.parents.get(it).copied());
        self.parents.contains_key(&batch) && !lineage.any(|it| it == self.lost)
    }

    pub fn play_until(&mut self, second: u32) {
        while self.step < second * STEPS_A_SECOND && self.replaced_in.is_none() {
            let heard_from = self.story.heard_in_second * STEPS_A_SECOND;
            for id in 0..self.story.validators {
                if self.step == heard_from && self.is_witness(id) && !self.story.kept_running {
                    self.start(id);
                }
            }
            let now = self.now();
            for (from, to, message) in std::mem::take(&mut self.under_way) {
                let is_cut = self.cuts.contains(&[from, to]) || self.cuts.contains(&[to, from]);
                let is_heard = !is_cut && (self.step >= heard_from || !self.is_witness(from));
                if let Some(node) = self.nodes.get_mut(&to).filter(|_| is_heard) {
                    node.receive(from, message, now);
                }
            }
            Vec::from_iter(self.nodes.keys().copied()).into_iter().for_each(|id| self.turn(id));
            self.step += 1;
        }
    }

    /// Whatever becomes final meanwhile.
    pub fn play_on_until(&mut self, second: u32) {
        while self.step < second * STEPS_A_SECOND {
            self.play_until(second);
            self.replaced_in = None;
        }
    }

    /// What a node does with its replica. Only one that holds the lost finalization can tell a rival.
    fn turn(&mut self, id: ValidatorId) {
        let (now, mut node) = (self.now(), self.nodes.remove(&id).unwrap());
        node.tick(now);
        let parent = node.tip().unwrap().ballot.header;
        let knows_better = self.is_witness(id) && self.story.evidence == Evidence::Finalization;
        if !(knows_better && self.is_rival(parent)) {
            let view = node.view_to_propose(now);
            if let Some(view) = view.filter(|_| now >= node.view_began() + HEIGHTS_APART) {
                let header = Header { view, parent, body: Digest::of(&[&[]]), ..<_>::default() };
                self.parents.insert(header.digest(), parent);
                node.propose(Batch { header, body: <_>::default() }, now);
            }
            node.finalize();
            node.notarize();
        }
        for action in node.take_actions() {
            if let Action::Advanced(CertifiedBallot { ballot, .. }) = &action
                && ballot.kind == VoteKind::Finalize
                && self.is_rival(ballot.header)
            {
                self.replaced_in.get_or_insert(self.step / STEPS_A_SECOND);
            }
            let disk = &mut self.disks[usize::from(id)];
            match action {
                Action::Advanced(certified) => disk.certificates.push(certified),
                Action::MakeDurable(_, Some(record)) => disk.record = record,
                Action::Keep(peer, mark) => disk.marks.push((peer, mark)),
                Action::Misbehaved { peer, how } => panic!("{peer} {how}: {:?}", self.story),
                other => {
                    let sends = sent(vec![other]).into_iter();
                    self.under_way.extend(sends.map(|(to, message)| (id, to, message)));
                }
            }
        }
        self.nodes.insert(id, node);
    }
}
