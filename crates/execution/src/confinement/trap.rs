//! Ends a confined process at its first forbidden act, and says what that was.
//!
//! Landlock answers with an error that only the caller sees. So seccomp sends each `open` here too, to
//! be made again and have its outcome looked at. None of this keeps anything in: code that gets round
//! it meets the same refusals, only unreported.
//!
//! Three kinds of refusal are mere errors, since libraries try these and do without: other paths
//! under `/proc` and `/sys`, calls that only tune (such as `sched_setaffinity` and `mlock`), and
//! calls that came with Linux 5.1 or later.

#![expect(unsafe_code, reason = "a signal handler has no safe interface")]

use super::{
    LastWords, UPGRADE_STEP,
    calls::{TRAPS_MODE, WRITING},
};
use crate::socket::PacketSocket;
use libc::{c_char, c_int, c_long, c_void, mcontext_t, siginfo_t, ucontext_t};
use std::{ffi::CStr, io, mem, ptr, sync::OnceLock};

/// Libraries look here for facts about the machine, and do without. No result may depend on those.
const ABOUT_THE_MACHINE: [&str; 2] = ["/proc/", "/sys/"];

static LINE: OnceLock<PacketSocket> = OnceLock::new();

pub fn set(line: PacketSocket) -> io::Result<()> {
    LINE.get_or_init(|| line);
    // SAFETY: Zeros are a valid `sigaction`, and the handler has the form that `SA_SIGINFO` asks for.
    let outcome = unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = on_call as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_NODEFER;
        libc::sigaction(libc::SIGSYS, &action, ptr::null_mut())
    };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

extern "C" fn on_call(_: c_int, _: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: The kernel passes the thread's saved state, which nothing else uses until this returns.
    let registers = unsafe { &mut (*context.cast::<ucontext_t>()).uc_mcontext };
    let outcome = match call_in(registers) {
        (libc::SYS_openat, [folder, path, flags]) => open(folder as _, path as _, flags as _),
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_open, [path, flags, _]) => open(libc::AT_FDCWD, path as _, flags as _),
        (libc::SYS_socket | libc::SYS_socketpair, _) => end("open a socket"),
        (call, _) => end(&format!("make system call {call}")),
    };
    set_outcome(registers, outcome);
}

/// Gives the file's number, or the error's with a minus.
fn open(folder: c_int, path: *const c_char, flags: c_int) -> c_long {
    let is_writing = flags & WRITING != 0;
    if !is_writing {
        // SAFETY: The caller has asked for just this call, and `errno` is this thread's own.
        let (file, error) = unsafe {
            let callers_error = *libc::__errno_location();
            let file = libc::syscall(libc::SYS_openat, folder, path, flags, TRAPS_MODE);
            (file, libc::__errno_location().replace(callers_error))
        };
        if file >= 0 || error != libc::EACCES {
            return if file >= 0 { file } else { -c_long::from(error) };
        }
    }
    // SAFETY: The caller has passed it as a path.
    let path = unsafe { CStr::from_ptr(path) };
    if ABOUT_THE_MACHINE.iter().any(|folder| path.to_bytes().starts_with(folder.as_bytes())) {
        return -c_long::from(libc::EACCES);
    }
    end(&format!("{} {}", if is_writing { "write" } else { "read" }, path.to_string_lossy()))
}

/// It allocates. Should the allocator itself have made the call, the worker may hang, and is ended for that.
fn end(act: &str) -> ! {
    if let Some(line) = LINE.get() {
        LastWords::Forbidden(format!("it tried to {act:.500}. {UPGRADE_STEP}")).say(line);
    }
    // SAFETY: It takes no pointer. Unlike `exit`, it runs none of the executor's code.
    unsafe { libc::_exit(libc::EXIT_FAILURE) }
}

/// The call's number and its first arguments.
#[cfg(target_arch = "x86_64")]
fn call_in(registers: &mcontext_t) -> (c_long, [c_long; 3]) {
    let read = |name| registers.gregs[name as usize];
    (read(libc::REG_RAX), [libc::REG_RDI, libc::REG_RSI, libc::REG_RDX].map(read))
}

#[cfg(target_arch = "x86_64")]
fn set_outcome(registers: &mut mcontext_t, outcome: c_long) {
    registers.gregs[libc::REG_RAX as usize] = outcome;
}

#[cfg(target_arch = "aarch64")]
fn call_in(registers: &mcontext_t) -> (c_long, [c_long; 3]) {
    let read = |number: usize| registers.regs[number] as c_long;
    (read(8), [0, 1, 2].map(read))
}

#[cfg(target_arch = "aarch64")]
fn set_outcome(registers: &mut mcontext_t, outcome: c_long) {
    registers.regs[0] = outcome as _;
}
