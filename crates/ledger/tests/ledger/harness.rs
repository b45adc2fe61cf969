//! A ledger with shorthand for feeding it. Signatures are blank, since it does not check them.

use lattice_ledger::{Answer, BenchCause, Effects, Ledger, OpenBlock, Seat, Standing};
use lattice_planner::{Agenda, Planner};
use lattice_protocol::*;

pub const SECOND: u64 = 1_000_000;
pub const PROBE_NS: u32 = 1_000_000;

pub fn signed<T>(message: T) -> Signed<T> {
    Signed { message, signature: Signature::default() }
}

pub fn block(shard: u16, slot: u32) -> Block {
    Block { shard, slot, units: 1, salt: Digest::default(), result: Digest::default() }
}

pub fn reading(finding: Finding, time_ms: u64) -> Reading {
    Reading { finding, time_us: time_ms * 1000, ratio_ppm: 1_000_000, probe_ns: PROBE_NS }
}

pub fn valid(time_ms: u64) -> Reading {
    reading(Finding::Valid, time_ms)
}

pub fn timeout() -> Reading {
    reading(Finding::Timeout, 12_000)
}

pub fn overrun() -> Reading {
    reading(Finding::Unfinished, 3000)
}

pub fn report(validator: ValidatorId, block: BlockRef, reading: Reading) -> Entry {
    Entry::Report(signed(Report { validator, block, reading }))
}

pub fn pass(validator: ValidatorId, block: BlockRef) -> Entry {
    Entry::Pass(signed(Pass { validator, block, cause: PassCause::Refused }))
}

pub fn rules(validators: u16, backers: u16, checkers: u16) -> Rules {
    Rules { validators, backers, checkers, ..Rules::default() }
}

pub struct Net {
    pub ledger: Ledger,
    planner: Planner,
    next_slot: u32,
}

impl Net {
    /// No one has said hello.
    pub fn cold(rules: Rules) -> Self {
        rules.validate().unwrap();
        Self { ledger: Ledger::new(&rules), planner: Planner::default(), next_slot: 0 }
    }

    pub fn new(validators: u16, backers: u16, checkers: u16) -> Self {
        let mut net = Self::cold(rules(validators, backers, checkers));
        net.greet(0..validators);
        net
    }

    pub fn hello(&self, validator: ValidatorId, probe_ns: u32) -> Entry {
        Entry::Hello(signed(Hello { validator, seen_us: self.ledger.now_us(), probe_ns }))
    }

    pub fn lanes(&self, validator: ValidatorId, count: u64) -> Entry {
        let (seen_us, count) = (self.ledger.now_us(), count.try_into().unwrap());
        Entry::Lanes(signed(Lanes { validator, seen_us, count }))
    }

    pub fn claim_lanes(&mut self, validators: impl IntoIterator<Item = ValidatorId>, count: u64) {
        let claims: Vec<_> = validators.into_iter().map(|v| self.lanes(v, count)).collect();
        self.log(&claims);
    }

    pub fn greet(&mut self, validators: impl IntoIterator<Item = ValidatorId>) -> Effects {
        let hellos: Vec<_> = validators.into_iter().map(|v| self.hello(v, PROBE_NS)).collect();
        self.log(&hellos)
    }

    pub fn after(&mut self, step_us: u64, entries: &[Entry]) -> Effects {
        let now_us = self.ledger.now_us() + step_us;
        let effects = self.ledger.apply(now_us, &Digest::of(&[&now_us.to_be_bytes()]), entries);
        self.planner.follow(&self.ledger, &effects);
        effects
    }

    pub fn agenda(&self, validator: ValidatorId) -> Agenda {
        self.planner.agenda(&self.ledger, validator)
    }

    pub fn log(&mut self, entries: &[Entry]) -> Effects {
        self.after(SECOND / 10, entries)
    }

    pub fn log_one(&mut self, entry: Entry) -> Standing {
        self.log(&[entry]).standings[0]
    }

    pub fn wait(&mut self, seconds: u64) -> Effects {
        self.after(seconds * SECOND, &[])
    }

    pub fn submit(&mut self) -> BlockRef {
        let block = block((self.next_slot % 40) as u16, self.next_slot);
        self.next_slot += 1;
        assert_eq!(self.log_one(Entry::Block(signed(block))), Standing::Admissible);
        block.reference()
    }

    pub fn open(&self, block: BlockRef) -> &OpenBlock {
        self.ledger.open_block(block.shard, block.slot).unwrap()
    }

    pub fn backers(&self, block: BlockRef) -> Vec<ValidatorId> {
        awaited(&self.open(block).backers)
    }

    pub fn checkers(&self, block: BlockRef) -> Vec<ValidatorId> {
        awaited(&self.open(block).checkers)
    }

    pub fn benched(&self, validator: ValidatorId) -> Option<BenchCause> {
        self.ledger.validator(validator).benched.map(|bench| bench.cause)
    }

    /// A backed block on which `checker` has a seat. Those passed over on the way are accepted.
    pub fn seat(&mut self, checker: ValidatorId) -> BlockRef {
        for _ in 0..500 {
            let (block, _) = self.backed();
            let checkers = self.checkers(block);
            if checkers.contains(&checker) && !self.backers(block).contains(&checker) {
                return block;
            }
            self.report_all(&checkers, block, valid(400));
        }
        panic!("validator {checker} was never drawn");
    }

    pub fn unreported(&self, block: BlockRef) -> Vec<ValidatorId> {
        (0..self.ledger.rules().validators).filter(|&v| !self.open(block).has_reported(v)).collect()
    }

    pub fn report_all(&mut self, by: &[ValidatorId], block: BlockRef, reading: Reading) -> Effects {
        self.log(&by.iter().map(|&v| report(v, block, reading)).collect::<Vec<_>>())
    }

    /// A block that its backers claim takes 400 ms, and those backers, sorted.
    pub fn backed(&mut self) -> (BlockRef, Vec<ValidatorId>) {
        let block = self.submit();
        let mut backers = self.backers(block);
        backers.truncate(self.ledger.rules().backers.into());
        backers.sort();
        self.report_all(&backers, block, valid(400));
        (block, backers)
    }

    /// A backed block to which a checker has objected, its backers and that checker.
    pub fn disputed(&mut self) -> (BlockRef, Vec<ValidatorId>, ValidatorId) {
        let (block, backers) = self.backed();
        let objector = self.checkers(block)[0];
        assert_eq!(self.log(&[report(objector, block, timeout())]).opened, [block]);
        (block, backers, objector)
    }

    /// Runs one block to its verdict. `answer` gives a validator's reading, or `None` for silence.
    pub fn run_block(&mut self, answer: impl Fn(ValidatorId) -> Option<Reading>) -> Verdict {
        let block = self.submit();
        loop {
            let open = self.open(block);
            let asked = match (open.dispute(), open.checkers.is_empty()) {
                (Some(_), _) => self.unreported(block),
                (None, true) => self.backers(block),
                (None, false) => self.checkers(block),
            };
            let reports = asked.into_iter().filter_map(|v| Some(report(v, block, answer(v)?)));
            if let Some(verdict) = self.after(SECOND, &reports.collect::<Vec<_>>()).verdicts.pop() {
                return verdict;
            }
        }
    }
}

fn awaited(seats: &[Seat]) -> Vec<ValidatorId> {
    seats.iter().filter(|seat| seat.answer == Answer::Awaited).map(|seat| seat.validator).collect()
}
