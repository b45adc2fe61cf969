//! Decides what a node that is behind fetches, and checks what it gets. All of it hangs from a
//! certified header: batches by their digests, and from a snapshot height's header the snapshot
//! and, once that is installed, the verdicts that it skipped.

mod ancestors;
mod downloads;
mod flow;
mod history;
mod item;
mod salvage;
mod transfer;
mod uploads;

pub use history::History;
#[cfg(test)]
pub use item::{MAX_SNAPSHOT_BYTES, PIECE_BYTES, check_batches, check_headers, check_page};
pub use salvage::Salvage;
pub use uploads::Uploads;

use crate::{
    Fetch, Fetched, Item,
    chain::{Chain, Lineage, SNAPSHOT_HEIGHTS},
    peer::Peer,
};
use ancestors::Ancestors;
use bytes::Bytes;
use downloads::Downloads;
use item::REPLAYED_HEIGHTS;
use lattice_ordering::{Batch, CertifiedBallot};
use lattice_protocol::{
    Checkpoint, Digest, Header, Seats, Signers, ValidatorId, Verdict,
    merkle::{Frontier, Subtree},
};
use lattice_store::{CANDIDATE, Lack, Page, ProvedLeaf};
use tokio::time::Instant;

/// A batch that the node needs, as [`crate::chain::Lineage::Broken`] gives it.
#[derive(Clone, Copy)]
pub struct Gap {
    pub missing: Digest,
    /// A final header at a snapshot height, newer than `missing`.
    pub anchor: Option<Header>,
}

/// The header whose snapshot is being fetched.
pub struct Anchor {
    pub header: Header,
    /// Finalizes it, or a descendant.
    pub proof: CertifiedBallot,
    /// Every batch from it up to this height is held.
    linked: u64,
    /// A tree that is proved to begin the header's.
    pub continues: Frontier,
    /// The hashes that prove its verdicts in the header's tree.
    pub onward: Vec<(Subtree, Digest)>,
    /// The hashes that would tie the node's verdicts to the header's tree are lost everywhere.
    pub is_untied: bool,
    /// The node may have signed for so many verdicts. It has promised to keep those (P2), so it
    /// fetches them before it drops the batches that they follow from.
    owed: u64,
    /// What those batches gave, in case no peer has them.
    foreseen: Vec<Verdict>,
}

impl Anchor {
    fn continue_with(&mut self, before: Frontier, verdicts: Vec<Verdict>) -> Arrival {
        self.continues = before.clone();
        verdicts.iter().for_each(|it| self.continues.push(it.leaf(), |_, _| {}));
        Arrival::Continuation(before, verdicts)
    }

    /// In place of a verdict that no peer has.
    fn take_leaf(&mut self, proved: &ProvedLeaf, sequence: u64) -> Option<Arrival> {
        let before;
        (before, self.onward) =
            proved.check(sequence, self.header.verdict_count, self.header.verdict_root)?;
        let own = self.foreseen.iter().find(|it| it.leaf() == proved.leaf).cloned();
        // Its batches do not lead to that verdict, so nothing is lost with them.
        if own.is_none() && self.foreseen.first().is_none_or(|first| first.sequence <= sequence) {
            self.owed = 0;
        }
        Some(self.continue_with(before, Vec::from_iter(own)))
    }
}

/// A snapshot that is fetched beside the batches above it, before its header has become the anchor.
struct EarlySnapshot {
    header: Header,
    bytes: Option<Bytes>,
}

impl EarlySnapshot {
    fn item(&self) -> Item {
        Item::Snapshot { digest: self.header.snapshot }
    }
}

/// Something whole and checked.
pub enum Arrival {
    /// Newest first.
    Batches(Vec<Batch>),
    /// Headers or an early snapshot, which the next plan goes by.
    Noted,
    /// See [`History::take_pages`].
    History,
    /// The first verdicts that the node lacks, after the tree before them. They end [`Anchor::continues`].
    Continuation(Frontier, Vec<Verdict>),
    /// The anchor's.
    Snapshot(Bytes),
    Repair(Page),
}

