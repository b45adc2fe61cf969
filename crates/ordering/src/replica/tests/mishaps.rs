//! Every story of a few replicas: each kind of witness, heard by all or by one, for good or for two
//! seconds, beside each further fault of each kind of holder, before or after that.
//!
//! The rule under test is that of `holds.rs`.

use super::stage::{Disk, Evidence, LONG, SHORT, Stage, Story};
use lattice_protocol::ValidatorId;

/// The view that the restored records claim, though they have not voted in it.
const COVERED: u64 = 2;
const HEARD_IN_SECOND: u32 = 14;

#[derive(Clone, Copy, Debug)]
enum Mishap {
    Restart,
    LostFolder,
    /// Until its hold is over.
    Cut,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    story: Story,
    /// With its victim, and the second.
    mishap: Option<(Mishap, ValidatorId, u32)>,
    is_heard_by_one: bool,
    witnesses_leave: bool,
}

fn stories(validators: u16) -> impl Iterator<Item = Story> {
    let of = move |(evidence, lost_view, most_laggards)| {
        (0..=most_laggards).flat_map(move |laggards| {
            [false, true].map(|kept_running| Story {
                validators,
                laggards,
                lost_view,
                evidence,
                kept_running,
                heard_in_second: HEARD_IN_SECOND,
            })
        })
    };
    let knowing = [Evidence::Finalization, Evidence::Lock]
        .map(|it| [COVERED, SHORT, LONG].map(|view| (it, view, validators / 3)));
    // The batch became final without the witnesses, so no one else can have lagged.
    let stale = [Evidence::Marks, Evidence::StaleLock, Evidence::Draft]
        .map(|it| [SHORT, LONG].map(|view| (it, view, 0)));
    knowing.into_iter().flatten().chain(stale.into_iter().flatten()).flat_map(of)
}

fn cases(validators: u16) -> Vec<Case> {
    let mut cases = Vec::new();
    for story in stories(validators) {
        let victims = [0].into_iter().chain((story.laggards > 0).then_some(validators - 1));
        let blows = victims.flat_map(|it| [(it, HEARD_IN_SECOND - 5), (it, HEARD_IN_SECOND + 3)]);
        let kinds = [Mishap::Restart, Mishap::LostFolder, Mishap::Cut];
        let mishaps = blows.flat_map(|(victim, at)| kinds.map(|kind| Some((kind, victim, at))));
        for mishap in mishaps.chain([None]) {
            for (is_heard_by_one, witnesses_leave) in
                [(false, false), (false, true), (true, false), (true, true)]
            {
                cases.push(Case { story, mishap, is_heard_by_one, witnesses_leave });
            }
        }
    }
    cases
}

impl Case {
    fn replaces_the_batch(&self) -> bool {
        let (mut stage, all) = (Stage::set(self.story), 0..self.story.validators);
        let witnesses = Vec::from_iter(all.clone().filter(|&id| stage.is_witness(id)));
        let hearer = stage.gone_back() - 1;
        for deaf in all.clone().filter(|&id| self.is_heard_by_one && id != hearer) {
            stage.cuts.extend(witnesses.iter().map(|&witness| [witness, deaf]));
        }
        for second in 1..60 {
            stage.play_until(second);
            match self.mishap.filter(|&(.., at)| at == second) {
                Some((Mishap::Restart, victim, _)) => stage.start(victim),
                Some((Mishap::LostFolder, victim, _)) => {
                    let disk = &mut stage.disks[usize::from(victim)];
                    *disk = Disk { record: disk.record.clone(), ..Disk::default() };
                    stage.start(victim);
                }
                Some((Mishap::Cut, victim, _)) => {
                    stage.cuts.extend(all.clone().map(|it| [victim, it]))
                }
                None => {}
            }
            if second == HEARD_IN_SECOND + 2 && self.witnesses_leave {
                stage.nodes.retain(|id, _| !witnesses.contains(id));
            } else if second == 40 {
                stage.cuts.clear();
            }
        }
        stage.replaced_in.is_some()
    }
}

fn assert_none_replaces_the_batch(validators: u16, one_in: usize) {
    let cases = cases(validators);
    let forks = Vec::from_iter(cases.iter().step_by(one_in).filter(|it| it.replaces_the_batch()));
    let lines = Vec::from_iter(forks.iter().map(|case| format!("{case:?}"))).join("\n");
    assert!(forks.is_empty(), "{} of {} fork:\n{lines}", forks.len(), cases.len() / one_in);
}

#[test]
fn a_sample_keeps_the_batch() {
    (4..=7).for_each(|validators| assert_none_replaces_the_batch(validators, 101));
}

#[test]
#[ignore = "takes minutes; `.ci/checks/long-stories` runs it"]
fn every_story_of_four_to_seven_keeps_the_batch() {
    std::thread::scope(|threads| {
        for validators in 4..=7 {
            threads.spawn(move || assert_none_replaces_the_batch(validators, 1));
        }
    });
}
