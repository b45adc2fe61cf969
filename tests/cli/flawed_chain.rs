//! The `lattice` command with an executor that has the flaw which `FLAW` names, for `own_executors.rs`.

use lattice::{Block, Digest, Executor, Input, LocalError, Parts};
use lattice_execution::{Chain, Workload, thread_cpu_time};
use std::{
    env, fs,
    hint::black_box,
    path::{Path, PathBuf},
    process::{self, ExitCode},
    sync::LazyLock,
    thread,
    time::Duration,
};

static FLAW: LazyLock<String> = LazyLock::new(|| env::var("FLAW").unwrap_or_default());
const BLOCKS: &str = "blocks";
const STEPS_IN_A_UNIT: u64 = 5000;

/// The built-in workload. A block's data is an empty file that the chain brings, unless Lattice does.
#[derive(Default)]
struct Flawed {
    shared: Chain,
    probes: u64,
}

fn file_of(salt: &Digest) -> PathBuf {
    Path::new(BLOCKS).join(salt.to_string())
}

/// One of `changed_probe.rs`. Its blocks are the built-in workload's, and need no data.
fn is_release() -> bool {
    FLAW.starts_with("release-")
}

fn compute(time: Duration) {
    let end = thread_cpu_time() + time;
    while thread_cpu_time() < end {}
}

/// With the units that are done.
struct Run(Chain, u64);

impl Drop for Run {
    fn drop(&mut self) {
        if *FLAW == "long-drop" {
            compute(Duration::from_millis(220));
        }
    }
}

impl Executor for Flawed {
    type Run = Run;
    const EVEN_UNITS: bool = true;
    const TAKES: Parts = Parts::DATA.and(Parts::CODE);

    fn readable() -> Vec<PathBuf> {
        match FLAW.as_str() {
            "unnamed-folder" => Vec::new(),
            "greedy" => vec![".".into()],
            _ => vec![BLOCKS.into()],
        }
    }

    fn begin_with(&mut self, input: &Input) -> Result<Self::Run, LocalError> {
        let block = input.block();
        if let Some(data) = input.data() {
            let code = input.code().map(|it| &it.prepared[..]);
            assert_eq!((&data[..], code), (&b"data"[..], Some(&b"code"[..])));
        } else if block.shard != u16::MAX && !is_release() {
            fs::read(file_of(&block.salt))?;
        }
        self.begin(&block)
    }

    fn begin(&mut self, block: &Block) -> Result<Self::Run, LocalError> {
        if *FLAW == "long-begin" {
            compute(Duration::from_millis(220));
        }
        self.shared = Workload.begin(block)?;
        if *FLAW == "process" {
            self.shared.advance(u64::from(process::id() % 10_007));
        }
        Ok(Run(self.shared, 0))
    }

    fn advance(&mut self, Run(chain, done): &mut Self::Run, units: u64) -> Result<(), LocalError> {
        let dear_units = ((*done + units) / 200 - *done / 200) as u32;
        *done += units;
        match FLAW.as_str() {
            "cut" => chain.advance(1),
            "shared-state" => *chain = self.shared,
            "sleep" => thread::sleep(Duration::from_micros(100 * units)),
            "uneven" => compute(Duration::from_millis(20) * dear_units),
            "late-dear-unit" if (*done - units..*done).contains(&3333) => {
                compute(Duration::from_millis(5))
            }
            "hang" => compute(Duration::from_secs(3600)),
            "deadlock" => thread::sleep(Duration::MAX),
            "exit" => process::exit(0),
            "exit-when-cut" if (units, *done) == (1, 500) => process::exit(0),
            "writes-when-cut" if (units, *done) == (1, 500) => _ = fs::write("note", ""),
            "memory" => drop(black_box(vec![0_u8; Self::MEMORY_LIMIT as usize])),
            "panic" => panic!("division by zero"),
            _ => {}
        }
        chain.advance(if is_release() { units } else { units * STEPS_IN_A_UNIT });
        self.shared = *chain;
        Ok(())
    }

    fn result(&mut self, Run(chain, _): &Self::Run) -> Digest {
        Workload.result(chain)
    }

    fn probe(&mut self) {
        self.probes += 1;
        let repeats = match FLAW.as_str() {
            "empty-probe" => 0,
            "release-2" | "release-2-weighed" => 9,
            "jittery-probe" => 1 + self.probes % 3,
            "ageing-probe" => 1 + u64::from(self.probes > 500),
            "drifting-probe" => 1 + 7 * (self.probes / 200 % 2),
            _ => 1,
        };
        (0..repeats).for_each(|_| Workload.probe());
    }

    fn probe_weight(&self) -> f64 {
        if *FLAW == "release-2-weighed" { 9.0 } else { 1.0 }
    }

    fn test_block(&mut self) -> Option<Block> {
        Some(Block { units: 1001, ..Workload.test_block()? }).filter(|_| *FLAW == "stale-claim")
    }
}

fn main() -> ExitCode {
    let has = |flag| env::args().any(|word| word.starts_with(flag));
    if *FLAW == "slow-start" && has("--worker=") && !has("--worker-once") {
        thread::sleep(Duration::from_secs(31));
    }
    match FLAW.as_str() {
        "trusted" => lattice::main_with_trusted(Flawed::default),
        _ => lattice::main_with(Flawed::default),
    }
}
