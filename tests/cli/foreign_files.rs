//! Commands that are given a file or folder that is not theirs.
