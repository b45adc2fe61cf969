//! An executor with the bugs that virtual machines have. The salt's first byte chooses one.

use lattice_execution::{Executor, LocalError, RunState, thread_cpu_time};
use lattice_protocol::{Block, HexBytes};
use std::{
    hint::black_box,
    process,
    thread::{self, JoinHandle},
    time::Duration,
};

pub const SOUND: u8 = 0;
pub const PANICS: u8 = 1;
pub const EXHAUSTS_MEMORY: u8 = 2;
pub const EXHAUSTS_STACK: u8 = 3;
pub const EXITS: u8 = 4;
pub const SPINS: u8 = 5;
pub const SLEEPS: u8 = 6;
pub const LACKS_DATA: u8 = 7;
pub const TRAPS: u8 = 8;
pub const FINISHES: u8 = 9;
/// Two of these do not fit in one worker.
pub const HOLDS_MEMORY: u8 = 10;
pub const WORKS_ON_ANOTHER_THREAD: u8 = 11;
pub const SPINS_WHEN_DROPPED: u8 = 12;
/// Its error is the worker's process id.
pub const TELLS_PID: u8 = 13;
/// It fits in the worker, and leaves no room for a probe.
pub const STARVES_THE_PROBE: u8 = 14;
/// `begin` starts a thread, and `load` looks whether that is done.
pub const LOADS_IN_THE_BACKGROUND: u8 = 15;
/// Two of these do not fit in one worker, and the second says so with an error.
pub const ASKS_FOR_MEMORY: u8 = 16;
/// `begin` starts a thread that never ends, and that the kernel accounts for at every moment.
pub const LEAVES_A_THREAD_AT_WORK: u8 = 17;
/// Its first `FREE_UNITS` cost nothing, and each further one 1 ms.
pub const OPENS_CHEAPLY: u8 = 18;
/// Its first 4,096 units take 2 µs each. After them, a call of over 100 units does not end.
pub const TURNS_DEAR: u8 = 19;
/// Its units cost nothing, and after `FREE_UNITS` it sleeps as on a stalled disk.
pub const STALLS: u8 = 20;
pub const WORKS_WHEN_DROPPED: u8 = 21;
/// The same, on a thread for which nothing waits.
pub const LEAVES_WORK_WHEN_DROPPED: u8 = 22;
/// Each run leaves 30 MB behind, and says so with an error once there is no more.
pub const LEAKS: u8 = 23;
/// `begin` sleeps for half a second.
pub const READS_SLOWLY: u8 = 24;
/// Its error is the id of a process that it has started.
pub const STARTS_A_HELPER: u8 = 25;
/// Its first unit needs as much memory as one that `HOLDS_MEMORY`.
pub const GROWS: u8 = 26;

pub const FREE_UNITS: u64 = 1 << 22;
pub const RESULT: HexBytes<32> = HexBytes([7; 32]);
pub const OTHER_THREADS_WORK: Duration = Duration::from_millis(50);

const PROBES_MEMORY: usize = 48 << 20;

pub struct Faulty;

pub struct Run {
    bug: u8,
    units: u64,
    _memory: Vec<u8>,
    loader: Option<JoinHandle<()>>,
}

impl Drop for Run {
    fn drop(&mut self) {
        while black_box(self.bug) == SPINS_WHEN_DROPPED {}
        match self.bug {
            WORKS_WHEN_DROPPED => compute(OTHER_THREADS_WORK),
            LEAVES_WORK_WHEN_DROPPED => drop(thread::spawn(burn)),
            _ => {}
        }
    }
}

fn recurse(depth: u64) -> u64 {
    let frame = black_box([depth; 64]);
    if frame[0] == u64::MAX { 0 } else { recurse(depth + 1) + black_box(frame)[1] }
}

pub fn compute(time: Duration) {
    let until = thread_cpu_time() + time;
    while thread_cpu_time() < until {}
}

pub fn burn() {
    while thread_cpu_time() < OTHER_THREADS_WORK {}
}

impl Executor for Faulty {
    type Run = Run;
    const MEMORY_LIMIT: u64 = 256 << 20;

    fn begin(&mut self, block: &Block) -> Result<Run, LocalError> {
        let bug = block.salt.0[0];
        let bytes = match bug {
            LACKS_DATA => return Err("é".repeat(5000).into()),
            TELLS_PID => return Err(process::id().to_string().into()),
            STARTS_A_HELPER => {
                return Err(crate::this_program("--helper").spawn()?.id().to_string().into());
            }
            LEAKS => 30 << 20,
            HOLDS_MEMORY | ASKS_FOR_MEMORY => 150 << 20,
            STARVES_THE_PROBE => 220 << 20,
            _ => 0,
        };
        let mut memory = Vec::new();
        match bug {
            ASKS_FOR_MEMORY | LEAKS => memory.try_reserve_exact(bytes)?,
            _ => memory.reserve_exact(bytes),
        }
        match bug {
            LEAKS => _ = black_box(std::mem::take(&mut memory).leak()),
            READS_SLOWLY => thread::sleep(Duration::from_millis(500)),
            _ => {}
        }
        if bug == LEAVES_A_THREAD_AT_WORK {
            thread::spawn(|| {
                loop {
                    thread::yield_now()
                }
            });
        }
        let loader = (bug == LOADS_IN_THE_BACKGROUND).then(|| thread::spawn(burn));
        Ok(Run { bug, units: 0, _memory: black_box(memory), loader })
    }

    fn load(&mut self, run: &mut Run) -> Result<bool, LocalError> {
        Ok(run.loader.as_ref().is_none_or(JoinHandle::is_finished))
    }

    fn advance(&mut self, run: &mut Run, units: u64) -> Result<(), LocalError> {
        match run.bug {
            PANICS => panic!("division by zero"),
            EXHAUSTS_MEMORY => drop(black_box(vec![0_u8; 300 << 20])),
            GROWS => drop(black_box(Vec::<u8>::with_capacity(150 << 20))),
            EXHAUSTS_STACK => _ = black_box(recurse(0)),
            EXITS => process::exit(0),
            SPINS => while black_box(true) {},
            SLEEPS => loop {
                thread::sleep(Duration::from_millis(10));
            },
            WORKS_ON_ANOTHER_THREAD => thread::spawn(burn).join().unwrap(),
            TURNS_DEAR if run.units > 4096 && units > 100 => while black_box(true) {},
            TURNS_DEAR => compute(Duration::from_micros(2 * units)),
            STALLS if run.units > FREE_UNITS => thread::sleep(Duration::MAX),
            OPENS_CHEAPLY if run.units + units > FREE_UNITS => {
                let dear = units.min(run.units + units - FREE_UNITS);
                compute(Duration::from_millis(dear));
            }
            _ => {}
        }
        run.units += units;
        Ok(())
    }

    fn state(&self, run: &Run) -> RunState {
        match run.bug {
            TRAPS if run.units > 100 => RunState::Invalid,
            FINISHES if run.units > 100 => RunState::Finished,
            _ => RunState::Running,
        }
    }

    fn result(&mut self, _: &Run) -> HexBytes<32> {
        RESULT
    }

    fn probe(&mut self) {
        black_box(Vec::<u8>::with_capacity(PROBES_MEMORY));
        (0..10_000).for_each(|step| _ = black_box(step));
    }

    fn test_block(&mut self) -> Option<Block> {
        Some(crate::block(SOUND))
    }
}
