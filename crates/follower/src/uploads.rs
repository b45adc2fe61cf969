//! The blocks' bytes on their way to one upstream, oldest first and only so many at once.
//!
//! A validator gives up on an upload that comes too slowly. If a backlog went all at once, each upload would
//! have so little of the line that none would end.

use crate::{
    agreement::Reply,
    timers::{LONGEST_ANSWER, PROMPT_UPLOAD, RECEIPT_PATIENCE},
    upstream::Failure,
};
use lattice_api::wire::ErrorCode;
use parking_lot::Mutex;
use std::{ops::RangeInclusive, pin::pin, sync::Arc, time::Duration};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::{Instant, timeout},
};

/// So many to each of three upstreams keep a validator's pace on 100 Mbit/s.
const FIRST_WINDOW: usize = 32;
const WINDOWS: RangeInclusive<usize> = 8..=128;
/// Of the uploads that go on after their clients have had an answer from another upstream.
const LINGERING_BYTES: usize = 64 << 20;

pub struct Uploads {
    turns: Arc<Semaphore>,
    /// How many turns there are, free or not.
    window: Mutex<usize>,
    lingering: Semaphore,
}

impl Default for Uploads {
    fn default() -> Self {
        Self {
            turns: Semaphore::new(FIRST_WINDOW).into(),
            window: FIRST_WINDOW.into(),
            lingering: Semaphore::new(LINGERING_BYTES),
        }
    }
}

impl Uploads {
    /// Runs the `exchange` of `length` bytes in its turn. If this is dropped before then, nothing is sent. After
    /// that it goes on at this upstream's cost, or a quick liar could swallow the bytes.
    pub async fn send(
        self: Arc<Self>,
        length: usize,
        exchange: impl Future<Output = Result<Reply, Failure>> + Send + 'static,
    ) -> Result<Reply, Failure> {
        let had_to_wait = self.turns.available_permits() == 0;
        let turn = timeout(LONGEST_ANSWER, self.turns.clone().acquire_owned()).await;
        let turn = turn.map_err(|_| Failure::Overdue)?.expect("it is never closed");
        let (mut tell, told) = oneshot::channel();
        tokio::spawn(async move {
            let (began, mut exchange) = (Instant::now(), pin!(exchange));
            let answer = tokio::select! {
                answer = &mut exchange => answer,
                () = tell.closed() => match self.lingering.try_acquire_many(length as u32) {
                    Ok(_room) => exchange.await,
                    Err(_) => Err(Failure::Overdue),
                },
            };
            self.resize(turn, had_to_wait, began.elapsed(), &answer);
            _ = tell.send(answer);
        });
        told.await.unwrap_or_else(|stop| Err(Failure::Silent(stop.to_string())))
    }

    fn resize(
        &self,
        turn: OwnedSemaphorePermit,
        had_to_wait: bool,
        took: Duration,
        answer: &Result<Reply, Failure>,
    ) {
        let was_too_slow = took > RECEIPT_PATIENCE
            || matches!(answer, Err(Failure::Refused(it)) if it.code == ErrorCode::RequestTimeout);
        let mut window = self.window.lock();
        if was_too_slow && *window > *WINDOWS.start() {
            *window -= 1;
            turn.forget();
        } else if had_to_wait && answer.is_ok() && took < PROMPT_UPLOAD && *window < *WINDOWS.end()
        {
            *window += 1;
            self.turns.add_permits(1);
        }
    }
}
