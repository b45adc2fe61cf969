//! Views come in terms, each with one leader.

/// Views that one leader serves in a row. A censor holds entries back for its whole term, and among a
/// lying third the slowest hundredth of the blocks meet four such terms in a row. With one view, a
/// leader would be known too late for the entries to reach it (`journal/terms-of-two-views.md`).
pub const TERM_VIEWS: u64 = 2;

/// Views and terms count from 1.
pub fn term_of(view: u64) -> u64 {
    view.div_ceil(TERM_VIEWS)
}

pub fn next_term_start(view: u64) -> u64 {
    last_view_of_term(view).saturating_add(1)
}

pub(crate) fn last_view_of_term(view: u64) -> u64 {
    term_of(view).saturating_mul(TERM_VIEWS)
}

pub fn starts_term(view: u64) -> bool {
    view % TERM_VIEWS == 1
}
