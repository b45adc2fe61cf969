use crate::{
    evidence,
    exit::{self, Unavailable},
    genesis, key_files,
    output::{Output, describe},
    producing::{self, Draft, naming, read_files},
    remote::{self, Remote, await_news, await_node, by_deadline, check_network, persist, repeat},
};
use anyhow::{Context, anyhow, ensure};
use lattice_api::{
    client::{Client, ClientError},
    wire::{ErrorCode, Outcome, Progress, ProvedVerdict, WaitsFor},
};
use lattice_execution::{Enclosed, Executor, Sealed};
use lattice_protocol::{
    Block, Change, Committee, Decision, Digest, HexBytes, Manifest, Parent, Reason, Secret, Signed,
    Succession,
};
use lattice_wording::{parse_period, tell};
use serde::Serialize;
use std::{
    cell::Cell, collections::BTreeSet, fmt, path::PathBuf, process::ExitCode, time::Duration,
};
use tokio::time::Instant;

const NOT_READY: &str = "the block is not logged, since the node is not ready";

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice submit --key shard0.key --slot 1
  lattice submit --key shard0.key --slot 2 --work 300ms --json > verdict.json

The same arguments make the same block, so repeating a command is safe; only --work, which times
this machine, may not. Exits 0 if the block is accepted, 1 if it is rejected, and 3 on a timeout.")]
pub struct Args {
    /// The producer's secret key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The block's slot; a shard has one block in each
    #[arg(long)]
    slot: u32,
    /// Needed only if the key produces for several shards
    #[arg(long)]
    shard: Option<u16>,
    /// The block's size, in the executor's units
    #[arg(long, default_value_t = 10_000_000)]
    units: u64,
    /// Size the block to take this long on this machine, such as 300ms
    #[arg(long, value_name = "TIME", conflicts_with = "units", value_parser = parse_period)]
    work: Option<Duration>,
    /// 64 hexadecimal digits [default: from the network, shard and slot]
    #[arg(long, value_name = "HEX")]
    salt: Option<HexBytes<32>>,
    /// The result to claim [default: the true one, found by executing the block]
    #[arg(long, value_name = "HEX")]
    result: Option<HexBytes<32>>,
    /// In a shard that has a head, the block that it follows: SLOT:DIGEST:RESULT, or only a RESULT for slot 0
    #[arg(long)]
    parent: Option<Parent>,
    /// The block's data, which is sent with it
    #[arg(long, value_name = "FILE")]
    data: Option<PathBuf>,
    /// The code that the block names, which is sent with it
    #[arg(long, value_name = "FILE")]
    code: Option<PathBuf>,
    /// The bytes of those two.
    #[arg(skip)]
    enclosed: Enclosed,
    /// Return once the block is sure to get a verdict, without that verdict
    #[arg(long)]
    no_wait: bool,
    /// How long to keep trying in all, even if the node restarts; making the block does not count
    #[arg(long, value_name = "TIME", default_value = "90s", value_parser = parse_period)]
    timeout: Duration,
    /// How much of it has gone.
    #[arg(skip)]
    waited: Cell<Duration>,
    /// The network's genesis file
    #[arg(long, value_name = "FILE", default_value = genesis::DEFAULT_FILE)]
    genesis: PathBuf,
    #[command(flatten)]
    producing: producing::Args,
    #[command(flatten)]
    remote: Remote,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Answer {
    Logged(Box<Manifest>),
    Decided(Box<ProvedVerdict>),
}

pub fn run<E: Executor>(mut args: Args, executor: impl Fn() -> E) -> anyhow::Result<ExitCode> {
    if let Some(served) = args.producing.serve(&executor) {
        return served;
    }
    args.producing.configure::<E>()?;
    args.enclosed = read_files([&args.data, &args.code])?;
    let (mut succession, secret) =
        (genesis::succession(&args.genesis)?, key_files::read_secret(&args.key)?);
    args.learn_shards(&mut succession, &secret)?;
    let mut refusal = None;
    'anew: loop {
        let era = succession.current().era();
        for (shard, is_held) in args.shards_to_try(&succession, &secret) {
            // The key may be back at any moment, and a block sent to a free slot would then count.
            if !is_held && !args.is_taken(shard)? {
                continue;
            }
            let draft = args.draft(succession.current(), shard);
            let block = args.producing.complete(draft, &executor, (&args.key, &secret))?;
            // Only now, so that a block which cannot be made is refused without a node.
            let is_fixed = |it: &Succession| args.fixed_shard(it).is_some();
            if args.shard.is_none() && is_fixed(&succession) {
                args.learn_changes(&mut succession, NOT_READY, is_fixed)?;
                if !is_fixed(&succession) {
                    continue 'anew;
                }
            }
            match submit(&args, &secret.sign(succession.first().id(), block), &mut succession) {
                Err(error) => match error.downcast_ref().and_then(ClientError::code) {
                    Some(ErrorCode::BadSignature) => refusal = Some(error),
                    Some(ErrorCode::SlotTaken) if !is_held => {}
                    // The shard may have been retired, and the key given another.
                    Some(ErrorCode::Refused) if args.shard.is_none() => {
                        args.learn_changes(&mut succession, NOT_READY, |_| false)?;
                        if is_held
                            && args.held_shard(&succession, &secret).is_none_or(|it| it == shard)
                        {
                            return Err(error);
                        }
                    }
                    _ => return Err(error),
                },
                outcome => return outcome,
            }
        }
        args.learn_changes(&mut succession, NOT_READY, |_| false)?;
        if succession.current().era() == era || args.held_shard(&succession, &secret).is_none() {
            break;
        }
    }
    let cause = args.why_not(&succession, &secret);
    Err(match refusal {
        Some(refusal) => refusal.context(cause),
        None => anyhow!(cause),
    })
}

