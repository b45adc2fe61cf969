//! Draws all that can cost a history at once: snapshots, moves, lost folders, late witnesses, seats
//! that are given away beside slow fetching, and histories that operators give up. No one lies.

use super::{
    Aftermath, Crash, FOR_GOOD, Fault, Moment, Plan, Reform, Style, draw_hosts, faults::Draw,
    limit::HEARD_WITHIN,
};
use crate::{
    Millis, Rng,
    keys::{SEEDED_VERSION, quorum_of},
    network::Cut,
};
use lattice_protocol::{PROTOCOL_VERSION, ValidatorId};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};

pub const DISASTERS_FROM_SEED: u64 = 20_000_000;
/// From here on, half of the lost histories end in a hold or just after one.
const HOLDS_FROM_SEED: u64 = DISASTERS_FROM_SEED + 50_000;
const SIZES: [u16; 8] = [4, 4, 4, 4, 5, 6, 7, 7];
/// A change that is asked for at the start is in force by then.
const ERA_ENDS: Millis = 70_000;
/// Machines that go back start again within this time.
const RESTORING: Millis = 3000;

/// What a seed is sure to have. Any of them can also have what the others do.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Theme {
    /// Some who know better get through in time.
    Witnessed,
    /// None does, so the rest must go on as after a power cut.
    Unwitnessed,
    /// Operators give up what too few still hold.
    GivenUp,
    /// Most seats or all are given away at once.
    Exodus,
}

/// Who plays which part, and when.
struct Cast {
    backup_at: Millis,
    strikes_at: Millis,
    /// They are down from before the backups until it strikes.
    laggards: Vec<usize>,
    /// They keep some proof of what came after the backups.
    witnesses: Vec<usize>,
    victims: Vec<usize>,
}

impl Plan {
    pub(super) fn disaster(seed: u64, sizes: Option<&[u16]>) -> Self {
        let rng = &mut Rng::seed_from_u64(seed);
        let theme = match seed % 8 {
            0 => Theme::Exodus,
            1 => Theme::Unwitnessed,
            2..=4 => Theme::GivenUp,
            _ => Theme::Witnessed,
        };
        let validators = *sizes.unwrap_or(&SIZES).choose(rng).expect("sizes");
        let hosts = draw_hosts(Style::Disaster, validators, rng);
        let cast = Cast::draw(theme, validators, rng);
        let reforms = draw_reforms(theme, validators, &cast, rng);
        let mut plan = Self { seed, hosts, reforms, ..Self::calm(validators) }.with_sites();
        let mut members: Vec<usize> = (0..validators.into()).collect();
        let mut draw = Draw::new(&plan.hosts, validators, rng);
        draw.add(Fault::Weather(draw.fair));
        draw.slow_fetching(theme, &plan.reforms, &cast);
        if seed >= HOLDS_FROM_SEED && draw.rng.random() {
            draw.cold_start_before(&cast);
        }
        draw.disaster(theme, &cast);
        draw.at = cast.strikes_at + draw.rng.random_range(35_000..50_000);
        match theme {
            Theme::Unwitnessed => members.retain(|it| !cast.witnesses.contains(it)),
            Theme::GivenUp => members = draw.giving_up(&cast),
            Theme::Witnessed | Theme::Exodus => {}
        }
        plan.heal_at = draw.at + 15_000;
        plan.healed = members.sample(draw.rng, quorum_of(validators)).copied().collect();
        plan.liars_stay = theme == Theme::GivenUp && draw.rng.random();
        draw.ending(Style::Disaster, plan.heal_at, &plan.healed);
        draw.torn_records(&plan.healed);
        plan.faults = draw.in_order();
        plan.version = if (seed / 8).is_multiple_of(4) { SEEDED_VERSION } else { PROTOCOL_VERSION };
        let is_kept = matches!(theme, Theme::Witnessed | Theme::Exodus);
        let sure_witness = is_kept.then_some(cast.witnesses[0] as ValidatorId);
        Self { style: Style::Disaster, sure_witness, ..plan }
    }
}

