//! Blocks that name a parent, data or code, on a lane with real workers and real preparers.

use crate::{bench, harness::Net, supply::Steered, this_program};
use lattice_execution::{
    Confinement, Executor, Input, Isolated, Lane, Larder, LocalError, Output, Parts, Place,
    Preparer, Runner, Workload, Workshop, serve, serve_preparation, thread_cpu_time,
};
use lattice_planner::{Agenda, Duty, DutyKind};
use lattice_protocol::{
    Block, Content, Digest, Finding, LaneCount, Manifest, Parent, PassCause, Rules,
};
use lattice_rules::{Calibration, Log2, calibration::Profile};
use rustix::process::{Resource, Rlimit, Signal, getpid, getrlimit, kill_process, setrlimit};
use std::{
    collections::BTreeSet,
    env, fs,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;

const SECOND_US: u64 = 1_000_000;

/// Its code is a word that says how `prepare` behaves.
struct Compiling;

fn burn(time: Duration) {
    let began = thread_cpu_time();
    while thread_cpu_time() < began + time {}
}

fn result_of(prepared: &[u8], parent: Option<Digest>) -> Digest {
    Digest::of(&[prepared, &parent.unwrap_or_default().0])
}

impl Executor for Compiling {
    type Run = Digest;
    const TAKES: Parts = Parts::PARENT.and(Parts::DATA).and(Parts::CODE);
    const PREPARATION_LIMIT: Duration = Duration::from_secs(1);
    const PREPARED_BYTES: u64 = 16 << 20;

    fn prepare(code: &[u8]) -> Result<Option<Vec<u8>>, LocalError> {
        match str::from_utf8(code)? {
            "invalid" => return Ok(None),
            "huge" => return Ok(Some(vec![0; (1 << 20) + 1])),
            "crashing" => std::process::abort(),
            "panicking" => panic!("no such opcode"),
            "sleeping" | "dozing" => {
                let wake = Instant::now() + Duration::from_millis(800);
                while fs::exists("stall")? && (code == b"sleeping" || Instant::now() < wake) {
                    thread::sleep(Duration::from_millis(200));
                }
                burn(Duration::from_millis(500));
            }
            "stopping" if fs::exists("stall")? => kill_process(getpid(), Signal::STOP)?,
            "failing" if fs::exists("stall")? => return Err("a file has not come".into()),
            "killed" if fs::exists("stall")? => kill_process(getpid(), Signal::KILL)?,
            "aborting" if fs::exists("stall")? => std::process::abort(),
            text if text.starts_with("large") => {
                return Ok(Some([code.to_ascii_uppercase(), vec![0; 1_000_000]].concat()));
            }
            "writing" => fs::write("escaped", "")?,
            text => {
                burn(text.strip_suffix("ms").map_or(Ok(0), str::parse).map(Duration::from_millis)?)
            }
        }
        Ok(Some(code.to_ascii_uppercase()))
    }

    fn begin(&mut self, _: &Block) -> Result<Digest, LocalError> {
        unreachable!("a lane calls only `begin_with`")
    }

    fn begin_with(&mut self, input: &Input) -> Result<Digest, LocalError> {
        if input.data().is_some_and(|data| **data == *b"trespass") {
            fs::write("escaped", "")?;
        }
        let ends = input.data().map(|data| Digest::of(&[&[data[0], data[data.len() - 1]]]));
        Ok(result_of(
            input.code().and_then(|code| code.prepared.split(|&it| it == 0).next()).unwrap_or(&[]),
            ends.or(input.parent_result()),
        ))
    }

    fn advance(&mut self, _: &mut Digest, _: u64) -> Result<(), LocalError> {
        Ok(())
    }

    fn result(&mut self, run: &Digest) -> Digest {
        *run
    }

    fn probe(&mut self) {
        Workload.probe();
    }
}

pub fn serve_compiling() {
    match env::args().nth(2).as_deref() {
        Some("--for-code") => serve_preparation::<Compiling>(&Confinement::default()).unwrap(),
        _ => serve(&Confinement::default(), || Compiling).unwrap(),
    }
}

struct Validator {
    lane: Lane<Isolated>,
    supply: Arc<Steered>,
    larder: Larder,
    workshop: Workshop,
    home: TempDir,
    now_us: u64,
    /// Its slowness against the reference machine.
    ratio: f64,
}

impl Validator {
    fn new() -> Self {
        Self::at(TempDir::new().unwrap(), "1.0")
    }

    fn at(home: TempDir, release: &str) -> Self {
        let command = |words: &'static [&str]| {
            let folder = home.path().to_owned();
            move || {
                let mut command = this_program("--compiling-worker");
                command.args(words).current_dir(&folder);
                command
            }
        };
        let (preparer, place) =
            (Preparer::isolated::<Compiling>(command(&["--for-code"])), Place::alone());
        let workshop =
            Workshop::open(preparer, LaneCount::ONE, &home.path().join("prepared"), release)
                .unwrap();
        let supply = Arc::<Steered>::default();
        let larder = Larder::new(0, supply.clone(), || {});
        place.equip(workshop.clone());
        place.stock(larder.clone());
        let lane = Lane::at(place, Isolated::start(command(&[])).unwrap(), Rules::default());
        Self { lane, supply, larder, workshop, home, now_us: 0, ratio: 1.0 }
    }

    /// On a valid block, whose code it has.
    fn duty(&self, shard: u16, slot: u32, code: &str) -> Duty {
        self.supply.give(code.to_owned());
        let parent = Parent { slot: 0, digest: Digest::default(), result: Digest::of(&[b"state"]) };
        let result = result_of(code.to_ascii_uppercase().as_bytes(), Some(parent.result));
        let duty = bench::duty(DutyKind::Check, slot, 1);
        let (parent, code) = (Some(parent), Content::of(code.as_bytes()));
        let block = Manifest { shard, result, parent, code, ..duty.block };
        let own_ns = self.lane.probe_ns();
        let calibration = Calibration {
            reference: Log2::of((f64::from(own_ns) / self.ratio) as u64),
            profile: Profile::new(Log2::of(own_ns.into())),
        };
        Duty { block, reference: block.reference(), calibration, logged_us: self.now_us, ..duty }
    }

    /// The lane's next word. The log's time passes at `pace` times the real one.
    fn next(&mut self, duties: &[Duty], pace: u64) -> Output {
        let (began, from_us, net) = (Instant::now(), self.now_us, Net::new(4, 1, 3));
        loop {
            assert!(began.elapsed() < Duration::from_secs(120), "the lane is silent");
            self.now_us = from_us + began.elapsed().as_micros() as u64 * pace;
            let mut agenda =
                Agenda { duties: duties.into(), now_us: self.now_us, ..<_>::default() };
            self.larder.follow(&net.ledger, &mut agenda, Some(&self.workshop));
            self.lane.observe(agenda);
            match self.lane.turn().map(|turn| turn.output) {
                Some(Some(output)) => return output,
                Some(None) => {}
                None => thread::sleep(Duration::from_millis(5)),
            }
        }
    }

    fn answer(&mut self, duty: Duty) -> Output {
        self.next(&[duty], 0)
    }

    fn assert_valid(&mut self, duty: Duty) {
        let answer = self.answer(duty);
        assert!(is_valid(answer, duty), "{answer:?}");
    }

    fn assert_unable(&mut self, duty: Duty) {
        assert_eq!(self.answer(duty), Output::Pass(duty.reference, PassCause::Unavailable));
    }

    fn assert_valid_after_a_rest(&mut self, duty: Duty) {
        let answers = std::iter::repeat_with(|| self.next(&[duty], 1));
        let answer = answers.take(9).find(|it| !is_no_vote(it));
        assert!(answer.is_some_and(|it| is_valid(it, duty)), "{answer:?}");
    }

    /// Until its first try has failed, it may only seem to wait for its code.
    fn assert_stuck(&mut self, duty: Duty, pace: u64) {
        let lack = Output::Pass(duty.reference, PassCause::NoData);
        let answers = std::iter::repeat_with(|| self.next(&[duty], pace));
        let stuck = Output::Pass(duty.reference, PassCause::Stuck);
        assert_eq!(answers.take(99).find(|&it| it != lack), Some(stuck));
    }

    fn assert_unable_once_overdue(&mut self, duty: Duty) {
        while self.next(&[duty], 20) != Output::Pass(duty.reference, PassCause::Unavailable) {
            assert!(self.now_us < duty.logged_us + 1200 * SECOND_US, "it never passes");
        }
        assert!(self.now_us >= duty.logged_us + 30 * SECOND_US, "it passes at {} µs", self.now_us);
    }

    /// Waits for them, since they are written after the lanes have their code.
    fn stored(&self, count: usize) -> Vec<PathBuf> {
        let list = || fs::read_dir(self.home.path().join("prepared")).unwrap().flatten();
        let is_written = |file: &fs::DirEntry| file.metadata().is_ok_and(|it| it.len() > 33);
        assert!(crate::eventually(|| list().filter(is_written).count() == count));
        list().map(|file| file.path()).collect()
    }
}

