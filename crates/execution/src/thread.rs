//! The lane's thread.

use crate::{CpuShare, Executor, Lane, LaneFigures, LaneStats, Output, Runner, Stopwatch};
use lattice_ledger::Ledger;
use lattice_planner::{Agenda, Planner};
use lattice_protocol::{Rules, ValidatorId};
use std::{
    io,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};
use tokio::sync::mpsc::Sender;

/// Votes go before execution when cores are short. The lane's readings do not suffer from that.
const NICENESS: i32 = 5;

/// The node's view of whatever executes blocks for it.
pub trait Worker: Send {
    /// Called on the core thread with each new notarized ledger, and the plan for it.
    fn observe(&mut self, ledger: &Ledger, planner: &Planner);
}

/// Starts a validator's lane. It ends when the worker or the receiver of `outputs` is dropped, and
/// if the executor panics, `outputs` closes.
pub fn spawn(
    me: ValidatorId,
    rules: Rules,
    executor: impl Executor,
    share: CpuShare,
    outputs: Sender<Output>,
) -> io::Result<(impl Worker, Arc<LaneStats>)> {
    spawn_runner(me, move || Lane::new(Stopwatch::new(executor, share), rules), outputs)
}

/// Like [`spawn`], for something that wraps a [`Lane`]. It is built on the lane's thread.
pub fn spawn_runner<S: Runner>(
    me: ValidatorId,
    build: impl FnOnce() -> S + Send + 'static,
    outputs: Sender<Output>,
) -> io::Result<(impl Worker, Arc<LaneStats>)> {
    let (mailbox, stats) = (Arc::<Mailbox>::default(), Arc::<LaneStats>::default());
    let handle = Handle { me, latest: None, mailbox: mailbox.clone() };
    let published = stats.clone();
    thread::Builder::new().name("lane".into()).spawn(move || {
        // Only Linux keeps a niceness for each thread.
        if cfg!(target_os = "linux") {
            rustix::process::nice(NICENESS).expect("anyone may lower their own priority");
        }
        drive(build(), &mailbox, &outputs, &published);
    })?;
    Ok((handle, stats))
}

fn drive(mut lane: impl Runner, mailbox: &Mailbox, outputs: &Sender<Output>, stats: &LaneStats) {
    let mut idle = true;
    while let Some(news) = mailbox.take(idle) {
        if let Some(agenda) = news {
            lane.observe(agenda);
        }
        let start = Instant::now();
        let turn = lane.turn();
        let cpu_ns = crate::thread_cpu_time().as_nanos() as u64;
        stats.publish(LaneFigures { cpu_ns, ..lane.figures() });
        idle = turn.is_none();
        let Some(turn) = turn else { continue };
        thread::sleep(Duration::from_micros(turn.hold_us).saturating_sub(start.elapsed()));
        if turn.output.is_some_and(|output| outputs.blocking_send(output).is_err()) {
            return;
        }
    }
}

/// Holds only the newest agenda. A busy lane collects it between turns without being woken.
#[derive(Default)]
struct Mailbox {
    post: Mutex<Post>,
    changed: Condvar,
}

#[derive(Default)]
struct Post {
    agenda: Option<Agenda>,
    closed: bool,
}

impl Mailbox {
    fn lock(&self) -> MutexGuard<'_, Post> {
        self.post.lock().expect("nothing panics under this lock")
    }

    /// `None` once closed.
    fn take(&self, wait: bool) -> Option<Option<Agenda>> {
        let empty = |post: &mut Post| wait && post.agenda.is_none() && !post.closed;
        let post = self.changed.wait_while(self.lock(), empty);
        let mut post = post.expect("nothing panics under this lock");
        (!post.closed).then(|| post.agenda.take())
    }
}

struct Handle {
    me: ValidatorId,
    latest: Option<Agenda>,
    mailbox: Arc<Mailbox>,
}

impl Worker for Handle {
    fn observe(&mut self, ledger: &Ledger, planner: &Planner) {
        let agenda = Some(planner.agenda(ledger, self.me));
        if agenda != self.latest {
            self.mailbox.lock().agenda = agenda.clone();
            self.mailbox.changed.notify_one();
            self.latest = agenda;
        }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.mailbox.lock().closed = true;
        self.mailbox.changed.notify_one();
    }
}