pub struct CatchUp {
    downloads: Downloads,
    /// The finalization that the node is working toward. It is kept while batches are on their
    /// way, or on a slow link a newer one would always take its place and none be reached.
    goal: Option<CertifiedBallot>,
    batches: Option<Item>,
    /// It casts no vote, and gets every batch by fetching. So on long paths it always lacks one.
    is_candidate: bool,
    /// Those that lack behind these.
    ancestors: Ancestors,
    anchor: Option<Anchor>,
    early: Option<EarlySnapshot>,
    /// The first verdicts that the node lacks, whose proof ties its own to the anchor's.
    continuation: Option<Item>,
    /// The hash of the first, once no peer has given it.
    leaf: Option<Item>,
    history: History,
    repair: Option<Lack>,
    salvage: Salvage,
    /// The batch of a finalization that may be a rival's.
    suspect: Option<Item>,
    /// A certificate then does not show which side it is from.
    pub knows_of_fork: bool,
}

impl CatchUp {
    pub fn new(me: ValidatorId, seats: &Seats, seed: [u8; 32], now: Instant) -> Self {
        let (goal, batches, anchor, continuation, leaf, history, repair, salvage, suspect) =
            <_>::default();
        let downloads = Downloads::new(me, seats, seed, now);
        Self {
            is_candidate: me == CANDIDATE,
            downloads,
            goal,
            batches,
            ancestors: Ancestors::default(),
            anchor,
            early: None,
            continuation,
            leaf,
            history,
            repair,
            salvage,
            suspect,
            knows_of_fork: false,
        }
    }

    pub fn set_seats(&mut self, seats: &Seats) {
        self.downloads.set_seats(seats);
    }

    /// They are asked for what no seat gives.
    pub fn set_leavers(&mut self, leavers: impl Iterator<Item = Peer>) {
        self.downloads.set_leavers(leavers);
    }

    pub fn is_at_a_loss(&self, now: Instant) -> bool {
        self.downloads.is_at_a_loss(now)
    }

    /// Silence alone may be a full line.
    pub fn do_peers_lack_it_too(&self, now: Instant) -> bool {
        self.downloads.was_refused_lately(now) || self.downloads.others().next().is_none()
    }

    pub fn does_history_fill_a_thin_line(&self, now: Instant) -> bool {
        self.downloads.does_history_fill_a_thin_line(now)
    }

    pub fn anchor(&self) -> Option<&Anchor> {
        self.anchor.as_ref()
    }

    /// Whether it needs a snapshot, or holds many newer batches than it has been able to execute.
    pub fn is_far_behind(&self, chain: &Chain) -> bool {
        let is_newer = |batch: &&Batch| batch.header.height > chain.tip().header.height;
        let waiting = || chain.batches_since_snapshot().filter(is_newer).count() as u64;
        self.anchor.is_some() || (self.goal.is_some() && waiting() > REPLAYED_HEIGHTS)
    }

    pub fn goal(&self) -> Option<&CertifiedBallot> {
        self.goal.as_ref()
    }

    /// Once a snapshot height lies between the goal and the newest finalized view, that snapshot saves
    /// all the batches that the goal still lacks.
    pub fn drop_stale_goal(&mut self, finalized: u64) {
        self.goal.take_if(|goal| finalized > goal.ballot.view + SNAPSHOT_HEIGHTS);
    }

    pub fn set_goal(&mut self, goal: Option<CertifiedBallot>) {
        self.goal = goal;
    }

    /// Gives up the history that it was following.
    pub fn abandon(&mut self) {
        (self.goal, self.batches, self.anchor, self.continuation, self.leaf) = <_>::default();
        (self.ancestors, self.early) = <_>::default();
    }

