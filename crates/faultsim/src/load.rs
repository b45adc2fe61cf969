//! A run's blocks and lanes: those of `lattice sim`, with the same hardware and the same lies.

use crate::{
    Millis,
    keys::{Keys, SHARDS},
    plan::{FOR_GOOD, Plan, Set},
};
use lattice_execution::{Lane, LaneFigures, Larder, Output, Place, Runner, Supply, Worker};
use lattice_ledger::{Band, Ledger, Vote, near_limit_us};
use lattice_planner::{Agenda, Duty, Planner};
use lattice_protocol::{BlockRef, Reading, Rules, ValidatorId};
use lattice_testnet::{
    conduct::{Backers, Conduct, Objections, Objectors},
    machine::Hardware,
    plan::{Plan as Script, PlannedBlock, Truth},
    scenario::{self, Event, Scenario},
    sim::VirtualMachine,
};
use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

/// This shard makes only the last blocks, after the healing.
pub const LAST_SHARD: u16 = SHARDS - 1;
const LAST_WORK: Duration = Duration::from_millis(300);
/// The last fault has struck so long after it was due.
const STRIKING: Millis = 30_000;

/// What one of the last blocks is, and what the lanes make of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Invalid, and its backers vouch for it all the same.
    Covered,
    Good,
    /// Invalid, and its backers pass.
    Bad,
    /// Good, but a checker objects.
    Slandered,
}

impl Kind {
    pub const ALL: [Self; 4] = [Self::Covered, Self::Good, Self::Bad, Self::Slandered];
}

/// Those of each block, in every ledger that a lane has been shown. `None` is a stake before any band.
type Bands = Arc<Mutex<BTreeMap<BlockRef, Vec<Option<Band>>>>>;

/// Clones are the same load.
#[derive(Clone)]
pub struct Load {
    pub script: Arc<Script>,
    backers: Backers,
    objectors: Objectors,
    /// The log refuses a leaver's plain report. So a scripted lie would silence these, and over a
    /// third would be faulty.
    never_lying: Set,
    now: Arc<AtomicU64>,
    bands: Bands,
}

impl Load {
    pub fn new(plan: &Plan, keys: &Keys) -> Self {
        let last_fault = plan.faults.iter().map(|&(at, _)| at).fold(plan.heal_at, Millis::max);
        let (seed, duration) = (plan.seed, last_fault + STRIKING + plan.traffic.lasts);
        let text = format!(
            "seed = {seed}\nduration = '{duration}ms'\ngroups.liars.count = 0\n\
             network = {{ shards = {SHARDS}, pin_reference = true }}\n{}{}",
            plan.traffic.scenario,
            plan.shard_events()
        );
        let mut scenario = Scenario::parse(&text).expect("plans hold proper scenarios");
        // A seat that is added later has its machine from the start.
        let rules = Rules { validators: plan.validators, ..*keys.committee.rules() };
        (scenario.rules, scenario.traffic.idle_shards) = (rules, 1);
        scenario.traffic.linked_shards = keys.committee.genesis().heads.len() as u16;
        let mut script = Script::new(scenario);
        script.scenario.rules = keys.committee.rules().clone();
        let (healed, down) =
            (0..plan.validators).partition(|&seat| plan.healed.contains(&seat.into()));
        script.groups.extend([
            ("liars".into(), plan.traffic.liars.clone()),
            ("healed".into(), healed),
            ("down".into(), down),
            ("nobody".into(), Vec::new()),
        ]);
        // No lie about the last blocks is left to a machine that is down by then.
        let (at, group) = (Duration::from_millis(FOR_GOOD), Some("down".into()));
        let (until, from, data_for, kind) = (None, None, None, scenario::Kind::Pause);
        script.scenario.events.push(Event {
            lanes: None,
            at,
            until,
            group,
            from,
            data_for,
            unstaked: false,
            kind,
        });
        (0..)
            .zip(&plan.last_blocks)
            .for_each(|(slot, &(_, kind))| add_last(&mut script, slot, kind, plan.last_backers));
        script.blocks.sort_by_key(|block| (block.slot, block.shard));
        // The last blocks meet exactly a quorum, of which the objector is one.
        let objectors = Objectors::one_a_block_on(LAST_SHARD);
        let (backers, now, bands) = Default::default();
        let never_lying = plan.needed_leavers();
        Self { script: Arc::new(script), backers, objectors, never_lying, now, bands }
    }

    pub fn set_time(&self, now: Millis) {
        self.now.store(now, Relaxed);
    }

    /// N6: a band has held this report, or it is an early one for the band that its run points to.
    pub fn has_called_for(&self, block: BlockRef, reading: Reading) -> bool {
        let (bands, rules) = (self.bands.lock().expect("no holder panics"), self.script.rules());
        let is_early =
            Vote::of(rules, reading).is_for() || Vote::of_guarded(rules, reading).is_some();
        let mut shown = bands.get(&block).into_iter().flatten();
        shown.any(|band| band.map_or(is_early, |band| band.holds(rules, reading)))
    }

