//! Fetches what the [`Stock`] wants, and gives the lanes what has come.

use super::{Supply, holdings::Holdings, stock::Stock};
use crate::{LaneFigures, Sealed, Workshop};
use lattice_ledger::Ledger;
use lattice_planner::Agenda;
use lattice_protocol::{Content, ValidatorId};
use std::{
    io::{
        self,
        ErrorKind::{NotFound, TimedOut},
    },
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
    thread::{self, Thread},
    time::{Duration, Instant},
};

/// The most bytes that wait in memory for a validator's lanes.
const MOST_HELD_BYTES: usize = 256 << 20;
/// For bytes that the supply has on its disk.
const LONGEST_READ: Duration = Duration::from_secs(5);
const UNRUNG: u64 = u64::MAX;

/// The blocks' bytes of all of a validator's lanes. Clones share it.
#[derive(Clone)]
pub struct Larder(Arc<Shared>);

struct Shared {
    supply: Arc<dyn Supply>,
    bell: Arc<Bell>,
    state: Mutex<State>,
}

struct State {
    stock: Stock,
    holdings: Holdings,
    workshop: Option<Workshop>,
}

/// A fetch rings it from any thread. Whoever comes to the larder next then looks at them all.
struct Bell {
    made: Instant,
    rung_us: AtomicU64,
    wake: Box<dyn Fn() + Send + Sync>,
}

impl Bell {
    fn now_us(&self) -> u64 {
        self.made.elapsed().as_micros() as u64
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.rung_us.fetch_min(self.now_us(), SeqCst);
        (self.wake)();
    }
}

struct Sleeper(Thread);

impl Wake for Sleeper {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

impl Larder {
    /// It calls `wake` whenever a lane may be able to begin another block.
    pub fn new(
        me: ValidatorId,
        supply: Arc<dyn Supply>,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> Self {
        let bell = Bell { made: Instant::now(), rung_us: UNRUNG.into(), wake: Box::new(wake) };
        let holdings = Holdings::new(MOST_HELD_BYTES);
        let state = State { stock: Stock::new(me), holdings, workshop: None };
        Self(Arc::new(Shared { supply, bell: Arc::new(bell), state: Mutex::new(state) }))
    }

    /// Asks for the bytes that `agenda` needs, and takes out the duties that are not worth theirs.
    pub fn follow(&self, ledger: &Ledger, agenda: &mut Agenda, workshop: Option<&Workshop>) {
        let lacks_code =
            |shard, code: &_| workshop.is_some_and(|it| it.lacks(code) || !self.keeps(shard, code));
        let (now_us, state) = (self.0.bell.now_us(), &mut *self.state());
        state.workshop = workshop.cloned();
        let has_lost_some = state.holdings.forget_unkept(&*self.0.supply);
        let has = |shard, content: &_| state.holdings.has_come(shard, content);
        let wants = state.stock.follow(ledger, agenda, has, lacks_code, now_us);
        let has_changed = state.holdings.want(wants) || has_lost_some;
        self.advance(state, now_us);
        if has_changed {
            // The agenda may be the same as before, and bytes may have come at once.
            (self.0.bell.wake)();
        }
    }

    pub(crate) fn leave(&self) {
        let state = &mut *self.state();
        state.stock.leave();
        state.holdings = Holdings::new(MOST_HELD_BYTES);
    }

    pub(crate) fn has(&self, shard: u16, content: &Content) -> bool {
        self.state().holdings.get(shard, content).is_some()
    }

    /// They may be only on the disk.
    pub(crate) fn has_come(&self, shard: u16, content: &Content) -> bool {
        self.state().holdings.has_come(shard, content)
    }

    /// Some code has become ready, so data that waits for it can have room.
    pub(crate) fn ring(&self) {
        self.0.bell.wake_by_ref();
    }

    /// Waits for bytes that have come, and that the larder need not hold.
    pub(crate) fn read(&self, shard: u16, content: &Content) -> io::Result<Sealed> {
        let want = self.state().holdings.want_for(shard, content).ok_or_else(unwanted)?;
        let (mut fetch, began) = (self.0.supply.fetch(&want), Instant::now());
        let waker = Waker::from(Arc::new(Sleeper(thread::current())));
        while let Some(left) = LONGEST_READ.checked_sub(began.elapsed()) {
            match fetch.as_mut().poll(&mut Context::from_waker(&waker)) {
                Poll::Ready(bytes) => return Sealed::copy_of(&bytes.ok_or_else(unwanted)?),
                Poll::Pending => thread::park_timeout(left),
            }
        }
        Err(io::Error::new(TimedOut, "its bytes could not be read in time"))
    }

    pub(crate) fn keeps(&self, shard: u16, content: &Content) -> bool {
        self.0.supply.keeps(shard, content)
    }

    pub(crate) fn copy(&self, shard: u16, content: &Content) -> io::Result<Sealed> {
        let bytes = self.state().holdings.get(shard, content).cloned();
        let bytes = bytes.ok_or_else(unwanted)?;
        Sealed::copy_of(&bytes).inspect_err(|_| self.state().stock.note_error())
    }

    pub(crate) fn figures(&self) -> LaneFigures {
        self.state().stock.figures()
    }

    fn advance(&self, State { stock, holdings, workshop }: &mut State, at_us: u64) {
        let is_ready = |shard, code: &_| {
            workshop.as_ref().is_none_or(|it| it.has_ready(code) && self.keeps(shard, code))
        };
        holdings.advance(&*self.0.supply, is_ready, &Waker::from(self.0.bell.clone()));
        stock.note_arrivals(|shard, content| holdings.has_come(shard, content), at_us);
    }

    /// With all that has come so far.
    fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.0.state.lock().expect("nothing panics under this lock");
        let rung_us = self.0.bell.rung_us.swap(UNRUNG, SeqCst);
        if rung_us != UNRUNG {
            self.advance(&mut state, rung_us);
        }
        state
    }
}

fn unwanted() -> io::Error {
    io::Error::new(NotFound, "its bytes are wanted no more")
}
