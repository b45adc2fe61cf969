//! P1, P3, P4 and P6 at every size, while random motions change the set under open disputes.
//!
//! A play keeps its own record of who sat where, from the handovers alone, and judges by that.

use crate::{
    harness::*,
    seats::{add_as, vacate},
};
use lattice_ledger::{
    Effects, INITIAL_STAKE, Ledger, OpenBlock, accepting_margin, with_fitting_rules,
};
use lattice_protocol::*;
use lattice_rules::{Claim, Span};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};

const PLAYS: u64 = 60;
const HEIGHTS: u64 = 20 * SNAPSHOT_HEIGHTS;
const ID_SPACE: ValidatorId = 48;

type Tally = BTreeMap<String, usize>;

#[derive(Clone, Copy, Default)]
struct Operator {
    lies: bool,
    is_down: bool,
}

/// An open block.
struct Case {
    logged_under: Rules,
    rules: Rules,
    /// Those seated now, and those who were vacated with a report.
    judges: BTreeSet<ValidatorId>,
    counted: BTreeMap<ValidatorId, Reading>,
}

struct Play<'a> {
    rng: ChaCha8Rng,
    net: Net,
    seated: BTreeMap<ValidatorId, Operator>,
    cases: BTreeMap<BlockRef, Case>,
    handovers: Vec<Handover>,
    tally: &'a mut Tally,
}

fn quorum(count: usize) -> usize {
    (2 * count).div_ceil(3)
}

fn are_within_factor(rules: &Rules, one: Span, other: Span) -> bool {
    let reaches = |low: Span, high: Span| {
        low.upper_us.is_none_or(|us| {
            us * u64::from(rules.slash_factor.thousandths()) >= high.lower_us * 1000
        })
    };
    reaches(one, other) && reaches(other, one)
}

