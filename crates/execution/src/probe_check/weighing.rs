//! How much work an executor's probe is: its time beside that of other fixed work.
//!
//! A slower machine slows the probe, and so does a heavier probe. Only the machine slows the other work
//! too (`journal/a-changed-probe.md`).

use crate::{Chain, Clock, Meter, execution::SLICE_US, self_test::LONGEST_US};
use lattice_protocol::{Block, WeighedBlock, Weighing};
use std::hint::black_box;

/// On the same machine. A probe that is heavier by more would bring an overlong block down to `overrun`.
pub const OWN_TOLERANCE: f64 = 4.0 / 3.0;
/// Another machine with the same processor may have other memory, and other neighbours.
pub const OTHERS_TOLERANCE: f64 = 2.0;
/// Another processor may have instructions that suit the probe better than the test block.
const OTHER_PROCESSORS_TOLERANCE: f64 = 3.0;
/// What names a model in `/proc/cpuinfo`, on x86 and on Arm.
const MODEL_FIELDS: [&str; 5] =
    ["model name", "cpu family", "model", "CPU implementer", "CPU part"];
/// Each takes about 0.3 ms. They must never change, since nodes keep their times. One waits for
/// each step's result, and the other fills the core, so that it feels a neighbour there.
const YARDSTICKS: [fn(); 2] = [
    || black_box(Chain::default()).advance(1 << 17),
    || {
        let mut cells = [1u64; 8];
        for step in 0..1 << 16 {
            cells = black_box(cells.map(|cell| cell.rotate_left(7) ^ step));
        }
    },
];

/// How many times heavier the probe is `now` than it was, if nothing else explains its time.
pub fn change(earlier: &Weighing, now: &Weighing, mut tolerance: f64) -> Option<f64> {
    let ratio = |then: u64, now: u64| now.max(1) as f64 / then.max(1) as f64;
    let tests = earlier.test_block.zip(now.test_block).filter(|(a, b)| a.digest == b.digest);
    let mut others = Vec::from_iter(tests.map(|(then, now)| ratio(then.time_ns, now.time_ns)));
    if now.processor == earlier.processor {
        let yardsticks = earlier.yardsticks_ns.into_iter().zip(now.yardsticks_ns);
        others.extend(yardsticks.map(|(then, now)| ratio(then, now)));
    } else {
        tolerance = OTHER_PROCESSORS_TOLERANCE;
    }
    others.sort_by(f64::total_cmp);
    let probe = ratio(earlier.probe_ns, now.probe_ns);
    let unexplained = probe / probe.clamp(*others.first()?, *others.last()?);
    (unexplained.max(unexplained.recip()) > tolerance).then_some(unexplained)
}

/// Whether `earlier` has a time for all that `now` has. A test block that has failed has none.
pub fn covers(earlier: &Weighing, now: &Weighing) -> bool {
    let [then, test] = [earlier, now].map(|it| it.test_block.map(|block| block.digest));
    now.processor == earlier.processor && (test.is_none() || test == then)
}

fn processor() -> String {
    crate::procfs::processor_fields(&MODEL_FIELDS)
}

/// Takes the times in turn, so that all of them meet the machine's calm moments.
#[derive(Default)]
pub struct Scales {
    test_block: Option<Block>,
    /// Of the probe, the yardsticks and the test block.
    times_ns: [Vec<u64>; 4],
}

impl Scales {
    pub fn rounds(&self) -> usize {
        self.times_ns[0].len()
    }

    pub fn take_round(&mut self, meter: &mut impl Meter) {
        if self.rounds() == 0 {
            self.test_block = meter.test_block();
        }
        self.times_ns[0].push(meter.probe().into());
        for (times, work) in self.times_ns[1..].iter_mut().zip(YARDSTICKS) {
            let start = Clock::Thread.now();
            work();
            times.push((Clock::Thread.now() - start).as_nanos() as u64);
        }
        match self.test_block.and_then(|block| time_us(meter, &block)) {
            Some(time_us) => self.times_ns[3].push(time_us * 1000),
            // Each further try might cost a worker.
            None => self.test_block = None,
        }
    }

    pub fn weighing(&self) -> Weighing {
        let [probe_ns, one, other, test_ns] = self.times_ns.clone().map(|mut times| {
            times.sort_unstable();
            // The very quickest are no guide: the clock sometimes reads too little.
            times.get(times.len() / 5).copied().unwrap_or(0)
        });
        Weighing {
            processor: processor(),
            probe_ns,
            yardsticks_ns: [one, other],
            test_block: self
                .test_block
                .map(|block| WeighedBlock { digest: block.reference().digest, time_ns: test_ns }),
        }
    }
}

fn time_us(meter: &mut impl Meter, block: &Block) -> Option<u64> {
    let (mut run, mut time_us) = (meter.begin(&(*block).into()).ok()?, 0);
    while time_us < LONGEST_US {
        let slice = meter.run(&mut run, SLICE_US).ok()?;
        time_us += slice.time_us;
        if let Some(result) = slice.result {
            return (result == block.result).then_some(time_us);
        }
    }
    None
}
