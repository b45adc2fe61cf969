//! How the process ends: on a signal, a panic or a switch, whatever its other threads are waiting for.

use crate::logs;
use nix::unistd::{dup2_stdin, execve};
use rustix::process::Signal;
use std::{
    collections::BTreeMap,
    convert::Infallible,
    env,
    ffi::{CString, OsStr},
    fs::File,
    io,
    os::unix::ffi::OsStrExt,
    process::{self, Command},
    thread,
    time::Duration,
};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::{SetOnce, oneshot},
};

/// For the node's loop to finish its turn, or for a last message to get out.
const GRACE: Duration = Duration::from_secs(3);

/// The exit status, once the process has failed.
static FAILURE: SetOnce<u8> = SetOnce::const_new();

/// The signal that has told the process to stop.
static STOP: SetOnce<&str> = SetOnce::const_new();

/// Gives the name of the first signal to stop. If the process is still there after [`GRACE`], this
/// ends it, which is safe because a node is always ready for a crash.
pub fn watch_signals() -> io::Result<oneshot::Receiver<&'static str>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _inside = runtime.enter();
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut hangup = signal(SignalKind::hangup())?;
    // A write past RLIMIT_FSIZE then fails, and is named. The handler outlives its stream.
    drop(signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?);
    let (stop, stopped) = oneshot::channel();
    let await_end = async move {
        let signal = loop {
            tokio::select! {
                _ = terminate.recv() => break "SIGTERM",
                _ = interrupt.recv() => break "SIGINT",
                _ = FAILURE.wait() => return,
                // Log rotation and closed terminals send it, and neither should cost a vote.
                _ = hangup.recv() => {
                    tracing::warn!("ignored SIGHUP: restart to read new settings, or stop with SIGTERM");
                }
            }
        };
        _ = STOP.set(signal);
        _ = stop.send(signal);
    };
    thread::Builder::new().name("signals".into()).spawn(move || {
        runtime.block_on(await_end);
        thread::sleep(GRACE);
        tracing::warn!("stopped without waiting for the node's loop");
        logs::flush();
        process::exit(FAILURE.get().copied().unwrap_or(0).into());
    })?;
    Ok(stopped)
}

/// Ends a process that has called [`crate::Process::begin`] with `status`, in a few seconds. Call it before
/// writing a last message straight to standard error, which may never take it. It makes no thread,
/// since the failure may be that there are none left.
pub fn exit_soon(status: u8) {
    _ = FAILURE.set(status);
}

/// Makes this process the `command`, with `input` as its standard input. It ends the process instead if that
/// has been told to stop, since the next program would not know. It returns only if it fails.
pub fn replace_with(command: &Command, input: File) -> io::Result<Infallible> {
    let text = |it: &OsStr| CString::new(it.as_bytes());
    let words = [command.get_program()].into_iter().chain(command.get_args());
    let words: Vec<_> = words.map(text).collect::<Result<_, _>>()?;
    let mut variables = BTreeMap::from_iter(env::vars_os());
    variables.extend(command.get_envs().filter_map(|(name, it)| Some((name.into(), it?.into()))));
    let variables = variables.into_iter().map(|(name, it)| text(&[name, it].join("=".as_ref())));
    let variables: Vec<_> = variables.collect::<Result<_, _>>()?;
    logs::flush();
    if let Some(signal) = STOP.get() {
        tracing::info!(signal, "stopped");
        logs::flush();
        process::exit(0);
    }
    dup2_stdin(input)?;
    // `Command::exec` would stop ignoring SIGPIPE, and leave it so after a failure.
    let Err(cause) = execve(&words[0], &words, &variables);
    // The input may hold the key.
    dup2_stdin(File::open("/dev/null")?)?;
    Err(cause.into())
}

/// Tokio and `std` would otherwise carry on without the task or thread that panicked.
pub fn exit_on_panic() {
    const PANICKED: u8 = 101;
    const UNAVAILABLE: u8 = 3;
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if let Some(cause) = panic.payload_as_str().filter(|it| is_lack_of_threads(it)) {
            exit_soon(UNAVAILABLE);
            tracing::error!(cause, "stopped for lack of a thread: check TasksMax and `ulimit -u`");
            logs::flush();
            process::exit(UNAVAILABLE.into());
        }
        exit_soon(PANICKED);
        logs::flush();
        report(panic);
        process::exit(PANICKED.into());
    }));
}

/// Tokio's pool and `std`'s plain spawns report this fault of the machine only by a panic.
fn is_lack_of_threads(message: &str) -> bool {
    ["OS can't spawn worker thread", "failed to spawn thread"]
        .iter()
        .any(|it| message.starts_with(it))
}

#[test]
fn tokios_panic_for_lack_of_a_thread_is_recognized() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.thread_stack_size(1 << 60).build().unwrap();
    let spawn = std::panic::AssertUnwindSafe(|| drop(runtime.spawn_blocking(|| ())));
    let panic = std::panic::catch_unwind(spawn).unwrap_err();
    assert!(is_lack_of_threads(panic.downcast_ref::<String>().unwrap()));
}
