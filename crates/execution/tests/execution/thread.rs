//! The lane's thread, with the real workload and a real ledger.

use lattice_execution::{CpuShare, Executor, LocalError, Output, Worker, Workload, spawn};
use lattice_ledger::Ledger;
use lattice_planner::Planner;
use lattice_protocol::{Block, HexBytes, Rules};
use tokio::sync::mpsc::channel;

#[test]
fn a_new_lane_says_hello_and_ends_with_its_worker() {
    let (sender, mut outputs) = channel(8);
    let (mut worker, stats) = spawn(0, Rules::default(), Workload, CpuShare::FULL, sender).unwrap();
    worker.observe(&Ledger::new(&Rules::default()), &Planner::default());
    assert!(matches!(outputs.blocking_recv(), Some(Output::Hello { probe_ns: 1.. })));
    assert!(stats.snapshot().cpu_ns > 0);
    drop(worker);
    assert_eq!(outputs.blocking_recv(), None);
}

struct Broken;

impl Executor for Broken {
    type Run = ();

    fn begin(&mut self, _: &Block) -> Result<(), LocalError> {
        Ok(())
    }

    fn advance(&mut self, _: &mut (), _: u64) -> Result<(), LocalError> {
        Ok(())
    }

    fn result(&mut self, _: &()) -> HexBytes<32> {
        HexBytes([0; 32])
    }

    fn probe(&mut self) {
        panic!("a bug in the executor");
    }
}

#[test]
fn a_panic_in_the_executor_closes_the_outputs() {
    let (sender, mut outputs) = channel(8);
    let (mut worker, _) = spawn(0, Rules::default(), Broken, CpuShare::FULL, sender).unwrap();
    worker.observe(&Ledger::new(&Rules::default()), &Planner::default());
    assert_eq!(outputs.blocking_recv(), None);
}
