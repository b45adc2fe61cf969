//! Keeps the memory that each height needs.

/// More than a batch's tables for signatures and pieces take.
const REUSED_BYTES: usize = 4 << 20;

/// glibc gives large freed blocks back to the kernel, so each height would fault its tables in
/// anew. Once it has freed one, it keeps those up to that size: see `M_MMAP_THRESHOLD` in mallopt(3).
pub fn keep_freed_blocks() {
    drop(std::hint::black_box(Vec::<u8>::with_capacity(REUSED_BYTES)));
}
