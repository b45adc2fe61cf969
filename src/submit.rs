use crate::{
    evidence,
    exit::{self, Unavailable},
    genesis, key_files,
    output::{Output, describe},
    producing,
    remote::{self, Remote, await_news, await_node, check_network, repeat},
};
use anyhow::{Context, anyhow, bail, ensure};
use lattice_api::{
    client::{Client, ClientError},
    wire::{ErrorCode, Outcome, ProvedVerdict},
};
use lattice_execution::Executor;
use lattice_protocol::{
    Block, Change, Committee, Decision, Digest, HexBytes, Secret, Signed, Succession,
};
use lattice_testnet::scenario::parse_period;
use serde::Serialize;
use std::{collections::BTreeSet, fmt, path::PathBuf, process::ExitCode, time::Duration};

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
    /// Return once the block is in the log, without its verdict
    #[arg(long)]
    no_wait: bool,
    /// How long to keep trying, once the block is made, even if the node restarts
    #[arg(long, value_name = "TIME", default_value = "90s", value_parser = parse_period)]
    timeout: Duration,
    /// The network's genesis file
    #[arg(long, value_name = "FILE", default_value = genesis::DEFAULT_FILE)]
    genesis: PathBuf,
    #[command(flatten)]
    remote: Remote,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Answer {
    Logged(Block),
    Decided(Box<ProvedVerdict>),
}

pub fn run<E: Executor>(args: Args, executor: impl Fn() -> E) -> anyhow::Result<ExitCode> {
    let (mut succession, secret) =
        (genesis::succession(&args.genesis)?, key_files::read_secret(&args.key)?);
    let presumed = args.find_shard(&mut succession, &secret)?;
    let presumed_block = args.block(succession.current(), presumed, executor())?;
    if args.shard.is_none() && succession.first().rules().shards > 1 {
        args.learn_changes(&mut succession)?;
    }
    let (mut refused, mut refusal) = (BTreeSet::new(), anyhow!("the key has no shard"));
    while let Some(shard) =
        args.shards_to_try(&succession, &secret, presumed).find(|it| !refused.contains(it))
    {
        let block = match shard == presumed {
            true => presumed_block,
            false => args.block(succession.current(), shard, executor())?,
        };
        match submit(&args, &secret.sign(succession.first().id(), block), &mut succession) {
            Err(error) if is_for_its_key(&error) => refusal = error,
            outcome => return outcome,
        }
        refused.insert(shard);
        args.learn_changes(&mut succession)?;
    }
    let key = args.key.display();
    Err(refusal.context(match &shards_of(succession.current(), &secret)[..] {
        [] => format!("{key} has been replaced"),
        shards => format!("{key} now produces for shards {shards:?}; choose one with --shard"),
    }))
}

fn is_for_its_key(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(ClientError::code) == Some(ErrorCode::BadSignature)
}

fn submit(
    args: &Args,
    block: &Signed<Block>,
    succession: &mut Succession,
) -> anyhow::Result<ExitCode> {
    let committee = succession.current();
    let answer = args.remote.ask(async |client| {
        let (units, time) = (block.message.units, humantime::format_duration(args.timeout));
        let late = format!("nothing was final in {time}; to try again, give --units {units}");
        let answer = async {
            await_node(client).await?;
            check_network(client, committee.id()).await?;
            Ok(follow(client, block, args.no_wait).await?)
        };
        tokio::time::timeout(args.timeout, answer).await.map_err(|_| Unavailable(late))?
    })?;
    let mut is_rejected = false;
    if let Answer::Decided(proved) = &answer {
        evidence::check(succession, proved).context("the node served a false verdict")?;
        let is_ours = proved.verdict.block() == block.message.reference();
        ensure!(is_ours, "the node served the verdict of another block");
        is_rejected = proved.verdict.decision == Decision::Reject;
    }
    args.output.print(&answer)?;
    Ok(exit::answer(!is_rejected))
}