fn submit(
    args: &Args,
    block: &Signed<Manifest>,
    succession: &mut Succession,
) -> anyhow::Result<ExitCode> {
    let committee = succession.current();
    let (units, time) = (block.message.units, humantime::format_duration(args.timeout));
    let late = format!("nothing was final in {time}; to try again, give --units {units}");
    let awaited = Cell::new(None);
    let answer = args.ask_in_time(&late, async |client| {
        await_node(client).await?;
        check_network(client, committee).await?;
        Ok(follow(client, block, args, &awaited).await?)
    });
    let answer = answer.map_err(|mut error| {
        if let Some((Unavailable(said), awaited)) = error.downcast_mut().zip(awaited.get()) {
            *said += &format!(
                "\nThe node last said that the block {}.",
                describe_wait(awaited, &block.message)
            );
        }
        error
    })?;
    let mut is_rejected = false;
    if let Answer::Decided(proved) = &answer {
        evidence::check(succession, proved).context("the node served a false verdict")?;
        let is_ours = proved.verdict.block() == block.message.reference();
        ensure!(is_ours, "the node served the verdict of another block");
        is_rejected = proved.verdict.decision == Decision::Reject;
    }
    args.output.print(&answer)?;
    if let Answer::Decided(proved) = &answer
        && proved.verdict.reason == Some(Reason::Refused)
        && !args.output.json
    {
        tell!("The validators found that it takes too long, or does not give its claimed result.");
    }
    if block.message.parent.is_some() && !is_rejected && !args.output.json {
        tell!("Its child needs --parent {}", block.message.as_parent());
    }
    Ok(exit::answer(!is_rejected))
}

impl Args {
    /// The shard, if no choice is known.
    fn fixed_shard(&self, succession: &Succession) -> Option<u16> {
        self.shard.or((succession.current().rules().shards == 1).then_some(0))
    }

    /// The one shard on which this command may log a block, if the key has it.
    fn held_shard(&self, succession: &Succession, secret: &Secret) -> Option<u16> {
        let mut shards = open_shards_of(succession, secret);
        shards.retain(|&shard| self.shard.is_none_or(|named| named == shard));
        shards.first().copied().filter(|_| shards.len() == 1)
    }

