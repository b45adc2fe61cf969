//! How validators on the previous release say that they have this one, and agree to switch.
//!
//! Each ready validator keeps a motion open that names this release. Once enough are open they approve
//! one that is fresh, and its handover is the switch.

use lattice_api::wire::{MotionEntry, MotionPage, Stage};
use lattice_node::THIS_RELEASE;
use lattice_protocol::{Change, Digest, Release, Rules, Signers, ValidatorId};
use serde::Serialize;
use std::{cmp::Reverse, collections::BTreeMap, fmt};

/// A motion counts as its author's approval, however old it is. Only signals this young are approved,
/// so all of a switch's quorum were running within that time.
const FRESH_FOR_US: u64 = 10_000_000;
/// As in every release so far. A motion's expiry so shows when it was logged.
const OPEN_FOR_US: u64 = 30 * 24 * 3_600_000_000;

/// Their ledgers refuse a [`Release`], and hold a switch to no threshold.
const UNPREPARED: [&str; 3] = ["0.2.0", "0.3.0", "0.4.0"];

/// In those, a motion that states the same rules this often stands for this release.
/// Three times stood for 0.5.0, and that handover stays in a network's history.
const REPEATS: usize = 4;

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// With no changes, it withdraws the seat's signal.
    Propose(Vec<Change>),
    Approve(Digest),
}

/// The motion that a node of this `version` takes. Repeating the coming rules can undo nothing, since
/// the ledger drops the motion if others pass, and no node approves one that was stale when it was logged.
fn signal_to(version: &str, coming_rules: &Rules) -> Vec<Change> {
    match UNPREPARED.contains(&version) {
        true => vec![Change::Rules(coming_rules.clone()); REPEATS],
        false => vec![THIS_RELEASE.into()],
    }
}

fn release_named_by(changes: &[Change]) -> Option<Release> {
    let repeats_rules =
        |run: &[Change]| run[0].new_rules().is_some() && run.iter().all(|it| *it == run[0]);
    Release::named_by(changes)
        .or(changes.windows(REPEATS).any(repeats_rules).then_some(THIS_RELEASE))
}

/// Of a motion or a handover.
pub fn names_this_release(changes: &[Change]) -> bool {
    release_named_by(changes) == Some(THIS_RELEASE)
}

/// Those that are open.
pub fn signals(release: Release, motions: &[MotionEntry]) -> impl Iterator<Item = &MotionEntry> {
    let open = motions.iter().filter(|it| !it.has_passed());
    open.filter(move |it| release_named_by(&it.motion.changes) == Some(release))
}

/// What one node shows of the way to a switch.
pub struct Readiness<'a> {
    pub version: &'a str,
    pub page: &'a MotionPage,
    pub absent: &'a Signers,
}

/// How far the network is on its way to another release.
#[derive(Serialize)]
pub struct Switch {
    protocol: u16,
    messages: u16,
    ready: Vec<ValidatorId>,
    needed: usize,
    /// The previous release's last, once that is settled.
    height: Option<u64>,
    /// What holds it up besides the count, or keeps this validator from counting.
    #[serde(skip_serializing_if = "Option::is_none")]
    obstacle: Option<String>,
}

impl fmt::Display for Switch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { protocol, messages, ref ready, needed, height, ref obstacle } = *self;
        match (Release { protocol, messages }) {
            THIS_RELEASE => write!(f, "to {}", env!("CARGO_PKG_VERSION"))?,
            _ => write!(f, "to protocol {protocol} with messages of version {messages}")?,
        }
        match height {
            Some(height) => write!(f, " after height {height}")?,
            None => {
                write!(f, " needs {needed} validators, and {} are ready: {ready:?}", ready.len())?
            }
        }
        obstacle.iter().try_for_each(|obstacle| write!(f, "; {obstacle}"))
    }
}

