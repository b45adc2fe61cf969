mod crews;
mod door;
mod forgers;
#[allow(dead_code, reason = "the ledger's own tests use the rest")]
#[path = "../../../ledger/tests/ledger/harness.rs"]
mod harness;
mod hearing;
mod layers;
mod planned;
mod pool;
mod resizing;
mod seats;
mod sheets;
mod windows;
