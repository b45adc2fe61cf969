//! Messages for whoever watches a command.

/// `eprintln!` without its panic, so that a run outlives the reader of its progress.
#[macro_export]
macro_rules! tell {
    ($($message:tt)*) => {{
        use std::io::Write;
        _ = writeln!(std::io::stderr(), "{}", $crate::printable(&format!($($message)*)));
    }};
}

/// Text from a node or a file could otherwise move the cursor, and overwrite what a command has said.
pub fn printable(text: &str) -> String {
    let shown = |it: char| match it.is_control() && !matches!(it, '\n' | '\t') {
        true => it.escape_default().collect(),
        false => String::from(it),
    };
    text.replace("\r\n", "\n").chars().map(shown).collect()
}
