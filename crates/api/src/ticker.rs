//! Reads each height's verdicts once for all event streams. It runs only while there are any.

mod reels;

pub use reels::{KEPT_VERDICTS, Reel, Reels};

use crate::{
    feed::Tip,
    history::Proved,
    source::Source,
    wire::{ErrorBody, ErrorCode, STALLED_MS},
};
use futures::StreamExt;
use std::{
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{sync::watch, time::timeout};

/// A stream that is further behind goes on in its address's turn.
const RECENT_VERDICTS: u64 = 2 * reels::REEL_VERDICTS;

/// One height, with the verdicts that lead up to it.
pub struct Tick {
    pub tip: Tip,
    pub recent: Reel,
}

/// It has no value before the first height, and closes once the source no longer follows the log.
pub type Ticks = watch::Receiver<Option<Arc<Tick>>>;
type Sender = watch::Sender<Option<Arc<Tick>>>;

#[derive(Clone, Default)]
pub struct Ticker {
    running: Arc<Mutex<Option<Sender>>>,
    /// For streams that are behind the ticks.
    pub reels: Arc<Reels>,
}

impl Tick {
    fn after(last: Option<&Self>, proved: &Proved) -> Self {
        let (count, last) = (proved.verdict_count(), last.map(|last| &last.recent));
        let first = last.map_or(count, |last| last.sequences().start);
        let recent =
            Reel::read(first.max(count.saturating_sub(RECENT_VERDICTS))..count, last, proved);
        // Each stream that needs a verdict which cannot be read finds that out for itself.
        Self { tip: proved.tip(), recent: recent.unwrap_or(Reel::empty_at(count)) }
    }
}

impl Ticker {
    pub fn subscribe(&self, source: &Arc<dyn Source>) -> Ticks {
        let mut running = self.running.lock().expect("a panic ends the process");
        if let Some(sender) = &*running {
            return sender.subscribe();
        }
        let (sender, ticks) = watch::channel(None);
        tokio::spawn(self.clone().run(source.clone(), running.insert(sender).clone()));
        ticks
    }

    async fn run(self, source: Arc<dyn Source>, sender: Sender) {
        let mut heights = source.heights();
        loop {
            // No height announces that the source is cut off, has lost its seat, or was left behind by a rival history.
            let height = timeout(time_to_stall(&*source).unwrap_or_default(), heights.next());
            let has_height = tokio::select! {
                height = height => height.is_ok(),
                () = sender.closed() => false,
            };
            let proved = {
                let mut running = self.running.lock().expect("a panic ends the process");
                let is_wanted =
                    !sender.is_closed() && (has_height || time_to_stall(&*source).is_some());
                match source.serving(&|_| false) {
                    Ok(proved) if is_wanted && proved.ensure_growing().is_ok() => proved,
                    _ => return *running = None,
                }
            };
            let last = sender.borrow().clone();
            let tick = tokio::task::spawn_blocking(move || Tick::after(last.as_deref(), &proved));
            sender.send_replace(Some(tick.await.expect("a panic ends the process").into()));
        }
    }
}

/// How long the source may yet go without a height. It cannot tell a halt from being cut off.
/// The time since its loop last turned does not count, so that `/health` names that cause.
fn time_to_stall(source: &dyn Source) -> Option<Duration> {
    let age = source.final_age().saturating_sub(source.since_last_turn());
    Duration::from_millis(STALLED_MS).checked_sub(age)
}

pub fn ensure_moving(source: &dyn Source) -> Result<(), ErrorBody> {
    let stalled = || ErrorCode::CatchingUp.because("nothing has become final here lately");
    time_to_stall(source).map(drop).ok_or_else(stalled)
}
