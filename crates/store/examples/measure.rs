//! Measures a store as it grows. Run it twice on one folder: it exits as a crash would, so the
//! second run's `open` is a recovery. Delete `tree` or `index.redb` first, and it is a repair.

mod common;

use clap::Parser;
use common::{SHARDS, VERDICTS_A_DAY, VERDICTS_A_MINUTE, verdict};
use lattice_protocol::Digest;
use lattice_store::{Archive, DataFile, FolderDisk, Journal};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

/// A node flushes about every 30 s.
const VERDICTS_A_FLUSH: u64 = VERDICTS_A_MINUTE / 2;

#[derive(Parser)]
struct Args {
    folder: PathBuf,
    /// Grow the archive to this many verdicts
    #[arg(long)]
    verdicts: u64,
    /// Disputes of 900 reports among each minute's 400 verdicts
    #[arg(long, default_value_t = 5)]
    disputes: u64,
}

#[derive(Default)]
struct Timings(Vec<Duration>);

impl Timings {
    fn time<T>(&mut self, action: impl FnOnce() -> T) -> T {
        let (start, outcome) = (Instant::now(), action());
        self.0.push(start.elapsed());
        outcome
    }

    /// Only the last 200, which were taken near the final size.
    fn print(mut self, name: &str) {
        let mut last = self.0.split_off(self.0.len().saturating_sub(200));
        last.sort();
        if let Some(worst) = last.last() {
            println!("{name:<28} median {:>9.2?}  worst {worst:>9.2?}", last[last.len() / 2]);
        }
    }
}

fn grow(archive: &Archive, args: &Args) -> anyhow::Result<()> {
    let (mut appends, mut flushes) = (Timings::default(), Timings::default());
    while archive.len() < args.verdicts {
        let sequences = archive.len()..args.verdicts.min(archive.len() + VERDICTS_A_FLUSH);
        let batch: Vec<_> = sequences.map(|sequence| verdict(sequence, args.disputes)).collect();
        appends.time(|| archive.append(&batch))?;
        flushes.time(|| archive.flush())?;
    }
    appends.print("append 30 s of verdicts");
    flushes.print("flush them");
    Ok(())
}

fn read(archive: &Archive) -> anyhow::Result<()> {
    let (mut rng, mut reads) = (ChaCha8Rng::seed_from_u64(0), Timings::default());
    for _ in 0..archive.len().min(200) {
        let at = rng.random_range(0..archive.len());
        let find = || archive.find((at % SHARDS) as u16, (at / SHARDS) as u32);
        reads.time(|| find().and_then(|_| archive.path(at, archive.len())))?;
    }
    reads.print("find and prove a verdict");
    for (name, count) in [("read a verdict", 1), ("read a page of 1,000", 1000)] {
        let mut reads = Timings::default();
        for _ in 0..archive.len().min(200) {
            let from = rng.random_range(0..archive.len());
            reads.time(|| archive.page(from, count, usize::MAX))?;
        }
        reads.print(name);
    }
    let (mut reads, from) = (Timings::default(), archive.len() / 2);
    for _ in 0..5 {
        let mut own = (from..archive.len()).step_by(SHARDS as usize).take(1000);
        reads.time(|| own.try_for_each(|at| archive.get(at).map(drop)))?;
    }
    reads.print("read 1,000 of one shard");
    Ok(())
}

fn write_journal(journal: &mut Journal) -> anyhow::Result<()> {
    let (mut restarts, mut syncs) = (Timings::default(), Timings::default());
    for _ in 0..4 {
        restarts.time(|| journal.restart(&[vec![1; 1_000_000]]))?;
        for _ in 0..120 {
            journal.append(&[2; 12_000]);
            syncs.time(|| journal.sync())?;
        }
    }
    restarts.print("journal restart, 1 MB");
    syncs.print("journal sync, 12 KB");
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let (args, start) = (Args::parse(), Instant::now());
    let disk = Arc::new(FolderDisk::open(&args.folder)?);
    let mut store = lattice_store::open(disk, &Digest::default(), 0)?;
    store.archive.resume(&store.archive.frontier())?;
    println!("open with {} verdicts: {:.2?}", store.archive.len(), start.elapsed());
    store.records.clear();
    grow(&store.archive, &args)?;
    read(&store.archive)?;
    write_journal(&mut store.journal)?;

    let mut archive_bytes = 0;
    for file in DataFile::ALL {
        let bytes = fs::metadata(args.folder.join(file.name()))?.blocks() * 512;
        println!("{:<28} {:.1} MB", file.name(), bytes as f64 / 1e6);
        archive_bytes += if file.name().starts_with("journal") { 0 } else { bytes };
    }
    let days = store.archive.len() as f64 / VERDICTS_A_DAY as f64;
    println!("{:<28} {:.0} MB", "growth a day", archive_bytes as f64 / 1e6 / days);
    let status = fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    std::process::exit(0)
}
