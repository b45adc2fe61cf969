//! Reading and creating the files that commands are given, with errors that name them.

use anyhow::{Context, anyhow};
use lattice_protocol::text;
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fs::File,
    io::{self, Read, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

pub const STANDARD_INPUT: &str = "-";

pub fn name(path: &Path) -> String {
    if path == STANDARD_INPUT { "standard input".into() } else { path.display().to_string() }
}

pub fn read_text(path: &Path) -> anyhow::Result<String> {
    let text = if path == STANDARD_INPUT {
        let mut bytes = Vec::new();
        io::stdin().read_to_end(&mut bytes).and_then(|_| text::decode(&bytes))
    } else {
        text::read(path)
    };
    text.with_context(|| format!("cannot read {}", name(path)))
}

/// `kind` completes "PATH is not ...".
pub fn read_json<T: DeserializeOwned>(path: &Path, kind: &str) -> anyhow::Result<T> {
    let value = serde_json::from_str(&read_text(path)?).map_err(json_error);
    value.with_context(|| format!("{} is not {kind}", name(path)))
}

/// The parser says only "expected value" of a comment or a NaN.
fn json_error(error: serde_json::Error) -> anyhow::Error {
    if error.is_data() { error.into() } else { anyhow!("it is not plain JSON: {error}") }
}

pub fn read_toml<T: DeserializeOwned>(path: &Path, kind: &str) -> anyhow::Result<T> {
    toml::from_str(&read_text(path)?).with_context(|| format!("{} is not {kind}", name(path)))
}

/// Successive JSON values, however they are laid out, each with the line on which it starts.
pub fn json_values<T: DeserializeOwned>(
    text: &str,
) -> impl Iterator<Item = anyhow::Result<(usize, T)>> {
    let mut values = serde_json::Deserializer::from_str(text).into_iter();
    let (mut counted, mut line) = (0, 1);
    std::iter::from_fn(move || {
        let start = text.len() - text[values.byte_offset()..].trim_ascii_start().len();
        line += text[counted..start].matches('\n').count();
        counted = start;
        Some(values.next()?.map(|value| (line, value)).map_err(json_error))
    })
}

/// Never replaces a file: a key that is overwritten is lost for good.
pub fn create_json(path: &Path, mode: u32, value: &impl Serialize) -> anyhow::Result<()> {
    let create = || -> io::Result<()> {
        let mut file = File::options().write(true).create_new(true).mode(mode).open(path)?;
        writeln!(file, "{}", serde_json::to_string_pretty(value)?)?;
        file.sync_all()
    };
    create().with_context(|| format!("cannot create {}", path.display()))
}
