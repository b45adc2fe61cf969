use super::{
    agreement::{HOUR_US, STRAGGLERS_AWAITED_US},
    *,
};
use lattice_ledger::{Chance, Ledger};
use lattice_protocol::{Approval, Change, Digest, PROTOCOL_VERSION, Petition, Rules, Secret};

const NEXT: Release = Release { protocol: PROTOCOL_VERSION + 1, messages: 9 };

/// Seven seats, of which five are a quorum and six must be ready.
struct Network {
    ledger: Ledger,
    staged: [Option<Release>; 7],
    absent: Vec<ValidatorId>,
}

impl Network {
    fn with_programs(count: usize) -> Self {
        let rules = Rules { validators: 7, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
        let staged = std::array::from_fn(|seat| (seat < count).then_some(NEXT));
        Self { ledger: Ledger::new(&rules), staged, absent: Vec::new() }
    }

    fn seen_by<T>(&self, me: ValidatorId, look: impl FnOnce(Agreement) -> T) -> T {
        let (is_absent, staged) = (&|it| self.absent.contains(&it), self.staged[usize::from(me)]);
        look(Agreement { ledger: &self.ledger, is_absent, me, staged })
    }

    fn take(&mut self, validator: ValidatorId, step: Step) {
        let (secret, network) = (Secret::test_validator(0, validator), &Digest::default());
        let petition = match step {
            Step::Propose(proposal) => secret.sign(network, *proposal).into(),
            Step::Approve(motion) => {
                Petition::Approval(secret.sign(network, Approval { validator, motion }))
            }
        };
        assert_eq!(self.ledger.wants_petition(&petition), Ok(true));
        self.ledger.govern(1, &[petition]);
    }

    fn step(&mut self, seat: ValidatorId) {
        self.seen_by(seat, |it| it.next_step()).into_iter().for_each(|step| self.take(seat, step));
    }

    /// Whether the switch has passed once all have done what they would.
    fn passes(&mut self) -> bool {
        for seat in (0..3).flat_map(|_| 0..7) {
            if !self.absent.contains(&seat) {
                self.step(seat);
            }
        }
        !self.ledger.scheduled().is_empty()
    }

    fn wait(&mut self, span_us: u64) {
        let chance = Chance { beacon: Digest::default(), term: 0, starts_term: true };
        self.ledger.apply(self.ledger.now_us() + span_us, chance, &[], &[]);
    }

    fn status(&self, seat: ValidatorId) -> Switch {
        self.seen_by(seat, |it| it.switch()).unwrap()
    }
}

#[test]
fn a_switch_passes_at_once_when_all_who_are_present_have_the_program() {
    let mut network = Network::with_programs(6);
    assert!(!network.passes());
    network.absent = vec![6];
    assert!(network.passes());
    assert_eq!(network.ledger.open_motions().count(), 0);
    assert_eq!(network.status(6).height, Some(64));
    assert!(network.status(6).leaves_it_behind() && !network.status(0).leaves_it_behind());
}

#[test]
fn a_straggler_is_awaited_for_three_days_from_when_enough_were_ready() {
    let mut network = Network::with_programs(5);
    assert!(!network.passes());
    network.wait(2 * STRAGGLERS_AWAITED_US);
    assert!(!network.passes() && !network.status(5).leaves_it_behind());
    network.staged[5] = Some(NEXT);
    assert!(!network.passes());
    network.wait(STRAGGLERS_AWAITED_US - HOUR_US);
    assert!(!network.passes());
    assert!(network.status(0).to_string().contains("up to 1 h for 1 more, such as [6]"));
    network.wait(HOUR_US);
    assert!(network.passes());
}

#[test]
fn signals_of_the_absent_count_for_nothing() {
    let mut network = Network::with_programs(7);
    (0..7).for_each(|seat| network.step(seat));
    network.absent = vec![5, 6];
    network.wait(2 * STRAGGLERS_AWAITED_US);
    assert!(!network.passes());
    assert_eq!(network.status(0).ready, [0, 1, 2, 3, 4]);
}

#[test]
fn a_liar_who_renews_its_signal_cannot_make_the_others_begin_again_twice() {
    let mut network = Network::with_programs(7);
    (0..7).for_each(|seat| network.step(seat));
    for seats in [1..4, 1..4, 4..7] {
        seats.for_each(|seat| network.step(seat));
        network.wait(1);
        let renewal = network.ledger.proposal(0, vec![NEXT.into()]);
        network.take(0, Step::Propose(renewal.into()));
    }
    assert_eq!(network.ledger.scheduled()[0].motion.validator, 1);
}

#[test]
fn a_signal_follows_the_staged_program_and_never_replaces_its_operators_motion() {
    let mut network = Network::with_programs(2);
    let own = network.ledger.proposal(0, vec![Change::RetireShard { shard: 0 }]);
    network.take(0, Step::Propose(own.into()));
    assert!(!network.passes());
    assert_eq!(network.status(0).ready, [1]);
    assert!(network.status(0).to_string().contains("cannot signal while its motion"));

    network.staged[..2].copy_from_slice(&[None, Some(Release { messages: 10, ..NEXT })]);
    assert!(!network.passes());
    assert_eq!((network.status(2).messages, network.status(2).ready), (10, vec![1]));

    network.staged[1] = None;
    assert!(!network.passes());
    assert_eq!(network.seen_by(2, |it| it.switch()), None);
    assert_eq!(network.ledger.open_motions().count(), 1);
}