fn is_no_vote(output: &Output) -> bool {
    matches!(output, Output::Pass(_, PassCause::NoData | PassCause::Stuck))
}

/// In far less time than any code here takes to prepare.
fn is_valid(output: Output, duty: Duty) -> bool {
    matches!(output, Output::Reading(block, it)
        if block == duty.reference && it.finding == Finding::Valid && it.time_us < 100_000)
}

pub fn preparing_is_no_blocks_time_and_other_shards_go_on_meanwhile() {
    let mut validator = Validator::new();
    validator.assert_valid(validator.duty(1, 0, "old"));
    let duties = [validator.duty(0, 1, "600ms"), validator.duty(1, 2, "old")];
    assert!(is_valid(validator.next(&duties, 0), duties[1]));
    assert!(is_valid(validator.next(&duties, 0), duties[0]));
}

pub fn prepared_code_serves_later_blocks_and_starts_but_no_other_release_or_shard() {
    let mut validator = Validator::new();
    let [first, second, foreign] =
        [(0, 0), (0, 1), (1, 0)].map(|(shard, slot)| validator.duty(shard, slot, "code"));
    validator.assert_valid(first);
    validator.stored(1);
    validator.supply.lock_away(0, b"code");
    validator.assert_valid(second);
    let mut validator = Validator::at(validator.home, "1.0");
    validator.supply.lock_away(0, b"code");
    validator.assert_valid(first);
    assert_eq!(validator.next(&[foreign], 20), Output::Pass(foreign.reference, PassCause::NoData));
    let mut validator = Validator::at(validator.home, "1.1");
    validator.supply.lock_away(0, b"code");
    assert_eq!(validator.next(&[first], 20), Output::Pass(first.reference, PassCause::NoData));
}

