use super::*;

/// The audit holds each block to its minute from when the first node was given its bytes.
#[test]
fn blocks_with_data_are_judged_once_any_node_has_their_bytes_and_not_before() {
    let folder = tempfile::tempdir().unwrap();
    let rest = "traffic.bytes = 300_000
        duration = '30s'
        groups.one.count = 1
        event = [
            { kind = 'withhold-data', at = '4s', until = '18s' },
            { kind = 'withhold-data', at = '20s', group = 'one' },
            { kind = 'invalid-blocks', at = '22s', until = '28s', per_minute = 10 },
        ]";
    let mut run = Run::start(scenario(folder.path(), 10, rest), &folder.path().join("run"), &[]);
    run.expect_exit(Some(0));
    for block in run.lines("blocks.jsonl") {
        let [sent_s, final_s] = ["submitted_s", "final_s"].map(|key| block[key].as_f64().unwrap());
        assert!(!(4.0..18.0).contains(&sent_s) || final_s > 18.0, "{block}");
    }
    let verdicts = run.lines("verdicts.jsonl");
    assert_eq!(verdicts.iter().filter(|it| it["decision"] == "accept").count(), 29);
    // The tag of the statement's data, and its length.
    let part = format!("02{:08x}", 300_000);
    assert!(verdicts.iter().all(|it| it["extension"].as_str().unwrap().contains(&part)));
}
