//! Plays a shard's producer: writes its blocks' bytes, and prints the blocks for `run --blocks`.

use anyhow::{Context, Result, anyhow};
use clap::Parser;
use lattice::{Content, Digest, Manifest, Parent};
use serde_json::json;
use std::{fs, path::PathBuf};
use wasmtime_chain::{Body, Runtime, State, sample_code};

const FIRST_FUNCTIONS: u32 = 20;

#[derive(Parser)]
struct Args {
    /// The folder for the blocks' data and code
    folder: PathBuf,
    #[arg(long, default_value_t = 0)]
    shard: u16,
    #[arg(long, default_value_t = 100)]
    blocks: u32,
    /// Each block's work; the default takes about 15 ms on the large runtime
    #[arg(long, default_value_t = 50_000)]
    calls: i64,
    /// The block in this slot claims a wrong result, and the next takes its place in the chain
    #[arg(long, value_name = "SLOT")]
    invalid_at: Option<u32>,
    /// The block in this slot brings a new runtime
    #[arg(long, value_name = "SLOT")]
    upgrade_at: Option<u32>,
    /// The size of that runtime; the default has 3.2 MB
    #[arg(long, default_value_t = 6000)]
    functions: u32,
}

fn compile(code: &[u8]) -> Result<Runtime> {
    Runtime::compile(code).map_err(|it| anyhow!(it))?.context("the runtime is invalid")
}

fn main() -> Result<()> {
    let Args { folder, shard, blocks, calls, invalid_at, upgrade_at, functions } = Args::parse();
    fs::create_dir_all(&folder)?;
    let file = |content: Content| folder.join(content.root.to_string());
    let write = |bytes: &[u8]| -> Result<Content> {
        let content = Content::of(bytes).context("there are no bytes")?;
        Ok(fs::write(file(content), bytes).map(|()| content)?)
    };
    let first = sample_code(FIRST_FUNCTIONS);
    let mut state = State { code: write(&first)?, value: shard.into() };
    let mut head = Parent { slot: 0, digest: Digest::default(), result: state.digest() };
    let mut runtime = compile(&first)?;
    for slot in 1..=blocks {
        let next_code = (upgrade_at == Some(slot)).then(|| sample_code(functions));
        let upgrade = next_code.as_deref().map(write).transpose()?;
        let body = Body { state, input: calls + i64::from(slot), upgrade };
        let (value, units) =
            runtime.step(state.value, body.input).finish().map_err(|it| anyhow!(it))?;
        let (data, code) = (write(&serde_json::to_vec(&body)?)?, state.code);
        let (next, is_good) =
            (body.next_state(value.context("it trapped")?), invalid_at != Some(slot));
        let block = Manifest {
            shard,
            slot,
            units,
            salt: Digest::default(),
            result: if is_good { next.digest() } else { Digest::default() },
            parent: Some(head),
            data: Some(data),
            code: Some(code),
        };
        let truth = if is_good { "good" } else { "invalid" };
        println!(
            "{}",
            json!({"block": block, "data": file(data), "code": file(code), "truth": truth})
        );
        if !is_good {
            continue;
        }
        (state, head) = (next, block.as_parent());
        runtime = next_code.map_or(Ok(runtime), |code| compile(&code))?;
    }
    Ok(())
}
