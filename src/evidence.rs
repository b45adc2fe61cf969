//! Where `verify` and `explain` get verdicts, and what they check before believing one.

use crate::{exit::Unavailable, files, genesis, remote::Remote};
use anyhow::{Context, ensure};
use lattice_api::wire::{ProvedVerdict, VerdictPage};
use lattice_protocol::{Rules, SignatureError, StakeProof, Succession, Verdict};
use lattice_rules::Claim;
use serde::de::{DeserializeOwned, IgnoredAny};
use std::path::{Path, PathBuf};

pub const VERDICTS_HELP: &str = "SHARD/SLOT to fetch from a node, or a file of verdicts or API pages with proofs; \"-\" is standard input";

#[derive(clap::Args)]
pub struct Source {
    /// The network's first genesis file: the only thing that is trusted
    #[arg(long, value_name = "FILE", default_value = genesis::DEFAULT_FILE)]
    genesis: PathBuf,
    #[command(flatten)]
    pub remote: Remote,
}

impl Source {
    pub fn genesis(&self) -> anyhow::Result<Succession> {
        genesis::succession(&self.genesis)
    }

    pub fn stakes(&self, file: Option<&Path>) -> anyhow::Result<StakeProof> {
        let Some(file) = file else {
            let early =
                Unavailable("stakes are proved every 64 heights, and have not been yet".into());
            return self.remote.ask(async |client| Ok(client.stakes().await?.ok_or(early)?));
        };
        files::read_json(file, "a proof of stakes")
    }

    /// At least one.
    pub fn verdicts(&self, named: &str) -> anyhow::Result<Vec<ProvedVerdict>> {
        let Some((shard, slot)) = shard_and_slot(named) else { return read(Path::new(named)) };
        self.remote.ask(async |client| {
            let missing = Unavailable(format!("shard {shard}, slot {slot} has no final verdict"));
            let proved = client.verdict(shard, slot).await?.ok_or(missing)?;
            let served = (proved.verdict.shard, proved.verdict.slot);
            ensure!(served == (shard, slot), "the node served another block's verdict");
            Ok(vec![proved])
        })
    }
}

pub fn shard_and_slot(named: &str) -> Option<(u16, u32)> {
    let (shard, slot) = named.split_once('/')?;
    shard.parse().ok().zip(slot.parse().ok())
}

fn read(path: &Path) -> anyhow::Result<Vec<ProvedVerdict>> {
    let (text, name) = (files::read_text(path)?, files::name(path));
    let is_paged =
        matches!(files::json_values::<VerdictPage<IgnoredAny>>(&text).next(), Some(Ok(_)));
    let verdicts: Vec<_> = if is_paged {
        let pages = all::<VerdictPage<ProvedVerdict>>(&text)
            .with_context(|| format!("{name} does not hold pages fetched with proofs=true"))?;
        pages.into_iter().flat_map(|page| page.verdicts).collect()
    } else {
        all(&text).with_context(|| format!("{name} does not hold verdicts with proofs"))?
    };
    ensure!(!verdicts.is_empty(), "{name} is empty");
    Ok(verdicts)
}

fn all<T: DeserializeOwned>(text: &str) -> anyhow::Result<Vec<T>> {
    files::json_values(text).map(|value| value.map(|(_, value)| value)).collect()
}

/// Checks the proof, and for a dispute that the verdict follows from rightly signed reports.
pub fn check(succession: &mut Succession, proved: &ProvedVerdict) -> anyhow::Result<()> {
    let ProvedVerdict { verdict, proof } = proved;
    succession.verify(proof, verdict)?;
    for report in &verdict.reports {
        let validator = report.validator;
        succession.signer_of(verdict, report).ok_or(SignatureError::NotValidator(validator))?;
        let is_derived = report.estimate_us == report.reading().estimate_us();
        ensure!(is_derived, "validator {validator}'s estimate is not its time ÷ ratio");
    }
    // A protocol that judges by another rule says so there. The quorum's word must then do.
    if !verdict.extension.is_empty() {
        return Ok(());
    }
    if verdict.disputed {
        ensure!(
            follows_from_reports(succession.rules_at(verdict.logged_us), verdict),
            "the verdict does not follow from its reports"
        );
    } else {
        ensure!(verdict.slashed.is_empty(), "the verdict slashes without a dispute");
    }
    Ok(())
}

/// By the rule of the protocol that reached it. What a slash took depends on earlier verdicts.
fn follows_from_reports(rules: &Rules, verdict: &Verdict) -> bool {
    let Verdict { decision, slashed, alarm, reports, .. } = verdict;
    let Some(penalties) = &verdict.penalties else {
        return lattice_frozen::follows_protocol_1(rules, verdict);
    };
    let due = lattice_rules::judge(rules, reports);
    let side_of = |&validator| {
        let report = reports.iter().find(|report| report.validator == validator)?;
        Some((validator, due.bounds?.excludes(Claim::from(report).span(rules))?))
    };
    let sides = penalties.iter().map(|penalty| Some((penalty.validator, penalty.side)));
    (&due.decision, &due.slashed, &due.alarm) == (decision, slashed, alarm)
        && sides.eq(slashed.iter().map(side_of))
}
