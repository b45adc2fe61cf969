//! What the kernel has counted.

use crate::records::HostLoad;
use std::{fs, time::Duration};

fn numbers(line: &str) -> impl Iterator<Item = u64> {
    line.split_whitespace().flat_map(str::parse)
}

/// For how long the calling thread has run, and for how long it has waited for a core.
pub(super) fn thread_times() -> Option<[Duration; 2]> {
    let text = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut times = numbers(&text).map(Duration::from_nanos);
    Some([times.next()?, times.next()?])
}

pub(super) fn host_load() -> Option<HostLoad> {
    let read = |path| fs::read_to_string(path).ok();
    parse_load(&read("/proc/stat")?, &read("/proc/net/snmp")?)
}

fn parse_load(stat: &str, snmp: &str) -> Option<HostLoad> {
    // proc_stat(5): user, nice, system, idle, iowait, irq, softirq and steal.
    let all = Vec::from_iter(numbers(stat.lines().next()?).take(8));
    let (ticks, idle) = (all.iter().sum::<u64>(), all.get(3..5)?.iter().sum::<u64>());
    let mut udp = snmp.lines().filter(|line| line.starts_with("Udp:")).map(str::split_whitespace);
    let (_, overflows) = udp.next()?.zip(udp.next()?).find(|&(name, _)| name == "RcvbufErrors")?;
    Some(HostLoad { ticks, busy_ticks: ticks - idle, overflows: overflows.parse().ok()? })
}

#[test]
fn stolen_time_is_busy_and_guests_count_once() {
    let stat = "cpu  10 5 3 70 8 0 1 3 9 0\ncpu0 1 1 1 1 1 1 1 1 1 1\n";
    let snmp = "Udp: InErrors RcvbufErrors\nUdp: 9 7\nUdpLite: RcvbufErrors\nUdpLite: 1\n";
    assert_eq!(parse_load(stat, snmp), Some(HostLoad { ticks: 100, busy_ticks: 22, overflows: 7 }));
}
