use super::*;

fn small_text() -> &'static str {
    BuiltIn::find("small").unwrap().text
}

#[test]
fn every_file_in_scenarios_is_built_in_under_its_name() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/scenarios");
    assert_eq!(std::fs::read_dir(folder).unwrap().count(), BUILT_IN.len());
    for built_in in BUILT_IN {
        assert_eq!(built_in.scenario().name, built_in.name);
    }
}

#[test]
fn an_empty_file_has_the_defaults() {
    let scenario = Scenario::parse("").unwrap();
    assert_eq!(scenario.rules, Rules::default());
    assert_eq!((scenario.duration.as_secs(), scenario.slot.as_secs()), (60, 6));
}

#[test]
fn a_windows_file_in_capitals_reads_the_same_but_for_its_name() {
    let text = format!("\u{feff}{}", small_text().to_uppercase().replace('\n', "\r\n"));
    let expected = Scenario { name: "SMALL".into(), ..Scenario::parse(small_text()).unwrap() };
    assert_eq!(Scenario::parse(&text).unwrap(), expected);
}

#[test]
fn the_recorded_form_reads_back() {
    for scenario in BUILT_IN.iter().map(BuiltIn::scenario) {
        let json = serde_json::to_string(&scenario).unwrap();
        assert_eq!(serde_json::from_str::<Scenario>(&json).unwrap(), scenario);
    }
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let event = |keys: &str| format!("[[event]]\nat = \"1s\"\n{keys}");
    let resized = |group: &str, kinds: &[&str]| {
        let events =
            kinds.iter().map(|kind| event(&format!("kind = '{kind}-seats'\ngroup = 'a'\n")));
        format!("groups.a = {{ {group} }}\n{}", String::from_iter(events))
    };
    let cases = [
        (resized("count = 890", &["add"]), 4, "the genesis has 10 seats"),
        (resized("count = 897", &["vacate"]), 4, "that leaves 3 seats"),
        (resized("count = 9", &["vacate", "add"]), 8, "gets its seats once"),
        (resized("count = 9", &["vacate", "vacate"]), 8, "has left its seats already"),
        (resized("count = 9, stake = 5", &["add"]), 4, "`stake` is for the genesis"),
        (resized("count = 9, stake = 0", &[]), 1, "from 1 to 10^15"),
        (event("kind = 'add-seats'\ngroup = 'all'"), 3, "not a site or everyone"),
        (event("kind = \"change-rules\"\nrules = { depth = \"1s\" }"), 3, "depth is 1s"),
        (event("kind = \"change-rules\"\nrules = { overrun = \"4s\" }"), 4, "cannot change those"),
        (event("kind = \"rotate-keys\"\nuntil = \"2s\""), 4, "happens once"),
        ("\n[traffic]\nhot_shards = 2".into(), 2, "needs `hot_slot`"),
        ("traffic.bytes = 9000000".into(), 1, "over `data_rules.longest_bytes`"),
        ("traffic.data_rules.kept_s = 0".into(), 1, "at least a second"),
        (
            format!("traffic.bytes = 9\n{}", event("kind = 'no-data'\ngroup = 'all'")),
            4,
            "use `withhold-data`",
        ),
        ("traffic.idle_shards = 40".into(), 1, "every shard is idle"),
        ("traffic = { hot_shards = 41, hot_slot = '1s' }".into(), 1, "there are 40"),
        ("duration = '1h'\ntraffic = { hot_shards = 1, hot_slot = '1ms' }".into(), 1, "blocks"),
        (event("kind = 'invalid-blocks'\nper_minute = 1\ndata_for = 'x'"), 5, "no such group"),
        (event("kind = 'invalid-blocks'\nper_minute = 1\ndeclares = '1s'"), 5, "does not take"),
        (event("kind = 'pause'\ngroup = 'all'\ndata_for = 'all'"), 5, "does not take"),
        ("\nlines.uplink_mbit = 0".into(), 2, "not from 0.1 to"),
        ("\nlines = { most_uplink_mbit = 10 }".into(), 2, "needs `uplink_mbit`"),
        ("lines = { uplink_mbit = 20, most_uplink_mbit = 10 }".into(), 1, "at least"),
        ("lines.round_trip = '1h'".into(), 1, "at most 60s"),
        ("lines.loss = 1".into(), 1, "not from 0 to 0.9"),
        ("hardware = { lanes = 4, most_lanes = 2 }".into(), 1, "at least `lanes`"),
        ("\nsites.a = {}\nsites.b = {}".into(), 2, "no round trip is given to \"b\""),
        ("sites.a = { round_trips = { c = '9ms' } }".into(), 1, "no other site"),
        ("sites.a.round_trips.b = '9ms'\nsites.b.round_trips.a = '1s'".into(), 1, "another"),
        ("sites.a = { weight = 0 }".into(), 1, "nonzero"),
        ("groups.a.count = 1\nsites.a = {}".into(), 2, "name of a group"),
        (
            "groups.a.count = 1\nsites.b = {}\n".to_owned()
                + &event("kind = 'partition'\ngroup = 'a'\nfrom = 'b'"),
            7,
            "in common",
        ),
        (event("kind = 'crash'\ngroup = 'all'\nlanes = 2"), 5, "needs `until`"),
        (event("kind = 'pause'\ngroup = 'all'\nlanes = 2"), 5, "does not take"),
        ("seed = 1\nsead = 2".into(), 2, "unknown field `sead`"),
        ("seed = 1\nSeed = 2".into(), 2, "duplicate key"),
        ("\nduration = 60".into(), 2, "not a time like"),
        ("duration = \"0s\"".into(), 1, "at least 1ms"),
        ("duration = \"7d\"".into(), 1, "blocks"),
        ("\n[network]\nvalidators = 10".into(), 2, "must not exceed validators"),
        ("network.validators = 20".into(), 1, "backers is 3, checkers is 30"),
        ("rules.slash_factor = 3".into(), 1, "back_limit is 1s, depth is 2.5s"),
        ("\n\n[rules]\ndepth = \"1s\"".into(), 3, "depth must exceed"),
        ("rules.window = '35ms'".into(), 1, "window must be at least"),
        (event("kind = 'change-rules'\nrules = { slash_factor = 1.1 }"), 3, "at least 1.6"),
        ("[hardware]\njitter = nan".into(), 2, "not from 0 to 2"),
        ("[groups]\na = { count = 600 }\nb = { count = 301 }".into(), 3, "901 of 900"),
        ("[hardware]\nmisfits = 1.5".into(), 2, "not from 0 to 1"),
        (event("kind = 'pause'\ngroup = 'all'\nunstaked = true"), 5, "does not take"),
        ("[groups]\nall = { count = 1 }".into(), 2, "built in"),
        (event("kind = \"crush\""), 3, "unknown variant `crush`"),
        (event("kind = \"pause\""), 3, "needs `group`"),
        (event("kind = \"pause\"\ngroup = \"x\""), 4, "no such group"),
        (event("kind = \"pause\"\ngroup = \"all\"\nfactor = 2"), 5, "does not take"),
        (event("kind = \"slow-blocks\"\nper_minute = 1"), 3, "needs `work`"),
        (event("kind = \"pause\"\ngroup = \"all\"\nuntil = \"1s\""), 5, "after `at`"),
        (event("kind = 'slow-blocks'\nper_minute = 1\nwork = '9s'\nclaim = '2s'"), 6, "is 1s"),
        (event("kind = 'invalid-blocks'\nper_minute = 1\ngroup = 'x'"), 5, "no such group"),
        (event("kind = 'withhold'\ngroup = 'all'\nsilent = true"), 5, "does not take"),
        (event("kind = 'pause'\ngroup = 'all'\nfrom = 'all'"), 5, "does not take"),
        (event("kind = 'partition'\ngroup = 'all'\nfrom = 'x'"), 5, "no such group"),
        (event("kind = 'partition'\ngroup = 'all'\nfrom = 'all'"), 5, "in common"),
        (event("kind = \"lag\"\ngroup = \"all\"\nloss = 5"), 5, "not from 0 to 1"),
    ];
    for (text, line, cause) in cases {
        let error = Scenario::parse(&text).unwrap_err();
        assert!(error.line == line && error.cause.contains(cause), "{text}\n{error}");
    }
}

#[test]
fn a_resized_third_is_still_at_most_a_third() {
    for validators in 4..=1000 {
        let mut scenario = BuiltIn::find("third-down").unwrap().scenario();
        scenario.resize(validators).unwrap();
        let up = validators - scenario.groups["down"].count;
        assert_eq!(usize::from(up), scenario.rules.quorum());
    }
}

#[test]
fn a_shrunken_network_keeps_its_share_of_idle_shards() {
    let mut scenario = BuiltIn::find("large-calm").unwrap().scenario();
    scenario.resize(40).unwrap();
    assert_eq!((scenario.rules.shards, scenario.traffic.idle_shards), (42, 13));
}

#[test]
fn a_shortened_scenario_ends_its_faults() {
    let mut scenario = BuiltIn::find("chaos").unwrap().scenario();
    scenario.end_at(Duration::from_secs(50));
    let last = scenario.events.last().unwrap();
    assert_eq!((last.at.as_secs(), last.until), (45, Some(scenario.duration)));
}

#[test]
fn an_error_quotes_only_the_start_of_a_long_line() {
    assert_eq!(Scenario::parse(&"é".repeat(100_000)).unwrap_err().text, "é".repeat(200));
}
