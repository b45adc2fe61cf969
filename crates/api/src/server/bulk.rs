//! Runs reads of the disk one at a time, away from the thread that answers everything else.

use std::{
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
};
use tokio::sync::{Mutex, Notify};

/// Each address has one turn, so the queue serves addresses in rotation.
#[derive(Default)]
pub struct BulkReader(Arc<Mutex<()>>);

#[derive(Default)]
struct Bell(Notify);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl BulkReader {
    pub async fn run<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> T {
        let reader = self.0.clone().lock_owned().await;
        // It is given back only when the read ends, even if its client has hung up.
        let read = tokio::task::spawn_blocking(move || {
            let _reader = reader;
            read()
        });
        read.await.expect("a panic ends the process")
    }

    /// For work that also waits for other things than the disk. Meanwhile it leaves the reader free.
    pub async fn drive<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (mut work, bell) = (Box::pin(work), Arc::new(Bell::default()));
        loop {
            let waker = Waker::from(bell.clone());
            let poll = move || (work.as_mut().poll(&mut Context::from_waker(&waker)), work);
            work = match self.run(poll).await {
                (Poll::Ready(outcome), _) => return outcome,
                (Poll::Pending, unfinished) => unfinished,
            };
            bell.0.notified().await;
        }
    }
}
