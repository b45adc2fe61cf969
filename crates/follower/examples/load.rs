//! Measures a real `lattice follow` process, and checks every answer that it gives.
//!
//! Its upstream runs here, on a validator's routes and limits, and certifies made-up verdicts with
//! the keys of a whole quorum. `journal/streams-that-resume-together.md` has commands and figures.

#[path = "../../store/examples/common/mod.rs"]
mod common;
#[expect(dead_code, reason = "only the tests end eras")]
#[path = "../tests/follower/mock.rs"]
mod mock;
#[path = "load/resume.rs"]
mod resume;

use anyhow::{Context, bail, ensure};
use clap::{Parser, Subcommand};
use futures::{StreamExt, TryStreamExt, stream};
use lattice_api::{
    client::{Client, Events, once_sure},
    wire::{Event, Status},
};
use lattice_protocol::{Committee, Verdict, merkle};
use lattice_store::FolderDisk;
use mock::Mock;
use std::{
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    net::TcpListener,
    task::spawn_blocking,
    time::{sleep, timeout},
};

const HEIGHTS_APART: Duration = Duration::from_millis(450);
const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Parser)]
struct Args {
    /// The command to measure
    #[arg(long, default_value = "target/release/lattice")]
    lattice: PathBuf,
    #[arg(long, default_value_t = 900)]
    validators: u16,
    #[arg(long, default_value_t = 40)]
    shards: u16,
    /// Disputes of 900 reports among each 400 verdicts
    #[arg(long, default_value_t = 5)]
    disputes: u64,
    #[command(subcommand)]
    job: Job,
}

#[derive(Clone, Copy, Subcommand)]
enum Job {
    /// How far streams of single shards are behind the upstream
    Streams {
        #[arg(long, default_value_t = 5000)]
        count: usize,
        /// Verdicts a second
        #[arg(long, default_value_t = 57)]
        rate: u64,
        #[arg(long, default_value_t = 60)]
        seconds: u64,
    },
    /// How long streams from one address take to catch up after an outage
    Resume {
        #[arg(long, default_value_t = 2000)]
        count: usize,
        /// Verdicts a second
        #[arg(long, default_value_t = 250)]
        rate: u64,
        /// The outage's seconds
        #[arg(long, default_value_t = 25)]
        outage: u64,
        /// Whether each stream is of one shard
        #[arg(long)]
        filtered: bool,
    },
    /// How long an empty follower takes until it is ready
    History {
        #[arg(long, default_value_t = common::VERDICTS_A_DAY)]
        verdicts: u64,
    },
}

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Args {
    fn verdict(&self, sequence: u64) -> Verdict {
        let shards = u64::from(self.shards);
        let (shard, slot) = ((sequence % shards) as u16, (sequence / shards) as u32);
        Verdict { shard, slot, ..common::verdict(sequence, self.disputes) }
    }

    /// Returns once the follower is ready.
    async fn follow(
        &self,
        folder: &Path,
        upstream: &Arc<Mock>,
    ) -> anyhow::Result<(Process, Client)> {
        let (listener, reserved) =
            (TcpListener::bind("127.0.0.1:0").await?, TcpListener::bind("127.0.0.1:0").await?);
        let (from, api) =
            (listener.local_addr()?.to_string(), { reserved }.local_addr()?.to_string());
        tokio::spawn(lattice_api::serve(listener, upstream.router(<_>::default())));
        let mut command =
            Command::new(self.lattice.canonicalize().context("build the command first")?);
        command.args(["follow", "--upstream", &from, "--api", &api, "--log-level", "warn"]);
        let (mut process, client) =
            (Process(command.current_dir(folder).spawn()?), Client::new(&format!("http://{api}")));
        let began = Instant::now();
        while !client.status().await.is_ok_and(|status| status.ready) {
            ensure!(
                process.0.try_wait()?.is_none() && began.elapsed() < PATIENCE,
                "the follower never got ready"
            );
            sleep(Duration::from_millis(50)).await;
        }
        Ok((process, client))
    }
}

fn costs(Status { process, .. }: &Status) -> String {
    format!(
        "{:.1} s of CPU, peak {} MiB",
        process.cpu_us as f64 / 1e6,
        process.peak_rss_bytes >> 20
    )
}

