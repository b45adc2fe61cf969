//! Whole lanes whose executor sleeps, and lanes on starved or paused machines, whose does not.

use crate::{
    faulty::{RESULT, compute},
    harness::{Net, rules, signed},
    this_program,
};
use lattice_execution::{
    CpuShare, Executor, Fault, LocalError, Output, Worker, spawn, spawn_isolated,
};
use lattice_planner::Planner;
use lattice_protocol::{Block, Entry, Finding, HexBytes, LaneCount, PassCause};
use rustix::{
    process::{Pid, Signal, kill_process},
    thread::{CpuSet, sched_getcpu, sched_setaffinity},
};
use std::{
    io::{self, BufRead, BufReader, Read, Write},
    process::{Child, Stdio},
    thread,
    time::Duration,
};

const MODES: [&str; 2] = ["thread", "worker"];
const UNIT: Duration = Duration::from_micros(100);

/// Where a block's work is done. The salt's first byte says.
const IN_THE_CALL: u8 = 0;
const IN_ANOTHER_PROCESS: u8 = 1;
const ON_ANOTHER_THREAD: u8 = 2;
/// Nearly all of it in another process, in one call at the end.
const IN_THE_RESULT: u8 = 3;
/// In the call, by a process that prints its id first.
const IN_THE_OPEN: u8 = 4;
/// In another process, for which the call waits by yielding.
const BEHIND_A_YIELD: u8 = 5;

#[derive(Default)]
pub struct Delegating {
    server: Option<Child>,
}

impl Delegating {
    fn ask_server(&mut self, units: u64, does_yield: bool) {
        let mut command = this_program("--server");
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let server = self.server.get_or_insert_with(|| command.spawn().unwrap());
        server.stdin.as_mut().unwrap().write_all(&units.to_be_bytes()).unwrap();
        let answers = server.stdout.as_mut().unwrap();
        while does_yield && rustix::io::ioctl_fionread(&answers).unwrap() == 0 {
            thread::yield_now();
        }
        answers.read_exact(&mut [0]).unwrap();
    }
}

/// The other process. It ends with its input.
pub fn serve_units() {
    let mut units = [0; 8];
    while io::stdin().read_exact(&mut units).is_ok() {
        compute(UNIT * u64::from_be_bytes(units) as u32);
        println!();
    }
}

impl Executor for Delegating {
    type Run = Block;
    const EVEN_UNITS: bool = true;

    fn begin(&mut self, block: &Block) -> Result<Block, LocalError> {
        if block.salt.0[0] == IN_THE_OPEN {
            println!("{}", std::process::id());
        }
        Ok(*block)
    }

    fn advance(&mut self, block: &mut Block, units: u64) -> Result<(), LocalError> {
        let work = move || compute(UNIT * units as u32);
        match block.salt.0[0] {
            IN_THE_CALL | IN_THE_OPEN => work(),
            IN_ANOTHER_PROCESS => self.ask_server(units, false),
            BEHIND_A_YIELD => self.ask_server(units, true),
            ON_ANOTHER_THREAD => thread::spawn(work).join().unwrap(),
            _ => {}
        }
        Ok(())
    }

    fn result(&mut self, block: &Block) -> HexBytes<32> {
        if block.salt.0[0] == IN_THE_RESULT {
            self.ask_server(block.units, false);
        }
        RESULT
    }

    fn probe(&mut self) {
        compute(UNIT / 2);
    }
}

/// A lane's first answer to a block of this length, and its fault.
fn answer(mode: &str, place: u8, work_ms: u64) -> (Output, Option<Fault>) {
    let (rules, (sender, mut outputs)) = (rules(4, 1, 3), tokio::sync::mpsc::channel(8));
    let (mut net, mut planner, one) =
        (Net::cold(rules.clone()), Planner::default(), LaneCount::ONE);
    let (mut worker, stats) = match mode {
        "thread" => spawn(0, rules, one, Delegating::default, CpuShare::FULL, sender),
        _ => spawn_isolated(0, rules, one, || this_program("--delegating-worker"), sender),
    }
    .unwrap();
    worker.observe(&net.ledger, &planner);
    let Some(Output::Hello { probe_ns }) = outputs.blocking_recv() else { panic!("no hello") };
    net.log(&Vec::from_iter((0..4).map(|id| net.hello(id, probe_ns))));
    let salt = HexBytes([place; 32]);
    let block = Block { shard: 0, slot: 0, units: 10 * work_ms, salt, result: RESULT };
    net.log_one(Entry::Block(signed(block)));
    // In the end it is asked, wherever the order has it.
    while planner.agenda(&net.ledger, 0).duties.is_empty() {
        let effects = net.wait(1);
        planner.follow(&net.ledger, &effects);
    }
    worker.observe(&net.ledger, &planner);
    (outputs.blocking_recv().unwrap(), stats.snapshot().fault)
}