    /// `gap` is on the way to the goal, if there is one.
    pub fn plan(&mut self, gap: Option<Gap>, chain: &Chain, verdicts_held: u64, now: Instant) {
        let Some(gap) = gap else { return self.abandon() };
        let held_below = highest_held_below(gap.missing, chain);
        self.choose_anchor(gap, chain, now);

        let mut wanted = Some(Item::Batches { newest: gap.missing, above: held_below });
        if let Some(Anchor { header, linked, .. }) = &mut self.anchor {
            wanted = Some(Item::Batches { newest: gap.missing, above: held_below.max(*linked) });
            if gap.missing == header.parent {
                let top = self.goal.as_ref().and_then(|goal| chain.batch(&goal.ballot.header));
                (*linked, wanted) = (top.map_or(*linked, |top| top.header.height), None);
            }
        }
        match wanted {
            Some(all) => wanted = Some(self.ancestors.plan(all, chain)),
            None => self.ancestors = Ancestors::default(),
        }
        let is_worth_awaiting = |item: &Item| {
            let Item::Batches { newest, .. } = item else { return false };
            *newest == gap.missing
                || (chain.batch(newest).is_none() && !self.downloads.is_late(item, now))
        };
        self.batches =
            wanted.map(|wanted| self.batches.filter(is_worth_awaiting).unwrap_or(wanted));
        if let Some(item) = self.batches {
            self.downloads.want(item, self.downloads.fastest_source(), now);
            self.plan_early_snapshot(chain, now);
            self.ancestors.want(item, &mut self.downloads, now);
        }
        if self.batches.is_none_or(|item| self.downloads.seems_gone(&item, now)) {
            self.goal = None;
        }
        self.plan_snapshot(verdicts_held, now);
    }

    /// A newer anchor replaces the old one unless that one's snapshot is arriving, and the batches
    /// after it can still be had.
    fn choose_anchor(&mut self, gap: Gap, chain: &Chain, now: Instant) {
        let settled = chain.settled().header.height;
        self.anchor.take_if(|anchor| anchor.header.height <= settled);
        let (Some(header), Some(goal)) = (gap.anchor, &self.goal) else { return };
        let is_pruned = self.batches.is_some_and(|item| self.downloads.seems_gone(&item, now));
        let is_better = match &self.anchor {
            None => is_pruned || header.height > settled + REPLAYED_HEIGHTS,
            Some(old) => {
                let snapshot = Item::Snapshot { digest: old.header.snapshot };
                header.height > old.header.height
                    && (is_pruned || !self.downloads.is_flowing(&snapshot, now))
            }
        };
        if is_better {
            let (proof, (continues, onward, is_untied)) = (goal.clone(), <_>::default());
            let is_rooted =
                |at: &&Batch| matches!(chain.lineage(at.header.digest()), Lineage::Whole(_));
            let counts =
                chain.batches_since_snapshot().filter(is_rooted).map(|at| at.header.verdict_count);
            let owed = counts.chain(self.anchor.as_ref().map(|old| old.owed)).max().unwrap_or(0);
            let (linked, foreseen) = (header.height, chain.unsettled_verdicts().cloned().collect());
            self.anchor = Some(Anchor {
                header,
                proof,
                linked,
                continues,
                onward,
                is_untied,
                owed,
                foreseen,
            });
            // They are older than the snapshot, and would hold it up.
            (self.batches, self.ancestors, self.leaf) = <_>::default();
        }
    }

    /// It comes from one peer, so it leaves most of a wide line to the batches (`journal/headers-first.md`).
    fn plan_early_snapshot(&mut self, chain: &Chain, now: Instant) {
        let is_anchor = |header: &&Header| {
            header.height.is_multiple_of(SNAPSHOT_HEIGHTS)
                && header.height > chain.settled().header.height + REPLAYED_HEIGHTS
                && self.early.as_ref().is_none_or(|early| early.header.height < header.height)
        };
        if let Some(&header) = self.ancestors.oldest().filter(is_anchor)
            && self.anchor.is_none()
            && self.downloads.room_for_batches(now).is_some()
        {
            let item = self.early.insert(EarlySnapshot { header, bytes: None }).item();
            self.downloads.want(item, None, now);
        }
    }