impl Readiness<'_> {
    /// The signals of those who are present, and are to keep their seats.
    fn counted(&self, release: Release) -> impl Iterator<Item = &MotionEntry> {
        let approved = self.page.motions.iter().filter(|it| it.is_approved());
        let changes = approved.flat_map(|it| &it.motion.changes);
        let out = Signers::from_iter(changes.filter_map(Change::unseats).chain(self.absent.iter()));
        signals(release, &self.page.motions).filter(move |it| !out.contains(it.motion.validator))
    }

    /// Approvals would then be a quorum of other seats than those that must run the new release.
    fn are_seats_changing(&self) -> bool {
        let passed = self.page.motions.iter().filter(|it| it.has_passed());
        passed
            .flat_map(|it| &it.motion.changes)
            .any(|it| it.gives_a_seat() || it.unseats().is_some())
    }

    fn open_motion_of(&self, seat: ValidatorId) -> Option<&MotionEntry> {
        self.page.motions.iter().find(|it| it.is_open_by(seat))
    }

    /// Release 0.4.0 takes the signal for new rules, and a network may be older than its limits.
    fn refusal(&self) -> Option<String> {
        let cause =
            self.page.coming_rules.validate_v3().err().filter(|_| self.version == "0.4.0")?;
        Some(format!(
            "0.4.0 takes no signal under this network's rules ({cause}): change that rule by a \
             motion, or agree on a time and restart without --previous"
        ))
    }

    fn obstacle(&self, me: ValidatorId) -> Option<String> {
        let own =
            self.open_motion_of(me).filter(|it| release_named_by(&it.motion.changes).is_none());
        let own = own
            .map(|it| format!("this validator cannot signal while its motion {} is open", it.id));
        let seats = self.are_seats_changing().then(|| "it waits for a change of seats".into());
        self.refusal().or(own).or(seats)
    }

    /// The one that is settled, or else the one for which most are ready.
    pub fn switch(&self, me: ValidatorId) -> Option<Switch> {
        let mut heights = BTreeMap::from_iter(self.refusal().map(|_| (THIS_RELEASE, None)));
        for MotionEntry { motion, stage, .. } in &self.page.motions {
            let Some(release) = release_named_by(&motion.changes) else { continue };
            let settled = heights.entry(release).or_default();
            if let Stage::Passed { height } = *stage {
                settled.get_or_insert(height);
            }
        }
        let switches = heights.into_iter().map(|(release, height)| Switch {
            protocol: release.protocol,
            messages: release.messages,
            ready: self.counted(release).map(|it| it.motion.validator).collect(),
            needed: Release::ready_needed(&self.page.coming_rules),
            height,
            obstacle: self.obstacle(me).filter(|_| height.is_none()),
        });
        switches.max_by_key(|it| (it.height.is_some(), it.ready.len()))
    }

    pub fn next_step(&self, me: ValidatorId) -> Option<Step> {
        let MotionPage { motions, coming_rules, time_us, .. } = self.page;
        if motions.iter().any(|it| it.has_passed() && names_this_release(&it.motion.changes)) {
            return None;
        }
        let signal = signal_to(self.version, coming_rules);
        // A seat has one open motion, and its operator's own is never replaced.
        let own = self.open_motion_of(me).map(|it| &it.motion.changes);
        if own.is_none_or(|own| names_this_release(own) && *own != signal) {
            return Some(Step::Propose(signal));
        }
        let ready =
            Vec::from_iter(self.counted(THIS_RELEASE).filter(|it| it.motion.changes == signal));
        let is_left_out = own == Some(&signal) && ready.iter().all(|it| it.motion.validator != me);
        let needed = Release::ready_needed(coming_rules);
        if ready.len() < needed || is_left_out || self.are_seats_changing() {
            return None;
        }
        let mut by_age = Vec::from_iter(ready.iter().filter_map(|it| match &it.stage {
            Stage::Open { approvals, expires_us, .. } => Some((*expires_us, (it, approvals))),
            _ => None,
        }));
        by_age.sort_by_key(|(expires_us, _)| *expires_us);
        // The author of an earlier signal may have died before enough were ready.
        let (completing_us, _) = *by_age.get(needed - 1)?;
        let fresh = by_age.into_iter().filter_map(|(expires_us, signal)| {
            (expires_us >= completing_us && expires_us + FRESH_FOR_US > time_us + OPEN_FOR_US)
                .then_some(signal)
        });
        match fresh.max_by_key(|(it, approvals)| (approvals.len(), Reverse(it.motion.validator))) {
            Some((best, approvals)) => (!approvals.contains(&me)).then_some(Step::Approve(best.id)),
            // A height takes one motion, so they renew theirs in turns.
            None => {
                let turn = (time_us / FRESH_FOR_US) as usize % ready.len();
                (ready[turn].motion.validator == me).then_some(Step::Propose(signal))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::Motion;

    fn rules() -> Rules {
        Rules { validators: 7, shards: 1, backers: 1, checkers: 1, ..Rules::default() }
    }

    fn open(validator: ValidatorId, changes: Vec<Change>) -> MotionEntry {
        let (motion, (awaited, novices)) =
            (Motion { validator, serial: 0, changes }, <_>::default());
        MotionEntry {
            id: motion.id(),
            motion,
            stage: Stage::Open {
                approvals: vec![validator],
                expires_us: OPEN_FOR_US,
                awaited,
                novices,
                vacates_after: None,
                obstacle: None,
                rotated: Vec::new(),
                orphaned: false,
            },
        }
    }

    fn page(coming_rules: &Rules, time_us: u64, motions: &[MotionEntry]) -> MotionPage {
        let page = serde_json::json!({
            "height": 1, "time_us": time_us, "motions": motions, "coming_rules": coming_rules,
            "next": 0, "total": 0,
        });
        serde_json::from_str(&page.to_string()).unwrap()
    }

    fn next_step(me: u16, version: &str, rules: &Rules, motions: &[MotionEntry]) -> Option<Step> {
        Readiness { version, page: &page(rules, 0, motions), absent: &<_>::default() }.next_step(me)
    }

    /// What seats 0 to 5 do, who all signalled at time 0.
    fn steps_of_six(time_us: u64, absent: &[u16], other: Option<MotionEntry>) -> Vec<Step> {
        let signals = (0..6).map(|seat| open(seat, vec![THIS_RELEASE.into()]));
        let page = page(&rules(), time_us, &Vec::from_iter(other.into_iter().chain(signals)));
        let absent = absent.iter().copied().collect();
        let readiness = Readiness { version: "0.5.0", page: &page, absent: &absent };
        (0..6).filter_map(|me| readiness.next_step(me)).collect()
    }

    #[test]
    fn an_old_signal_is_never_approved_and_one_seat_at_a_time_renews_its_own() {
        assert_eq!(steps_of_six(FRESH_FOR_US - 1, &[], None).len(), 5);
        for turn in 1..20 {
            let steps = steps_of_six(turn * FRESH_FOR_US, &[], None);
            assert_eq!(steps, [Step::Propose(vec![THIS_RELEASE.into()])]);
        }
    }

    #[test]
    fn a_signal_from_before_enough_were_ready_is_not_approved_however_fresh() {
        let mut signals = Vec::from_iter((0..6).map(|seat| open(seat, vec![THIS_RELEASE.into()])));
        if let Stage::Open { expires_us, .. } = &mut signals[3].stage {
            *expires_us += 1;
        }
        for time_us in [1, FRESH_FOR_US - 1, FRESH_FOR_US] {
            let page = page(&rules(), time_us, &signals);
            let readiness = Readiness { version: "0.5.0", page: &page, absent: &<_>::default() };
            for me in 0..6 {
                let expected = (me != 3).then_some(Step::Approve(signals[3].id));
                assert_eq!(readiness.next_step(me), expected);
            }
        }
    }

    #[test]
    fn neither_the_absent_nor_leavers_count_and_none_approves_while_seats_change() {
        assert_eq!(steps_of_six(0, &[3], None), []);
        let mut vacating = open(6, vec![Change::VacateSeat { validator: 3 }]);
        assert_eq!(steps_of_six(0, &[], Some(vacating.clone())).len(), 5);
        if let Stage::Open { vacates_after, .. } = &mut vacating.stage {
            *vacates_after = Some(64);
        }
        assert_eq!(steps_of_six(0, &[], Some(vacating)), []);
        let passed = open(6, vec![Change::VacateSeat { validator: 6 }]);
        let passed = MotionEntry { stage: Stage::Passed { height: 64 }, ..passed };
        assert_eq!(steps_of_six(0, &[], Some(passed)), []);
    }

    #[test]
    fn the_status_names_what_keeps_a_validator_from_signalling() {
        let shown = |version, page: &MotionPage| {
            Readiness { version, page, absent: &<_>::default() }.switch(0).map(|it| it.to_string())
        };
        let old = page(&Rules { floor_us: 5000, ..rules() }, 0, &[]);
        assert!(shown("0.4.0", &old).unwrap().contains("floor must be at least 10 ms"));
        assert_eq!(shown("0.5.0", &old), None);
        let motions = [open(0, vec![Change::Rules(rules())]), open(1, vec![THIS_RELEASE.into()])];
        let own = format!("its motion {} is open", motions[0].id);
        assert!(shown("0.5.0", &page(&rules(), 0, &motions)).unwrap().contains(&own));
    }

    #[test]
    fn no_one_approves_until_more_than_a_bare_quorum_is_ready() {
        for version in ["0.4.0", "0.5.0"] {
            let signal = signal_to(version, &rules());
            let step = |motions: &[_]| next_step(6, version, &rules(), motions);
            let mut signals = Vec::from_iter((1..7).rev().map(|seat| open(seat, signal.clone())));
            assert_eq!(step(&[]), Some(Step::Propose(signal.clone())));
            assert_eq!(step(&signals[..5]), None);
            assert_eq!(step(&signals), Some(Step::Approve(signals[5].id)));
            signals[5].stage = Stage::Passed { height: 64 };
            assert_eq!(step(&signals[5..]), None);
        }
    }

    #[test]
    fn a_signal_neither_undoes_a_change_nor_replaces_an_operator_s_motion() {
        let coming = Rules { checkers: 2, ..rules() };
        let [stale, signal] = [&rules(), &coming].map(|rules| signal_to("0.4.0", rules));
        assert!(signal.iter().all(|change| change.new_rules() == Some(&coming)));
        let step = |me, motions: &[_]| next_step(me, "0.4.0", &coming, motions);
        let mut motions = Vec::from_iter((0..6).map(|seat| open(seat, stale.clone())));
        motions.push(open(6, vec![Change::Rules(rules())]));
        assert_eq!(
            (step(0, &motions), step(6, &motions)),
            (Some(Step::Propose(signal.clone())), None)
        );

        motions.splice(..6, (0..6).map(|seat| open(seat, signal.clone())));
        assert_eq!(step(6, &motions), Some(Step::Approve(motions[0].id)));
    }

    #[test]
    fn this_release_shows_who_is_ready_for_one_that_it_does_not_know() {
        let signal = |seat, protocol| open(seat, vec![Release { protocol, messages: 7 }.into()]);
        let page = page(&rules(), 0, &[signal(0, 99), signal(2, 8), signal(5, 8)]);
        let switch = Readiness { version: "0.6.0", page: &page, absent: &<_>::default() }.switch(1);
        assert_eq!(
            switch.unwrap().to_string(),
            "to protocol 8 with messages of version 7 needs 6 validators, and 2 are ready: [2, 5]"
        );
    }
}
