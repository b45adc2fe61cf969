//! The lanes' threads.

use crate::{
    CpuShare, Executor, Isolated, Lane, LaneFigures, LaneStats, Larder, Output, Place, ProbeCheck,
    Runner, Stopwatch, Supply, Untimed, Workshop, check_cpu_clocks, timetable::Timetable,
};
use lattice_ledger::Ledger;
use lattice_planner::{Agenda, Planner};
use lattice_protocol::{ExecutorVersion, LaneCount, Rules, ValidatorId};
use std::{
    io,
    process::Command,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};
use tokio::sync::mpsc::Sender;

/// Votes go before execution when cores are short. The lane's readings do not suffer from that.
pub(crate) const NICENESS: i32 = 5;

/// The node's view of whatever executes blocks for it.
pub trait Worker: Send {
    /// Called on the core thread with each new notarized ledger, and the plan for it.
    fn observe(&mut self, ledger: &Ledger, planner: &Planner);

    /// Called once, before any ledger, with what gets the bytes that blocks name.
    fn draw_on(&mut self, _supply: Arc<dyn Supply>) {}

    /// Its validator has lost its seat, so no further ledger may come.
    fn leave(&mut self) {}

    /// What the node tells the network.
    fn lanes(&self) -> LaneCount {
        LaneCount::ONE
    }

    fn executor(&self) -> ExecutorVersion {
        ExecutorVersion::default()
    }
}

/// Starts a validator's lanes, each with an executor of its own on its thread. They end when the
/// worker or the receiver of `outputs` is dropped, and if an executor panics, `outputs` closes.
pub fn spawn<E: Executor>(
    me: ValidatorId,
    rules: Rules,
    lanes: LaneCount,
    executor: impl Fn() -> E,
    share: CpuShare,
    outputs: Sender<Output>,
) -> io::Result<(Lanes, Arc<LaneStats>)> {
    let mut meters = Vec::from_iter((0..lanes.get()).map(|_| Stopwatch::new(executor(), share)));
    let prepare = |place| {
        let (meter, rules) = (meters.pop().expect("each lane has one"), rules.clone());
        move || Lane::at(place, meter, rules)
    };
    spawn_if_timeable(me, lanes, prepare, &ProbeCheck::default(), outputs)
}

/// Like [`spawn`], with each lane's executor in a worker process that `command` starts. A lane
/// takes no blocks while its worker starts, or before the probe has passed its `check`. All end if it fails.
pub fn spawn_isolated(
    me: ValidatorId,
    rules: Rules,
    lanes: LaneCount,
    command: impl Fn() -> Command + Clone + Send + 'static,
    check: ProbeCheck,
    outputs: Sender<Output>,
) -> io::Result<(Lanes, Arc<LaneStats>)> {
    let mut meters = Isolated::for_lanes(lanes, command).map_err(io::Error::other)?;
    // A rolling upgrade stops at a node that never comes up.
    for meter in &mut meters {
        check.admits(meter).map_err(io::Error::other)?;
    }
    let prepare = |place: Place| {
        let (meter, rules) = (meters[place.index()].clone().under(check.clone()), rules.clone());
        move || Lane::at(place, meter, rules)
    };
    spawn_if_timeable(me, lanes, prepare, &check, outputs)
}

/// A validator that cannot time blocks can still vote.
fn spawn_if_timeable<S: Runner, B: FnOnce() -> S + Send + 'static>(
    me: ValidatorId,
    lanes: LaneCount,
    prepare: impl FnMut(Place) -> B,
    check: &ProbeCheck,
    outputs: Sender<Output>,
) -> io::Result<(Lanes, Arc<LaneStats>)> {
    if let Err(coarse) = check_cpu_clocks() {
        tracing::error!("this validator will run no block: {coarse}");
        return start(me, LaneCount::ONE, |_| Untimed::default, check, outputs);
    }
    start(me, lanes, prepare, check, outputs)
}

/// Like [`spawn`], for something that wraps a [`Lane`]. What `prepare` returns builds it on the
/// lane's thread.
pub fn spawn_runners<S: Runner, B: FnOnce() -> S + Send + 'static>(
    me: ValidatorId,
    lanes: LaneCount,
    prepare: impl FnMut(Place) -> B,
    outputs: Sender<Output>,
) -> io::Result<(Lanes, Arc<LaneStats>)> {
    start(me, lanes, prepare, &ProbeCheck::default(), outputs)
}

fn start<S: Runner, B: FnOnce() -> S + Send + 'static>(
    me: ValidatorId,
    lanes: LaneCount,
    mut prepare: impl FnMut(Place) -> B,
    check: &ProbeCheck,
    outputs: Sender<Output>,
) -> io::Result<(Lanes, Arc<LaneStats>)> {
    let (mailbox, stats) = (Arc::new(Mailbox::new(lanes)), Arc::<LaneStats>::default());
    let places = Vec::from_iter(Place::all(lanes));
    let handle = Lanes {
        me,
        count: lanes,
        latest: None,
        workshop: None,
        larder: None,
        place: places[0].clone(),
        mailbox: Lease(mailbox.clone()),
        stats: stats.clone(),
    };
    for place in places {
        let (index, mailbox, check) = (place.index(), Lease(mailbox.clone()), check.clone());
        let (build, outputs, stats) = (prepare(place), outputs.clone(), stats.clone());
        stats.publish(index, LaneFigures { lanes: 1, ..LaneFigures::default() });
        thread::Builder::new().name("lane".into()).spawn(move || {
            rustix::process::nice(NICENESS).expect("anyone may lower their own priority");
            drive(build(), index, mailbox, &check, &outputs, &stats);
        })?;
    }
    Ok((handle, stats))
}

