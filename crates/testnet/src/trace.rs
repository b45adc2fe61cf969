//! When each block passed each step on one test validator. `python -m lab.phases` reads the result.

use crate::{
    plan::{Plan, Truth},
    records::{SharedLog, files},
};
use lattice_ledger::{Ledger, OpenBlock};
use lattice_protocol::ValidatorId;
use serde::Serialize;
use std::{
    collections::BTreeMap,
    io,
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

/// All validators write the same ordinary blocks, about so many in a run, and every other block.
const ORDINARY_BLOCKS: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mark {
    /// The validator's ledger has the block.
    Logged,
    /// It is on the agenda, then its data is there, and then a lane has begun it.
    Asked,
    Fetched,
    Begun,
    /// A lane has first said anything about it, and then the ledger has that.
    Answered,
    Counted,
    Classed,
    Disputed,
    /// A lane has made a report, and then the ledger has that.
    Reported,
    ReportCounted,
    /// The ledger has ended it. Its verdict is not final yet.
    Decided,
}

/// The lines of `traces.jsonl`.
#[derive(Serialize)]
#[serde(untagged)]
enum Line<'a> {
    Machine {
        validator: ValidatorId,
        slowness: f64,
        lanes: usize,
        uplink_bytes_per_s: Option<f64>,
        /// One way, to the farthest of the nearest quorum.
        quorum_delay_ms: u128,
    },
    Block {
        validator: ValidatorId,
        shard: u16,
        slot: u32,
        #[serde(flatten)]
        marks_ms: &'a Marks,
    },
}

type Marks = BTreeMap<Mark, u64>;

/// A validator's lanes share it. The default notes nothing.
#[derive(Clone, Default)]
pub struct Trace(Option<Arc<Mutex<Book>>>);

struct Book {
    plan: Arc<Plan>,
    me: ValidatorId,
    /// By shard and slot.
    open: BTreeMap<(u16, u32), Marks>,
    log: SharedLog,
}

impl Trace {
    pub fn open(folder: &Path, plan: Arc<Plan>, me: ValidatorId) -> io::Result<Self> {
        let mut log = SharedLog::open(&folder.join(files::TRACES))?;
        let (machine, rules) = (&plan.machines[usize::from(me)], plan.rules());
        let mut delays = Vec::from_iter((0..rules.validators).map(|to| plan.lines.delay(me, to)));
        delays.sort_unstable();
        log.append(&Line::Machine {
            validator: me,
            slowness: machine.slowness * machine.misfit,
            lanes: machine.lanes.get(),
            uplink_bytes_per_s: plan.lines.uplink(me).map(|uplink| uplink.bytes_per_s),
            quorum_delay_ms: delays[rules.quorum() - 1].as_millis(),
        });
        Ok(Self(Some(Arc::new(Mutex::new(Book { plan, me, open: BTreeMap::new(), log })))))
    }

    /// Only the first time counts.
    pub fn note(&self, blocks: impl IntoIterator<Item = (u16, u32)>, mark: Mark, now: Duration) {
        let Some(mut book) = self.book() else { return };
        for block in blocks {
            book.open.get_mut(&block).into_iter().for_each(|marks| set(marks, mark, now));
        }
    }

    /// Notes what the ledger shows, and writes the blocks that it has ended.
    pub fn observe(&self, ledger: &Ledger, now: Duration) {
        let Some(mut book) = self.book() else { return };
        let mut ended = std::mem::take(&mut book.open);
        for open in ledger.open_blocks() {
            let block = (open.block.shard, open.block.slot);
            let mut marks = ended.remove(&block).unwrap_or_default();
            reached(open, book.me).for_each(|mark| set(&mut marks, mark, now));
            book.open.insert(block, marks);
        }
        for (block @ (shard, slot), mut marks) in ended {
            if marks.contains_key(&Mark::Disputed) || is_always_written(&book.plan, block) {
                set(&mut marks, Mark::Decided, now);
                let line = Line::Block { validator: book.me, shard, slot, marks_ms: &marks };
                book.log.append(&line);
            }
        }
    }

    fn book(&self) -> Option<MutexGuard<'_, Book>> {
        self.0.as_ref().map(|book| book.lock().expect("nothing panics under this lock"))
    }
}

fn set(marks: &mut Marks, mark: Mark, now: Duration) {
    marks.entry(mark).or_insert(now.as_millis() as u64);
}

fn reached(open: &OpenBlock, me: ValidatorId) -> impl Iterator<Item = Mark> {
    let has_say = open.has_say(me);
    let marks = [
        (Mark::Logged, true),
        (Mark::Counted, has_say && open.vote(me).is_cast()),
        (Mark::Classed, open.class.is_some()),
        (Mark::Disputed, open.dispute().is_some()),
        (Mark::ReportCounted, has_say && open.has_reported(me)),
    ];
    marks.into_iter().filter_map(|(mark, is_reached)| is_reached.then_some(mark))
}

/// The salt is the same on all validators, and has nothing to do with a block's shard or time.
fn is_always_written(plan: &Plan, (shard, slot): (u16, u32)) -> bool {
    plan.block(shard, slot).is_some_and(|block| {
        let [.., high, low] = block.salt(&plan.scenario).0;
        let lot = usize::from(u16::from_be_bytes([high, low]));
        block.truth != Truth::Good || lot * plan.blocks.len() < ORDINARY_BLOCKS << u16::BITS
    })
}
