use crate::{
    evidence::{self, Source},
    exit,
    output::{Output, describe},
};
use lattice_api::wire::{ProvedVerdict, VerdictSummary};
use lattice_protocol::{
    Digest, Finality, HeadProof, Parent, StakeProof, Succession, ValidatorId, Work, WorkProof,
};
use serde::Serialize;
use std::{fmt, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice verify 3/20                        Fetch from the local node, and check
  lattice verify verdict.json                Check offline
  lattice verify out/verdicts.jsonl --genesis out/genesis.json
  lattice verify --stakes                    Fetch every validator's stake, and check
  lattice verify --work                      The same for every operator's work and flags
  lattice verify --heads                     The same for the head of every shard that has one

The first genesis file is enough, whatever has changed since. Exits 0 if everything is proved, and
1 if something is not. A file that holds anything but proofs and what they cover is bad input.
Handovers that a file's proofs lack are fetched from the node. If that fails, it exits 3.")]
pub struct Args {
    #[arg(help = evidence::VERDICTS_HELP, required_unless_present_any = ["stakes", "work", "heads"])]
    verdict: Option<String>,
    /// Check the stakes instead: the node's, or those in a file saved from /v1/stakes
    #[arg(long, value_name = "FILE", conflicts_with = "verdict")]
    stakes: Option<Option<std::path::PathBuf>>,
    /// Check the counts of work instead: the node's, or those in a file saved from /v1/work
    #[arg(long, value_name = "FILE", conflicts_with_all = ["verdict", "stakes"])]
    work: Option<Option<std::path::PathBuf>>,
    /// Check the shards' heads instead: the node's, or those in a file saved from /v1/heads
    #[arg(long, value_name = "FILE", conflicts_with_all = ["verdict", "stakes", "work"])]
    heads: Option<Option<std::path::PathBuf>>,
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

#[derive(Serialize)]
struct CheckedSnapshot {
    valid: bool,
    error: Option<String>,
    signers: usize,
    height: u64,
    /// Their figures are those of their last operators. `None` if the proof's own header ends an
    /// era, since the figures then follow changes that the proof does not carry.
    vacant: Option<Vec<ValidatorId>>,
    #[serde(flatten)]
    figures: Figures,
}

#[derive(Serialize)]
struct CheckedHeads {
    valid: bool,
    error: Option<String>,
    signers: usize,
    height: u64,
    /// By shard.
    heads: Vec<Option<Parent>>,
}

/// By validator.
#[derive(Serialize)]
#[serde(rename_all = "kebab-case")]
enum Figures {
    Stakes(#[serde(with = "lattice_protocol::exact")] Vec<u64>),
    Work(Vec<Work>),
}

impl Checked {
    pub fn all(succession: &mut Succession, verdicts: &[ProvedVerdict]) -> Vec<Self> {
        verdicts.iter().zip(evidence::check_all(succession, verdicts)).map(Self::new).collect()
    }

    fn new((proved, outcome): (&ProvedVerdict, anyhow::Result<()>)) -> Self {
        let error = outcome.err().map(|error| error.to_string());
        let signers = proved.proof.finality.certificate.signers.count();
        Self { valid: error.is_none(), error, signers, verdict: (&proved.verdict).into() }
    }
}

impl CheckedSnapshot {
    fn stakes(succession: &mut Succession, proof: StakeProof) -> Self {
        let error = succession.verify_stakes(&proof).err().map(|error| error.to_string());
        Self::new(
            succession,
            error,
            &proof.finality,
            (proof.height, proof.changes),
            Figures::Stakes(proof.stakes),
        )
    }

    fn work(succession: &mut Succession, proof: WorkProof) -> Self {
        let error = succession.verify_work(&proof).err().map(|error| error.to_string());
        Self::new(
            succession,
            error,
            &proof.finality,
            (proof.height, proof.changes),
            Figures::Work(proof.work),
        )
    }

    fn new(
        succession: &Succession,
        error: Option<String>,
        finality: &Finality,
        (height, changes): (u64, Digest),
        figures: Figures,
    ) -> Self {
        let ends_era = finality.header.height == height && changes != Digest::default();
        let vacant =
            (!ends_era).then(|| succession.seats_at(finality.header.time_us).vacant().collect());
        let signers = finality.certificate.signers.count();
        Self { valid: error.is_none(), error, signers, height, vacant, figures }
    }
}

impl CheckedHeads {
    fn new(succession: &mut Succession, proof: HeadProof) -> Self {
        let error = succession.verify_heads(&proof).err().map(|error| error.to_string());
        let signers = proof.finality.certificate.signers.count();
        Self { valid: error.is_none(), error, signers, height: proof.height, heads: proof.heads }
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut succession = args.source.genesis()?;
    if let Some(file) = &args.heads {
        let proof = args.source.heads(file.as_deref())?;
        args.source.complete(&mut succession, [(&proof.finality, &proof.handovers)])?;
        let checked = CheckedHeads::new(&mut succession, proof);
        args.output.print(&checked)?;
        return Ok(exit::answer(checked.valid));
    }
    let Some(verdicts) = &args.verdict else {
        let checked = match (args.work, args.stakes.flatten()) {
            (Some(file), _) => {
                let proof = args.source.work(file.as_deref())?;
                args.source.complete(&mut succession, [(&proof.finality, &proof.handovers)])?;
                CheckedSnapshot::work(&mut succession, proof)
            }
            (None, file) => {
                let proof = args.source.stakes(file.as_deref())?;
                args.source.complete(&mut succession, [(&proof.finality, &proof.handovers)])?;
                CheckedSnapshot::stakes(&mut succession, proof)
            }
        };
        args.output.print(&checked)?;
        return Ok(exit::answer(checked.valid));
    };
    let verdicts = args.source.verdicts(&mut succession, verdicts)?;
    let all = Checked::all(&mut succession, &verdicts);
    all.iter().try_for_each(|checked| args.output.print(checked))?;
    Ok(exit::answer(all.iter().all(|checked| checked.valid)))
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

impl fmt::Display for CheckedHeads {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "heads after height {}", self.height)?;
        if let Some(error) = &self.error {
            return write!(f, ": NOT PROVED: {error}");
        }
        write!(f, " (final: {} signed)", self.signers)?;
        if self.heads.iter().all(Option::is_none) {
            return write!(f, "\nno shard has one");
        }
        let mut heads = self.heads.iter().enumerate().filter_map(|(at, it)| Some((at, (*it)?)));
        heads.try_for_each(|(shard, head)| write!(f, "\nshard {shard}: {head}"))
    }
}

impl fmt::Display for CheckedSnapshot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, rows): (_, Vec<_>) = match &self.figures {
            Figures::Stakes(stakes) => ("stakes", stakes.iter().map(u64::to_string).collect()),
            Figures::Work(work) => ("work", work.iter().map(Work::to_string).collect()),
        };
        write!(f, "{name} after height {}", self.height)?;
        if let Some(error) = &self.error {
            return write!(f, ": NOT PROVED: {error}");
        }
        write!(f, " (final: {} signed)", self.signers)?;
        let label = |seat| match &self.vacant {
            Some(vacant) if vacant.binary_search(&seat).is_ok() => "vacant seat",
            Some(_) => "validator",
            None => "seat",
        };
        if self.vacant.is_none() {
            write!(f, "; an era ends there, so only a later proof shows whose these are")?;
        }
        (0..).zip(rows).try_for_each(|(seat, row)| write!(f, "\n{} {seat}: {row}", label(seat)))
    }
}
