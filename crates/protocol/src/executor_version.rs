//! The name of a release of a chain's executor. Nothing in a verdict depends on it.

use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

const MOST_BYTES: usize = 32;

/// Empty for an executor that names none. It is safe in a log, a page and a metric's label.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ExecutorVersion([u8; MOST_BYTES]);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("an executor's version has up to {MOST_BYTES} letters, digits and any of `.+-_`")]
pub struct ExecutorVersionError;

impl ExecutorVersion {
    pub const fn new(text: &str) -> Result<Self, ExecutorVersionError> {
        let (text, mut padded, mut at) = (text.as_bytes(), [0; MOST_BYTES], 0);
        while at < text.len() {
            let is_plain =
                text[at].is_ascii_alphanumeric() || matches!(text[at], b'.' | b'+' | b'-' | b'_');
            if at == MOST_BYTES || !is_plain {
                return Err(ExecutorVersionError);
            }
            padded[at] = text[at];
            at += 1;
        }
        Ok(Self(padded))
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("it is ASCII").trim_end_matches('\0')
    }

    pub fn is_named(&self) -> bool {
        *self != Self::default()
    }
}

impl FromStr for ExecutorVersion {
    type Err = ExecutorVersionError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::new(text)
    }
}

impl TryFrom<String> for ExecutorVersion {
    type Error = ExecutorVersionError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<ExecutorVersion> for String {
    fn from(version: ExecutorVersion) -> Self {
        version.as_str().into()
    }
}

/// For people.
impl fmt::Display for ExecutorVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(if self.is_named() { self.as_str() } else { "(unnamed)" })
    }
}

impl fmt::Debug for ExecutorVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_short_plain_text_is_a_version() {
        for text in ["", "1.2.0-rc_1+abc", &"9".repeat(32)] {
            assert_eq!(text.parse::<ExecutorVersion>().unwrap().as_str(), text);
        }
        for text in ["1 2", "a\0", "<b>", "\"", "é", "1\n", &"9".repeat(33)] {
            let encoded = postcard::to_stdvec(text).unwrap();
            assert!(postcard::from_bytes::<ExecutorVersion>(&encoded).is_err(), "{text:?}");
        }
    }
}