    /// The anchor's, if it came before the node could install it.
    pub fn take_early_snapshot(&mut self) -> Option<Bytes> {
        self.anchor.as_ref().filter(|_| self.continuation.is_none())?;
        self.early.take()?.bytes
    }

    fn plan_snapshot(&mut self, held: u64, now: Instant) {
        let is_tie_lost = self.leaf.is_some_and(|leaf| self.downloads.is_lost(&leaf, now));
        (self.continuation, self.leaf) = (None, None);
        let Some(Anchor { header, continues, is_untied, owed, .. }) = &mut self.anchor else {
            return;
        };
        self.early.take_if(|early| early.header != *header);
        *is_untied = (*is_untied || is_tie_lost) && !self.knows_of_fork;
        let (size, mut item) = (header.verdict_count, Item::Snapshot { digest: header.snapshot });
        if held < size && !*is_untied && (held != continues.size() || held < *owed) {
            let to = (*owed).clamp(held + 1, size);
            item = *self.continuation.insert(Item::Verdicts { from: held, to, size });
            let is_lost = self.downloads.was_asked_of_all(&item, now);
            self.leaf = is_lost.then_some(Item::Leaf { sequence: held, size });
        }
        let is_held = self.early.as_ref().is_some_and(|it| it.bytes.is_some() && it.item() == item);
        for item in (!is_held).then_some(item).into_iter().chain(self.leaf) {
            self.downloads.want(item, self.downloads.fastest_source(), now);
        }
    }

    /// `hole` is the archive's newest.
    pub fn plan_history(&mut self, hole: Option<Lack>, now: Instant) {
        self.history.aim_at(hole);
        // What the node needs in order to vote has the link to itself.
        let yields = self.batches.is_some() && !self.is_candidate;
        if self.anchor.is_none() && !yields {
            self.history.plan(&mut self.downloads, now);
        }
    }

    pub fn plan_repair(&mut self, lack: Option<Lack>, now: Instant) {
        // Peers that are a moment behind lack a newer tree, so the first request stands.
        self.repair = lack.map(|lack| {
            self.repair
                .take()
                .filter(|it| it.sequences.start == lack.sequences.start)
                .unwrap_or(lack)
        });
        if let Some(item) = self.repair_item() {
            self.downloads.want(item, self.downloads.fastest_source(), now);
        }
        let is_stuck = self.anchor.is_none() && self.downloads.is_refused_verdicts(now);
        self.salvage.plan(is_stuck, &mut self.downloads, now);
    }

    fn repair_item(&self) -> Option<Item> {
        let Lack { sequences, tree_size, .. } = self.repair.as_ref()?;
        Some(Item::Verdicts { from: sequences.start, to: sequences.end, size: *tree_size })
    }

    /// Fetches one batch, if peers have it.
    pub fn inspect(&mut self, digest: Digest, peer: ValidatorId, now: Instant) {
        let item = *self.suspect.insert(Item::Batches { newest: digest, above: u64::MAX });
        self.downloads.want(item, Some(peer.into()), now);
    }

    pub fn is_inspecting(&self) -> bool {
        self.suspect.is_some()
    }

    pub fn next_request(&self, now: Instant) -> Option<Instant> {
        self.downloads.next_request(now)
    }