fn drive(
    mut lane: impl Runner,
    index: usize,
    mailbox: Lease,
    check: &ProbeCheck,
    outputs: &Sender<Output>,
    stats: &LaneStats,
) {
    let (mut idle, mut timetable) = (true, Timetable::new(Instant::now()));
    while let Some(news) = mailbox.0.take(index, idle, lane.longest_rest()) {
        if let Some((agenda, posted)) = news {
            timetable.note_agenda(posted);
            lane.observe(agenda);
        }
        let start = Instant::now();
        let turn = lane.turn();
        if let Some(changed) = check.failure() {
            return tracing::error!("{changed}");
        }
        let mut figures = lane.figures();
        figures.cpu_ns += crate::thread_cpu_time().as_nanos() as u64;
        stats.publish(index, figures);
        idle = turn.is_none();
        let Some(turn) = turn else { continue };
        let end = timetable.book(start, Duration::from_micros(turn.hold_us));
        thread::sleep(end.saturating_duration_since(Instant::now()));
        if turn.output.is_some_and(|output| outputs.blocking_send(output).is_err()) {
            return;
        }
    }
}

/// Holds only the newest agenda. A busy lane collects it between turns without being woken.
struct Mailbox {
    post: Mutex<Post>,
    changed: Condvar,
}

struct Post {
    /// A copy for each lane, with the time at which it was posted.
    agendas: Vec<Option<(Agenda, Instant)>>,
    /// For each lane, whether bytes have come since it last looked.
    has_bytes: Vec<bool>,
    closed: bool,
}

impl Mailbox {
    fn new(lanes: LaneCount) -> Self {
        let (agendas, has_bytes) = (vec![None; lanes.get()], vec![false; lanes.get()]);
        let post = Post { agendas, has_bytes, closed: false };
        Self { post: Mutex::new(post), changed: Condvar::new() }
    }

    fn change(&self, change: impl FnOnce(&mut Post)) {
        change(&mut self.lock());
        self.changed.notify_all();
    }

    fn lock(&self) -> MutexGuard<'_, Post> {
        self.post.lock().expect("nothing panics under this lock")
    }

    /// `None` once closed.
    fn take(
        &self,
        lane: usize,
        wait: bool,
        longest: Option<Duration>,
    ) -> Option<Option<(Agenda, Instant)>> {
        let empty = |post: &mut Post| {
            wait && post.agendas[lane].is_none() && !post.has_bytes[lane] && !post.closed
        };
        let post =
            self.changed.wait_timeout_while(self.lock(), longest.unwrap_or(Duration::MAX), empty);
        let (mut post, _) = post.expect("nothing panics under this lock");
        post.has_bytes[lane] = false;
        (!post.closed).then(|| post.agendas[lane].take())
    }
}

/// Closes the mailbox when dropped, so that all lanes end with the worker, or with one that panics.
struct Lease(Arc<Mailbox>);

impl Drop for Lease {
    fn drop(&mut self) {
        self.0.change(|post| post.closed = true);
    }
}

/// A validator's running lanes. They end when it is dropped.
pub struct Lanes {
    me: ValidatorId,
    count: LaneCount,
    latest: Option<Agenda>,
    workshop: Option<Workshop>,
    larder: Option<Larder>,
    place: Place,
    mailbox: Lease,
    stats: Arc<LaneStats>,
}

impl Lanes {
    #[must_use]
    pub fn of_release(self, executor: ExecutorVersion) -> Self {
        self.stats.name_executor(executor);
        self
    }

    /// Without one, they pass on every block that names code.
    #[must_use]
    pub fn with_workshop(self, workshop: Workshop) -> Self {
        self.place.equip(workshop.clone());
        self.stats.include(workshop.clone());
        Self { workshop: Some(workshop), ..self }
    }

    fn post(&mut self, agenda: Agenda) {
        let agenda = Some(agenda);
        if agenda != self.latest {
            let posted = agenda.clone().zip(Some(Instant::now()));
            self.mailbox.0.change(|post| post.agendas.fill(posted));
            self.latest = agenda;
        }
    }
}

impl Worker for Lanes {
    fn observe(&mut self, ledger: &Ledger, planner: &Planner) {
        let mut agenda = planner.agenda(ledger, self.me);
        let Some(larder) = self.larder.clone() else { return self.post(agenda) };
        larder.follow(ledger, &mut agenda, self.workshop.as_ref());
        self.post(agenda);
        self.workshop.iter().for_each(|workshop| workshop.foresee(ledger, self.me, &larder));
    }

    fn draw_on(&mut self, supply: Arc<dyn Supply>) {
        let mailbox = self.mailbox.0.clone();
        let wake = move || mailbox.change(|post| post.has_bytes.fill(true));
        let larder = Larder::new(self.me, supply, wake);
        self.place.stock(larder.clone());
        self.stats.include_larder(larder.clone());
        self.larder = Some(larder);
    }

    fn leave(&mut self) {
        self.larder.iter().for_each(Larder::leave);
    }

    fn lanes(&self) -> LaneCount {
        self.count
    }

    fn executor(&self) -> ExecutorVersion {
        self.stats.executor()
    }
}
