//! Lets tests count the rows of the ledger's tables that a height looks at. Every validator must apply a
//! height within its term, so no step that is taken for each block may walk a whole table.

/// For [`Iterator::inspect`], in each walk over a table. It does nothing outside tests.
pub(crate) fn note<T>(_row: &T) {
    #[cfg(test)]
    LEFT.set(LEFT.get().checked_sub(1).expect("the height looks at too many rows"));
}

#[cfg(test)]
thread_local!(static LEFT: std::cell::Cell<usize> = const { std::cell::Cell::new(usize::MAX) });

/// Panics as soon as `work` has looked at more `rows`.
#[cfg(test)]
pub(crate) fn within<T>(rows: usize, work: impl FnOnce() -> T) -> T {
    LEFT.set(rows);
    let outcome = work();
    LEFT.set(usize::MAX);
    outcome
}
