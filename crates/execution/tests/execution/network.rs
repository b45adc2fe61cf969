//! One block on a whole network: the real ledger and planner, with lanes on scripted machines.

use crate::{
    bench::{Bench, SECOND, duty},
    harness::{Net, report, signed},
};
use lattice_execution::{Output, Runner};
use lattice_ledger::{Effects, INITIAL_STAKE};
use lattice_planner::{DutyKind, Planner};
use lattice_protocol::*;

const HEIGHT_US: u64 = SECOND / 2;

/// What a validator does with the block.
#[derive(Clone, Copy)]
pub enum Part {
    /// Its lane runs it in so many milliseconds, which its probe does not foretell.
    Takes(u64),
    /// The same, and its executor gets this one block wrong at every run.
    Misexecutes(u64),
    /// The same, but censors keep it out of the log for the first ten seconds.
    Unheard(u64),
    Down,
    /// Liars, who answer at once: in a reading, or in a plain report.
    Reads(Reading),
    Stakes(Reading),
}

pub struct Network {
    pub net: Net,
    pub block: BlockRef,
    /// Along the block's order, as are `lanes`.
    parts: Vec<(ValidatorId, Part)>,
    pub lanes: Vec<Bench>,
    planner: Planner,
    /// What has been signed. It is offered again at every height.
    outbox: Vec<Entry>,
}

fn entry(validator: ValidatorId, output: Output) -> Entry {
    match output {
        Output::Reading(block, reading) => {
            Entry::Reading(signed(BlockReading { validator, block, reading }))
        }
        Output::Report(block, reading) => {
            assert!(reading.is_guarded(), "a lane has made a plain report");
            report(validator, block, reading)
        }
        Output::Pass(block, cause) => Entry::Pass(signed(Pass { validator, block, cause })),
        Output::Hello { .. } | Output::Lanes(..) => panic!("all have been greeted"),
    }
}

impl Network {
    /// The `parts` go along the block's order. Its rules are those that a genesis of this size gets.
    pub fn of(parts: &[Part]) -> Self {
        let validators = parts.len() as u16;
        let backers = (validators / 4).clamp(1, 3);
        let mut net = Net::new(validators, backers, (validators / 3).min(30));
        let block = duty(DutyKind::Check, 0, SECOND).block;
        net.log_one(Entry::Block(signed(block)));
        let block = block.reference();
        let parts = Vec::from_iter(net.order(block).into_iter().zip(parts.iter().copied()));
        let lane = |&(_, part): &(_, Part)| {
            let bench = Bench::with(&[]);
            if let Part::Takes(ms) | Part::Misexecutes(ms) | Part::Unheard(ms) = part {
                bench.script().hidden = ms as f64 / 1000.0;
            }
            bench.script().is_outdated = matches!(part, Part::Misexecutes(_));
            bench
        };
        let lie = |&(id, part): &(_, Part)| match part {
            Part::Reads(reading) => Some(entry(id, Output::Reading(block, reading))),
            Part::Stakes(reading) => Some(report(id, block, reading)),
            _ => None,
        };
        let (lanes, outbox) = (parts.iter().map(lane).collect(), parts.iter().filter_map(lie));
        let (outbox, mut planner) = (outbox.collect(), Planner::default());
        planner.follow(&net.ledger, &Effects::default());
        Self { net, block, parts, lanes, planner, outbox }
    }

    pub fn height(&mut self) -> Option<Verdict> {
        let mut censored = vec![false; self.parts.len()];
        for (&(id, part), bench) in self.parts.iter().zip(&mut self.lanes) {
            if let Part::Takes(_) | Part::Misexecutes(_) | Part::Unheard(_) = part {
                bench.lane.observe(self.planner.agenda(&self.net.ledger, id));
                self.outbox.extend(bench.run_for(HEIGHT_US).into_iter().map(|it| entry(id, it)));
            }
            censored[usize::from(id)] =
                matches!(part, Part::Unheard(_)) && self.net.ledger.now_us() < 10 * SECOND;
        }
        let is_heard = |it: &&Entry| it.validator().is_some_and(|id| !censored[usize::from(id)]);
        let batch = Vec::from_iter(self.outbox.iter().filter(is_heard).copied());
        let mut effects = self.net.after(HEIGHT_US, &batch);
        self.planner.follow(&self.net.ledger, &effects);
        effects.verdicts.pop()
    }

    /// It comes within the minute, and costs only those who staked.
    pub fn verdict(&mut self) -> Verdict {
        let verdict = (0..110).find_map(|_| self.height()).expect("a verdict within the minute");
        for &(id, _) in self.parts.iter().filter(|(_, it)| !matches!(it, Part::Stakes(_))) {
            let validator = self.net.ledger.validator(id);
            assert_eq!((validator.stake, validator.benched), (INITIAL_STAKE, None), "{id}");
        }
        verdict
    }
}