pub fn prepared_code_is_run_only_while_its_bytes_are_kept_for_others() {
    let mut validator = Validator::new();
    let [first, second] = [0, 1].map(|slot| validator.duty(0, slot, "code"));
    validator.assert_valid(first);
    validator.supply.lose(b"code");
    assert_eq!(validator.next(&[second], 20), Output::Pass(second.reference, PassCause::NoData));
    assert_eq!(validator.supply.under_way().len(), 1);
    validator.supply.give("code");
    validator.assert_valid(second);
}

pub fn equal_code_is_prepared_and_kept_once_for_all_shards() {
    let mut validator = Validator::new();
    let duties = Vec::from_iter((0..20).map(|shard| validator.duty(shard, 0, "500ms")));
    let began = Instant::now();
    for _ in &duties {
        let answer = validator.next(&duties, 0);
        assert!(duties.iter().any(|&duty| is_valid(answer, duty)), "{answer:?}");
    }
    assert!(began.elapsed() < Duration::from_millis(19 * 500));
    validator.stored(1);
    let mut validator = Validator::at(validator.home, "1.0");
    validator.supply.lock_away(19, b"500ms");
    validator.assert_valid(duties[19]);
}

pub fn a_damaged_file_is_prepared_again_and_only_four_codes_of_a_shard_stay() {
    let mut validator = Validator::new();
    validator.assert_valid(validator.duty(0, 0, "code"));
    let file = validator.stored(1).remove(0);
    let damaged = [&fs::read(&file).unwrap()[..33], b"EDOC"].concat();
    fs::write(&file, damaged).unwrap();
    let mut validator = Validator::at(validator.home, "1.0");
    for (slot, code) in (1..).zip(["code", "a", "b", "c", "d", "e"]) {
        validator.assert_valid(validator.duty(0, slot, code));
    }
    assert!(!validator.stored(4).contains(&file));
}

fn with_data(duty: Duty, data: &[u8]) -> Duty {
    let result = result_of(b"CODE", Some(Digest::of(&[&[data[0], data[data.len() - 1]]])));
    let block = Manifest { data: Content::of(data), result, ..duty.block };
    Duty { block, reference: block.reference(), ..duty }
}

pub fn a_block_waits_for_its_code_and_for_its_data() {
    for (early, late) in [("code", "data"), ("data", "code")] {
        let mut validator = Validator::new();
        let duty = with_data(validator.duty(0, 0, "code"), b"data");
        validator.supply.give(early);
        validator.supply.lose(late.as_bytes());
        while validator.now_us < 60 * SECOND_US {
            let lack = Output::Pass(duty.reference, PassCause::NoData);
            assert_eq!(validator.next(&[duty], 20), lack);
        }
        validator.supply.give(late);
        validator.assert_valid(duty);
    }
}

