//! Messages for whoever watches a command.

/// `eprintln!` without its panic, so that a run outlives the reader of its progress.
#[macro_export]
macro_rules! tell {
    ($($message:tt)*) => {{
        use std::io::Write;
        _ = writeln!(std::io::stderr(), $($message)*);
    }};
}
