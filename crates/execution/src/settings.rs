//! What an operator tells a chain's executor.

use crate::LocalError;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::path::PathBuf;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// The executor's own, in the data folder. The node makes it, and leaves its contents alone.
    pub folder: PathBuf,
    /// `[executor]` in the node's settings file.
    pub table: toml::Table,
}

impl Settings {
    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, LocalError> {
        Ok(self.table.clone().try_into()?)
    }
}
