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
    for pointer in ["/undisputed_wait_s/p50", "/height_s"] {
        let [real, simulated] = [&real, &simulated].map(|summary| figure(summary, pointer));
        assert!((simulated / real - 1.0).abs() <= 0.25, "{pointer}: {simulated} for {real}");
    }
}
