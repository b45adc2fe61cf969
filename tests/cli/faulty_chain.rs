//! The `lattice` command with an executor that a block can break.
//!
//! A file `faults/fault` in a node's folder names a further method and the way in which that fails.
//! Methods that serve a block do so for each salt or code that begins with two fives. Others do so once for each
//! byte in the pipe `faults/turns`, since a confined worker can write nothing.

use lattice::{Block, Digest, Executor, LocalError, Parts, RunState};
use lattice_execution::{Chain, Workload};
use rustix::fs::{Mode, OFlags};
use std::{
    fs::{self, File},
    hint::black_box,
    io::Read,
    path::PathBuf,
    process::{self, ExitCode},
    thread,
    time::Duration,
};

const CURSED: u8 = 0x55;

fn takes_a_turn() -> bool {
    let turns = rustix::fs::open("faults/turns", OFlags::NONBLOCK, Mode::empty());
    turns.is_ok_and(|turns| File::from(turns).read_exact(&mut [0]).is_ok())
}

fn enter(method: &str, salt: Option<&Digest>) -> Result<(), LocalError> {
    if salt.is_some_and(|salt| salt.0[0] != CURSED) {
        return Ok(());
    }
    let fault = fs::read_to_string("faults/fault").unwrap_or_default();
    let Some((_, way)) = fault.split_once(' ').filter(|&(named, _)| named == method) else {
        return Ok(());
    };
    if salt.is_none() && !takes_a_turn() {
        return Ok(());
    }
    eprintln!("the fault strikes");
    match way {
        "error" => return Err("input/output error".into()),
        "slow-error" => {
            thread::sleep(Duration::from_secs(3));
            return Err("the read timed out".into());
        }
        "panic" => panic!("index out of bounds"),
        "other-threads-panic" => _ = thread::spawn(|| panic!("index out of bounds")).join(),
        "abort" => process::abort(),
        "sleep" => thread::sleep(Duration::MAX),
        "spin" => while black_box(true) {},
        "memory" => loop {
            black_box(Vec::<u8>::with_capacity(1 << 30).leak());
        },
        _ => unreachable!("{way}"),
    }
    Ok(())
}

/// The built-in workload, unless the salt is all ones, twos or threes.
struct Faulty<const EVEN: bool>;

struct Run(Chain, Digest);

impl Drop for Run {
    fn drop(&mut self) {
        _ = enter("drop", Some(&self.1));
    }
}

impl<const EVEN: bool> Executor for Faulty<EVEN> {
    type Run = Run;
    const EVEN_UNITS: bool = EVEN;
    const TAKES: Parts = Parts::DATA.and(Parts::CODE);

    fn readable() -> Vec<PathBuf> {
        vec!["faults".into()]
    }

    fn prepare(code: &[u8]) -> Result<Option<Vec<u8>>, LocalError> {
        enter("prepare", Some(&str::from_utf8(code)?.parse()?))?;
        Ok(Some(code.into()))
    }

    fn begin(&mut self, block: &Block) -> Result<Run, LocalError> {
        enter("begin", Some(&block.salt))?;
        Ok(Run(Workload.begin(block)?, block.salt))
    }

    fn load(&mut self, Run(_, salt): &mut Run) -> Result<bool, LocalError> {
        enter("load", Some(salt)).map(|()| true)
    }

    fn advance(&mut self, Run(chain, salt): &mut Run, units: u64) -> Result<(), LocalError> {
        enter("advance", Some(salt))?;
        assert!(salt.0 != [0x11; 32], "division by zero");
        while black_box(salt.0) == [0x22; 32] {}
        if salt.0 == [0x33; 32] {
            black_box(vec![0_u8; Self::MEMORY_LIMIT as usize]);
        }
        Workload.advance(chain, units)
    }

    fn fuel(&self, Run(_, salt): &Run) -> Option<u64> {
        _ = enter("fuel", Some(salt));
        None
    }

    fn state(&self, Run(_, salt): &Run) -> RunState {
        _ = enter("state", Some(salt));
        RunState::Running
    }

    fn result(&mut self, Run(chain, salt): &Run) -> Digest {
        _ = enter("result", Some(salt));
        Workload.result(chain)
    }

    fn probe(&mut self) {
        _ = enter("probe", None);
        Workload.probe();
    }

    fn test_block(&mut self) -> Option<Block> {
        _ = enter("test_block", None);
        None
    }
}

fn construct<const EVEN: bool>() -> Faulty<EVEN> {
    _ = enter("constructor", None);
    Faulty
}

fn main() -> ExitCode {
    // Only then is `fuel` called.
    match std::env::var_os("UNEVEN_UNITS") {
        Some(_) => lattice::main_with(construct::<false>),
        None => lattice::main_with(construct::<true>),
    }
}
