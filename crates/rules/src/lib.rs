//! Lattice's rules as pure integer functions. The numbers in comments (R1, O3, ...) are those of
//! `docs/protocol.md`, and C1 to C6 those of `docs/execution.md`.

pub mod calibration;
mod case;
mod log_scale;
pub mod sampling;
mod verdict;

pub use calibration::{Calibration, RATIO_RANGE_PPM};
pub use case::{Case, CaseError, CaseReport, CaseRules};
pub use lattice_protocol::Side;
pub use log_scale::Log2;
pub use verdict::{Bounds, Claim, Judgement, Span, judge, refutes};
