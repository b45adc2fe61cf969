//! The files of `scenarios/`, embedded so that an installed binary has them.

use super::Scenario;

pub struct BuiltIn {
    pub name: &'static str,
    pub text: &'static str,
}

macro_rules! embed {
    ($($name:literal),* $(,)?) => {
        &[$(BuiltIn { name: $name, text: include_str!(concat!("../../scenarios/", $name, ".toml")) }),*]
    };
}

pub const BUILT_IN: &[BuiltIn] = embed![
    "small",
    "steady",
    "turnover",
    "growth",
    "storm",
    "cheap-storm",
    "overload",
    "third-down",
    "over-a-third-down",
    "silent-third",
    "chaos",
    "cartel",
    "upgrade-wave",
    "mixed",
    "peak-failure",
    "storm-40",
    "storm-four-lanes",
    "runaway-flood",
    "cartel-flood",
    "overlong-third-down",
    "overlong-covered",
    "objector-flood",
    "objector-third",
    "silent-objectors",
    "wild-approvals",
    "silent-censors",
    "stalling-censors",
    "outage-backlog",
    "long-outage",
    "cut-cable",
    "modest-upgrade",
    "noisy-upgrade",
    "memory-upgrade",
    "crowded-lanes",
    "faulty-machines",
    "cold-start-cartel",
    "boasters",
    "fast-third-down",
    "flapping-mute",
    "honest-passes",
    "hot-shards",
    "many-shards",
    "noisy-calm",
    "objectors-2000",
    "one-checker",
    "realistic",
    "shaded-outage",
    "slow-heights",
    "two-checkers",
    "understated",
    "unpinned",
    "withheld-data",
    "dead-store",
    "false-no-data",
    "small-chaos",
    "small-changes",
    "small-resizing",
    "small-growth",
    "small-third-down",
    "small-silent-third",
    "small-bad-links",
    "small-storm-lanes",
    "outside-faults",
    "spread-100",
    "spread-250",
    "sites-calm",
    "sites-peak",
    "wan-900",
    "large-calm",
    "large-storm",
    "large-peak",
    "large-site-cut",
    "large-cartel",
    "world-calm",
    "world-storm",
    "world-outage",
    "world-third",
    "world-host",
    "fast-calm",
    "fast-2000",
    "fast-disputes",
    "fast-crash",
    "fast-silent",
];

impl BuiltIn {
    pub fn find(name: &str) -> Option<&'static Self> {
        BUILT_IN.iter().find(|built_in| built_in.name.eq_ignore_ascii_case(name))
    }

    pub fn scenario(&self) -> Scenario {
        Scenario::parse(self.text).expect("a test parses every built-in scenario")
    }

    /// The comment on the file's first line.
    pub fn purpose(&self) -> &'static str {
        self.text.lines().next().unwrap_or_default().trim_start_matches("# ")
    }
}