async fn history(
    args: &Args,
    (folder, genesis, upstream): (&Path, &Committee, Arc<Mock>),
    count: u64,
) -> anyhow::Result<()> {
    for first in (0..count).step_by(8000) {
        upstream
            .archive
            .append(&Vec::from_iter((first..count).take(8000).map(|at| args.verdict(at))))?;
    }
    upstream.archive.flush()?;
    upstream.grow(&[]);
    let began = Instant::now();
    let (_process, client) = args.follow(folder, &upstream).await?;
    let (taken, status) = (began.elapsed().as_secs_f64(), client.status().await?);

    let (mut next, mut checked) = (0, None);
    while next < count {
        let page = once_sure(|| client.proved_verdicts(next, 1000)).await?.verdicts;
        ensure!(!page.is_empty(), "the follower has only {next} verdicts");
        for each in page {
            let (finality, header) = (&each.proof.finality, each.proof.finality.header);
            if checked.as_ref() != Some(finality) {
                checked.insert(finality.clone()).verify(genesis)?;
            }
            let root = merkle::root_from_path(
                each.verdict.leaf(),
                next,
                header.verdict_count,
                &each.proof.path,
            );
            ensure!(
                each.verdict == args.verdict(next) && root == Some(header.verdict_root),
                "verdict {next} is wrong"
            );
            next += 1;
        }
    }
    println!("history: {count} verdicts, all right; ready in {taken:.1} s; {}", costs(&status));
    Ok(())
}

/// When each of the `expected` verdicts came. Any other event but their disputes is an error.
async fn listen(
    mut events: Events,
    expected: impl Iterator<Item = &Verdict>,
) -> anyhow::Result<Vec<(u64, Instant)>> {
    let mut arrivals = Vec::new();
    for verdict in expected {
        let mut next = async || anyhow::Ok(events.next().await.context("a stream has ended")??.1);
        if verdict.disputed {
            let Event::Dispute(dispute) = next().await? else { bail!("a dispute was skipped") };
            ensure!(dispute.digest == verdict.digest, "{dispute:?} is not the next dispute");
        }
        let event = next().await?;
        arrivals.push((verdict.sequence, Instant::now()));
        ensure!(
            event == Event::Verdict(verdict.into()),
            "{event:?} came in place of {}",
            verdict.sequence
        );
    }
    Ok(arrivals)
}

async fn streams(
    args: &Args,
    (folder, upstream): (&Path, Arc<Mock>),
    count: usize,
    (rate, seconds): (u64, u64),
) -> anyhow::Result<()> {
    let verdicts: &[Verdict] =
        Vec::from_iter((0..rate * seconds).map(|at| args.verdict(at))).leak();
    upstream.grow(&[]);
    let (_process, client) = args.follow(folder, &upstream).await?;
    let open = async |index: usize| {
        let shard = (index % usize::from(args.shards)) as u16;
        let events = once_sure(|| client.events_of(Some(shard), None)).await?;
        let own = verdicts.iter().skip(shard.into()).step_by(args.shards.into());
        anyhow::Ok(tokio::spawn(listen(events.skip(1).boxed(), own)))
    };
    let (opened, is_open) = std::sync::mpsc::channel::<()>();
    let produce = spawn_blocking(move || {
        while is_open.recv_timeout(HEIGHTS_APART) == Err(std::sync::mpsc::RecvTimeoutError::Timeout)
        {
            upstream.grow(&[]);
        }
        let (began, mut shown, mut due) = (Instant::now(), Vec::new(), Duration::ZERO);
        while shown.len() < verdicts.len() {
            due += HEIGHTS_APART;
            std::thread::sleep(due.saturating_sub(began.elapsed()));
            let end = verdicts.len().min((began.elapsed().as_secs_f64() * rate as f64) as usize);
            shown.resize(end, upstream.grow_at(&verdicts[shown.len()..end]));
        }
        shown
    });
    let listeners: Vec<_> =
        stream::iter(0..count).map(open).buffer_unordered(32).try_collect().await?;
    drop(opened);
    let (shown, mut lags) = (produce.await?, Vec::new());
    for listener in listeners {
        let arrivals = timeout(PATIENCE, listener).await???;
        lags.extend(arrivals.into_iter().map(|(sequence, at)| at - shown[sequence as usize]));
    }
    lags.sort();
    ensure!(!lags.is_empty(), "no stream was owed a verdict");
    let [median, p99, worst] =
        [50, 99, 100].map(|rank| lags[(lags.len() - 1) * rank / 100].as_millis());
    let (events, costs) = (lags.len(), costs(&client.status().await?));
    println!(
        "streams: {count}, with {events} verdicts, all right; behind by {median} ms, p99 {p99} ms, at most {worst} ms; {costs}"
    );
    Ok(())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let (args, folder) = (Args::parse(), tempfile::tempdir()?);
    let genesis = mock::genesis(args.validators, args.shards);
    std::fs::write(folder.path().join("genesis.json"), serde_json::to_vec(genesis.genesis())?)?;
    let upstream = Mock::new(&genesis, Arc::new(FolderDisk::open(folder.path().join("upstream"))?));
    match args.job {
        Job::History { verdicts } => {
            history(&args, (folder.path(), &genesis, upstream), verdicts).await
        }
        Job::Resume { count, rate, outage, filtered } => {
            resume::run(args, (folder.path(), upstream), (count, filtered), (rate, outage)).await
        }
        Job::Streams { count, rate, seconds } => {
            streams(&args, (folder.path(), upstream), count, (rate, seconds)).await
        }
    }
}
