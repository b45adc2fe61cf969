//! Where `verify` and `explain` get verdicts, and what they check before believing one.

mod file;

use crate::{
    exit::Unavailable,
    genesis,
    remote::{Remote, once_sure},
};
use anyhow::{Context, anyhow, bail, ensure};
use lattice_api::{
    client::{Client, ClientError},
    wire::{ErrorCode, ProvedVerdict, Step},
};
use lattice_protocol::{
    Decision, Finality, Handover, HeadProof, Rules, SNAPSHOT_HEIGHTS, SignatureError, StakeProof,
    Succession, Verdict, WorkProof, era_of,
};
use lattice_rules::Claim;
use serde::{Serialize, de::DeserializeOwned};
use std::{
    cell::LazyCell,
    collections::BTreeMap,
    ops::Range,
    path::{Path, PathBuf},
};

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
        let fetch = async |client: &Client, height| client.stakes_since(height).await;
        self.of_snapshot("stakes", file, fetch)
    }

    pub fn work(&self, file: Option<&Path>) -> anyhow::Result<WorkProof> {
        let fetch = async |client: &Client, height| client.work_since(height).await;
        self.of_snapshot("counts of work", file, fetch)
    }

    pub fn heads(&self, file: Option<&Path>) -> anyhow::Result<HeadProof> {
        let fetch = async |client: &Client, height| client.heads_since(height).await;
        self.of_snapshot("heads", file, fetch)
    }

    /// `fetch` gets the proof as of a height, or later.
    fn of_snapshot<T: DeserializeOwned + Serialize>(
        &self,
        what: &str,
        file: Option<&Path>,
        fetch: impl AsyncFnOnce(&Client, u64) -> Result<T, ClientError>,
    ) -> anyhow::Result<T> {
        if let Some(file) = file {
            return file::one_proof(file, what);
        }
        self.remote.ask(async |client| {
            let height = once_sure(|| client.current_status()).await?.height;
            match fetch(client, height).await {
                Err(error) if error.is_transient() && height < SNAPSHOT_HEIGHTS => {
                    let early =
                        format!("{what} are proved every 64 heights, and have not been yet");
                    bail!(Unavailable(early))
                }
                proof => Ok(proof?),
            }
        })
    }

    /// A proof carries no handovers once they are too many. Those that these lack come from the node.
    pub fn complete<'a>(
        &self,
        succession: &mut Succession,
        proofs: impl IntoIterator<Item = (&'a Finality, &'a Vec<Handover>)>,
    ) -> anyhow::Result<()> {
        let first_era = |(finality, handovers): (&Finality, &'a Vec<Handover>)| {
            (handovers.first().map_or(era_of(finality.header.view), Handover::era), handovers)
        };
        let mut lines = Vec::from_iter(proofs.into_iter().map(first_era));
        lines.sort_by_key(|(needed, _)| *needed);
        for (needed, handovers) in lines {
            let lacking = succession.handovers().len()..needed as usize;
            if !lacking.is_empty() {
                let found =
                    self.remote.ask(async |client| learn(client, succession, lacking).await);
                if !found.context("a proof lacks handovers, so it takes a --node that has them")? {
                    break;
                }
            }
            // A wrong one fails again with its own proof.
            if succession.extend(handovers).is_err() {
                break;
            }
        }
        Ok(())
    }

    /// At least one. `succession` gains the handovers that a file's proofs lack.
    pub fn verdicts(
        &self,
        succession: &mut Succession,
        named: &str,
    ) -> anyhow::Result<Vec<ProvedVerdict>> {
        let Some((shard, slot)) = shard_and_slot(named) else {
            let all = file::verdicts(Path::new(named))?;
            self.complete(
                succession,
                all.iter().map(|it| (&it.proof.finality, &it.proof.handovers)),
            )?;
            return Ok(all);
        };
        self.remote.ask(async |client| {
            let proved = fetch(client, shard, slot).await?;
            let served = (proved.verdict.shard, proved.verdict.slot);
            ensure!(served == (shard, slot), "the node served another block's verdict");
            Ok(vec![proved])
        })
    }
}

