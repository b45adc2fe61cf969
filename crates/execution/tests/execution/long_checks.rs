//! A check that outlasts a good block, on a lane that always has others.

use crate::bench::{Bench, SECOND, duty};
use lattice_execution::Output;
use lattice_planner::{Duty, DutyKind::Check};

#[test]
fn a_busy_lane_puts_it_off_but_objects_in_time_for_a_dispute() {
    let logged = |duty| Duty { logged_us: 60 * SECOND, depth_us: 3 * SECOND, ..duty };
    let (endless, mut bench) = (logged(duty(Check, 0, u64::MAX)), Bench::with(&[]));
    let objected_s = (1..60).find(|&second| {
        bench.now_us += SECOND;
        bench
            .assign(&[endless, Duty { logged_us: bench.now_us, ..duty(Check, second, 1_400_000) }]);
        let outputs = bench.run_for(SECOND);
        outputs.iter().any(|output| matches!(output, Output::Reading(block, _) if block.slot == 0))
    });
    assert!(objected_s.is_some_and(|second| (15..25).contains(&second)), "{objected_s:?}");
}