pub fn a_confined_worker_is_handed_the_longest_data_outside_the_blocks_time() {
    let (mut validator, data) = (Validator::new(), [vec![1; (64 << 20) - 1], vec![2]].concat());
    let duty = with_data(validator.duty(0, 0, "code"), &data);
    validator.supply.give(data);
    let answer = validator.answer(duty);
    let is_quick = matches!(answer, Output::Reading(_, it) if it.time_us < 5000);
    assert!(is_valid(answer, duty) && is_quick, "{answer:?}");
}

pub fn a_preparer_that_sleeps_or_is_stopped_is_tried_again_and_never_counts_against_its_code() {
    for code in ["sleeping", "stopping"] {
        let mut validator = Validator::new();
        let (duty, stall) = (validator.duty(0, 0, code), validator.home.path().join("stall"));
        fs::write(&stall, "").unwrap();
        // Time for three tries.
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(7) {
            validator.assert_stuck(duty, 20);
        }
        fs::remove_file(stall).unwrap();
        validator.assert_valid_after_a_rest(duty);
    }
    // Its sleep and its work together are over the limit.
    let mut validator = Validator::new();
    fs::write(validator.home.path().join("stall"), "").unwrap();
    validator.assert_valid(validator.duty(0, 0, "dozing"));
}

pub fn a_compilers_passing_fault_counts_against_no_block() {
    for (code, lasts_s) in [("failing", 60), ("killed", 60), ("aborting", 10)] {
        let mut validator = Validator::new();
        let (duty, stall) = (validator.duty(0, 0, code), validator.home.path().join("stall"));
        fs::write(&stall, "").unwrap();
        while validator.now_us < lasts_s * SECOND_US {
            let answer = validator.next(&[duty], 10);
            assert_ne!(answer, Output::Pass(duty.reference, PassCause::Unavailable), "{code}");
        }
        fs::remove_file(stall).unwrap();
        validator.assert_valid_after_a_rest(duty);
    }
}

pub fn the_wait_for_late_code_is_no_part_of_a_compilers_time_to_recover() {
    let mut validator = Validator::new();
    let duty = validator.duty(0, 0, "crashing");
    validator.supply.lose(b"crashing");
    let lack = Output::Pass(duty.reference, PassCause::NoData);
    assert_eq!((validator.next(&[duty], 20), validator.lane.turn()), (lack, None));
    let parked_us = 60 * SECOND_US;
    validator.now_us += parked_us;
    assert_eq!(validator.answer(duty), lack);
    validator.supply.give("crashing");
    while validator.next(&[duty], 5) != Output::Pass(duty.reference, PassCause::Unavailable) {
        assert!(validator.now_us < 300 * SECOND_US, "it never passes");
    }
    let age_us = validator.now_us - parked_us;
    assert!(age_us >= 30 * SECOND_US, "it passes at an age of {age_us} µs");
}

pub fn a_compilers_crashes_count_only_against_the_blocks_that_were_open() {
    let mut validator = Validator::new();
    let stall = validator.home.path().join("stall");
    fs::write(&stall, "").unwrap();
    validator.assert_unable_once_overdue(validator.duty(0, 0, "aborting"));
    fs::remove_file(stall).unwrap();
    validator.assert_valid(validator.duty(0, 1, "aborting"));
}

impl Validator {
    fn assert_all_valid(&mut self, mut duties: Vec<Duty>) {
        while !duties.is_empty() {
            let answer = self.next(&duties, 1);
            let answered = duties.iter().position(|&duty| is_valid(answer, duty));
            duties.remove(answered.unwrap_or_else(|| panic!("{answer:?}")));
        }
    }
}

/// The shelf has room for 16 such codes.
pub fn a_full_shelf_starves_no_shard() {
    let mut validator = Validator::new();
    for shard in 0..20 {
        validator.assert_all_valid(vec![validator.duty(shard, 0, "large")]);
    }
    let many = (0..20).map(|it| validator.duty(it, 1, &format!("large {it}")));
    validator.assert_all_valid(many.collect());
}

pub fn a_shard_that_names_many_codes_at_once_has_each_prepared_once() {
    let mut validator = Validator::new();
    let codes = Vec::from_iter((0..12).map(|it| format!("code {it}")));
    (0..).zip(&codes).for_each(|(it, code)| validator.assert_valid(validator.duty(it, 0, code)));
    let written = |validator: &Validator| {
        let files = validator.stored(12).into_iter();
        BTreeSet::from_iter(files.map(|it| it.metadata().unwrap().modified().unwrap()))
    };
    let before = written(&validator);
    let borrowed = (0..).zip(&codes).map(|(slot, code)| validator.duty(12, slot, code));
    let duties = Vec::from_iter(borrowed.map(|duty| with_data(duty, b"withheld")));
    validator.next(&duties, 20);
    assert_eq!(written(&validator), before);
}

