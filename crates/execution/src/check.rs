//! What a lane does before it signs a reading that it has reason to doubt (K3 to K6 of
//! `docs/calibration.md`). It runs the block again, and it runs anchors: accepted blocks, whose
//! result and length are known. Others' figures decide only whether it goes on measuring.

use crate::{
    Fault,
    doubt::{Claim, Context, Record, has_near_pair},
    execution::Sample,
    ratio::Ratio,
};
use lattice_planner::Anchor;
use lattice_protocol::{Block, Finding};
use lattice_rules::Log2;

/// The most runs of the block, and the most anchors timed.
const RUNS_MAX: usize = 3;
/// One accepted block may be bad, up to the sampling bound. Two that fail show a bad machine.
const FAILURES_MAX: usize = 2;

pub(crate) enum Step {
    Sign {
        finding: Finding,
        time_us: u64,
    },
    RunAgain,
    /// Throw all these measurements away.
    StartAgain,
    Run(Anchor),
    AwaitAnchor,
    Withhold(Fault),
}

/// The measurements made so far for one reading.
#[derive(Default)]
pub(crate) struct Check {
    /// The block's runs before the latest.
    earlier: Vec<Sample>,
    /// The anchors that were begun.
    tried: Vec<Block>,
    reproduced: usize,
    failed: usize,
    /// The ratio that each timed anchor showed.
    ratios: Vec<Log2>,
}

impl Check {
    pub fn has_begun(&self) -> bool {
        !self.earlier.is_empty() || !self.tried.is_empty()
    }

    pub fn note_run(&mut self, run: Sample) {
        self.earlier.push(run);
    }

    pub fn note_anchor_begun(&mut self, anchor: &Anchor) {
        self.tried.push(anchor.block);
    }

    pub fn note_anchor(&mut self, anchor: &Anchor, run: Sample, reference: Log2) {
        if run.result != Some(anchor.block.result) {
            self.failed += 1;
            return;
        }
        self.reproduced += 1;
        self.ratios.extend(anchor.length.map(|length| Log2::of(run.time_us) - length - reference));
    }

    /// Whether two runs of the block ended in different results.
    pub fn saw_two_results(&self, latest: Sample) -> bool {
        let differs = |run: &Sample| run.result.zip(latest.result).is_some_and(|(a, b)| a != b);
        self.earlier.iter().any(differs)
    }

    /// The median of what the probe and the anchors show, if the ledger would take it.
    pub fn ratio(&self, probed: Ratio) -> Option<Ratio> {
        match self.ratios[..] {
            [] => Some(probed),
            _ => Ratio::of(Log2::median(self.all_ratios(probed))?),
        }
    }

    fn all_ratios(&self, probed: Ratio) -> Vec<Log2> {
        self.ratios.iter().copied().chain([probed.log()]).collect()
    }

    /// What to do now that a run has gone as deep as `ratio` asks.
    pub fn next(&self, context: &Context, latest: Sample, probed: Ratio, ratio: Ratio) -> Step {
        let runs: Vec<Sample> = self.earlier.iter().copied().chain([latest]).collect();
        let claim = context.conclude(&runs, ratio);
        let sign = Step::Sign { finding: claim.finding, time_us: claim.time_us };
        if self.failed >= FAILURES_MAX {
            return Step::Withhold(Fault::Unreproduced);
        }
        if context.risks_nothing(&claim) || (self.failed == 0 && context.is_borne_out(&claim)) {
            return sign;
        }
        let is_doubted = context.doubts(&claim, latest);
        let wants_run = is_doubted && context.wants_another_run(&claim, &runs);
        let wants_anchor = self.wants_anchor(context, &claim, is_doubted, probed);
        let anchor = wants_anchor.then(|| self.next_anchor(context, claim.finding)).flatten();
        match anchor {
            // In turns, so that a machine that changes meanwhile shows in both.
            Some(anchor) if self.reproduced < runs.len() => Step::Run(anchor),
            _ if wants_run && runs.len() < RUNS_MAX => Step::RunAgain,
            Some(anchor) => Step::Run(anchor),
            None if wants_run && claim.finding == Finding::Invalid => {
                Step::Withhold(Fault::Unrepeatable)
            }
            None if context.is_contradicted(&claim) => Step::Withhold(Fault::Contradicted),
            None if wants_anchor && context.awaits_anchor(&claim) => Step::AwaitAnchor,
            None if context.may_start_again && context.is_grossly_off(&claim) => Step::StartAgain,
            None => sign,
        }
    }

    fn wants_anchor(&self, context: &Context, claim: &Claim, doubted: bool, probed: Ratio) -> bool {
        let is_objection = claim.finding.is_objection()
            || (claim.finding == Finding::Unfinished
                && claim.estimate_us >= context.rules.overrun_us);
        let doubts_speed = (doubted || is_objection) && claim.finding != Finding::Invalid;
        let doubts_results = is_objection || self.failed > 0 || context.record == Record::Unsound;
        let is_ratio_sure = self.ratios.is_empty()
            || self.ratios.len() >= RUNS_MAX
            || has_near_pair(self.all_ratios(probed));
        ((doubts_speed || doubts_results) && self.reproduced <= self.failed)
            || (doubts_speed && !is_ratio_sure)
    }

    /// The shortest of the block's own shard, as far as there are any that show what is in doubt.
    fn next_anchor(&self, context: &Context, finding: Finding) -> Option<Anchor> {
        let Block { shard, slot, .. } = context.duty.block;
        let unfitness = |anchor: &&Anchor| {
            let uses = self.tried.iter().filter(|&tried| *tried == anchor.block).count();
            let shows_no_speed = anchor.length.is_none() && finding != Finding::Invalid;
            // An unsound machine varies its choice, so two bad anchors cannot silence it for good.
            let lot = (context.record == Record::Unsound).then_some((anchor.block.slot ^ slot) % 8);
            let is_elsewhere = anchor.block.shard != shard;
            (shows_no_speed && self.failed == 0, uses, is_elsewhere, lot, anchor.length)
        };
        context.anchors.nearest(shard).min_by_key(unfitness).copied()
    }
}
