//! Who passes on what a leader sends to all.
//!
//! If every helper is near the leader, only a route's last hop is long, wherever it ends. That takes
//! no map of the network: the leader needs only its own round trips (`journal/near-helpers.md`).

use crate::{ORDINARY_LINE, term_of};
use lattice_protocol::ValidatorId;
use rand::{Rng, seq::SliceRandom};
use std::time::Duration;

/// At least one in so many validators helps, which bounds a helper's traffic, and makes it dear for
/// liars to be all of them.
const FEWEST_ONE_IN: usize = 8;
/// Round trips that differ by less are told apart more by busy loops than by distance.
const ALIKE: Duration = Duration::from_millis(15);

/// No one asks for a lost finalization. So in one of so many terms, it rests on no near relay.
const DIRECT_EVERY_TERMS: u64 = 4;

pub fn is_finalized_directly(view: u64) -> bool {
    term_of(view).is_multiple_of(DIRECT_EVERY_TERMS)
}

pub struct Near {
    /// The nearest come first, in a random order.
    pub helpers: Vec<ValidatorId>,
    /// How long a datagram travels to one of those.
    pub hop: Duration,
}

/// The `peers`, given with their round trips, that are quickest to bring `bytes` to each of so many
/// `validators`. `None` if too few are known.
pub fn near_helpers(
    mut peers: Vec<(ValidatorId, Duration)>,
    validators: usize,
    bytes: usize,
    rng: &mut impl Rng,
) -> Option<Near> {
    // With fewer answers, it may be the near ones that are missing.
    if peers.len() < validators.div_ceil(2) {
        return None;
    }
    peers.sort_by_key(|&(_, round_trip)| round_trip);
    // More helpers share the copies, and a way through a farther one is longer by about half its round trip.
    let on_one_line = Duration::from_secs_f64((bytes * validators) as f64 / ORDINARY_LINE);
    let time_with = |&count: &usize| on_one_line / count as u32 + peers[count - 1].1 / 2;
    let count = (validators.div_ceil(FEWEST_ONE_IN)..=peers.len()).min_by_key(time_with)?;
    let [nearest, farthest] = [validators.isqrt().min(count), count].map(|nth| peers[nth - 1].1);
    peers.retain(|&(_, round_trip)| round_trip <= farthest + ALIKE);
    peers.shuffle(rng);
    peers.sort_by_key(|&(_, round_trip)| round_trip > nearest + ALIKE);
    Some(Near { helpers: peers.into_iter().map(|(peer, _)| peer).collect(), hop: nearest / 2 })
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{SeedableRng, rngs::StdRng};
    use std::ops::Range;

    /// Each continent has its size and its round trip. Returns the helpers' ids.
    fn helpers(continents: &[(usize, u64)], bytes: usize) -> Option<Vec<ValidatorId>> {
        let trips =
            continents.iter().flat_map(|&(size, ms)| (0..size).map(move |nth| ms + nth as u64 % 7));
        let peers = (0..).zip(trips.map(Duration::from_millis)).collect();
        Some(near_helpers(peers, 1000, bytes, &mut StdRng::seed_from_u64(0))?.helpers)
    }

    fn is_all_of(helpers: &[ValidatorId], ids: Range<ValidatorId>) -> bool {
        helpers.len() == ids.len() && helpers.iter().all(|id| ids.contains(id))
    }

    #[test]
    fn a_continent_helps_alone_until_its_lines_would_take_longer_than_the_way_abroad() {
        let from_asia = [(200, 20), (50, 125), (300, 150), (450, 175)];
        assert!(is_all_of(&helpers(&from_asia, 100_000).unwrap(), 0..200));
        assert!(is_all_of(&helpers(&from_asia, 1_000_000).unwrap(), 0..1000));
    }

    #[test]
    fn a_small_continent_carries_and_the_next_helps_it_to_relay() {
        let helpers = helpers(&[(50, 20), (200, 125), (300, 190), (450, 280)], 1000).unwrap();
        assert!(is_all_of(&helpers[..50], 0..50) && is_all_of(&helpers[50..], 50..250));
    }

    #[test]
    fn a_third_that_answers_alone_is_not_taken_for_near() {
        assert_eq!(helpers(&[(333, 0)], 1000), None);
    }
}
