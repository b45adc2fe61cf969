//! The system calls that a confined process may make. Any other goes to the [trap](super::trap).

use crate::LocalError;
use libc::*;
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition,
    SeccompFilter, SeccompRule,
};
use std::{collections::BTreeMap, env::consts::ARCH, ops::Range};

/// The mode by which the trap's own `openat` passes. That protects nothing, since Landlock judges it.
pub const TRAPS_MODE: mode_t = 0o7777;
/// The flags with which an `open` changes a file, or could.
pub const WRITING: c_int = O_ACCMODE | O_CREAT | O_TRUNC;

#[rustfmt::skip]
const WITH_ANY_ARGUMENTS: &[c_long] = &[
    // Memory. A compiling virtual machine makes it executable, and maps its images from a `memfd`.
    SYS_brk, SYS_mmap, SYS_mprotect, SYS_mremap, SYS_munmap, SYS_mincore, SYS_msync,
    SYS_membarrier, SYS_memfd_create, SYS_ftruncate,
    // Its own threads and signals.
    SYS_futex, SYS_rseq, SYS_set_robust_list, SYS_set_tid_address, SYS_sched_yield, SYS_exit,
    SYS_exit_group, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_rt_sigpending,
    SYS_rt_sigsuspend, SYS_rt_sigtimedwait, SYS_sigaltstack, SYS_restart_syscall,
    SYS_pipe2, SYS_eventfd2, SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_pwait, SYS_ppoll,
    SYS_pselect6,
    // Time.
    SYS_clock_getres, SYS_clock_gettime, SYS_gettimeofday, SYS_clock_nanosleep, SYS_nanosleep,
    SYS_getrusage, SYS_times, SYS_getitimer, SYS_setitimer, SYS_timer_create, SYS_timer_settime,
    SYS_timer_gettime, SYS_timer_delete, SYS_timerfd_create, SYS_timerfd_settime,
    // What is open. Only the line, the output, and its own pipes and memory are open for writing.
    SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_preadv2, SYS_getdents64, SYS_lseek,
    SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_close, SYS_dup, SYS_dup3, SYS_flock,
    // The node sends sealed files along the line, which is its only socket.
    SYS_recvmsg,
    // Facts, none of which is a file's contents.
    SYS_fstat, SYS_newfstatat, SYS_statx, SYS_fstatfs, SYS_statfs, SYS_faccessat, SYS_readlinkat,
    SYS_getcwd, SYS_getpid, SYS_getppid, SYS_gettid, SYS_getuid, SYS_geteuid, SYS_getgid,
    SYS_getegid, SYS_getcpu, SYS_getpriority, SYS_getrandom, SYS_getrlimit, SYS_sched_getaffinity,
    SYS_sched_getparam, SYS_sched_getscheduler, SYS_sched_get_priority_max,
    SYS_sched_get_priority_min, SYS_sysinfo, SYS_uname,
];

/// Older forms of those, and the processor's settings for a thread.
#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const OF_THIS_PROCESSOR: &[c_long] = &[
    SYS_access, SYS_arch_prctl, SYS_dup2, SYS_epoll_create, SYS_epoll_wait, SYS_getdents, SYS_lstat,
    SYS_pause, SYS_pipe, SYS_poll, SYS_readlink, SYS_select, SYS_stat, SYS_time,
];
#[cfg(target_arch = "aarch64")]
const OF_THIS_PROCESSOR: &[c_long] = &[];

/// The `libc` crate names it only for some processors.
const FADVISE: c_long = if cfg!(target_arch = "x86_64") { 221 } else { 223 };

/// These only tune, so no result can depend on them. They fail as if the kernel lacked them.
#[rustfmt::skip]
const TUNING: &[c_long] = &[
    SYS_sched_setaffinity, SYS_sched_setattr, SYS_sched_setparam, SYS_sched_setscheduler,
    SYS_setpriority, SYS_ioprio_set, SYS_get_mempolicy, SYS_set_mempolicy, SYS_mbind, SYS_mlock,
    SYS_mlock2, SYS_mlockall, SYS_munlock, SYS_munlockall, SYS_pkey_alloc, SYS_readahead, FADVISE,
];

/// So does `prctl`, except for these.
const PROCESS_CONTROLS: [c_int; 5] =
    [PR_GET_NAME, PR_SET_NAME, PR_SET_VMA, PR_GET_AUXV, PR_SET_NO_NEW_PRIVS];
