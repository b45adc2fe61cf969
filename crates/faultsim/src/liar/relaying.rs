//! Lies about proposals on their way: others' as a relay, and the pieces of its own.

use super::{Liar, Sends};
use lattice_node::Message;
use lattice_ordering as ordering;
use lattice_protocol::ValidatorId;
use rand::RngExt;

/// Whoever gets a damaged copy shuns its sender, which can then withhold nothing more from it.
pub(super) const DAMAGE_CHANCE: f64 = 0.02;

impl Liar {
    pub(super) fn misrelay(
        &mut self,
        to: Vec<ValidatorId>,
        mut message: Message,
        damage_chance: f64,
    ) -> Sends {
        let (leader, bytes) = match &mut message {
            Message::Ordering(ordering::Message::Proposal { proposal, .. }) => {
                (proposal.leader(), &mut proposal.batch.body)
            }
            Message::Ordering(ordering::Message::Piece(piece)) => {
                (piece.leader(), &mut piece.parcel.message.bytes)
            }
            _ => return vec![(to, message)],
        };
        if leader == self.signer.me {
            return vec![(to, message)];
        }
        if self.rng.random_bool(damage_chance) {
            *bytes = bytes.iter().map(|byte| !byte).collect();
        }
        vec![(self.some_of(to), message)]
    }

    /// Whether a node gets the proposal then depends on which pieces reach it first.
    pub(super) fn miscode(&mut self, mut message: Message) -> Message {
        if let Message::Ordering(ordering::Message::Piece(piece)) = &mut message
            && piece.leader() == self.signer.me
        {
            let mut parcel = piece.parcel.message.clone();
            match self.rng.random_range(0..8) {
                0 => parcel.bytes = parcel.bytes.iter().map(|byte| !byte).collect(),
                1 => parcel.cut.header.0[0] ^= 1,
                _ => {}
            }
            piece.parcel = self.signer.secret.sign(&self.signer.network, parcel);
        }
        message
    }
}

#[cfg(test)]
mod tests {
    use crate::{
        Millis, Outcome, Plan, Summary,
        liar::{Lies, Trick},
        network::{LineFault, Weather},
        plan::{FOR_GOOD, Fault, Traffic},
        run,
        tests::plan,
    };

    /// Leaders cut their proposals for either of these.
    fn thin_lines_and_loss() -> [Vec<(Millis, Fault)>; 2] {
        let line = LineFault::Thin { kbit_s: 4000, queue: 25 };
        let lines = (0..16).map(|machine| (0, Fault::Line { machine, line, lasts: FOR_GOOD }));
        let weather = Weather { loss: 0.05, delay: 50, jitter: 20, ..Weather::default() };
        [lines.collect(), vec![(0, Fault::Weather(weather))]]
    }

    fn busy_network_with_a_lying_third(tricks: &[Trick], faults: Vec<(Millis, Fault)>) -> Summary {
        // Fewer blocks would make batches that are too short to be cut.
        let scenario = "traffic = { work = '5ms', hot_shards = 3, hot_slot = '60ms' }".into();
        let traffic = Traffic { scenario, liars: Vec::new(), lasts: 5000 };
        let mut plan = Plan { traffic, healed: (0..11).collect(), ..plan(16, 40_000, faults) };
        for host in &mut plan.hosts[11..] {
            host.lies = Some(Lies { tricks: tricks.to_vec(), gang: (11..16).collect() });
        }
        let summary = run(&plan).unwrap();
        assert_eq!(summary.outcome, Outcome::Recovered);
        summary
    }

    #[test]
    fn relays_that_drop_and_damage_proposals_stop_nothing() {
        for faults in thin_lines_and_loss() {
            let summary = busy_network_with_a_lying_third(&[Trick::Misrelay], faults);
            assert!(summary.longest_standstill_ms < 10_000, "{summary:?}");
        }
    }

    /// Above, only two or three damaged copies reach an honest node in a run, and at times none.
    #[test]
    fn relays_that_damage_proposals_are_shunned() {
        for faults in thin_lines_and_loss() {
            let summary = busy_network_with_a_lying_third(&[Trick::Deface], faults);
            assert!(
                summary.liars_shunned > 0 && summary.longest_standstill_ms < 10_000,
                "{summary:?}"
            );
        }
    }

    #[test]
    fn leaders_that_code_badly_are_shunned_and_their_honest_relays_are_not() {
        for faults in thin_lines_and_loss() {
            let summary = busy_network_with_a_lying_third(&[Trick::Miscode], faults);
            assert!(summary.liars_shunned > 0, "{summary:?}");
        }
    }
}
