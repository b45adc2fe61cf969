use super::*;

fn simulate(scenario: &Path) -> Value {
    let output = lattice().arg("sim").arg(scenario).arg("--json").output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap()
}

fn figure(summary: &Value, pointer: &str) -> f64 {
    summary.pointer(pointer).and_then(Value::as_f64).unwrap_or_else(|| panic!("no {pointer}"))
}

/// The distances are long, so that they outweigh what a busy machine adds.
#[test]
fn the_simulator_foretells_a_run_on_distant_sites_within_a_quarter() {
    let folder = tempfile::tempdir().unwrap();
    let sites = "duration = '40s'
        lines = { uplink_mbit = 100, round_trip = '300ms' }
        sites.a = {}
        sites.b = { round_trips = { a = '500ms' } }";
    let scenario = scenario(folder.path(), 10, sites);
    let mut run = Run::start(&scenario, &folder.path().join("run"), &[]);
    run.expect_exit(Some(0));
    let (real, simulated) = (run.json("summary.json"), simulate(&scenario));
    for pointer in ["/undisputed_wait_s/p50", "/height_s", "/height_parts/finality_ms"] {
        let [real, simulated] = [&real, &simulated].map(|summary| figure(summary, pointer));
        assert!((simulated / real - 1.0).abs() <= 0.25, "{pointer}: {simulated} for {real}");
    }
    let parts = ["pause", "failed", "travel", "vote", "quorum"];
    let parts_ms = parts.map(|part| figure(&real, &format!("/height_parts/{part}_ms")));
    let explained = parts_ms.iter().sum::<f64>() / 1000.0 / figure(&real, "/height_s");
    assert!((0.9..1.1).contains(&explained), "{parts_ms:?} are {explained} of a height");
}

/// The mean traffic is a tenth of these uplinks, but a proposal's copies are several times their queues.
#[test]
fn bursts_that_exceed_the_uplinks_queues_cost_no_more_than_their_time_on_the_line() {
    let folder = tempfile::tempdir().unwrap();
    let (scenario, out) = (folder.path().join("narrow.toml"), folder.path().join("run"));
    let text = "duration = '50s'
        network = { validators = 12, shards = 20, slot = '2s', backers = 2, checkers = 6 }
        traffic.work = '10ms'
        lines = { uplink_mbit = 2, queue = '20ms', round_trip = '300ms' }";
    fs::write(&scenario, text).unwrap();
    let mut run = Run::start(&scenario, &out, &[]);
    run.expect_exit(Some(0));
    let [real_s, simulated_s] = [run.json("summary.json"), simulate(&scenario)]
        .map(|summary| figure(&summary, "/undisputed_wait_s/p50"));
    assert!(real_s <= 1.5 * simulated_s, "{real_s} s, and {simulated_s} s if nothing is dropped");
}
