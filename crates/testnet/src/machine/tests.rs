use super::*;
use crate::{
    plan::Plan,
    scenario::{Scenario, WorkloadName},
};
use lattice_execution::{Chain, Maze, Meter, Slice, Workload, counted_us, thread_cpu_time};
use std::cell::Cell;

const SALT: HexBytes<32> = HexBytes([3; 32]);

fn plan(hardware: &str) -> Plan {
    let network = "network = { validators = 40, shards = 2, checkers = 8 }";
    Plan::new(Scenario::parse(&format!("{network}\nhardware = {{ {hardware} }}")).unwrap())
}

fn every_machine_gives_the_result_of<L: Load>(workload: WorkloadName) {
    let plan = plan("");
    let block = Block { shard: 1, slot: 0, units: 500, salt: SALT, result: SALT };
    for share in [CpuShare::FULL, CpuShare::new(0.01).unwrap()] {
        for validator in 0..40 {
            let hardware = Hardware::new(&plan, validator, || Duration::ZERO);
            let mut machine = Machine::<L, _>::new(hardware, share);
            let mut run = machine.begin(&block).unwrap();
            machine.advance(&mut run, 200).unwrap();
            machine.probe();
            machine.advance(&mut run, 300).unwrap();
            assert_eq!(machine.result(&run), workload.result(&block));
        }
    }
}

#[test]
fn every_machine_gives_the_same_result() {
    every_machine_gives_the_result_of::<Workload>(WorkloadName::Chain);
    every_machine_gives_the_result_of::<Maze>(WorkloadName::Memory);
}

thread_local! {
    /// The steps that [`Chilly`] must take before it is warm.
    static COLD_STEPS: Cell<u64> = const { Cell::new(0) };
}

/// The built-in workload on a busy host, where the first steps after a rest cost three times as much.
#[derive(Default)]
struct Chilly;

impl Executor for Chilly {
    type Run = Chain;

    fn begin(&mut self, block: &Block) -> Result<Chain, LocalError> {
        Workload.begin(block)
    }

    fn advance(&mut self, run: &mut Chain, units: u64) -> Result<(), LocalError> {
        Workload.advance(run, units)
    }

    fn result(&mut self, run: &Chain) -> HexBytes<32> {
        Workload.result(run)
    }

    fn probe(&mut self) {
        Workload.probe();
    }
}

impl Load for Chilly {
    const PROBE_STEPS: u64 = Workload::PROBE_STEPS;
    const STEP_NS: f64 = Workload::STEP_NS;

    fn take_steps(run: &mut Chain, steps: u64) {
        let cold = COLD_STEPS.get().min(steps);
        COLD_STEPS.set(COLD_STEPS.get() - cold);
        run.advance(steps + 2 * cold);
    }

    fn units_for(steps: u64, _: &HexBytes<32>) -> u64 {
        steps
    }
}

/// The median machine's estimate of a block of 2 s, its lane's time, and the CPU that it burned ÷ the share.
fn seconds_of_a_block<L: Load>(share: CpuShare) -> [f64; 3] {
    let plan = plan("spread = 1, jitter = 0, affinity = 0, probe_bias = 0");
    let machine = Machine::<L, _>::new(Hardware::new(&plan, 0, || Duration::ZERO), share);
    let Sizing { steps_per_s, probe_ns: reference_ns } = Sizing::of::<L>(share, false);
    let units = L::units_for(2 * steps_per_s, &SALT);
    let mut stopwatch = machine.timed();
    let block = Block { shard: 1, slot: 0, units, salt: SALT, result: SALT };
    let (mut run, start) = (stopwatch.begin(&block.into()).unwrap(), thread_cpu_time());
    let mut slices = Vec::<Slice>::new();
    while slices.last().is_none_or(|slice| slice.result.is_none()) {
        COLD_STEPS.set(2 * L::PROBE_STEPS);
        slices.push(stopwatch.run(&mut run, 200_000).unwrap());
    }
    let burned = share.lane_time(thread_cpu_time() - start);
    let ratio = f64::from(stopwatch.probe()) / f64::from(reference_ns);
    let time_us: u64 = slices.iter().map(|slice| slice.time_us).sum();
    [counted_us(&slices, share) as f64 / 1e6 / ratio, time_us as f64 / 1e6, burned.as_secs_f64()]
}

fn a_block_takes_its_planned_time<L: Load>() {
    for share in [0.001, 0.005, 0.02] {
        let runs = [(); 9].map(|()| seconds_of_a_block::<L>(CpuShare::new(share).unwrap()));
        for figure in 0..3 {
            let mut seconds = runs.map(|run| run[figure]);
            seconds.sort_by(f64::total_cmp);
            assert!((1.85..2.3).contains(&seconds[4]), "at a share of {share}: {runs:.2?}");
        }
    }
}

#[test]
fn cold_slices_change_neither_an_estimate_nor_a_blocks_time_or_cpu() {
    a_block_takes_its_planned_time::<Chilly>();
}

#[test]
fn blocks_of_both_workloads_take_their_planned_time_at_any_share() {
    a_block_takes_its_planned_time::<Workload>();
    a_block_takes_its_planned_time::<Maze>();
}