    /// Call it after planning, after each answer, on every tick and at [`Self::next_request`].
    pub fn requests(&mut self, signers: Option<&Signers>, now: Instant) -> Vec<(Peer, Fetch)> {
        self.suspect.take_if(|item| self.downloads.seems_gone(item, now));
        let snapshot = self.anchor.as_ref().map(|at| Item::Snapshot { digest: at.header.snapshot });
        let snapshot = snapshot.or(self.early.as_ref().map(EarlySnapshot::item));
        let (repair, remnant) = (self.repair_item(), self.salvage.item());
        let singles =
            [self.batches, self.continuation, self.leaf, snapshot, self.suspect, repair, remnant];
        self.downloads.retain(|item| {
            singles.contains(&Some(*item)) || self.history.wants(item) || self.ancestors.wants(item)
        });
        self.downloads.requests(signers, now)
    }

    pub fn receive(&mut self, from: Peer, answer: Fetched, now: Instant) -> Option<Arrival> {
        let (item, bytes) = self.downloads.receive(from, answer, now)?;
        let is_repair = self.repair_item() == Some(item);
        let arrival = match (item, &self.repair) {
            (Item::Batches { newest, .. }, _) => {
                let batches = item::check_batches(&bytes, newest);
                batches.inspect(|it| self.ancestors.note_run(it, bytes.len())).map(Arrival::Batches)
            }
            (Item::Headers { newest, .. }, _) => {
                self.ancestors.add_headers(newest, &bytes).then_some(Arrival::Noted)
            }
            (Item::Verdicts { from, to, size }, Some(lack)) if is_repair => {
                item::check_page(&bytes, from, to, size, lack.root).map(Arrival::Repair)
            }
            (Item::Verdicts { from, to, size }, _) if self.continuation == Some(item) => {
                let anchor = self.anchor.as_mut()?;
                let page = item::check_page(&bytes, from, to, size, anchor.header.verdict_root);
                page.map(|page| {
                    anchor.onward = page.hashes_onward();
                    anchor.continue_with(page.before, page.verdicts)
                })
            }
            (Item::Leaf { sequence, .. }, _) => {
                let anchor = self.anchor.as_mut()?;
                postcard::from_bytes(&bytes).ok().and_then(|it| anchor.take_leaf(&it, sequence))
            }
            (Item::Remnant { .. }, _) => {
                self.salvage.add(&bytes);
                return None;
            }
            (Item::Verdicts { .. }, _) => {
                self.history.add(item, &bytes).then_some(Arrival::History)
            }
            (Item::Snapshot { digest }, _) => (Checkpoint::digest_of_snapshot(&bytes) == digest)
                .then_some(Arrival::Snapshot(bytes)),
        };
        self.downloads.judge(&item, from, arrival.is_some());
        if arrival.is_some() {
            self.batches.take_if(|wanted| *wanted == item);
            self.continuation.take_if(|wanted| *wanted == item);
            self.suspect.take_if(|wanted| *wanted == item);
            self.leaf.take_if(|wanted| *wanted == item);
            self.repair.take_if(|_| is_repair);
        }
        match (arrival, &mut self.early) {
            (Some(Arrival::Snapshot(bytes)), Some(early)) if early.item() == item => {
                early.bytes = Some(bytes);
                Some(Arrival::Noted)
            }
            (arrival, _) => arrival,
        }
    }

    pub fn history(&mut self) -> &mut History {
        &mut self.history
    }

    pub fn salvage(&mut self) -> &mut Salvage {
        &mut self.salvage
    }
}

/// The height down to which batches lack. Asking for more would fetch a whole page again for each
/// proposal that was lost. If the batch that is held there is of a branch that lost, the next gap shows it.
fn highest_held_below(missing: Digest, chain: &Chain) -> u64 {
    let headers = || chain.batches_since_snapshot().map(|batch| batch.header);
    let child = headers().find(|header| header.parent == missing);
    let is_below =
        |height: &u64| child.is_none_or(|child| *height < child.height.saturating_sub(1));
    headers()
        .map(|header| header.height)
        .filter(is_below)
        .fold(chain.settled().header.height, u64::max)
}
