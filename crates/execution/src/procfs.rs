//! What the kernel tells of a process.

use std::{fs, io, time::Duration};

/// Fields 3 and up of proc_pid_stat(5). The name before them may hold anything.
fn stat_fields(folder: &str) -> Option<Vec<String>> {
    let stat = fs::read(format!("{folder}/stat")).ok()?;
    Some(
        String::from_utf8_lossy(&stat).rsplit_once(") ")?.1.split(' ').map(str::to_owned).collect(),
    )
}

/// Of all its threads, ended ones included, until it has been waited for.
#[expect(unsafe_code, reason = "no safe interface has another process's clock")]
pub fn cpu_time(pid: u32) -> Option<Duration> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: Each call writes only the variable that it is given.
    let is_read = unsafe {
        libc::clock_getcpuclockid(pid as libc::pid_t, &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// What a process takes from its machine.
pub struct Footprint {
    pub threads: u64,
    /// The memory that it uses and that no file on a disk backs.
    pub bytes: u64,
}

pub fn footprint(pid: u32) -> Option<Footprint> {
    // It has the process's name, which need not be text.
    let status = fs::read(format!("/proc/{pid}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    let field = |name| -> Option<u64> {
        status.lines().find_map(|it| it.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
    };
    let kib: u64 = ["RssAnon:", "RssShmem:", "VmSwap:"].into_iter().filter_map(field).sum();
    Some(Footprint { threads: field("Threads:")?, bytes: kib << 10 })
}

/// By a signal or a debugger.
pub fn is_stopped(pid: u32) -> bool {
    stat_fields(&format!("/proc/{pid}")).is_some_and(|fields| ["T", "t"].contains(&&*fields[0]))
}

fn threads(pid: u32) -> io::Result<impl Iterator<Item = i32>> {
    let folders = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    Ok(folders.filter_map(|folder| folder.file_name().to_str()?.parse().ok()))
}

fn has_state(pid: u32, thread: i32, state: &str) -> bool {
    stat_fields(&format!("/proc/{pid}/task/{thread}")).is_some_and(|fields| fields[0] == state)
}

/// Those that are on a core or wait for one.
pub fn runnable_threads(pid: u32) -> io::Result<usize> {
    Ok(threads(pid)?.filter(|&thread| has_state(pid, thread, "R")).count())
}

/// The writable memory, which `RLIMIT_DATA` bounds: field 6 of proc_pid_statm(5).
pub fn data_bytes(pid: u32) -> Option<u64> {
    let statm = fs::read_to_string(format!("/proc/{pid}/statm")).ok()?;
    Some(statm.split(' ').nth(5)?.parse::<u64>().ok()? * rustix::param::page_size() as u64)
}

/// What `/proc/cpuinfo` says of the first processor under these names.
pub fn processor_fields(names: &[&str]) -> String {
    let all = fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let fields = all.lines().map_while(|line| line.split_once(':'));
    let named = fields.filter(|(name, _)| names.contains(&name.trim()));
    Vec::from_iter(named.map(|(_, value)| value.trim())).join(" ")
}
