//! What a program may allocate.

use wasmi::{
    ResourceLimiter,
    errors::{MemoryError, TableError},
};
use wasmi_core::LimiterError;

const MEMORY_BYTES: usize = 128 << 20;
const TABLE_ELEMENTS: usize = 100_000;

/// A program that asks for too much is refused, alike on every machine.
///
/// Where the machine itself has too little, wasmi would tell the program so and carry on. Its
/// result would then differ from everyone else's, and this validator would be slashed for calling
/// the block invalid. A panic ends only the worker, and the lane passes.
pub struct Limits;

impl ResourceLimiter for Limits {
    fn memory_growing(
        &mut self,
        _: usize,
        bytes: usize,
        _: Option<usize>,
    ) -> Result<bool, LimiterError> {
        Ok(bytes <= MEMORY_BYTES)
    }

    fn table_growing(
        &mut self,
        _: usize,
        elements: usize,
        _: Option<usize>,
    ) -> Result<bool, LimiterError> {
        Ok(elements <= TABLE_ELEMENTS)
    }

    fn memory_grow_failed(&mut self, error: &MemoryError) -> Result<(), LimiterError> {
        assert!(!matches!(error, MemoryError::OutOfSystemMemory), "{error}");
        Ok(())
    }

    fn table_grow_failed(&mut self, error: &TableError) -> Result<(), LimiterError> {
        assert!(!matches!(error, TableError::OutOfSystemMemory), "{error}");
        Ok(())
    }

    fn instances(&self) -> usize {
        1
    }

    fn tables(&self) -> usize {
        1
    }

    fn memories(&self) -> usize {
        1
    }
}
