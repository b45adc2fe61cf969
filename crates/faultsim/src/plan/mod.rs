//! All that will go wrong in a run, drawn from its seed.

mod faults;

use crate::{
    Millis, Rng,
    keys::quorum_of,
    liar::{Lies, Trick},
    network::{Cut, Weather},
    witness::Fuse,
};
use lattice_protocol::ValidatorId;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};

#[derive(Clone, Debug)]
pub struct Plan {
    pub(crate) seed: u64,
    pub(crate) style: Style,
    pub(crate) validators: u16,
    /// One for each validator, in order, and then the twins.
    pub(crate) hosts: Vec<Host>,
    /// In order of time.
    pub(crate) faults: Vec<(Millis, Fault)>,
    pub(crate) heal_at: Millis,
    /// Exactly a quorum of honest machines.
    pub(crate) healed: Vec<usize>,
    /// Whether liars stay up after the healing. All other machines outside it go down.
    pub(crate) liars_stay: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    /// Nothing goes wrong before the healing.
    Calm,
    /// The whole network stops for longer than a dispute's window, and nothing else goes wrong.
    Outage,
    /// Validators lose their disks one at a time, far beyond the fault budget. The network is
    /// never stuck without them, so they must still never contradict themselves.
    Rolling,
    /// A random choice of faults and liars.
    Chaos,
}

#[derive(Clone, Debug)]
pub struct Host {
    pub validator: ValidatorId,
    /// Twins have this too, perhaps with no tricks.
    pub lies: Option<Lies>,
    pub may_lose_disk: bool,
    /// How fast its clock runs.
    pub clock_permille: u64,
}

#[derive(Clone, Debug)]
pub enum Fault {
    Weather(Weather),
    Partition { cut: Cut, lasts: Millis },
    Pause { machine: usize, lasts: Millis, clock_runs: bool },
    Crash(usize, Crash),
    Backup(usize),
}

#[derive(Clone, Copy, Debug)]
pub struct Crash {
    pub moment: Moment,
    pub aftermath: Aftermath,
    pub down_for: Millis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Now,
    /// After this many more writes and syncs, the next fails.
    Write(u64),
    Send(Fuse),
}

/// What the machine finds on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aftermath {
    /// All that was written.
    Kill,
    /// All that was synced, and any sectors of the rest.
    PowerCut,
    /// Its last backup.
    Rollback,
    Wipe,
}

/// Most are small, since they cost less and each fault there is a larger share.
const SIZES: [u16; 16] = [4, 4, 4, 4, 4, 5, 5, 6, 6, 6, 7, 7, 8, 9, 12, 16];

impl Plan {
    pub fn new(seed: u64) -> Self {
        let mut rng = Rng::seed_from_u64(seed);
        let style = match seed % 32 {
            0 => Style::Calm,
            1 | 17 => Style::Outage,
            2 | 18 => Style::Rolling,
            _ => Style::Chaos,
        };
        let validators = *SIZES.choose(&mut rng).expect("sizes");
        let hosts = draw_hosts(style, validators, &mut rng);
        let heal_at = rng.random_range(70_000..180_000);
        let mut faults = faults::draw(style, &hosts, heal_at, &mut rng);
        faults.sort_by_key(|&(at, _)| at);
        let honest: Vec<usize> = (0..hosts.len()).filter(|&i| hosts[i].lies.is_none()).collect();
        let healed = honest.sample(&mut rng, quorum_of(validators)).copied().collect();
        Self { seed, style, validators, hosts, faults, heal_at, healed, liars_stay: rng.random() }
    }

    pub(crate) fn is_liar(&self, validator: ValidatorId) -> bool {
        self.hosts[usize::from(validator)].lies.is_some()
    }
}

/// Liars and lost disks share the fault budget, and a quorum is honest.
fn draw_hosts(style: Style, validators: u16, rng: &mut Rng) -> Vec<Host> {
    let honest = |validator| Host {
        validator,
        lies: None,
        may_lose_disk: style == Style::Rolling,
        clock_permille: rng.random_range(990..=1010),
    };
    let mut hosts: Vec<Host> = (0..validators).map(honest).collect();
    if style != Style::Chaos {
        return hosts;
    }
    let (size, quorum) = (usize::from(validators), quorum_of(validators));
    let budget = 2 * quorum - size - 1;
    let most_liars = budget.min(size - quorum);
    let liar_count = if rng.random() { most_liars } else { rng.random_range(0..=most_liars) };
    let mut order: Vec<ValidatorId> = (0..validators).collect();
    order.shuffle(rng);
    let (liars, forgetful) = order[..budget].split_at(liar_count);
    forgetful.iter().for_each(|&validator| hosts[usize::from(validator)].may_lose_disk = true);
    for &liar in liars {
        let has_twin = rng.random_bool(0.3);
        let trick_count = rng.random_range(usize::from(!has_twin)..=2);
        let tricks = Trick::DRAWN.sample(rng, trick_count).copied().collect();
        let host = &mut hosts[usize::from(liar)];
        (host.lies, host.may_lose_disk) = (Some(Lies { tricks, gang: liars.to_vec() }), true);
        let twin = has_twin.then(|| host.clone());
        hosts.extend(twin);
    }
    hosts
}