    /// The time for one run of each block, on the slowest machine that a quorum of these needs.
    pub fn lane_time(
        &self,
        blocks: impl Iterator<Item = BlockRef>,
        machines: &[usize],
        quorum: usize,
    ) -> Millis {
        let rules = self.script.rules();
        let work = |BlockRef { shard, slot, .. }| {
            let work = self.script.block(shard, slot).expect("a planned block").work;
            work.min(Duration::from_micros(near_limit_us(rules)))
        };
        let mut slowness: Vec<_> =
            machines.iter().map(|&index| self.script.machines[index].slowness).collect();
        slowness.sort_by(f64::total_cmp);
        let slowest = slowness[quorum - 1];
        blocks.map(work).sum::<Duration>().mul_f64(slowest).as_millis() as Millis
    }

    /// Call it inside the process's runtime.
    pub fn spawn_lane(
        &self,
        me: ValidatorId,
        outputs: mpsc::Sender<Output>,
    ) -> impl Worker + use<> {
        let Self { script, backers, objectors, never_lying, now, bands } = self.clone();
        let mut objections = Objections::new(script.clone(), Some(me));
        (objections.backers, objections.objectors) = (backers, objectors);
        let clock = move || Duration::from_millis(now.load(Relaxed));
        let machine = VirtualMachine(Hardware::new(&script, me, clock.clone()));
        let place = Place::alone();
        let lane = Lane::at(place.clone(), machine, script.rules().clone());
        let (agendas, news) = watch::channel((Agenda::default(), Instant::now()));
        if never_lying.contains(&me) {
            tokio::spawn(drive(lane, news, outputs));
        } else {
            let lane = Conduct::new(script, me, lane, clock, objections.clone());
            tokio::spawn(drive(lane, news, outputs));
        }
        Lookout { me, objections, bands, agendas, place, larder: None }
    }
}

/// Nobody knows yet when it will be sent. So it is due past the run's end, at a moment of its own,
/// which only the event that tells its lies covers.
fn add_last(script: &mut Script, slot: u32, kind: Kind, backers: Option<&str>) {
    let due = Duration::from_millis(FOR_GOOD) + Duration::from_secs(slot.into());
    let invalid = scenario::Kind::InvalidBlocks { per_minute: 0.0 };
    let slander = scenario::Kind::FalseInvalid { per_minute: 1.0, silent: false };
    let (truth, lie) = match kind {
        Kind::Covered => (Truth::Invalid, Some((invalid, backers))),
        Kind::Good => (Truth::Good, None),
        Kind::Bad => (Truth::Invalid, Some((invalid, Some("nobody")))),
        Kind::Slandered => (Truth::Good, Some((slander, Some("healed")))),
    };
    let events = &mut script.scenario.events;
    let spoiled_by = (truth == Truth::Invalid).then_some(events.len());
    events.extend(lie.map(|(kind, group)| {
        let (until, group) = (Some(due + Duration::from_millis(1)), group.map(String::from));
        let (from, data_for, lanes) = (None, None, None);
        Event { at: due, until, group, from, data_for, unstaked: false, lanes, kind }
    }));
    let (shard, work) = (LAST_SHARD, LAST_WORK);
    script.blocks.push(PlannedBlock { shard, slot, due, truth, work, spoiled_by });
}

async fn drive(
    mut lane: impl Runner,
    mut agendas: watch::Receiver<(Agenda, Instant)>,
    outputs: mpsc::Sender<Output>,
) -> Option<()> {
    // A real lane has a thread of its own, so it loses no time while the node syncs.
    let mut busy_until = Instant::now();
    loop {
        if agendas.has_changed().ok()? {
            lane.observe(agendas.borrow_and_update().0.clone());
        }
        let Some(turn) = lane.turn() else {
            agendas.changed().await.ok()?;
            agendas.mark_changed();
            busy_until = busy_until.max(agendas.borrow().1);
            continue;
        };
        busy_until += Duration::from_micros(turn.hold_us);
        tokio::time::sleep_until(busy_until).await;
        if let Some(output) = turn.output {
            let LaneFigures { executions, busy_us, check_us, .. } = lane.figures();
            tracing::debug!(executions, busy_us, check_us, ?output, "lane");
            outputs.send(output).await.ok()?;
        }
    }
}

/// Shows each ledger to the false objectors, and then its agenda to the lane.
struct Lookout {
    me: ValidatorId,
    objections: Objections,
    bands: Bands,
    /// Each with the time at which it was shown.
    agendas: watch::Sender<(Agenda, Instant)>,
    place: Place,
    larder: Option<Larder>,
}

impl Worker for Lookout {
    fn observe(&mut self, ledger: &Ledger, planner: &Planner) {
        self.objections.observe(ledger);
        let mut bands = self.bands.lock().expect("no holder panics");
        for open in ledger.open_blocks().filter(|it| it.band.is_some() || it.has_stakes()) {
            let shown = bands.entry(open.reference).or_default();
            shown.extend(Some(open.band).filter(|band| !shown.contains(band)));
        }
        let mut agenda = planner.agenda(ledger, self.me);
        self.larder.iter().for_each(|larder| larder.follow(ledger, &mut agenda, None));
        for Duty { reference: BlockRef { shard, slot, .. }, kind, priority, .. } in &agenda.duties {
            tracing::debug!(shard, slot, ?kind, ?priority, "duty");
        }
        self.agendas.send_replace((agenda, Instant::now()));
    }

    fn draw_on(&mut self, supply: Arc<dyn Supply>) {
        let agendas = self.agendas.clone();
        let wake = move || agendas.send_modify(|(_, shown)| *shown = Instant::now());
        self.place.stock(self.larder.insert(Larder::new(self.me, supply, wake)).clone());
    }
}
