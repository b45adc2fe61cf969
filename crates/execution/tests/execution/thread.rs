//! The lane's thread, with the real workload and a real ledger.

use lattice_execution::{CpuShare, Executor, LocalError, Output, Worker, Workload, spawn};
use lattice_ledger::Ledger;
use lattice_planner::Planner;
use lattice_protocol::{Block, HexBytes, LaneCount, Rules};
use tokio::sync::mpsc::channel;

#[test]
fn new_lanes_say_one_hello_and_end_with_their_worker() {
    let (sender, mut outputs) = channel(8);
    let (mut worker, stats) =
        spawn(0, Rules::default(), LaneCount::MAX, || Workload, CpuShare::FULL, sender).unwrap();
    worker.observe(&Ledger::new(&Rules::default()), &Planner::default());
    assert!(matches!(outputs.blocking_recv(), Some(Output::Hello { probe_ns: 1.. })));
    assert!(stats.snapshot().cpu_ns > 0 && stats.snapshot().lanes == 64);
    drop(worker);
    assert_eq!(outputs.blocking_recv(), None);
}

/// It panics if it holds true.
struct Broken(bool);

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
        assert!(!self.0, "a bug in the executor");
    }
}

#[test]
fn a_panic_in_any_lane_closes_the_outputs() {
    for lanes in [1, 4] {
        let ((sender, mut outputs), made) = (channel(8), std::cell::Cell::new(0));
        let executor = || Broken(made.replace(made.get() + 1) == lanes - 1);
        let lanes = lanes.try_into().unwrap();
        let _running = spawn(0, Rules::default(), lanes, executor, CpuShare::FULL, sender).unwrap();
        assert_eq!(outputs.blocking_recv(), None);
    }
}
