use crate::{
    evidence::{self, Source},
    exit,
    output::{Output, describe},
};
use lattice_api::wire::{ProvedVerdict, VerdictSummary};
use lattice_protocol::Committee;
use serde::Serialize;
use std::{fmt, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice verify 3/20                        Fetch from the local node, and check
  lattice verify verdict.json                Check offline
  lattice verify out/verdicts.jsonl --genesis out/genesis.json

Exits 0 if every verdict is proved, and 1 if one is not.")]
pub struct Args {
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
pub struct Checked {
    pub valid: bool,
    error: Option<String>,
    signers: usize,
    #[serde(flatten)]
    verdict: VerdictSummary,
}

impl Checked {
    pub fn new(committee: &Committee, proved: &ProvedVerdict) -> Self {
        let error = evidence::check(committee, proved).err().map(|error| error.to_string());
        let signers = proved.proof.finality.certificate.signers.count();
        Self { valid: error.is_none(), error, signers, verdict: (&proved.verdict).into() }
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (committee, mut all_valid) = (args.source.committee()?, true);
    for proved in args.source.verdicts()? {
        let checked = Checked::new(&committee, &proved);
        all_valid &= checked.valid;
        args.output.print(&checked)?;
    }
    Ok(exit::answer(all_valid))
}

impl fmt::Display for Checked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let VerdictSummary { shard, slot, .. } = self.verdict;
        match &self.error {
            None => write!(f, "{} (final: {} signed)", describe(&self.verdict), self.signers),
            Some(error) => write!(f, "shard {shard}, slot {slot}: NOT PROVED: {error}"),
        }
    }
}
