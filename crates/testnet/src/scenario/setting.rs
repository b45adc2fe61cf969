//! One key of a scenario file, given another value from the command line.

use anyhow::{Context, Result, bail};
use std::fmt;
use toml::{Table, Value};

#[derive(Clone, Debug, PartialEq)]
pub struct Setting {
    /// Its tables and name, joined by dots. An event goes by its position, from 1.
    pub key: String,
    pub value: Value,
}

impl Setting {
    /// What is no TOML value, such as `300ms`, is text.
    pub fn new(key: &str, value: &str) -> Self {
        let value = value.trim().parse().unwrap_or_else(|_| Value::from(value.trim()));
        Self { key: key.trim().to_ascii_lowercase(), value }
    }

    fn put(&self, file: &mut Value) -> Result<()> {
        let mut place = file;
        for name in self.key.split('.') {
            place = match place {
                Value::Table(table) => table.entry(name).or_insert(Table::new().into()),
                Value::Array(list) => {
                    let (count, nth) = (list.len(), name.parse::<usize>().ok());
                    let found = nth.and_then(|nth| list.get_mut(nth.checked_sub(1)?));
                    found
                        .with_context(|| format!("{name:?} is not a position from 1 to {count}"))?
                }
                _ => bail!("what comes before {name:?} is no table"),
            };
        }
        *place = self.value.clone();
        Ok(())
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.key, self.value.to_string().trim_matches('"'))
    }
}

/// `text` is a valid scenario.
pub(super) fn rewrite(text: &str, settings: &[Setting]) -> Result<String> {
    let mut file = Value::Table(text.trim_start_matches('\u{feff}').to_ascii_lowercase().parse()?);
    settings.iter().try_for_each(|setting| setting.put(&mut file))?;
    Ok(toml::to_string(&file)?)
}
