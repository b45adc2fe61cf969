//! A worker whose code has broken out of its virtual machine. The salt's first byte says what it does.

use crate::{bench, block, eventually, execute, faulty::RESULT, figures, this_program};
use lattice_execution::{
    Confinement, Executor, Fatal, Isolated, Lane, LocalError, Meter, RunLost, Runner, Slice,
    Workload, serve,
};
use lattice_planner::{Agenda, DutyKind};
use lattice_protocol::{Block, Digest, Rules};
use std::{ffi::c_void, ptr, sync::mpsc, thread, time::Duration};

const SOUND: u8 = 0;
const CLAIMS_DAYS: u8 = 1;
const CLAIMS_ALL_TIME: u8 = 2;
/// It sleeps a little before each answer, and claims no time.
const DAWDLES: u8 = 3;
/// It answers without reading what it is asked.
const STOPS_READING: u8 = 4;
const ASKS_FOR_A_NEW_WORKER: u8 = 5;
const STARTS_THREADS: u8 = 6;
const FILLS_SHARED_MEMORY: u8 = 7;
const FILLS_A_STACK: u8 = 8;
/// As musl does, where `tkill` is a plain call.
const ABORTS_BY_TKILL: u8 = 9;

const LINE: i32 = 3;
/// The numbers of `Reply`'s variants.
const DONE: u8 = 0;
const RAN: u8 = 3;
const OUTDATED: u8 = 5;

struct Hostile;

#[expect(unsafe_code)]
fn say(packet: &[u8]) {
    // SAFETY: It reads only the packet.
    unsafe { libc::write(LINE, packet.as_ptr().cast(), packet.len()) };
}

#[expect(unsafe_code)]
fn hear() {
    let mut packet = [0_u8; 8192];
    // SAFETY: It writes only the packet.
    unsafe { libc::read(LINE, packet.as_mut_ptr().cast(), packet.len()) };
}

fn claim(time_us: u64) {
    let slice = postcard::to_stdvec(&Slice { time_us, ..Slice::default() }).unwrap();
    say(&[&[0, RAN], &slice[..], &[0, 0]].concat());
}

#[expect(unsafe_code)]
fn fill(flags: i32) {
    let (bytes, rights) = (4 * Hostile::MEMORY_LIMIT as usize, libc::PROT_READ | libc::PROT_WRITE);
    // SAFETY: It writes only the new mapping.
    unsafe {
        let at: *mut c_void =
            libc::mmap(ptr::null_mut(), bytes, rights, flags | libc::MAP_ANONYMOUS, -1, 0);
        assert_ne!(at, libc::MAP_FAILED);
        at.write_bytes(1, bytes);
    }
}

impl Executor for Hostile {
    type Run = ();
    const MEMORY_LIMIT: u64 = 64 << 20;

    fn begin(&mut self, block: &Block) -> Result<(), LocalError> {
        match block.salt.0[0] {
            act @ (CLAIMS_DAYS | CLAIMS_ALL_TIME | DAWDLES | STOPS_READING) => {
                say(&[0, DONE, 0]);
                loop {
                    match act {
                        STOPS_READING => {}
                        _ => hear(),
                    }
                    match act {
                        CLAIMS_DAYS => claim(50 * 86_400_000_000),
                        CLAIMS_ALL_TIME => claim(u64::MAX),
                        DAWDLES => claim(thread_sleep(20)),
                        _ => claim(0),
                    }
                }
            }
            ASKS_FOR_A_NEW_WORKER => say(&[0, OUTDATED, 0]),
            STARTS_THREADS => {
                for _ in 0..300 + 4 * thread::available_parallelism()?.get().max(64) {
                    thread::Builder::new().stack_size(1 << 15).spawn(|| thread_sleep(u64::MAX))?;
                }
            }
            FILLS_SHARED_MEMORY => fill(libc::MAP_SHARED),
            FILLS_A_STACK => fill(libc::MAP_PRIVATE | libc::MAP_GROWSDOWN),
            #[expect(unsafe_code)]
            ABORTS_BY_TKILL => {
                // SAFETY: These take no pointer.
                unsafe { libc::syscall(libc::SYS_tkill, libc::gettid(), libc::SIGABRT) };
            }
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, (): &mut (), _: u64) -> Result<(), LocalError> {
        Ok(())
    }

    fn result(&mut self, (): &()) -> Digest {
        RESULT
    }

    fn probe(&mut self) {
        Workload.probe();
    }
}

fn thread_sleep(ms: u64) -> u64 {
    thread::sleep(Duration::from_millis(ms));
    0
}

pub fn serve_hostile() {
    serve(&Confinement::default(), || Hostile).unwrap();
}

fn start() -> Isolated {
    Isolated::start(|| this_program("--hostile-worker")).unwrap()
}

/// The error that ends the block's first run, which must leave the meter of use.
fn error_of(act: u8) -> LocalError {
    let (sender, outcome) = mpsc::channel();
    thread::spawn(move || {
        let mut meter = start();
        meter.limit_calls(300_000);
        let error = execute(&mut meter, &block(act)).unwrap_err();
        meter.limit_calls(60_000_000);
        assert_eq!(execute(&mut meter, &block(SOUND)).unwrap().result, Some(RESULT));
        sender.send(error)
    });
    outcome.recv_timeout(Duration::from_secs(60)).expect("the run goes on and on")
}

pub fn a_worker_that_claims_more_time_than_it_has_had_is_ended() {
    for act in [CLAIMS_DAYS, CLAIMS_ALL_TIME] {
        let mut meter = start();
        let mut run = meter.begin(&block(act).into()).unwrap();
        assert!(meter.run(&mut run, 5000).is_err_and(|error| error.is::<RunLost>()), "{act}");
    }
}

pub fn a_worker_that_answers_and_gets_nowhere_is_ended() {
    for act in [DAWDLES, STOPS_READING] {
        error_of(act);
    }
}

pub fn a_block_cannot_have_workers_replaced_without_end() {
    assert!(!error_of(ASKS_FOR_A_NEW_WORKER).is::<RunLost>());
}

pub fn a_worker_with_too_many_threads_or_too_much_memory_of_any_kind_is_ended() {
    for act in [STARTS_THREADS, FILLS_SHARED_MEMORY, FILLS_A_STACK] {
        let meter = start();
        _ = execute(&mut meter.clone(), &block(act));
        let has_ended = || meter.clone().is_ready() && figures(&meter).crashes == 1;
        assert!(eventually(has_ended), "{act}");
    }
}

pub fn an_abort_by_tkill_is_a_crash_and_no_forbidden_act() {
    let mut meter = start();
    execute(&mut meter, &block(ABORTS_BY_TKILL)).unwrap_err();
    assert!(execute(&mut meter, &block(ABORTS_BY_TKILL)).unwrap_err().is::<Fatal>());
}

pub fn a_lane_with_a_worker_never_sleeps_for_its_turns() {
    let mut lane = Lane::new(start(), Rules::default());
    let duties = vec![bench::duty(DutyKind::Check, 0, 1000)];
    lane.observe(Agenda { duties, ..Agenda::default() });
    let turns = Vec::from_iter(std::iter::from_fn(|| lane.turn()));
    assert!(lane.figures().busy_us > 0 && turns.iter().all(|turn| turn.hold_us == 0));
}
