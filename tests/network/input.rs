use super::*;

#[test]
fn bad_input_exits_2_with_its_cause() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("typo.toml"), "seed = 1\r\nduraton = \"1m\"\r\n").unwrap();
    fs::write(folder.path().join("genesis.json"), "a real network's").unwrap();
    for (arguments, cause) in [
        ("run typo.toml", "line 2: unknown field `duraton`"),
        ("run stormy", "a scenario is a file or one of small, steady"),
        ("run --cpu-share 2", "from 0.001 to 1"),
        ("run --duration 10", "not a time like"),
        ("run chaos --validators 4", "too few validators"),
        ("run --hosts 127.0.0.2,127.0.0.3 --out x", "--host"),
        ("run --hosts 127.0.0.2,127.0.0.3 --host 127.0.0.4 --out x", "not one of --hosts"),
        ("run --out .", "genesis.json that no run wrote"),
        ("audit .", "not a finished run"),
        ("scenarios stormy", "no scenario is called"),
    ] {
        let output = lattice().args(arguments.split(' ')).current_dir(&folder).output().unwrap();
        let printed = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(2) && printed.contains(cause),
            "{arguments}: {printed}"
        );
    }
    assert!(folder.path().join("genesis.json").exists());
}

#[test]
fn built_in_scenarios_are_listed_and_printed() {
    let printed =
        |arguments: &[&str]| lattice().arg("scenarios").args(arguments).output().unwrap().stdout;
    let list: Value = serde_json::from_slice(&printed(&["--json"])).unwrap();
    assert_eq!((&list[1]["name"], &list[1]["validators"]), (&"steady".into(), &900.into()));
    assert_eq!(printed(&["Storm"]), include_bytes!("../../scenarios/storm.toml"));
}
