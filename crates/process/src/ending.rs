//! How the process ends: on a signal or a panic, whatever its other threads are waiting for.

use crate::{logs, runtime};
use std::{io, process, thread, time::Duration};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::oneshot,
};

/// For the node's loop to finish its turn, or for a last message to get out.
const GRACE: Duration = Duration::from_secs(3);

/// Gives the name of the first signal to stop. If the process is still there after [`GRACE`], this
/// ends it, which is safe because a node is always ready for a crash.
pub fn watch_signals() -> io::Result<oneshot::Receiver<&'static str>> {
    let runtime = runtime()?;
    let _inside = runtime.enter();
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let (stop, stopped) = oneshot::channel();
    let first_to_stop = async move {
        loop {
            tokio::select! {
                _ = terminate.recv() => return "SIGTERM",
                _ = interrupt.recv() => return "SIGINT",
                // Log rotation and closed terminals send it, and neither should cost a vote.
                _ = hangup.recv() => {
                    tracing::warn!("ignored SIGHUP: restart to read new settings, or stop with SIGTERM");
                }
            }
        }
    };
    thread::Builder::new().name("signals".into()).spawn(move || {
        let signal = runtime.block_on(first_to_stop);
        // No one listens once the node has failed, and then the failure's status stands.
        if stop.send(signal).is_ok() {
            thread::sleep(GRACE);
            tracing::warn!(signal, "stopped without waiting for the node's loop");
            logs::flush();
            process::exit(0);
        }
    })?;
    Ok(stopped)
}

/// Ends the process with `status` in a few seconds. Call it before writing a last message straight
/// to standard error, which may never take it.
pub fn exit_soon(status: u8) {
    let exit = move || process::exit(status.into());
    let timer = thread::Builder::new().spawn(move || {
        thread::sleep(GRACE);
        exit()
    });
    if timer.is_err() {
        exit();
    }
}

/// Tokio and `std` would otherwise carry on without the task or thread that panicked.
pub fn exit_on_panic() {
    const PANICKED: u8 = 101;
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        exit_soon(PANICKED);
        logs::flush();
        report(panic);
        process::exit(PANICKED.into());
    }));
}
