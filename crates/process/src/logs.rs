//! Logs that never hold up whoever writes them: a thread of their own waits for standard error,
//! and lines that find its queue full are dropped and counted.

use std::{
    io::{self, IsTerminal, Write},
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread,
    time::{Duration, Instant},
};
use tracing::Level;

/// About 200 KiB.
const QUEUED_LINES: usize = 1024;
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);
const FLUSH_POLL: Duration = Duration::from_millis(1);

static DROPPED: AtomicU64 = AtomicU64::new(0);
/// Lines in the queue or being written.
static UNWRITTEN: AtomicU64 = AtomicU64::new(0);
static QUEUE: LazyLock<SyncSender<Vec<u8>>> = LazyLock::new(|| {
    let (queue, lines) = sync_channel(QUEUED_LINES);
    let writer = thread::Builder::new().name("log".into());
    writer.spawn(|| write_out(lines)).expect("a starting process can make a thread");
    queue
});

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    /// One line an event, with key=value fields
    #[default]
    Text,
    /// One JSON object a line
    Json,
}

/// Sends logs to standard error. Call it once.
pub fn init_logs(format: LogFormat, level: Level) {
    let logs = tracing_subscriber::fmt().with_writer(|| LogWriter).with_max_level(level);
    match format {
        LogFormat::Text => logs.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
}

/// Standard error, without the waiting. Each write is one whole line.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        UNWRITTEN.fetch_add(1, Relaxed);
        if QUEUE.try_send(line.to_vec()).is_err() {
            UNWRITTEN.fetch_sub(1, Relaxed);
            DROPPED.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_out(lines: Receiver<Vec<u8>>) {
    let mut admitted = 0;
    for line in lines {
        if io::stderr().write_all(&line).is_err() {
            DROPPED.fetch_add(1, Relaxed);
        } else if UNWRITTEN.load(Relaxed) == 1 && dropped_lines() > admitted {
            // The reader is back and has caught up. An error, so that it shows at every level.
            let total = dropped_lines();
            tracing::error!(lines = total - admitted, total, "log lines were dropped");
            admitted = total;
        }
        UNWRITTEN.fetch_sub(1, Relaxed);
    }
}

/// Since the process started, because standard error failed or its reader fell behind.
pub fn dropped_lines() -> u64 {
    DROPPED.load(Relaxed)
}

/// Gives the last lines a moment to get out.
pub fn flush() {
    let deadline = Instant::now() + FLUSH_PATIENCE;
    while UNWRITTEN.load(Relaxed) > 0 && Instant::now() < deadline {
        thread::sleep(FLUSH_POLL);
    }
}