    /// Asks the node unless the genesis settles the shard, and refuses a key that never had it.
    fn learn_shards(&self, succession: &mut Succession, secret: &Secret) -> anyhow::Result<()> {
        let is_settled = |it: &Succession| {
            self.fixed_shard(it).is_some() && self.held_shard(it, secret).is_some()
        };
        if !is_settled(succession) {
            let (key, genesis) = (self.key.display(), self.genesis.display());
            let is_unknown = self.shard.is_some_and(|it| it >= succession.first().rules().shards);
            let unsaid = match shards_of(succession.first(), secret).is_empty() {
                true => &format!(
                    "{key} is not a producer's key in {genesis}, and the node has not said whether it has become one"
                ),
                false if is_unknown => &format!(
                    "{genesis} has no such shard, and the node has not said whether it has been added"
                ),
                false => NOT_READY,
            };
            self.learn_changes(succession, unsaid, is_settled)?;
        }
        let has_had_it = !self.shards_to_try(succession, secret).is_empty();
        ensure!(has_had_it, self.why_not(succession, secret));
        Ok(())
    }

    /// Takes a node's word, though it may lag, only if that `is_enough`.
    fn learn_changes(
        &self,
        succession: &mut Succession,
        unsaid: &str,
        is_enough: impl Fn(&Succession) -> bool,
    ) -> anyhow::Result<()> {
        self.ask_in_time(unsaid, async |client| {
            await_node(client).await.with_context(|| unsaid.to_owned())?;
            check_network(client, succession.first()).await?;
            remote::follow(client, succession).await?;
            if !is_enough(succession) {
                await_news(client, succession).await?;
            }
            Ok(())
        })
    }

    /// Each with whether a new block may go there. Those that the key has left come first, so a
    /// command that is repeated after a move finds its block, and makes no second one.
    fn shards_to_try(&self, succession: &Succession, secret: &Secret) -> Vec<(u16, bool)> {
        let ever = shards_ever_of(succession, secret).into_iter();
        if let Some(fixed) = self.fixed_shard(succession) {
            return ever.filter(|&shard| shard == fixed).map(|shard| (shard, true)).collect();
        }
        let present = open_shards_of(succession, secret);
        let left = ever.filter(|shard| !present.contains(shard)).map(|shard| (shard, false));
        left.chain(self.held_shard(succession, secret).map(|shard| (shard, true))).collect()
    }

    fn is_taken(&self, shard: u16) -> anyhow::Result<bool> {
        let unsaid = format!("the node has not said whether shard {shard} has the block");
        self.ask_in_time(&unsaid, async |client| {
            match persist(async || client.current_progress(shard, self.slot).await).await {
                Err(error) if error.code() == Some(ErrorCode::NotFound) => Ok(false),
                progress => Ok(progress.map(|_| true)?),
            }
        })
    }

    fn ask_in_time<T>(
        &self,
        late: &str,
        request: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let began = Instant::now();
        let limit = (began + self.timeout.saturating_sub(self.waited.get()), late);
        let outcome =
            self.remote.ask(async |client| by_deadline(client, limit, request(client)).await);
        self.waited.update(|waited| waited + began.elapsed());
        outcome
    }

    fn why_not(&self, succession: &Succession, secret: &Secret) -> String {
        let (key, genesis) = (self.key.display(), self.genesis.display());
        let retired = shards_of(succession.current(), secret).pop();
        match &open_shards_of(succession, secret)[..] {
            [] if shards_ever_of(succession, secret).is_empty() => {
                format!("{key} is not a producer's key in {genesis}, and has not become one")
            }
            [] => match retired {
                Some(shard) => format!("{key} produced for shard {shard}, which has been retired"),
                None => format!("{key} has been replaced"),
            },
            shards => format!("{key} produces for shards {shards:?}; choose one with --shard"),
        }
    }

