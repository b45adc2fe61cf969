//! Views come in terms, each with one leader.

/// Views that one leader serves in a row. A censor holds entries back for its whole term, and a
/// block needs two or three honest terms within its minute.
pub const TERM_VIEWS: u64 = 4;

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