impl Cast {
    fn draw(theme: Theme, validators: u16, rng: &mut Rng) -> Self {
        let spare = usize::from(validators) - quorum_of(validators);
        let mut victims: Vec<usize> = (0..validators.into()).collect();
        victims.shuffle(rng);
        let witnesses = victims.drain(..rng.random_range(1..=spare)).collect();
        let laggard_count = if rng.random_bool(0.4) { rng.random_range(1..=spare) } else { 0 };
        let laggards = victims.drain(..laggard_count).collect();
        let backup_at = rng.random_range(10_000..20_000) + ERA_ENDS * rng.random_range(0..=1);
        let lost = match theme {
            Theme::Exodus => rng.random_range(2 * ERA_ENDS..3 * ERA_ENDS),
            _ if rng.random() => rng.random_range(8000..20_000),
            _ => rng.random_range(40_000..100_000),
        };
        Self { backup_at, strikes_at: backup_at + lost, laggards, witnesses, victims }
    }
}

/// Each is asked for at the start or just after the backups, so that many end an era in between.
fn draw_reforms(
    theme: Theme,
    validators: u16,
    cast: &Cast,
    rng: &mut Rng,
) -> Vec<(Millis, Reform)> {
    let mut seats: Vec<ValidatorId> = (0..validators).collect();
    seats.shuffle(rng);
    let reseats = match theme {
        Theme::Exodus => rng.random_range(quorum_of(validators)..=seats.len()),
        Theme::Witnessed => rng.random_range(0..=1),
        // A history that comes back would give a seat back to its leaver.
        Theme::Unwitnessed | Theme::GivenUp => 0,
    };
    if theme == Theme::Witnessed && rng.random() {
        seats.sort_by_key(|&seat| !cast.witnesses.contains(&seat.into()));
    }
    let (given, kept) = seats.split_at(reseats);
    let mut reforms: Vec<_> =
        given.iter().map(|&it| (cast.backup_at, Reform::Reseat(it))).collect();
    let [moves, rotations] = [(); 2].map(|()| *[0.0, 0.5, 0.5, 1.0].choose(rng).expect("shares"));
    for &seat in kept {
        let own = [(Reform::Move(seat), moves), (Reform::Rotate(seat, 0), rotations)];
        for (reform, share) in own {
            let from = cast.backup_at * rng.random_range(0..=1) + rng.random_range(0..5000);
            reforms.extend(rng.random_bool(share).then_some((from, reform)));
        }
    }
    reforms
}