    fn draft(&self, committee: &Committee, shard: u16) -> Draft {
        let slot = self.slot;
        let place = Digest::of(&[&committee.id().0, &shard.to_be_bytes(), &slot.to_be_bytes()]);
        let (salt, result) = (self.salt.unwrap_or(place), self.result.unwrap_or_default());
        let block = Manifest {
            parent: self.parent,
            ..Block { shard, slot, units: self.units, salt, result }.into()
        };
        let (block, enclosed) = (naming(block, &self.enclosed), self.enclosed.clone());
        let limit = self.timeout.max(Duration::from_micros(committee.rules().check_limit_us));
        Draft {
            block,
            enclosed,
            work: self.work,
            result_within: self.result.is_none().then_some(limit),
        }
    }
}

fn shards_of(committee: &Committee, secret: &Secret) -> Vec<u16> {
    let producers = (0..).zip(&committee.genesis().producers);
    producers.filter(|(_, key)| **key == secret.signing_key()).map(|(shard, _)| shard).collect()
}

fn open_shards_of(succession: &Succession, secret: &Secret) -> Vec<u16> {
    let mut shards = shards_of(succession.current(), secret);
    shards.retain(|&shard| !succession.is_retired(shard));
    shards
}

fn shards_ever_of(succession: &Succession, secret: &Secret) -> Vec<u16> {
    let changes = succession.handovers().iter().flat_map(|handover| &handover.changes);
    let given = changes.filter_map(Change::new_producer);
    let shards = given.filter(|(_, key)| *key == secret.signing_key()).map(|(shard, _)| shard);
    BTreeSet::from_iter(shards.chain(shards_of(succession.first(), secret))).into_iter().collect()
}

fn describe_wait(awaited: WaitsFor, block: &Manifest) -> String {
    match awaited {
        WaitsFor::Data => {
            "is in the log, and waits until validators get its data and run it".into()
        }
        WaitsFor::Parent => format!(
            "waits for its parent in slot {}, which is not in the log or has no verdict",
            block.parent.map_or(0, |it| it.slot)
        ),
        WaitsFor::Proof => "is in the log by its upstreams' word, and waits for its verdict".into(),
    }
}

/// `awaited` gets what the last receipt said that the block waits for.
async fn follow(
    client: &Client,
    block: &Signed<Manifest>,
    args: &Args,
    awaited: &Cell<Option<WaitsFor>>,
) -> Result<Answer, ClientError> {
    let (Manifest { shard, slot, .. }, has_told) = (block.message, Cell::new(false));
    let lacks_bytes = Cell::new(true);
    let submit = async || {
        let unsent = |it: &Option<Sealed>| {
            it.as_ref().filter(|_| lacks_bytes.get()).map(|it| it.to_vec().into())
        };
        let [data, code] = args.enclosed.each_ref().map(unsent);
        let receipt = client.submit_block_with(block, data, code).await?;
        lacks_bytes.set(receipt.lacks_bytes);
        awaited.set(receipt.waits_for);
        // A block gets that answer until it has a class, whatever keeps it.
        if matches!(receipt.waits_for, Some(WaitsFor::Data | WaitsFor::Parent))
            && !has_told.get()
            && let Ok(
                Progress { waits_for: Some(_), summary, .. }
                | Progress { stuck: true, summary, .. },
            ) = client.progress(shard, slot).await
        {
            tell!("{summary}");
            has_told.set(true);
        }
        // A follower is about to have the verdict, and holds a question for it until its next height.
        if receipt.waits_for == Some(WaitsFor::Proof)
            && let Ok(Some(proved)) = client.verdict(shard, slot).await
        {
            return Ok((proved.verdict.block() == receipt.block).then_some(()));
        }
        Ok((receipt.status != Outcome::Pending).then_some(()))
    };
    repeat(ClientError::is_transient, submit).await?;
    if args.no_wait {
        return Ok(Answer::Logged(block.message.into()));
    }
    let verdict = repeat(ClientError::is_transient, async || client.verdict(shard, slot).await);
    Ok(Answer::Decided(verdict.await?.into()))
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Logged(block) => write!(f, "shard {}, slot {}: logged", block.shard, block.slot),
            Self::Decided(proved) => f.write_str(&describe(&(&proved.verdict).into())),
        }
    }
}
