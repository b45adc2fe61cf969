//! A block's verdict, and what follows from it for stakes, the bench and ratios.

use super::{
    BenchCause, Effects, Ledger, OpenBlock,
    verdict::{Bounds, Claim, Judgement, is_objection, judge},
};
use lattice_protocol::{BlockRef, Decision, Role, Side, Verdict};
use std::sync::Arc;

impl Ledger {
    pub(crate) fn close_undisputed(
        &mut self,
        block: &BlockRef,
        decision: Decision,
        effects: &mut Effects,
    ) {
        let open = self.take_open(block);
        let judgement = Judgement { decision, slashed: Vec::new(), alarm: None, bounds: None };
        self.record(&open, judgement, effects);
    }

    pub(crate) fn close_dispute(&mut self, block: &BlockRef, effects: &mut Effects) {
        let open = self.take_open(block);
        let claims: Vec<Claim> = open.evidence.iter().map(Claim::from).collect();
        let judgement = judge(&self.rules, &open.evidence);
        self.penalize(&claims, judgement.bounds);
        self.record(&open, judgement, effects);
    }

    fn take_open(&mut self, block: &BlockRef) -> Arc<OpenBlock> {
        let open = self.open.remove(&(block.shard, block.slot));
        open.expect("callers have just found this block open")
    }

    /// V1 and V2. With exactly a quorum up R3 can slash no one, so a simple majority benches too.
    fn penalize(&mut self, claims: &[Claim], slashing: Option<Bounds>) {
        let rules = &self.rules;
        let majority = Bounds::at_rank(rules, claims, usize::from(rules.validators) / 2 + 1);
        for claim in claims {
            let excluded_by = |bounds: Option<Bounds>| bounds?.excludes(claim.span(rules));
            match excluded_by(slashing) {
                Some(Side::TooLow) => self.roster.slash(claim.validator, rules.low_penalty_percent),
                Some(Side::TooHigh) => {
                    self.roster.slash(claim.validator, rules.high_penalty_percent)
                }
                None if claim.is_party() && excluded_by(majority).is_some() => {}
                None => continue,
            }
            let cause = match claim.role {
                Role::Backer => BenchCause::Backer,
                _ if is_objection(claim.finding) => BenchCause::Objector,
                _ => BenchCause::Witness,
            };
            self.roster.bench(claim.validator, cause);
        }
    }

    fn record(&mut self, open: &OpenBlock, judgement: Judgement, effects: &mut Effects) {
        let Judgement { decision, slashed, alarm, .. } = judgement;
        if decision == Decision::Accept {
            self.learn_trims(open);
            // V3: only an accepted block shows that a seat could have been answered.
            // A backer's duty ends with the backing, so it had only until checkers were drawn.
            let backed_us = open.checkers.first().map_or(self.now_us, |seat| seat.drawn_us);
            let backers = open.backers.iter().map(|seat| (seat, backed_us));
            let checkers = open.checkers.iter().map(|seat| (seat, self.now_us));
            for (seat, until_us) in backers.chain(checkers) {
                if self.is_overdue(seat, until_us) {
                    self.roster.note_miss(seat.validator, seat.drawn_us, self.now_us);
                }
            }
        }
        if let Some(alarm) = alarm {
            self.raise(alarm.into(), Some(open.reference), effects);
        }
        let disputed_us = open.dispute().map(|dispute| dispute.opened_us);
        effects.verdicts.push(Verdict {
            sequence: self.verdict_count,
            shard: open.reference.shard,
            slot: open.reference.slot,
            digest: open.reference.digest,
            decision,
            slashed,
            penalties: None,
            reason: None,
            extension: Default::default(),
            alarm,
            disputed: disputed_us.is_some(),
            logged_us: open.logged_us,
            disputed_us,
            closed_us: self.now_us,
            reports: disputed_us.map_or_else(Vec::new, |_| open.evidence.clone()),
        });
        self.verdict_count += 1;
    }
}
