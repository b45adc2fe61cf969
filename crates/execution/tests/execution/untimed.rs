//! The stand-in for lanes on a coarse CPU clock.

use crate::bench::duty;
use lattice_execution::{Fault, Output, Runner, Untimed};
use lattice_planner::{Agenda, Duty, DutyKind::*};
use lattice_protocol::PassCause::Unavailable;

#[test]
fn it_passes_once_on_each_duty_that_someone_waits_for() {
    let mut lane = Untimed::default();
    let mut outputs = |duties: &[Duty]| -> Vec<_> {
        lane.observe(Agenda { duties: duties.into(), ..Agenda::default() });
        std::iter::from_fn(|| lane.turn()?.output).collect()
    };
    let [check, early, dispute] =
        [(Check, 0), (HeadStart, 1), (Dispute, 1)].map(|(kind, slot)| duty(kind, slot, 1));
    assert_eq!(outputs(&[check, early]), [Output::Pass(check.reference, Unavailable)]);
    assert_eq!(outputs(&[check, dispute]), [Output::Pass(dispute.reference, Unavailable)]);
    assert_eq!(lane.figures().fault, Some(Fault::Clock));
}