fn assert_asleep(mode: &str, place: u8, work_ms: u64) {
    let (output, fault) = answer(mode, place, work_ms);
    assert!(matches!(output, Output::Pass(_, PassCause::Unavailable)), "{mode}: {output:?}");
    assert_eq!(fault, Some(Fault::Asleep), "{mode}");
}

fn assert_timed(mode: &str, place: u8) {
    let (output, fault) = answer(mode, place, 400);
    let Output::Reading(_, reading) = output else { panic!("{mode}: {output:?}, {fault:?}") };
    assert_eq!((reading.finding, fault), (Finding::Valid, None), "{mode}");
    assert!((250_000..1_000_000).contains(&reading.estimate_us()), "{mode}: {reading:?}");
}

pub fn a_lane_whose_work_is_done_in_another_process_passes_and_says_why() {
    for mode in MODES {
        assert_asleep(mode, IN_ANOTHER_PROCESS, 8000);
        assert_asleep(mode, IN_THE_RESULT, 600);
    }
}

pub fn work_on_another_thread_is_sleep_only_where_it_would_not_count() {
    assert_asleep("thread", ON_ANOTHER_THREAD, 8000);
    assert_timed("worker", ON_ANOTHER_THREAD);
}

/// What this thread starts shares its core.
fn pin() {
    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    sched_setaffinity(None, &core).unwrap();
}

/// Two threads that never rest share it too, until the process ends.
fn starve() {
    pin();
    (0..2).for_each(|_| _ = thread::spawn(|| compute(Duration::from_secs(600))));
}

/// The part of a test that has a process to itself.
pub fn play(role: &str, mode: &str) {
    match role {
        "--starved" => {
            starve();
            assert_timed(mode, if mode == "worker" { ON_ANOTHER_THREAD } else { IN_THE_CALL });
            assert_asleep(mode, IN_ANOTHER_PROCESS, 8000);
        }
        "--interrupted" => {
            pin();
            thread::spawn(|| {
                loop {
                    thread::sleep(Duration::from_micros(10))
                }
            });
            assert_timed(mode, IN_THE_CALL);
            starve();
            assert_timed(mode, IN_THE_CALL);
        }
        "--crowded" => {
            pin();
            for _ in 0..24 {
                thread::spawn(|| {
                    loop {
                        thread::sleep(Duration::from_micros(50))
                    }
                });
            }
            assert_ne!(answer(mode, IN_THE_CALL, 400).1, Some(Fault::Asleep), "{mode}");
        }
        "--yielding" => {
            pin();
            assert_asleep(mode, BEHIND_A_YIELD, 8000);
        }
        _ => assert_timed(mode, IN_THE_OPEN),
    }
}

fn start(role: &str, mode: &str) -> Child {
    this_program(role).arg(mode).stdout(Stdio::piped()).stderr(Stdio::inherit()).spawn().unwrap()
}

pub fn waiting_for_a_core_is_no_sleep_and_hides_none() {
    for mode in MODES {
        assert!(start("--starved", mode).wait().unwrap().success(), "{mode}");
    }
}

pub fn yielding_the_core_to_another_process_is_sleep() {
    for mode in MODES {
        assert!(start("--yielding", mode).wait().unwrap().success(), "{mode}");
    }
}

pub fn losing_it_to_a_neighbour_that_keeps_waking_is_none() {
    for mode in MODES {
        assert!(start("--interrupted", mode).wait().unwrap().success(), "{mode}");
    }
}

pub fn nor_is_losing_it_to_very_many_such() {
    for mode in MODES {
        assert!(start("--crowded", mode).wait().unwrap().success(), "{mode}");
    }
}

pub fn nor_is_being_stopped_for_most_of_the_time() {
    for mode in MODES {
        let mut node = start("--paused", mode);
        // Only the process that runs the executor is stopped, so a worker's node looks on.
        let mut said = BufReader::new(node.stdout.take().unwrap()).lines();
        let target = Pid::from_raw(said.next().unwrap().unwrap().parse().unwrap()).unwrap();
        let status = loop {
            for (signal, for_ms) in [(Signal::STOP, 120), (Signal::CONT, 30)] {
                _ = kill_process(target, signal);
                thread::sleep(Duration::from_millis(for_ms));
            }
            if let Some(status) = node.try_wait().unwrap() {
                break status;
            }
        };
        assert!(status.success(), "{mode}");
    }
}