impl Play<'_> {
    fn note(&mut self, what: impl Into<String>, has_happened: bool) {
        *self.tally.entry(what.into()).or_default() += usize::from(has_happened);
    }

    /// Every third block is bad. Liars say the opposite, and those without a seat say anything.
    fn answer(&mut self, open: &OpenBlock, by: ValidatorId) -> Option<Entry> {
        let (block, good) = (open.reference, valid(self.rng.random_range(250..800)));
        let (truth, lie) = if block.slot % 3 == 0 { (overrun(), good) } else { (good, timeout()) };
        let operator = self.seated.get(&by).copied();
        match operator.unwrap_or(Operator { lies: self.rng.random(), is_down: false }) {
            Operator { is_down: true, .. } => None,
            Operator { lies: true, .. } => Some(report(by, block, lie)),
            _ if self.rng.random_bool(0.7) => None,
            _ => match open.band {
                Some(band) => {
                    Some(report(by, block, band.restate(&self.cases[&block].rules, truth)?))
                }
                None => Some(read(by, block, truth)),
            },
        }
    }

    fn entries(&mut self, ledger: &Ledger, height: u64) -> Vec<Entry> {
        let new = Entry::Block(signed(block(self.rng.random_range(0..40), height as u32)));
        let mut entries = Vec::from_iter(self.rng.random_bool(0.3).then_some(new));
        let awake = self.seated.iter().filter(|(_, it)| !it.is_down);
        entries.extend(awake.map(|(&id, _)| self.net.hello(id, PROBE_NS)));
        for open in ledger.open_blocks() {
            entries.extend((0..ID_SPACE).filter_map(|by| self.answer(open, by)));
        }
        entries
    }

    /// Many of these are refused.
    fn any_motion(&mut self, ledger: &Ledger, grows: bool) -> Petition {
        let rng = &mut self.rng;
        let grows = grows == rng.random_bool(0.85);
        let change = |rng: &mut ChaCha8Rng| {
            let free = (0..ID_SPACE).filter(|id| !self.seated.contains_key(id)).take(8).choose(rng);
            let taken = *self.seated.keys().choose(rng).unwrap();
            match (rng.random_range(0..10), add_as(free.unwrap_or(0), rng.random())) {
                (0, Change::AddSeat { identity, address, .. }) => {
                    Change::Seat { validator: taken, identity, address }
                }
                (_, added) if grows => added,
                _ => vacate(taken),
            }
        };
        let count = rng.random_range(1..=self.seated.len() / 4 + 1);
        let mut changes = Vec::from_iter((0..count).map(|_| change(rng)));
        if rng.random_bool(0.7) {
            changes = with_fitting_rules(&ledger.coming_rules(), changes);
        }
        signed(ledger.proposal(*self.seated.keys().choose(rng).unwrap(), changes)).into()
    }

    fn petitions(&mut self, ledger: &Ledger, grows: bool) -> Vec<Petition> {
        let approve =
            |motion| self.seated.keys().map(move |&validator| Approval { validator, motion });
        let approvals = ledger.open_motions().flat_map(|open| approve(open.id));
        let mut all = Vec::from_iter(approvals.map(|it| Petition::Approval(signed(it))));
        all.extend(ledger.awaited_operators().map(|(it, _)| Petition::Arrival(signed(it))));
        all.retain(|_| self.rng.random_bool(0.2));
        let settled = ledger.novices().filter(|_| self.rng.random_bool(0.007));
        all.extend(settled.map(|validator| Petition::Custody(signed(Custody { validator }))));
        all.extend(self.rng.random_bool(0.08).then(|| self.any_motion(ledger, grows)));
        all
    }

    fn step(&mut self, height: u64, grows: bool) {
        let frailty = if height / SNAPSHOT_HEIGHTS % 5 == 3 { 0.015 } else { 0.001 };
        for operator in self.seated.values_mut() {
            operator.is_down ^=
                self.rng.random_bool(if operator.is_down { 0.015 } else { frailty });
        }
        // A liar is soon benched, so one turns just before each handover.
        let liars = self.seated.values().filter(|it| it.lies).count();
        if height % SNAPSHOT_HEIGHTS == 58 && liars < self.seated.len() / 2 {
            self.seated.values_mut().choose(&mut self.rng).unwrap().lies = true;
        }
        self.net.skipped = self.seated.iter().filter(|it| it.1.is_down).map(|it| *it.0).collect();
        let before = self.net.ledger.clone();
        let (entries, petitions) = (self.entries(&before, height), self.petitions(&before, grows));
        let effects = self.net.after(SECOND / 2, &entries);
        self.follow(&effects);
        self.check_bench();
        if self.rng.random_bool(0.15) {
            self.net.ledger.put_off_changes(height);
        }
        self.net.ledger.govern(height, &petitions);
        let ledger = self.net.ledger.clone();
        ledger.handover().inspect(|changes| self.hand_over(&ledger, changes));
        for open in ledger.open_motions().filter(|_| height % SNAPSHOT_HEIGHTS == 63) {
            let Some(obstacle) = ledger.obstacle(open) else { continue };
            self.note(format!("{:?} in the way", std::mem::discriminant(&obstacle)), true);
        }
    }

    fn check_bench(&self) {
        let (ledger, count) = (&self.net.ledger, self.seated.len());
        let benched = Vec::from_iter(ledger.validators().iter().filter(|it| !it.may_vouch()));
        assert!(benched.len() <= count / 3 || benched.iter().all(|it| it.stake == 0));
        assert!(benched.len() + usize::from(ledger.rules().backers) <= quorum(count));
    }

    fn follow(&mut self, effects: &Effects) {
        for &block in &effects.logged {
            let rules =
                Rules { validators: self.seated.len() as u16, ..self.net.ledger.rules().clone() };
            let (judges, counted) = (self.seated.keys().copied().collect(), BTreeMap::new());
            self.cases.insert(block, Case { logged_under: rules.clone(), rules, judges, counted });
        }
        for read in &effects.read {
            assert!(self.cases[&read.block].judges.contains(&read.validator));
        }
        for (block, report) in &effects.counted {
            let case = self.cases.get_mut(block).unwrap();
            assert!(case.judges.contains(&report.validator), "one set judges a block");
            assert_eq!(case.counted.insert(report.validator, report.reading()), None, "P4");
        }
        effects.verdicts.iter().for_each(|verdict| self.judge(verdict));
    }

    fn judge(&mut self, verdict: &Verdict) {
        let Case { logged_under, rules, counted, .. } =
            &self.cases.remove(&verdict.block()).unwrap();
        let Verdict { reports, slashed, decision, alarm, disputed: true, .. } = verdict else {
            return assert_eq!(verdict.slashed, [0; 0]);
        };
        assert_eq!(logged_under.judging(verdict, &self.handovers), *rules, "what a client finds");
        let quorum = quorum(rules.validators.into());
        assert_eq!(reports.len(), counted.len(), "P4");
        assert_eq!(reports.len() < quorum, *alarm == Some(Alarm::NoQuorum), "P3");
        assert!(
            reports.len() >= quorum || (slashed.is_empty() && *decision == Decision::Reject),
            "P3"
        );
        let plain = reports.iter().filter(|it| !it.reading().is_guarded()).count();
        for report in reports {
            assert_eq!(counted[&report.validator], report.reading(), "P4");
            let (claim, is_slashed) = (Claim::from(report), slashed.contains(&report.validator));
            let is_far = |it: &&Evidence| {
                !are_within_factor(rules, claim.span(rules), Claim::from(*it).span(rules))
            };
            assert!(!is_slashed || reports.iter().filter(is_far).count() >= quorum, "P1");
            assert!(!is_slashed || !report.reading().is_guarded() || plain >= quorum, "P6");
            if *decision == Decision::Accept && claim.is_party(rules) {
                assert_eq!(is_slashed, claim.is_objection(rules), "P3");
            }
        }
        let (then, now) = (usize::from(logged_under.validators), self.seated.len());
        self.note("slashed after a shrinking", !slashed.is_empty() && then > now);
        self.note("slashed after a growth", !slashed.is_empty() && then < now);
        self.note("accepted by another set", *decision == Decision::Accept && then != now);
        let has_left = |id: &ValidatorId| !self.seated.contains_key(id);
        assert!(reports.iter().all(|it| it.reading().is_guarded() || !has_left(&it.validator)));
        self.note("a leaver's report counted", counted.keys().any(has_left));
    }

    fn hand_over(&mut self, ledger: &Ledger, changes: &[Change]) {
        let mut stayers = BTreeSet::from_iter(self.seated.keys().copied());
        let least = quorum(stayers.len());
        for change in changes {
            let Some(seat) = change.validator() else { continue };
            stayers.remove(&seat);
            if change.gives_a_seat() {
                self.seated.insert(seat, Operator::default());
                continue;
            }
            self.seated.remove(&seat).unwrap();
        }
        for case in self.cases.values_mut() {
            let is_plain = |(_, reading): &(_, &Reading)| !reading.is_guarded();
            assert!(case.counted.iter().filter(is_plain).all(|(id, _)| stayers.contains(id)));
            case.judges = self.seated.keys().chain(case.counted.keys()).copied().collect();
            case.rules.validators = case.judges.len() as u16;
        }
        let (count, rules) = (self.seated.len(), ledger.rules());
        let faulty = count - quorum(count);
        assert!(
            ledger.seats().ids().eq(self.seated.keys().copied())
                && count == usize::from(rules.validators)
        );
        assert!(stayers.len() >= least && ledger.novices().count() <= faulty, "the history");
        assert!(rules.validate().is_ok() && usize::from(accepting_margin(rules)) > faulty);
        assert!(ledger.skip_lists().all(|list| list.len() <= faulty));
        assert!(ledger.open_blocks().all(|open| open.order.seats == *ledger.seats()));
        for (open, dispute) in ledger.disputes() {
            let has_quorum =
                open.evidence.len() >= quorum(self.cases[&open.reference].judges.len());
            assert_eq!(dispute.quorum_us.is_some(), has_quorum);
        }
        let header = Header { time_us: ledger.now_us(), ..Header::default() };
        let (view, parent_view, signers, signature, stakes, state) = <_>::default();
        let certificate = Certificate { signers, signature };
        self.handovers.push(Handover {
            header,
            view,
            parent_view,
            certificate,
            stakes,
            state,
            changes: changes.to_vec(),
        });
        for (&id, _) in self.seated.iter().filter(|(id, _)| !stayers.contains(id)) {
            assert_eq!((ledger.validator(id).stake, ledger.work(id).readings), (INITIAL_STAKE, 0));
        }
        assert!(postcard::from_bytes(&postcard::to_stdvec(ledger).unwrap()).as_ref() == Ok(ledger));
        self.note(format!("size {:02}", count.min(24)), true);
    }
}

#[test]
fn the_promises_and_the_limits_hold_at_every_size_on_any_way() {
    let mut tally = Tally::new();
    for seed in 0..PLAYS {
        println!("seed {seed}");
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let count = *[4, 5, 7, 10, 15, 20].choose(&mut rng).unwrap();
        let net = Net::new(count, count / 4, rng.random_range(1..=count - count / 4));
        let seated = (0..count).map(|id| (id, Operator::default())).collect();
        let mut play = Play {
            rng,
            net,
            seated,
            cases: BTreeMap::new(),
            handovers: Vec::new(),
            tally: &mut tally,
        };
        (1..=HEIGHTS)
            .for_each(|height| play.step(height, (seed + 2 * height / HEIGHTS).is_multiple_of(2)));
    }
    println!("{tally:#?}");
    // Each size from 4 to 24, each obstacle, and each kind of verdict.
    assert!(tally.len() == 29 && tally.values().all(|&count| count >= 5), "a case is missed");
}
