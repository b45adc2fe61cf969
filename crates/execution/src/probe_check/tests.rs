use super::*;
use crate::{Chain, CpuShare, Executor, LocalError, Stopwatch, Workload};
use lattice_protocol::{Block, Digest, WeighedBlock};
use std::thread;

fn weighing(processor: &str, [probe, one, other]: [u64; 3], test: Option<(u8, u64)>) -> Weighing {
    let block = |(name, time_ns)| WeighedBlock { digest: Digest::of(&[&[name]]), time_ns };
    let (processor, test_block) = (processor.into(), test.map(block));
    Weighing { processor, probe_ns: probe, yardsticks_ns: [one, other], test_block }
}

#[test]
fn a_probe_has_changed_only_if_no_other_work_has_changed_as_much() {
    let earlier = weighing("a", [100, 100, 100], Some((1, 100)));
    let cases = [
        ("as it was", "a", [110, 100, 100], Some((1, 100)), None),
        ("heavier", "a", [150, 100, 100], Some((1, 100)), Some(1.5)),
        ("lighter", "a", [50, 100, 100], Some((1, 100)), Some(0.5)),
        ("heavier, with its test block", "a", [900, 100, 100], Some((2, 900)), Some(9.0)),
        ("heavier, on a quicker machine", "a", [100, 25, 25], None, Some(4.0)),
        ("throttled", "a", [900, 900, 900], None, None),
        ("beside a busy thread", "a", [190, 100, 180], None, None),
        ("on slower memory", "a", [400, 100, 100], Some((1, 380)), None),
        ("on another processor", "b", [20, 100, 100], None, None),
        ("on one that suits it", "b", [20, 100, 100], Some((1, 50)), None),
        ("heavier, on another", "b", [450, 50, 50], Some((1, 50)), Some(9.0)),
    ];
    for (name, processor, times, test, factor) in cases {
        let now = weighing(processor, times, test);
        assert_eq!(change(&earlier, &now, OWN_TOLERANCE), factor, "{name}");
    }
}

/// The built-in workload in a chain's release, on a machine that does everything so many times.
#[derive(Clone, Copy)]
struct Release {
    /// In eighths of the built-in one.
    probe: u64,
    weight: f64,
    slowness: u64,
    has_test_block: bool,
}

const FIRST: Release = Release { probe: 8, weight: 1.0, slowness: 1, has_test_block: false };

impl Executor for Release {
    type Run = Chain;

    fn begin(&mut self, block: &Block) -> Result<Chain, LocalError> {
        Workload.begin(block)
    }

    fn advance(&mut self, run: &mut Chain, units: u64) -> Result<(), LocalError> {
        Chain::default().advance(units * (self.slowness - 1));
        Workload.advance(run, units)
    }

    fn result(&mut self, run: &Chain) -> Digest {
        Workload.result(run)
    }

    fn probe(&mut self) {
        Chain::default().advance(Workload::PROBE_UNITS / 8 * self.probe * self.slowness);
    }

    fn probe_weight(&self) -> f64 {
        self.weight
    }

    fn test_block(&mut self) -> Option<Block> {
        Workload.test_block().filter(|_| self.has_test_block)
    }
}

#[derive(Clone, Default)]
struct Kept(Arc<Mutex<Option<Weighing>>>);

impl ProbeRecord for Kept {
    fn name(&self) -> String {
        "the record".into()
    }

    fn read(&self) -> Option<Weighing> {
        self.0.lock().unwrap().clone()
    }

    fn write(&mut self, weighing: &Weighing) {
        *self.0.lock().unwrap() = Some(weighing.clone());
    }
}

impl Kept {
    fn start(&self, release: Release, of_genesis: Option<Weighing>) -> Result<bool, ProbeChanged> {
        let check = ProbeCheck::against(self.clone(), of_genesis);
        check.admits(&mut Stopwatch::new(release, CpuShare::FULL))
    }
}

#[test]
fn a_changed_probe_is_refused_unless_its_weight_says_so() {
    let (kept, new) = (Kept::default(), Kept::default());
    assert_eq!(kept.start(FIRST, None), Ok(true));
    let first = kept.read();
    let heavier = Release { probe: 64, ..FIRST };
    let starts = [
        (&kept, Release { probe: 1, ..FIRST }, None, 0.125, "the record"),
        (&kept, Release { weight: 2.0, ..heavier }, None, 4.0, "the record"),
        (&new, heavier, first.clone(), 8.0, "genesis file"),
    ];
    thread::scope(|scope| {
        for (kept, release, of_genesis, factor, source) in starts {
            scope.spawn(move || {
                let changed = kept.start(release, of_genesis).unwrap_err();
                // A neighbour on the core can explain a factor of two.
                assert!((0.4..2.5).contains(&(changed.factor / factor)), "{changed}");
                assert!(changed.to_string().ends_with(source), "{changed}");
            });
        }
    });
    assert_eq!(new.read(), None);
    for release in [Release { weight: 8.0, ..heavier }, FIRST] {
        assert_eq!(kept.start(release, None), Ok(true));
        assert_eq!(Kept::default().start(release, first.clone()), Ok(true));
    }
    assert_eq!(kept.read(), first);
}

#[test]
fn a_machine_that_is_slower_on_the_test_block_too_is_admitted() {
    let (kept, release) = (Kept::default(), Release { has_test_block: true, ..FIRST });
    for release in [FIRST, release, Release { slowness: 4, ..release }] {
        assert_eq!(kept.start(release, None), Ok(true));
    }
}
