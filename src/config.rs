//! A node's local settings, from flags, a TOML file and defaults, in that order.

pub const DEFAULT_API: &str = "127.0.0.1:7700";