impl Draw<'_> {
    fn stop(&mut self, machine: usize, aftermath: Aftermath, down_for: Millis) {
        self.add(Fault::Crash(machine, Crash { moment: Moment::EvenIfDown, aftermath, down_for }));
    }

    /// Leavers serve their history outside the link, so in half of all exoduses they are cut off too.
    fn slow_fetching(&mut self, theme: Theme, reforms: &[(Millis, Reform)], cast: &Cast) {
        let most = cast.strikes_at + 40_000;
        let are_leavers_far = theme == Theme::Exodus && self.rng.random();
        let leavers = usize::from(self.validators)..self.hosts.len();
        for &(_, reform) in reforms {
            let Reform::Reseat(seat) = reform else { continue };
            let lasts = if self.rng.random() { most } else { self.rng.random_range(0..most) };
            self.add(Fault::SlowFetching { machine: seat.into(), lasts });
            if are_leavers_far {
                let cut = leavers.clone().map(|leaver| (leaver, seat.into())).collect();
                self.add(Fault::Partition { cut, lasts });
            }
        }
    }

    /// What is then lost has few finalizations or none, and so little to prove it.
    fn cold_start_before(&mut self, cast: &Cast) {
        let soonest = cast.strikes_at.saturating_sub(40_000).max(cast.backup_at + 100);
        self.at = self.rng.random_range(soonest..(soonest + 12_000).min(cast.strikes_at - 1000));
        let running = cast.victims.iter().chain(&cast.witnesses);
        running.for_each(|&machine| self.stop(machine, Aftermath::PowerCut, 0));
    }

    fn disaster(&mut self, theme: Theme, cast: &Cast) {
        use Aftermath::{CopiedMachine, EmptyFolder, EmptyMachine, LostRecord, RestoredMachine};
        self.at = cast.backup_at - 2000;
        for &laggard in &cast.laggards {
            let until = cast.strikes_at + self.rng.random_range(1000..RESTORING);
            self.stop(laggard, Aftermath::PowerCut, until - self.at);
        }
        self.at = cast.backup_at;
        (0..self.validators.into()).for_each(|machine| self.add(Fault::Backup(machine)));
        self.at = cast.strikes_at;
        let is_mixed = theme != Theme::Unwitnessed && self.rng.random_bool(0.35);
        let leavers = (0..self.hosts.len()).filter(|&it| self.hosts[it].is_leaver);
        let leavers = Vec::from_iter(leavers.take(usize::from(theme == Theme::Witnessed)));
        for &victim in cast.victims.iter().chain(&leavers) {
            let fates = [
                RestoredMachine,
                CopiedMachine,
                EmptyMachine,
                EmptyFolder,
                LostRecord,
                Aftermath::Reset,
            ];
            let fate = if is_mixed { self.pick(&fates) } else { RestoredMachine };
            let down_for = self.rng.random_range(1000..RESTORING);
            if theme != Theme::Exodus || victim == cast.victims[0] {
                self.stop(victim, fate, down_for);
            }
        }
        for (nth, &witness) in cast.witnesses.iter().enumerate() {
            let latest =
                if nth == 0 { self.pick(&[2000, HEARD_WITHIN, HEARD_WITHIN]) } else { 80_000 };
            let away = self.rng.random_range(0..latest);
            match theme {
                Theme::Unwitnessed => self.stop(witness, Aftermath::PowerCut, FOR_GOOD),
                _ => self.delay_witness(witness, away, &cast.victims),
            }
        }
    }

    /// It gets through after `away`, but perhaps to only one of the `victims`.
    fn delay_witness(&mut self, witness: usize, away: Millis, victims: &[usize]) {
        use Aftermath::{EmptyFolder, LostRecord, PowerCut, RestoredFolder};
        let from = |others: &[usize]| -> Cut {
            others.iter().flat_map(|&other| [(witness, other), (other, witness)]).collect()
        };
        let all = Vec::from_iter((0..self.hosts.len()).filter(|&other| other != witness));
        match self.rng.random_range(0..8) {
            0 => self.add(Fault::Pause { machine: witness, lasts: away, clock_runs: true }),
            1 => self.add(Fault::Partition { cut: from(&all), lasts: away }),
            _ => {
                let fates =
                    [PowerCut, PowerCut, EmptyFolder, EmptyFolder, RestoredFolder, LostRecord];
                let fate = self.pick(&fates);
                self.stop(witness, fate, away);
            }
        }
        if self.rng.random_bool(0.3) {
            let unreached = self.rng.random_range(1..victims.len());
            self.add(Fault::Partition { cut: from(&victims[..unreached]), lasts: 60_000 });
        }
    }

    /// Returns those that are in the last history. The rest come back with an earlier one.
    fn giving_up(&mut self, cast: &Cast) -> Vec<usize> {
        let mut members = self.give_up(&cast.witnesses);
        if self.rng.random_bool(0.3) {
            let left_out: Vec<_> = members.sample(self.rng, 1).copied().collect();
            for machine in (0..self.validators.into()).filter(|it| !left_out.contains(it)) {
                self.stop(machine, Aftermath::CopiedMachine, FOR_GOOD);
            }
            self.at += 1000;
            members = self.give_up(&left_out);
        }
        let all = 0..usize::from(self.validators);
        if let Some(stray) = all.clone().find(|it| !members.contains(it))
            && self.rng.random()
        {
            self.add(Fault::Adopt(stray));
            members.push(stray);
        }
        members
    }

    /// Most often the `likely` are left out.
    fn give_up(&mut self, likely: &[usize]) -> Vec<usize> {
        let left_out = if self.rng.random_bool(0.8) { likely } else { &[] };
        let members: Vec<_> =
            (0..self.validators.into()).filter(|it| !left_out.contains(it)).collect();
        for &machine in left_out {
            let down_for = self.pick(&[0, 5000, 40_000]);
            self.stop(machine, Aftermath::Kill, down_for);
        }
        self.add(Fault::GiveUp(members.clone()));
        self.at += self.rng.random_range(45_000..70_000);
        if self.rng.random_bool(0.3) {
            let (machine, fate) = (self.pick(&members), Aftermath::EmptyFolder);
            self.stop(machine, fate, 1000);
            self.at += 10_000;
        }
        members
    }

    /// The power goes as one of a bare quorum, or each, saves its signing record. The first has
    /// a flipped bit beside it too.
    fn torn_records(&mut self, healed: &[usize]) {
        let (count, moment) = (self.pick(&[0, 0, 1, healed.len()]), Moment::RecordWrite);
        self.at += 1000;
        self.add(Fault::RotBesideRecord(healed[0]));
        for &machine in &healed[..count] {
            let crash = Crash { moment, aftermath: Aftermath::PowerCut, down_for: 1000 };
            self.add(Fault::Crash(machine, crash));
        }
    }
}
