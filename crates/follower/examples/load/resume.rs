//! Streams that all resume at once, while the network goes on.

use crate::{Args, HEIGHTS_APART, costs, mock::Mock};
use anyhow::{Context, ensure};
use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{task::JoinSet, time::sleep};

const WATCHED_FOR: Duration = Duration::from_secs(90);
const SEQUENCE_KEY: &str = r#""type":"verdict","sequence":"#;

/// Checks that every `stride`th verdict comes once and in order, from `next` on. Parsing each event
/// whole would take the client more cores than the follower has.
async fn read(url: String, next: Arc<AtomicU64>, stride: u64) -> anyhow::Result<()> {
    let http = lattice_api::client::pool_for(&url, reqwest::Client::builder())?;
    let mut response = loop {
        match http.get(&url).send().await?.error_for_status() {
            Ok(response) => break response,
            Err(_) => sleep(Duration::from_secs(1)).await,
        }
    };
    let mut text = String::new();
    loop {
        text.push_str(str::from_utf8(&response.chunk().await?.context("a stream has ended")?)?);
        let whole = text.rfind('\n').unwrap_or(0);
        for rest in text[..whole].split(SEQUENCE_KEY).skip(1) {
            let sequence: u64 = rest.split_once(',').context("a verdict is cut")?.0.parse()?;
            let due = next.fetch_add(stride, Relaxed);
            ensure!(sequence == due, "verdict {sequence} came in place of {due}");
        }
        text.drain(..whole);
    }
}

pub async fn run(
    args: Args,
    (folder, upstream): (&Path, Arc<Mock>),
    (count, is_filtered): (usize, bool),
    (rate, outage_s): (u64, u64),
) -> anyhow::Result<()> {
    let (missed, stride) = (rate * outage_s, if is_filtered { args.shards.into() } else { 1 });
    upstream.grow(&Vec::from_iter((0..missed).map(|at| args.verdict(at))));
    let (_process, client) = args.follow(folder, &upstream).await?;
    let (began, total) = (Instant::now(), Arc::new(AtomicU64::new(missed)));
    let made = total.clone();
    std::thread::spawn(move || {
        while Arc::strong_count(&made) > 1 {
            std::thread::sleep(HEIGHTS_APART);
            let end = missed + (began.elapsed().as_secs_f64() * rate as f64) as u64;
            upstream.grow(&Vec::from_iter((made.load(Relaxed)..end).map(|at| args.verdict(at))));
            made.store(end, Relaxed);
        }
    });
    let mut readers = JoinSet::new();
    let places = Vec::from_iter((0..count as u64).map(|index| {
        let (first, url) = (index % stride, format!("{}/v1/events?after=0", client.url()));
        let url = if is_filtered { format!("{url}&shard={first}") } else { url };
        let next = Arc::new(AtomicU64::new(first));
        readers.spawn(read(url, next.clone(), stride));
        next
    }));
    let behind = || {
        let last = places.iter().map(|next| next.load(Relaxed)).min().unwrap_or(0);
        total.load(Relaxed).saturating_sub(last)
    };
    while behind() > rate && began.elapsed() < WATCHED_FOR {
        readers.try_join_next().transpose()?.transpose()?;
        sleep(Duration::from_millis(100)).await;
    }
    let (taken, behind) = (began.elapsed().as_secs_f64(), behind());
    readers.shutdown().await;
    let costs = costs(&client.status().await?);
    println!(
        "resume: {count} streams, all in order; after {taken:.1} s the last is {behind} verdicts behind; {costs}"
    );
    Ok(())
}
