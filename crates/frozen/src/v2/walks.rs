//! The two walks over a block's seats, either of which may reach the margin (S2, S5).
//!
//! One counts every seat, so suspecting the wrong validators costs a block nothing. The other skips
//! the suspects, so a third that keeps its seats silent cannot double the work of the rest.

use super::{
    Seat,
    sampling::{self, APPROVAL_WEIGHT, Margin},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Walk {
    Everyone,
    Unsuspected,
}

impl Walk {
    const BOTH: [Self; 2] = [Self::Everyone, Self::Unsuspected];

    /// What this seat's silence weighs, unless the walk skips it.
    fn weight(self, seat: &Seat) -> Option<u8> {
        match self {
            Self::Everyone => Some(seat.silence_weight),
            Self::Unsuspected => seat.unsuspected_weight,
        }
    }

    fn margin(self, needed: u16, seats: &[Seat], approves: impl Fn(&Seat) -> bool) -> Margin {
        let silence = |seat| self.weight(seat).map(|weight| (!approves(seat)).then_some(weight));
        sampling::margin(needed, seats.iter().filter_map(silence))
    }

    /// At the rate at which it has gained so far, but at least the rate against a silent third.
    fn seats_lacking(self, needed: u16, seats: &[Seat], approves: impl Fn(&Seat) -> bool) -> usize {
        let Margin::ShortBy(short) = self.margin(needed, seats, approves) else { return 0 };
        let (short, approval) = (short as usize, usize::from(APPROVAL_WEIGHT));
        let gain = (usize::from(needed) * approval).saturating_sub(short);
        match seats.len() {
            0 => needed.into(),
            drawn => (short * drawn).div_ceil(gain.max(drawn * approval / 3)),
        }
    }
}

/// Whether either walk over these seats has a margin of `needed`, if just those approve.
pub(crate) fn has_margin(needed: u16, seats: &[Seat], approves: impl Fn(&Seat) -> bool) -> bool {
    Walk::BOTH.iter().any(|walk| walk.margin(needed, seats, &approves) == Margin::Reached)
}

/// How many more approvals the nearer walk needs.
pub(crate) fn approvals_lacking(
    needed: u16,
    seats: &[Seat],
    approves: impl Fn(&Seat) -> bool,
) -> usize {
    let [one, other] = Walk::BOTH.map(|walk| match walk.margin(needed, seats, &approves) {
        Margin::Reached => 0,
        Margin::ShortBy(short) => short.div_ceil(APPROVAL_WEIGHT.into()) as usize,
    });
    one.min(other)
}

/// How many more seats the nearer walk needs.
pub(crate) fn seats_lacking(
    needed: u16,
    seats: &[Seat],
    approves: impl Fn(&Seat) -> bool,
) -> usize {
    let [one, other] = Walk::BOTH.map(|walk| walk.seats_lacking(needed, seats, &approves));
    one.min(other)
}
