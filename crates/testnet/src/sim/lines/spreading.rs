//! A proposal's way from its leader to the others.

use super::wires::Wires;
use lattice_protocol::ValidatorId;
use rand::seq::SliceRandom;

/// The most that one validator sends for one duty.
const BURST_BYTES: usize = 500_000;
const PIECE_PROOF_BYTES: usize = 300;

/// When each of `peers` has the proposal, by validator. `helpers` were up a moment ago, as far as
/// the leader knows, and take the duties in turn.
pub(super) fn spread(
    wires: &mut Wires,
    leader: ValidatorId,
    (peers, helpers): (&[ValidatorId], &[ValidatorId]),
    bytes: usize,
    now_us: u64,
) -> Vec<Option<u64>> {
    let width = wires.everyone().len().isqrt() + 1;
    let needed =
        if bytes * width <= 2 * BURST_BYTES { 1 } else { (bytes * width).div_ceil(BURST_BYTES) };
    let (sent, piece_bytes) = match needed {
        1 => (1, bytes),
        _ => ((3 * needed).div_ceil(2), bytes / needed + PIECE_PROOF_BYTES),
    };
    let mut helpers = Vec::from_iter(helpers.iter().copied().filter(|&it| it != leader));
    helpers.shuffle(&mut wires.rng);
    let mut duties = helpers.into_iter().cycle();
    let mut next_helper = || duties.next().unwrap_or(leader);
    let mut arrivals = vec![Vec::new(); wires.everyone().len()];
    for _ in 0..sent {
        let mut has_piece = vec![None; arrivals.len()];
        let mut pass = |from, to: ValidatorId, at_us| {
            let arrives_us = wires.queue(from, to, piece_bytes, at_us);
            super::keep_sooner(&mut has_piece[usize::from(to)], arrives_us);
            arrives_us
        };
        let carrier = if needed == 1 { leader } else { next_helper() };
        let carried_us =
            if carrier == leader { Some(now_us) } else { pass(leader, carrier, now_us) };
        let Some(carried_us) = carried_us else { continue };
        for share in peers.chunks(width) {
            let relay = next_helper();
            let Some(relayed_us) = pass(carrier, relay, carried_us) else { continue };
            share.iter().for_each(|&peer| _ = pass(relay, peer, relayed_us));
        }
        arrivals.iter_mut().zip(has_piece).for_each(|(pieces, this)| pieces.extend(this));
    }
    arrivals.iter_mut().map(|pieces| super::nth_soonest(pieces, needed)).collect()
}
