//! The place where a chain puts its virtual machine.

use lattice_protocol::{Block, HexBytes};

/// A fault of this machine, such as a failed read or data that has not come yet. It says nothing
/// about the block, so the lane tries again later. A fault of the block must show as a wrong
/// result instead.
pub type LocalError = Box<dyn std::error::Error + Send + Sync>;

/// Runs blocks, a little at a time, on the calling thread: only that thread's CPU is timed. The
/// lane can stop only between calls, so none may wait or take long.
pub trait Executor: Send + 'static {
    /// A block in progress. The lane keeps several and switches between them.
    type Run;

    /// Whether every unit of a block costs the same, so that a slow chunk can only be noise and is
    /// discounted. Where a producer can choose costly units this must stay false.
    const EVEN_UNITS: bool = false;

    /// Starts a run. Its time counts as the block's. Work that a producer can make long belongs in
    /// [`Self::load`].
    fn begin(&mut self, block: &Block) -> Result<Self::Run, LocalError>;

    /// Does a little of what must come before the first unit, such as decoding or compiling, and
    /// says whether all of it is done. Its time counts as the block's.
    fn load(&mut self, _run: &mut Self::Run) -> Result<bool, LocalError> {
        Ok(true)
    }

    /// Does the next `units` of the block. One unit must take well under a millisecond.
    fn advance(&mut self, run: &mut Self::Run, units: u64) -> Result<(), LocalError>;

    /// Where units are uneven: the run's work so far, in steps that take about the same time each.
    /// A chunk that is slow for its fuel is then discounted as noise, but only so far that
    /// underpriced steps cannot hide more than a quarter of a block.
    fn fuel(&self, _run: &Self::Run) -> Option<u64> {
        None
    }

    /// The result after all of the block's units. It must not depend on the machine.
    fn result(&mut self, run: &Self::Run) -> HexBytes<32>;

    /// Does a fixed amount of work that resembles a block's and takes about 50 µs. It must be the
    /// same amount on every validator, and must not find its data cached by another lane's probe.
    fn probe(&mut self);
}
