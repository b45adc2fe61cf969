use super::*;

/// Nine validators, so six are a quorum. The groups are validators 0, 1, 2 and 3, and 4.
fn run_with(folder: &Path, duration: &str, events: &str) -> Run {
    let text = format!(
        r#"duration = "{duration}"
        groups.a = {{ count = 1, pick = "first" }}
        groups.b = {{ count = 1, pick = "first" }}
        groups.c = {{ count = 2, pick = "first" }}
        groups.d = {{ count = 1, pick = "first" }}
        event = [{events}]"#
    );
    let mut run = Run::start(scenario(folder, 9, &text), &folder.join("out"), &["--json"]);
    run.expect_exit(Some(0));
    let summary = run.json("summary.json");
    assert_eq!(serde_json::from_str::<Value>(&run.printed("stdout")).unwrap(), summary);
    assert_eq!((&summary["verdicts"], &summary["nodes_checked"]), (&summary["blocks"], &9.into()));
    // The audit lets an outage's backlog take longer, but these are small.
    assert!(summary["longest_wait_s"].as_f64().unwrap() <= 60.0, "{summary}");
    run
}

fn log(run: &Run, validator: u16) -> String {
    fs::read_to_string(run.out.join(format!("logs/validator-{validator}.log"))).unwrap()
}

/// The height that a validator found on its disk at each start.
fn start_heights(run: &Run, validator: u16) -> Vec<u64> {
    let height = |line: &str| line.split_once(" height=")?.1.split(' ').next()?.parse().ok();
    log(run, validator)
        .lines()
        .filter(|line| line.contains(" recovered "))
        .filter_map(height)
        .collect()
}

#[test]
fn validators_come_back_from_kept_old_and_empty_disks_and_from_pauses() {
    let folder = tempfile::tempdir().unwrap();
    let events = r#"
        { at = "2s", until = "7s", kind = "pause", group = "c" },
        { at = "12s", until = "14s", kind = "crash", group = "a", disk = "empty" },
        { at = "12s", until = "14s", kind = "crash", group = "b", disk = "old" },
        { at = "12s", until = "14s", kind = "crash", group = "d", disk = "kept" },
        { at = "22s", until = "23s", kind = "crash", group = "all" },"#;
    let run = run_with(folder.path(), "26s", events);
    let [empty, old, kept] = [0, 1, 4].map(|validator| start_heights(&run, validator));
    assert_eq!([empty.len(), old.len(), kept.len()], [3; 3]);
    assert!(empty[1] == 0 && 0 < old[1] && old[1] < kept[1], "{empty:?} {old:?} {kept:?}");
}

#[test]
fn two_thirds_make_verdicts_and_one_fewer_make_none() {
    let folder = tempfile::tempdir().unwrap();
    let events = r#"
        { at = "1s", until = "32s", kind = "crash", group = "c" },
        { at = "1s", until = "32s", kind = "pause", group = "a" },
        { at = "24s", until = "32s", kind = "partition", group = "b" },"#;
    let run = run_with(folder.path(), "32s", events);
    let time = |block: &Value, key: &str| block[key].as_f64().unwrap();
    let blocks = run.lines("blocks.jsonl");
    let finals_of = |due: std::ops::Range<f64>| {
        let due = blocks.iter().filter(move |block| due.contains(&time(block, "submitted_s")));
        due.map(|block| time(block, "final_s"))
    };
    assert!(finals_of(2.0..24.0).any(|final_s| final_s < 32.0));
    assert!(finals_of(24.0..32.0).all(|final_s| final_s > 32.0));
    assert_eq!(run.json("summary.json")["outage_s"], 8.0);
}

/// The blocks of the outage are over a minute's work for the lanes, so they may be late. The audit must
/// say so if they are, and nothing else may give way.
#[test]
fn none_of_a_backlog_of_more_than_a_minute_of_work_is_rejected() {
    let folder = tempfile::tempdir().unwrap();
    let text = r#"duration = "12s"
        network = { validators = 4, shards = 2, slot = "100ms", backers = 1, checkers = 2 }
        traffic.work = "400ms"
        groups.half = { count = 2 }
        event = [{ at = "500ms", until = "12s", kind = "partition", group = "half" }]"#;
    let path = folder.path().join("scenario.toml");
    fs::write(&path, text).unwrap();
    let mut run = Run::start(path, &folder.path().join("out"), &[]);
    let code = run.exit_code();
    let summary = run.json("summary.json");
    let is_late = summary["longest_wait_s"].as_f64().unwrap() > 60.0;
    assert_eq!(code, Some(is_late.into()), "{summary}");
    let promises = summary["promises"].as_array().unwrap().iter();
    let broken: Vec<_> =
        promises.filter(|it| it["held"] == false).map(|it| &it["promise"]).collect();
    assert_eq!(broken, &["P5"][..is_late.into()], "{summary}");
    assert_eq!((&summary["verdicts"], &summary["good_rejected"]), (&240.into(), &0.into()));
    // Each of those takes 0.4 s on three of the four lanes.
    let blocks = run.lines("blocks.jsonl");
    let backlog = blocks.iter().filter(|block| block["final_s"].as_f64().unwrap() > 12.0);
    assert!(backlog.count() > 200, "{summary}");
}

#[test]
fn traitors_bad_links_and_wrong_clocks_break_no_promise() {
    let folder = tempfile::tempdir().unwrap();
    let events = r#"
        { at = "0s", kind = "double-sign", group = "c" },
        { at = "0s", kind = "equivocate", group = "c" },
        { at = "0s", kind = "censor", group = "c" },
        { at = "0s", kind = "invalid-blocks", per_minute = 3 },
        { at = "2s", until = "15s", kind = "lag", group = "all", delay = "40ms", loss = 0.02 },
        { at = "1s", kind = "clock-skew", group = "a", offset = "-100y" },
        { at = "3s", until = "4s", kind = "crash", group = "a" },"#;
    let run = run_with(folder.path(), "20s", events);
    assert_eq!(run.json("summary.json")["bad_accepted"], 0);
    assert!(log(&run, 0).contains("\n1970-"));
}
