//! Blocks that name a parent or code, on a lane with real workers and real preparers.

use crate::{bench, this_program};
use lattice_execution::{
    Confinement, Executor, Input, Isolated, Lane, LocalError, Output, Parts, Place, Preparer,
    Runner, Workload, Workshop, serve, serve_preparation, thread_cpu_time,
};
use lattice_planner::{Agenda, Duty, DutyKind};
use lattice_protocol::{
    Block, Content, Digest, Finding, LaneCount, Manifest, Parent, PassCause, Rules,
};
use lattice_rules::{Calibration, Log2, calibration::Profile};
use std::{
    env, fs,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;

const SECOND_US: u64 = 1_000_000;

/// Its code is a word that says how `prepare` behaves, in a file in the working folder.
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
    const TAKES: Parts = Parts::PARENT.and(Parts::CODE);
    const PREPARATION_LIMIT: Duration = Duration::from_secs(1);
    const PREPARED_BYTES: u64 = 16 << 20;

    fn readable() -> Vec<PathBuf> {
        vec!["code".into()]
    }

    fn find_code(_: u16, code: &Content) -> Result<Vec<u8>, LocalError> {
        Ok(fs::read(format!("code/{}", code.root))?)
    }

    fn prepare(code: &[u8]) -> Result<Option<Vec<u8>>, LocalError> {
        match str::from_utf8(code)? {
            "invalid" => return Ok(None),
            "huge" => return Ok(Some(vec![0; (1 << 20) + 1])),
            "crashing" => std::process::abort(),
            "panicking" => panic!("no such opcode"),
            "sleeping" => thread::sleep(Duration::MAX),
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
        Ok(result_of(input.code().map_or(&[], |code| code.prepared), input.parent_result()))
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
    home: TempDir,
    now_us: u64,
    /// Its slowness against the reference machine.
    ratio: f64,
}

impl Validator {
    fn new() -> Self {
        let home = TempDir::new().unwrap();
        fs::create_dir(home.path().join("code")).unwrap();
        Self::at(home, "1.0")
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
        place.equip(Workshop::open(
            preparer,
            LaneCount::ONE,
            &home.path().join("prepared"),
            release,
        ));
        let lane = Lane::at(place, Isolated::start(command(&[])).unwrap(), Rules::default());
        Self { lane, home, now_us: 0, ratio: 1.0 }
    }

    fn file_of(&self, code: &str) -> PathBuf {
        self.home.path().join(format!("code/{}", Content::of(code.as_bytes()).unwrap().root))
    }

    /// On a valid block, whose code it has.
    fn duty(&self, shard: u16, slot: u32, code: &str) -> Duty {
        fs::write(self.file_of(code), code).unwrap();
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
        let (began, from_us) = (Instant::now(), self.now_us);
        loop {
            assert!(began.elapsed() < Duration::from_secs(120), "the lane is silent");
            self.now_us = from_us + began.elapsed().as_micros() as u64 * pace;
            self.lane.observe(Agenda {
                duties: duties.into(),
                now_us: self.now_us,
                ..<_>::default()
            });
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

    /// Waits for them, since they are written after the lanes have their code.
    fn stored(&self, count: usize) -> Vec<PathBuf> {
        let list = || fs::read_dir(self.home.path().join("prepared")).unwrap().flatten();
        let is_written = |file: &fs::DirEntry| file.metadata().is_ok_and(|it| it.len() > 33);
        assert!(crate::eventually(|| list().filter(is_written).count() == count));
        list().map(|file| file.path()).collect()
    }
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
    fs::remove_file(validator.file_of("code")).unwrap();
    validator.assert_valid(second);
    let mut validator = Validator::at(validator.home, "1.0");
    validator.assert_valid(first);
    assert_eq!(validator.next(&[foreign], 20), Output::Pass(foreign.reference, PassCause::NoData));
    let mut validator = Validator::at(validator.home, "1.1");
    assert_eq!(validator.next(&[first], 20), Output::Pass(first.reference, PassCause::NoData));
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

pub fn a_block_waits_for_code_that_is_missing_or_is_not_the_named_one() {
    let mut validator = Validator::new();
    let duty = validator.duty(0, 0, "code");
    fs::write(validator.file_of("code"), "edoc").unwrap();
    while validator.now_us < 60 * SECOND_US {
        assert_eq!(validator.next(&[duty], 20), Output::Pass(duty.reference, PassCause::NoData));
    }
    fs::write(validator.file_of("code"), "code").unwrap();
    validator.assert_valid(duty);
}

pub fn a_preparer_is_confined() {
    let mut validator = Validator::new();
    let duty = validator.duty(0, 0, "writing");
    assert_eq!(validator.next(&[duty], 4), Output::Pass(duty.reference, PassCause::NoData));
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
    for (shard, code) in (0..).zip(["999999ms", "sleeping", "crashing", "panicking", "huge"]) {
        validator.assert_unable(validator.duty(shard, 0, code));
        // It is not tried again for the shard's next block.
        let next = validator.duty(shard, 1, code);
        fs::remove_file(validator.file_of(code)).unwrap();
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
    for block in [Manifest { parent: None, ..whole.block }, Manifest { code: None, ..whole.block }]
    {
        validator.assert_unable(Duty { block, reference: block.reference(), ..whole });
    }
}
