//! Files of proofs. Whoever runs `verify` goes on to read the file, so it may hold nothing that
//! the proofs do not cover.

use crate::files;
use anyhow::{Context, bail, ensure};
use lattice_api::wire::{ProvedVerdict, VerdictPage};
use serde::{
    Serialize,
    de::{DeserializeOwned, IgnoredAny},
};
use serde_json::{Map, Value, json};
use std::{collections::BTreeSet, path::Path};

pub fn one_proof<T: DeserializeOwned + Serialize>(path: &Path, what: &str) -> anyhow::Result<T> {
    let (text, name) = (files::read_text(path)?, files::name(path));
    let all = all(&text).with_context(|| format!("{name} is not a proof of {what}"))?;
    let Ok([only]) = <[_; 1]>::try_from(all) else { bail!("{name} is not one proof of {what}") };
    Ok(only)
}

/// At least one.
pub fn verdicts(path: &Path) -> anyhow::Result<Vec<ProvedVerdict>> {
    let (text, name) = (files::read_text(path)?, files::name(path));
    let is_paged =
        matches!(files::json_values::<VerdictPage<IgnoredAny>>(&text).next(), Some(Ok(_)));
    let verdicts = if is_paged {
        of_pages(&text)
            .with_context(|| format!("{name} does not hold pages fetched with proofs=true"))?
    } else {
        all(&text).with_context(|| format!("{name} does not hold verdicts with proofs"))?
    };
    ensure!(!verdicts.is_empty(), "{name} is empty");
    Ok(verdicts)
}

fn of_pages(text: &str) -> anyhow::Result<Vec<ProvedVerdict>> {
    let pages = all::<VerdictPage<ProvedVerdict>>(text)?;
    for VerdictPage { verdicts, next, total, shard } in &pages {
        ensure!(verdicts.is_empty() || next <= total, "a page has verdicts beyond its total");
        if let Some(shard) = *shard {
            // No proof shows that such a page leaves none of the shard's verdicts out.
            let fits =
                |it: &ProvedVerdict| it.verdict.shard == shard && it.verdict.sequence < *next;
            let is_ordered = verdicts.is_sorted_by(|a, b| a.verdict.sequence < b.verdict.sequence);
            let is_sound = is_ordered && verdicts.iter().all(fits);
            ensure!(
                is_sound,
                "the page of shard {shard} before verdict {next} has a stray verdict"
            );
            continue;
        }
        let sequences = verdicts.iter().map(|proved| proved.verdict.sequence);
        let is_whole = sequences.eq(next.saturating_sub(verdicts.len() as u64)..*next);
        ensure!(is_whole, "the page before verdict {next} leaves a verdict out, or repeats one");
    }
    // An empty page too shows where its reader stood. A shard's page claims nothing about the rest.
    let whole = || pages.iter().filter(|page| page.shard.is_none());
    let start = whole().map(|page| page.next - page.verdicts.len() as u64).min();
    if let Some((mut due, end)) = start.zip(whole().map(|page| page.next).max()) {
        let all = pages.iter().flat_map(|page| &page.verdicts);
        let given = BTreeSet::from_iter(all.map(|proved| proved.verdict.sequence));
        for &found in given.range(due..end).chain([&end]) {
            ensure!(found == due, "they leave out verdicts {due} to {}", found - 1);
            due = found.saturating_add(1);
        }
    }
    Ok(pages.into_iter().flat_map(|page| page.verdicts).collect())
}

fn all<T: DeserializeOwned + Serialize>(text: &str) -> anyhow::Result<Vec<T>> {
    let twice = files::json_values::<T>(text).zip(files::json_values::<Value>(text));
    let whole = twice.map(|(read, given)| {
        let ((line, read), (_, given)) = (read?, given?);
        match unread(&given, &json!(read)) {
            Some(place) => bail!("no proof covers {place:?}, in the value on line {line}"),
            None => Ok(read),
        }
    });
    whole.collect()
}

/// The place of something in `given` that was lost in reading it.
fn unread(given: &Value, read: &Value) -> Option<String> {
    match (given, read) {
        (Value::Object(given), Value::Object(read)) => given.iter().find_map(|(key, value)| {
            let below = match read.get(key) {
                Some(read) => unread(value, read),
                None => (!means_left_out(key, value, read)).then(String::new),
            };
            below.map(|below| format!(".{key}{below}"))
        }),
        (Value::Array(given), Value::Array(read)) => (given.iter().zip(read).enumerate())
            .find_map(|(at, (given, read))| Some(format!("[{at}]{}", unread(given, read)?))),
        // Serde also reads a struct from an array, and a word from an object.
        (Value::Object(_) | Value::Array(_), _) => Some(String::new()),
        _ => None,
    }
}

/// Only in an object whose type has this key. There serde refuses to read it twice, and elsewhere
/// a first value could hide behind this one.
fn means_left_out(key: &str, value: &Value, read: &Map<String, Value>) -> bool {
    match key {
        "handovers" => read.contains_key("finality") && *value == json!([]),
        "extension" => read.contains_key("sequence") && value == "",
        "penalties" => read.contains_key("sequence") && value.is_null(),
        "version" => read.contains_key("verdict_root") && value == 1,
        _ => false,
    }
}