const PR_GET_AUXV: c_int = 0x4155_5856;

/// So do all that came with Linux 5.1 or later. Libraries try those and fall back, so a newer C
/// library ends no worker. Among them is `clone3`, whose flags no filter can see.
const RECENT: Range<c_long> = SYS_pidfd_send_signal..SYS_pidfd_send_signal + 200;

type Rules = BTreeMap<c_long, Vec<SeccompRule>>;

pub fn enforce() -> Result<(), LocalError> {
    let always = |call| (call, Vec::new());
    let mut absent = Rules::from_iter(TUNING.iter().copied().chain(RECENT).map(always));
    let is_other = PROCESS_CONTROLS.map(|control| argument(0, SeccompCmpOp::Ne, control));
    absent.insert(SYS_prctl, all_of(is_other)?);
    // It can reach any process. musl aborts by it, and goes on to crash where that fails.
    let me = std::process::id() as c_int;
    absent.insert(SYS_tkill, all_of([argument(0, SeccompCmpOp::Ne, me)])?);
    let mut known = with_some_arguments(me)?;
    let unconditional = [WITH_ANY_ARGUMENTS, OF_THIS_PROCESSOR].concat().into_iter();
    known.extend(unconditional.chain(absent.keys().copied()).map(always));
    // The strictest filter decides. The second forbids adding any.
    for (rules, if_listed, otherwise) in [
        (absent, SeccompAction::Errno(ENOSYS as u32), SeccompAction::Allow),
        (known, SeccompAction::Allow, SeccompAction::Trap),
    ] {
        let filter = SeccompFilter::new(rules, otherwise, if_listed, ARCH.try_into()?)?;
        seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?;
    }
    Ok(())
}

type Condition = Result<SeccompCondition, BackendError>;

fn argument(index: u8, comparison: SeccompCmpOp, value: c_int) -> Condition {
    SeccompCondition::new(index, SeccompCmpArgLen::Dword, comparison, value as u32 as u64)
}

fn all_of(
    conditions: impl IntoIterator<Item = Condition>,
) -> Result<Vec<SeccompRule>, BackendError> {
    Ok(vec![SeccompRule::new(conditions.into_iter().collect::<Result<_, _>>()?)?])
}

fn one_of(index: u8, values: &[c_int]) -> Result<Vec<SeccompRule>, BackendError> {
    let rule = |&value| SeccompRule::new(vec![argument(index, SeccompCmpOp::Eq, value)?]);
    values.iter().map(rule).collect()
}

/// Those that could otherwise reach another process, or change a file.
fn with_some_arguments(me: c_int) -> Result<Rules, BackendError> {
    use SeccompCmpOp::{Eq, MaskedEq, Ne};
    let is_thread = argument(0, MaskedEq((CLONE_THREAD | CLONE_NEWNET) as u64), CLONE_THREAD);
    let only_reads = argument(2, MaskedEq(WRITING as u64), 0);
    let sets_no_limit = SeccompCondition::new(2, SeccompCmpArgLen::Qword, Eq, 0);
    // Root could take the machine's memory out of use.
    let spares_memory = [MADV_HWPOISON, MADV_SOFT_OFFLINE].map(|advice| argument(2, Ne, advice));
    // Not `F_SETOWN`, by which a file signals any process.
    #[rustfmt::skip]
    let file_controls = [
        F_DUPFD, F_DUPFD_CLOEXEC, F_GETFD, F_SETFD, F_GETFL, F_SETFL, F_ADD_SEALS, F_GET_SEALS,
        F_GETLK, F_SETLK, F_SETLKW, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW,
    ];
    let device_controls = [TCGETS, TCGETS2, TIOCGWINSZ, FIOCLEX, FIONBIO, FIONREAD];
    Ok(Rules::from([
        (SYS_clone, all_of([is_thread])?),
        (SYS_openat, all_of([only_reads, argument(3, Eq, TRAPS_MODE as c_int)])?),
        // Zero stands for its group, in which it is alone.
        (SYS_kill, one_of(0, &[0, me])?),
        (SYS_tgkill, one_of(0, &[me])?),
        (SYS_prlimit64, all_of([sets_no_limit])?),
        (SYS_madvise, all_of(spares_memory)?),
        (SYS_fcntl, one_of(1, &file_controls)?),
        (SYS_ioctl, one_of(1, &device_controls.map(|request| request as c_int))?),
    ]))
}
