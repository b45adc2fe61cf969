//! Runs large reads one at a time, away from the thread that answers everything else.

use super::turns::Turn;
use std::sync::Arc;
use tokio::sync::Mutex;

/// Each address has one [`Turn`], so the queue serves addresses in rotation.
#[derive(Default)]
pub struct BulkReader(Arc<Mutex<()>>);

impl BulkReader {
    pub async fn run<T: Send + 'static>(
        &self,
        turn: Turn,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let reader = self.0.clone().lock_owned().await;
        // Both are given back only when the read ends, even if its client has hung up.
        let read = tokio::task::spawn_blocking(move || {
            let _reader = reader;
            turn.run(read)
        });
        read.await.expect("a panic ends the process")
    }
}