impl Args {
    /// Asks the node only about a key that the genesis does not give the shard to.
    fn find_shard(&self, succession: &mut Succession, secret: &Secret) -> anyhow::Result<u16> {
        let (key, genesis) = (self.key.display(), self.genesis.display());
        let is_known = |shards: &[u16]| match self.shard {
            Some(shard) => shards.contains(&shard),
            None => !shards.is_empty(),
        };
        let mut shards = shards_of(succession.current(), secret);
        let count = succession.first().rules().shards;
        if !is_known(&shards) && self.shard.is_none_or(|shard| shard < count) {
            let unknown = format!(
                "{key} is not a producer's key in {genesis}, and the node has not said whether it has become one"
            );
            self.remote.ask(async |client| {
                let learn = async {
                    await_node(client).await.with_context(|| unknown.clone())?;
                    check_network(client, succession.first().id()).await?;
                    remote::follow(client, succession).await?;
                    // No key is refused on the word of a node that may lag.
                    let shards = shards_of(succession.current(), secret);
                    if !is_known(&shards) || (self.shard.is_none() && shards.len() > 1) {
                        await_news(client, succession).await?;
                    }
                    anyhow::Ok(())
                };
                let late = |_| Unavailable(unknown.clone());
                tokio::time::timeout(self.timeout, learn).await.map_err(late)?
            })?;
            shards = shards_of(succession.current(), secret);
            // The block may be in the log from when the key was in force.
            let ever = shards_ever_of(succession, secret);
            if !is_known(&shards) && (shards.is_empty() || is_known(&ever)) {
                shards = ever;
            }
        }
        match (self.shard, &shards[..]) {
            (_, []) => bail!("{key} is not a producer's key in {genesis}, and has not become one"),
            (None, &[only]) => Ok(only),
            (Some(shard), _) if shards.contains(&shard) => Ok(shard),
            _ => bail!("{key} produces for shards {shards:?}; choose one with --shard"),
        }
    }

    fn learn_changes(&self, succession: &mut Succession) -> anyhow::Result<()> {
        self.remote.ask(async |client| {
            let learn = async {
                await_node(client).await?;
                check_network(client, succession.first().id()).await?;
                anyhow::Ok(await_news(client, succession).await.map(drop)?)
            };
            let late = |_| Unavailable("the node has not said which shard the key is for".into());
            tokio::time::timeout(self.timeout, learn).await.map_err(late)?
        })
    }

    /// Those that the key has left come first. A node takes the block there only if it is in the log
    /// already, so a command that is repeated after a move makes no second block.
    fn shards_to_try(
        &self,
        succession: &Succession,
        secret: &Secret,
        presumed: u16,
    ) -> impl Iterator<Item = u16> + use<> {
        let present = shards_of(succession.current(), secret);
        let mut left = shards_ever_of(succession, secret);
        left.retain(|shard| self.shard.is_none() && !present.contains(shard));
        let only = present.first().filter(|_| self.shard.is_none() && present.len() == 1);
        left.into_iter().chain([presumed]).chain(only.copied())
    }

    fn block(
        &self,
        committee: &Committee,
        shard: u16,
        mut executor: impl Executor,
    ) -> anyhow::Result<Block> {
        let slot = self.slot;
        let place = Digest::of(&[&committee.id().0, &shard.to_be_bytes(), &slot.to_be_bytes()]);
        let (salt, result) = (self.salt.unwrap_or(place), self.result.unwrap_or_default());
        let mut block = Block { shard, slot, units: self.units, salt, result };
        if let Some(work) = self.work {
            block.units = producing::speed(&mut executor, &block)?.units(work);
        }
        if self.result.is_none() {
            let limit = self.timeout.max(Duration::from_micros(committee.rules().check_limit_us));
            block.result = producing::result(executor, &block, limit)?;
        }
        Ok(block)
    }
}

fn shards_of(committee: &Committee, secret: &Secret) -> Vec<u16> {
    let producers = (0..).zip(&committee.genesis().producers);
    producers.filter(|(_, key)| **key == secret.signing_key()).map(|(shard, _)| shard).collect()
}

fn shards_ever_of(succession: &Succession, secret: &Secret) -> Vec<u16> {
    let changes = succession.handovers().iter().flat_map(|handover| &handover.changes);
    let shards = changes.filter_map(|change| match change {
        Change::Producer { shard, key } if *key == secret.signing_key() => Some(*shard),
        _ => None,
    });
    BTreeSet::from_iter(shards.chain(shards_of(succession.first(), secret))).into_iter().collect()
}

async fn follow(
    client: &Client,
    block: &Signed<Block>,
    no_wait: bool,
) -> Result<Answer, ClientError> {
    let is_logged = |status| (status != Outcome::Pending).then_some(());
    let submit = async || Ok(is_logged(client.submit_block(block).await?.status));
    repeat(ClientError::is_transient, submit).await?;
    if no_wait {
        return Ok(Answer::Logged(block.message));
    }
    let Block { shard, slot, .. } = block.message;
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
