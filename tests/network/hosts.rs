use super::*;

#[test]
fn hosts_that_are_killed_rejoin_the_run_with_their_data() {
    let folder = tempfile::tempdir().unwrap();
    let scenario = scenario(folder.path(), 6, "duration = \"24s\"");
    // Loopback addresses made from the pid keep this test apart from another copy of it.
    let [.., high, low] = std::process::id().to_be_bytes();
    let hosts = [2, 3, 4].map(|last| format!("127.{high}.{low}.{last}"));
    let start = |index: usize| {
        let options = ["--hosts", &hosts.join(","), "--host", &hosts[index]];
        Run::start(&scenario, &folder.path().join(format!("host-{index}")), &options)
    };
    let (mut third, second, mut first) = (start(2), start(1), start(0));

    let verdicts = |count| move |text: &str| text.matches("\"verdict\"").count() >= count;
    first.await_file("sightings.jsonl", verdicts(3));
    second.kill();
    first.await_file("sightings.jsonl", verdicts(8));
    let mut second = start(1);
    first.await_file("sightings.jsonl", verdicts(14));
    first.kill();
    let mut first = start(0);
    [&mut first, &mut second, &mut third].into_iter().for_each(|run| run.expect_exit(Some(0)));

    assert!([&first, &second].iter().all(|run| run.printed("stderr").contains("Rejoining")));
    let log = fs::read_to_string(second.out.join("logs/validator-0.log")).unwrap();
    assert_eq!(log.matches(" height=0 ").count(), 1, "{log}");
    let summary = first.json("summary.json");
    assert_eq!((&summary["verdicts"], &summary["nodes_checked"]), (&24.into(), &6.into()));
    assert!(summary["node_sent_kib_per_s"]["median"].as_f64().unwrap() > 0.0);
    assert!(!first.printed("stderr").contains("of the hosts"), "{}", first.printed("stderr"));
    assert!(summary["entries_per_block"].as_f64().unwrap() >= 3.0);
}
