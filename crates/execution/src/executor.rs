//! The place where a chain puts its virtual machine.

use lattice_protocol::{Block, HexBytes};

/// A fault of this machine, such as a failed read. It says nothing about the block, so the lane
/// tries again or stays silent. A fault of the block must show as a wrong result instead.
pub type LocalError = Box<dyn std::error::Error + Send + Sync>;

/// Runs blocks, a few units at a time, on the calling thread: only that thread's CPU is timed.
pub trait Executor: Send + 'static {
    /// A block in progress. The lane keeps several and switches between them.
    type Run;

    /// Whether every unit of a block costs the same, so that a slow chunk can only be noise and is
    /// discounted. Where a producer can choose costly units this must stay false.
    const EVEN_UNITS: bool = false;

    /// Prepares a run. This is not timed.
    fn begin(&mut self, block: &Block) -> Result<Self::Run, LocalError>;

    /// Does the next `units` of the block. One unit must take a bounded time, well under a
    /// millisecond, since the lane can only stop between calls.
    fn advance(&mut self, run: &mut Self::Run, units: u64) -> Result<(), LocalError>;

    /// The result after all of the block's units. It must not depend on the machine.
    fn result(&mut self, run: &Self::Run) -> HexBytes<32>;

    /// Does a fixed piece of work that resembles a block's and takes about 50 µs. It must be the
    /// same work on every validator.
    fn probe(&mut self);
}
