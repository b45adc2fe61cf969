//! Which blocks idle lanes may start on before their dispute opens (W8).
//!
//! A runaway block shows in its checkers' silence long before one of them reaches the timeout.
//! This only reads the ledger, so a wrong guess costs idle lane time and nothing else.

use crate::{Answer, Ledger, OpenBlock, Phase, demand::Depth};

pub(crate) fn k(name: &'static str, default: u64) -> u64 {
    thread_local!(static K: std::cell::RefCell<Vec<(&'static str, u64)>> = Default::default());
    K.with_borrow_mut(|k| match k.iter().find(|(n, _)| std::ptr::eq(*n, name)) {
        Some(&(_, v)) => v,
        None => {
            let v = std::env::var(name).map_or(default, |v| v.parse().unwrap());
            k.push((name, v));
            v
        }
    })
}

impl Ledger {
    /// How deep a lane without a seat or a booking should take this block, if at all.
    pub(crate) fn head_start(&self, open: &OpenBlock) -> Option<Depth> {
        if !self.looks_runaway(open) {
            return None;
        }
        let suspects = self.open_blocks().filter(|o| self.looks_runaway(o)).count();
        match suspects + self.open_disputes() {
            n if n as u64 > k("K_MAX", 100) => None,
            1 => Some(self.full_depth(open)),
            _ if k("K_HURRY", 0) == 0 => Some(self.full_depth(open)),
            _ => Some(Depth::hurried(&self.rules)),
        }
    }

    pub(crate) fn head_start_rank(&self, open: &OpenBlock, me: u16) -> u64 {
        if k("K_JITTER", 0) > 0 {
            let hash =
                lattice_protocol::Digest::of(&[&open.reference.digest.0, &me.to_be_bytes()]).0;
            return open.checkers[0].drawn_us + k("K_JITTER", 0) * 1000 * u64::from(hash[0]) / 256;
        }
        let slow = u64::from(self.ratio_ppm(me).unwrap_or(0)) > k("K_SLOW", 0) * 10_000;
        let near =
            |o: &&OpenBlock| o.logged_us.abs_diff(open.logged_us) <= k("K_NEAR", 2000) * 1000;
        let mut s: Vec<_> = self
            .open_blocks()
            .filter(|o| self.looks_runaway(o))
            .filter(near)
            .map(|o| (o.logged_us, o.reference.shard, o.reference.slot))
            .collect();
        if k("K_ROT", 0) == 0 || !slow {
            return open.logged_us;
        }
        s.sort();
        let first = s[usize::from(me) % s.len()];
        if (first.1, first.2) == (open.reference.shard, open.reference.slot) {
            s[0].0
        } else {
            open.logged_us + 1
        }
    }

    pub(crate) fn looks_runaway(&self, open: &OpenBlock) -> bool {
        let Some(first) = open.checkers.first().filter(|_| open.phase == Phase::Checking) else {
            return false;
        };
        let waited_us = self.now_us - first.drawn_us;
        if waited_us < k("K_T1", 1900) * 1000 {
            return false;
        }
        let first_draw = open.checkers.iter().take_while(|seat| seat.drawn_us == first.drawn_us);
        let answered = first_draw.clone().filter(|seat| seat.answer != Answer::Awaited).count();
        let percent =
            if waited_us < k("K_T2", 2500) * 1000 { k("K_P1", 20) } else { k("K_P2", 50) };
        answered * 100 < first_draw.count() * percent as usize
    }
}
