//! What one validator spends on checking signatures.
//!
//!     cargo run --release -p lattice-protocol --example signatures

use lattice_protocol::{
    BlockRef, Certificate, Committee, Digest, Entry, Finding, Genesis, Reading, Report, Rules,
    Secret,
};
use std::time::Instant;

/// The median of many runs, in microseconds.
fn time(mut check: impl FnMut() -> bool) -> f64 {
    let run = |_| {
        let started = Instant::now();
        assert!(check());
        started.elapsed()
    };
    let mut times: Vec<_> = (0..101).map(run).collect();
    times.sort();
    times[50].as_secs_f64() * 1e6
}

fn main() {
    let genesis = Genesis::for_test(1, Rules::default(), |_| String::new());
    let committee = Committee::new(genesis).expect("the default rules are valid");
    let secrets: Vec<_> = (0..900).map(|v| (v, Secret::test_validator(1, v))).collect();
    let block = BlockRef { shard: 0, slot: 0, digest: Digest::default() };
    let reading = Reading { finding: Finding::Invalid, time_us: 1, ratio_ppm: 1, probe_ns: 1 };
    let report = |&(validator, ref secret): &(_, Secret)| {
        Entry::Report(secret.sign(committee.id(), Report { validator, block, reading }))
    };
    let reports: Vec<_> = secrets.iter().map(report).collect();
    let votes: Vec<_> = secrets.iter().map(|(v, secret)| (*v, secret.vote(b"invalid"))).collect();

    println!("signers  one signature each, µs  one BLS aggregate, µs");
    for count in [30, 130, 300, 600, 900] {
        let aggregate = Certificate::aggregate(&votes[..count]).expect("valid votes");
        let each = time(|| committee.verify_entries(&reports[..count]));
        let together = time(|| committee.verify_aggregate(b"invalid", &aggregate));
        println!("{count:7}  {each:22.0}  {together:21.0}");
    }
    let (leader, network) = (&secrets[0].1, committee.id());
    let (beacon, key) = (leader.beacon(network, 1), leader.identity().draw_key);
    println!("a beacon: {:.0} µs", time(|| beacon.is_of(&key, network, 1)));
}
