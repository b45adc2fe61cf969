//! What a leader knows of its peers' distances: the echoes of one showing of its ticket.

use super::wires::Wires;
use lattice_ordering::{Near, near_helpers};
use lattice_protocol::{Signers, ValidatorId};
use rand::RngExt;
use std::time::Duration;

const TICKET_BYTES: usize = 110;
const ECHO_BYTES: usize = 8;

#[derive(Default)]
pub(super) struct Survey {
    round_trips: Vec<(ValidatorId, Duration)>,
    /// It has made a proposal in this term, and one that over a third have lacked.
    pub has_proposed: bool,
    pub has_failed: bool,
}

impl Survey {
    /// Loops are busy for `busy_us` in every `height_us`, and echo only after that.
    pub fn take(
        wires: &mut Wires,
        leader: ValidatorId,
        (busy_us, height_us): (u64, u64),
        at_us: u64,
    ) -> Self {
        let peers = Vec::from_iter(wires.seated().into_iter().filter(|&it| it != leader));
        let mut round_trip = |peer| {
            let asked_us = wires.send(leader, peer, TICKET_BYTES, at_us)?;
            let left_us = asked_us - wires.delay_us(leader, peer);
            let wait_us = busy_us.saturating_sub(wires.rng.random_range(0..=height_us));
            let echoed_us = wires.send(peer, leader, ECHO_BYTES, asked_us + wait_us)?;
            Some((peer, Duration::from_micros(echoed_us - left_us)))
        };
        let round_trips = peers.into_iter().filter_map(&mut round_trip).collect();
        Self { round_trips, has_proposed: false, has_failed: false }
    }

    /// Those for so many bytes. With `fit`, only its members help.
    pub fn helpers(&self, wires: &mut Wires, bytes: usize, fit: Option<&Signers>) -> Option<Near> {
        let is_fit = |&(peer, _): &_| !self.has_failed && fit.is_none_or(|fit| fit.contains(peer));
        let peers = self.round_trips.iter().copied().filter(is_fit).collect();
        near_helpers(peers, wires.seated().len(), bytes, &mut wires.rng)
    }

    pub fn farthest_first(&self, wires: &Wires) -> Vec<ValidatorId> {
        let mut round_trips = vec![None; wires.everyone().len()];
        self.round_trips.iter().for_each(|&(peer, it)| round_trips[usize::from(peer)] = Some(it));
        let mut peers = Vec::from_iter(wires.everyone());
        peers.sort_by_key(|&peer| std::cmp::Reverse(round_trips[usize::from(peer)]));
        peers
    }
}