/// Adds the handovers that end these eras. False if a node that is up to date says that they have
/// not all ended, so that a proof which needs them is forged.
async fn learn(
    client: &Client,
    succession: &mut Succession,
    eras: Range<usize>,
) -> anyhow::Result<bool> {
    match client.handovers_of(eras.clone()).await {
        Ok(handovers) => succession.extend(&handovers).map_err(ClientError::Handover)?,
        Err(lack) if lack.code() == Some(ErrorCode::CatchingUp) => {
            let is_denied = once_sure(|| client.current_status()).await.is_ok_and(|status| {
                status.history.unwrap_or(status.network) == *succession.first().history()
                    && status.era < eras.end as u64
            });
            return if is_denied { Ok(false) } else { Err(lack.into()) };
        }
        Err(error) => return Err(error.into()),
    }
    Ok(true)
}

/// Only a node that is up to date can say that there is none.
async fn fetch(client: &Client, shard: u16, slot: u32) -> anyhow::Result<ProvedVerdict> {
    if let Some(proved) = once_sure(|| client.verdict(shard, slot)).await? {
        return Ok(proved);
    }
    let block = format!("shard {shard}, slot {slot}");
    let unsure = format!("the node lacks a verdict on {block}, and may lag");
    let is_final = match once_sure(async || client.current_progress(shard, slot).await).await {
        Err(error) if error.code() == Some(ErrorCode::NotFound) => false,
        progress => progress.context(Unavailable(unsure))?.step == Step::Final,
    };
    ensure!(is_final, Unavailable(format!("{block} has no final verdict")));
    // Behind a proxy, the next node may be the one that lags.
    let lagging =
        || ErrorCode::CatchingUp.because(format!("the node lacks the verdict on {block}"));
    Ok(once_sure(async || Ok(client.verdict(shard, slot).await?.ok_or_else(lagging)?)).await?)
}

pub fn shard_and_slot(named: &str) -> Option<(u16, u32)> {
    let (shard, slot) = named.split_once('/')?;
    shard.parse().ok().zip(slot.parse().ok())
}

/// Checks verdicts that were given together, so that their order makes no difference: each is held
/// to the handovers of all, and to the other verdicts on its block or with its number.
pub fn check_all(succession: &mut Succession, all: &[ProvedVerdict]) -> Vec<anyhow::Result<()>> {
    let mut lines: Vec<_> = all.iter().map(|proved| &proved.proof.handovers).collect();
    lines.sort_by_key(|handovers| handovers.first().map(|first| first.era()));
    // A wrong one fails again with its own verdict.
    lines.into_iter().for_each(|handovers| _ = succession.extend(handovers));
    let mut outcomes: Vec<_> = all.iter().map(|proved| check(succession, proved)).collect();

    let mut by_name = BTreeMap::<_, Vec<usize>>::new();
    for (at, proved) in all.iter().enumerate().filter(|(at, _)| outcomes[*at].is_ok()) {
        let Verdict { sequence, shard, slot, .. } = proved.verdict;
        for name in [format!("on shard {shard}, slot {slot}"), format!("numbered {sequence}")] {
            by_name.entry(name).or_default().push(at);
        }
    }
    for (name, places) in by_name {
        if places.iter().any(|&at| all[at].verdict != all[places[0]].verdict) {
            for at in places {
                outcomes[at] = Err(anyhow!("a quorum's keys have signed two verdicts {name}"));
            }
        }
    }
    outcomes
}

/// Checks the proof, and for a dispute that the verdict follows from rightly signed reports.
pub fn check(succession: &mut Succession, proved: &ProvedVerdict) -> anyhow::Result<()> {
    let ProvedVerdict { verdict, proof } = proved;
    succession.verify(proof, verdict)?;
    let seats = LazyCell::new(|| succession.seats_at(verdict.logged_us));
    for report in &verdict.reports {
        let validator = report.validator;
        ensure!(
            verdict.has_grown() || seats.contains(validator),
            "seat {validator} was vacant when the block was logged"
        );
        succession.signer_of(verdict, report).ok_or(SignatureError::NotValidator(validator))?;
        let is_derived = report.estimate_us == report.reading().estimate_us();
        ensure!(is_derived, "validator {validator}'s estimate is not its time ÷ ratio");
    }
    // A protocol that judges by another rule says so there. The quorum's word must then do.
    if !verdict.has_known_rule() {
        return Ok(());
    }
    if verdict.disputed {
        ensure!(
            follows_from_reports(&succession.rules_of(verdict), verdict),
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
    // An orphan is a block that its dispute would have accepted.
    let judged = if verdict.is_orphan() { &Decision::Accept } else { decision };
    (&due.decision, &due.slashed, &due.alarm) == (judged, slashed, alarm)
        && sides.eq(slashed.iter().map(side_of))
}
