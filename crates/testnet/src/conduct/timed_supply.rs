//! Notes in the trace when a validator asks for a block's bytes, and when they come.

use crate::{
    machine::Clock,
    trace::{Mark, Trace},
};
use lattice_execution::{Fetch, Supply, Want};
use lattice_protocol::Content;
use std::{
    future::poll_fn,
    sync::{Arc, Mutex},
    task::{Context, Wake, Waker},
    time::Instant,
};

pub(super) struct TimedSupply<C> {
    pub supply: Arc<dyn Supply>,
    pub trace: Trace,
    pub clock: Mutex<C>,
}

/// A busy lane looks at a fetch long after it was woken for it.
struct Stamp {
    woken: Arc<Mutex<Option<Instant>>>,
    waker: Waker,
}

impl Wake for Stamp {
    fn wake(self: Arc<Self>) {
        *self.woken.lock().expect("no holder panics") = Some(Instant::now());
        self.waker.wake_by_ref();
    }
}

impl<C: Clock> Supply for TimedSupply<C> {
    fn keeps(&self, shard: u16, content: &Content) -> bool {
        self.supply.keeps(shard, content)
    }

    fn fetch(&self, want: &Want) -> Fetch {
        let (mut fetch, trace) = (self.supply.fetch(want), self.trace.clone());
        let (block, woken) = ([(want.block.shard, want.block.slot)], Arc::<Mutex<_>>::default());
        let (asked, began) = (self.clock.lock().expect("no holder panics")(), Instant::now());
        trace.note(block, Mark::Asked, asked);
        Box::pin(poll_fn(move |context| {
            let stamp = Arc::new(Stamp { woken: woken.clone(), waker: context.waker().clone() });
            let polled = fetch.as_mut().poll(&mut Context::from_waker(&stamp.into()));
            if polled.is_ready() {
                let came = woken.lock().expect("no holder panics").unwrap_or_else(Instant::now);
                trace.note(block, Mark::Fetched, asked + (came - began));
            }
            polled
        }))
    }
}
