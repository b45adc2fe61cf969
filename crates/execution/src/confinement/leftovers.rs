//! What a process has from before it is confined, which neither Landlock nor seccomp would take away.

use crate::{LocalError, socket::PacketSocket};
use std::{
    fs,
    os::{fd::AsRawFd, unix::process::CommandExt},
    process::Command,
};

/// The first after standard input, output and error.
const FIRST_OTHER_FILE: i32 = 3;

/// The files that this process was itself started with, such as a piped key, stay with it.
#[expect(unsafe_code)]
pub(crate) fn pass_on_no_files(command: &mut Command) {
    let close_at_exec = || {
        let (first, flags) = (FIRST_OTHER_FILE, libc::CLOSE_RANGE_CLOEXEC);
        // SAFETY: It takes no pointer and closes nothing yet. Where it fails, `check` finds the files.
        unsafe { libc::syscall(libc::SYS_close_range, first, u32::MAX, flags) };
        Ok(())
    };
    // SAFETY: The closure only makes a system call.
    unsafe { command.pre_exec(close_at_exec) };
}

/// Taking these away in silence could change the executor's results.
pub(super) fn check(line: &PacketSocket) -> Result<(), LocalError> {
    let refusal = |what: String| {
        let step = "Since 0.7.0 an executor is confined, and that would escape. Do it where the \
                    executor is built, or only in the node (docs/confinement.md)";
        Err(format!("the program has {what} before `main_with`. {step}").into())
    };
    if fs::read_dir("/proc/self/task")?.count() > 1 {
        return refusal("started a thread".into());
    }
    // The listing's own file is among them, and is closed before they are looked at.
    let files = Vec::from_iter(fs::read_dir("/proc/self/fd")?.flatten().map(|it| it.file_name()));
    let numbers = files.iter().filter_map(|name| name.to_str()?.parse::<i32>().ok());
    let mut others = numbers.filter(|&it| it >= FIRST_OTHER_FILE && it != line.0.as_raw_fd());
    if let Some(file) = others.find_map(|it| fs::read_link(format!("/proc/self/fd/{it}")).ok()) {
        return refusal(format!("opened {}", file.display()));
    }
    let is_shared = |rights: &str| rights.contains('w') && rights.ends_with('s');
    let mappings = String::from_utf8_lossy(&fs::read("/proc/self/maps")?).into_owned();
    if mappings.lines().filter_map(|line| line.split(' ').nth(1)).any(is_shared) {
        return refusal("mapped shared memory for writing".into());
    }
    Ok(())
}