pub fn code_that_is_too_slow_is_tried_once_for_all_shards() {
    let mut validator = Validator::new();
    let duties = [0, 1].map(|shard| validator.duty(shard, 0, "999999ms"));
    validator.assert_unable(duties[0]);
    validator.supply.lose(b"999999ms");
    assert_eq!(
        validator.next(&duties[1..], 4),
        Output::Pass(duties[1].reference, PassCause::Unavailable)
    );
}

pub fn data_that_waits_for_its_code_keeps_no_other_out() {
    let mut validator = Validator::new();
    let waiting = |slot: u8| {
        let data = vec![slot; 32 << 20];
        let duty = with_data(validator.duty(0, slot.into(), "unsent"), &data);
        validator.supply.give(data);
        duty
    };
    let mut duties = Vec::from_iter((0..8).map(waiting));
    validator.supply.lose(b"unsent");
    let good = with_data(validator.duty(1, 8, "code"), b"data");
    validator.supply.give("data");
    duties.push(good);
    while !is_valid(validator.next(&duties, 1), good) {
        assert!(validator.now_us < 15 * SECOND_US, "it has no room");
    }
}

pub fn prepared_code_keeps_few_files_open() {
    assert!(this_program("--few-files").status().unwrap().success());
}

/// In a process of its own, since it lowers the limit.
pub fn prepare_many_codes_with_few_files() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..limit }).unwrap();
    let mut validator = Validator::new();
    for slot in 0..2 {
        let many = (0..70).map(|it| validator.duty(it, slot, &format!("code {it}")));
        let duties = Vec::from_iter(many);
        duties.chunks(10).for_each(|some| validator.assert_all_valid(some.into()));
    }
}

pub fn a_forbidden_act_counts_against_no_block() {
    let mut validator = Validator::new();
    validator.assert_valid(validator.duty(0, 0, "code"));
    validator.supply.give("trespass");
    let duty = with_data(validator.duty(0, 1, "code"), b"trespass");
    while validator.now_us < 90 * SECOND_US {
        validator.assert_stuck(duty, 20);
    }
}

pub fn a_preparer_is_confined() {
    let mut validator = Validator::new();
    let duty = validator.duty(0, 0, "writing");
    validator.assert_stuck(duty, 4);
    assert!(!validator.home.path().join("escaped").exists());
}

pub fn invalid_code_makes_its_block_invalid() {
    let mut validator = Validator::new();
    let duty = validator.duty(0, 0, "invalid");
    assert!(
        matches!(validator.answer(duty), Output::Reading(_, it) if it.finding == Finding::Invalid)
    );
}

pub fn a_lane_passes_on_code_that_cannot_be_prepared_and_keeps_its_worker() {
    let mut validator = Validator::new();
    for (shard, code) in (2..).zip(["crashing", "panicking"]) {
        validator.assert_unable_once_overdue(validator.duty(shard, 0, code));
    }
    for (shard, code) in (0..).zip(["999999ms", "huge"]) {
        validator.assert_unable(validator.duty(shard, 0, code));
        // It is not tried again for the shard's next block.
        let next = validator.duty(shard, 1, code);
        validator.supply.lose(code.as_bytes());
        validator.assert_unable(next);
    }
    validator.assert_valid(validator.duty(9, 0, "code"));
}

pub fn the_limit_is_the_reference_machines_and_twice_that_in_a_dispute() {
    let mut slow = Validator { ratio: 3.0, ..Validator::new() };
    slow.assert_valid(slow.duty(0, 0, "1500ms"));
    let mut quick = Validator { ratio: 0.5, ..Validator::new() };
    let duty = quick.duty(0, 0, "700ms");
    quick.assert_unable(duty);
    quick.assert_valid(Duty { kind: DutyKind::Dispute, ..duty });
}

pub fn an_executor_of_an_earlier_release_is_shown_no_block_with_parts() {
    let mut validator = Validator::new();
    validator.lane = Lane::new(crate::start(), Rules::default());
    let whole = validator.duty(0, 0, "code");
    let (bare, Manifest { parent, code, .. }) = (Manifest::from(whole.block.block()), whole.block);
    let data = Content::of(b"data");
    for block in [Manifest { parent, ..bare }, Manifest { data, ..bare }, Manifest { code, ..bare }]
    {
        validator.assert_unable(Duty { block, reference: block.reference(), ..whole });
    }
}
