mod answers;
mod bench;
mod data;
mod disagreements;
mod errors;
#[allow(dead_code, reason = "the ledger's own tests use the rest")]
#[path = "../../../ledger/tests/ledger/harness.rs"]
mod harness;
mod lane;
mod long_checks;
mod network;
mod speeds;
mod stopwatch;
#[allow(dead_code, reason = "the tests of workers use the rest")]
mod supply;
mod team;
mod thread;
mod untimed;
