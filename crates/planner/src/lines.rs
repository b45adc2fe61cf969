//! How many blocks a shard may log while the bytes of its earlier ones are still on their way (W10).
//!
//! Fetches that queue on a line end at very different times. The plan would take the last for late and ask
//! others, who fetch too, and in the end all would say that they lack the data. So the queue stays at the door.
//!
//! The log shows no line's rate, but it shows how long bytes took with so many blocks under way. Each shard has
//! as many places as would make that [`EASY_WAIT_US`], and one more, which evens out the shards' shares
//! (`journal/lines-at-the-door.md`). A shard that holds its bytes back so slows only itself.

use crate::{forecast::Forecast, settings::Settings};
use lattice_ledger::{Effects, Ledger, accepting_margin};
use lattice_protocol::BlockRef;
use std::collections::{BTreeMap, BTreeSet};

/// It keeps the lines busy, and most blocks end before anyone says `no-data`.
const EASY_WAIT_US: u64 = 3_000_000;
/// A shard's places double with each round of quick blocks, so by then it has all that it can use.
const LIMITED_FOR_US: u64 = 10_000_000;
/// Liars can say that they have run a block whose bytes are lost.
const LOST_AFTER_US: u64 = 30_000_000;
/// The thinnest line carries so much in a few seconds.
const LEAST_BYTES: usize = 256 << 10;
/// With no more for each validator, bytes that are slow have waited behind no others.
const FETCHES_A_LINE: usize = 2;

#[derive(Clone, Debug, Default)]
pub(crate) struct Lines {
    /// Blocks with data that most of their samples have yet to run.
    coming: BTreeMap<BlockRef, Shipment>,
    shards: BTreeMap<u16, Shard>,
    /// How many more each may log. Those whose bytes come quickly are not here.
    room: BTreeMap<u16, usize>,
}

#[derive(Clone, Copy, Debug)]
struct Shipment {
    logged_us: u64,
    bytes: usize,
    /// Its shard's that were coming when it was logged, itself included.
    company: usize,
    /// What the lanes were to take for it.
    lanes_us: u64,
    /// Someone has run it. Until then its bytes may be lost, and say nothing of the lines.
    is_moving: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Shard {
    places: Option<usize>,
    /// When its bytes were last slow.
    slow_us: u64,
    /// When the newest block whose bytes have come was logged.
    served_us: u64,
}

impl Shipment {
    /// For its shard, if its bytes came just now. `None` if they hardly waited.
    fn places(&self, ledger: &Ledger, forecast: &Forecast) -> Option<usize> {
        let explained_us = self.lanes_us + forecast.step_us + forecast.last_step_us;
        let age_us = ledger.now_us() - self.logged_us;
        (age_us > explained_us + EASY_WAIT_US / 2).then(|| {
            let places = self.company as u64 * (explained_us + EASY_WAIT_US) / age_us;
            (places as usize + 1).max(LEAST_BYTES / self.bytes)
        })
    }
}

impl Lines {
    /// Call it once the height's work is booked.
    pub fn follow(
        &mut self,
        settings: &Settings,
        (ledger, effects): (&Ledger, &Effects),
        forecast: &Forecast,
    ) {
        self.note_arrivals(ledger, effects, forecast);
        self.note_departures(ledger, effects, forecast);
        for shard in self.shards.values_mut() {
            shard.places.take_if(|_| ledger.now_us() >= shard.slow_us + LIMITED_FOR_US);
        }
        // Bytes that are overdue tell as much before they come, unless later ones have overtaken them.
        for (block, shipment) in &self.coming {
            let shard = self.shards.get_mut(&block.shard).expect("it has logged a block");
            if let Some(most) = shipment.places(ledger, forecast)
                && shipment.is_moving
                && shipment.logged_us > shard.served_us
                && most <= shipment.company
            {
                shard.places = Some(shard.places.map_or(most, |it| it.min(most)));
                shard.slow_us = ledger.now_us();
            }
        }
        let places =
            Vec::from_iter(self.shards.iter().filter_map(|(&id, it)| Some((id, it.places?))));
        let runs = usize::from(accepting_margin(ledger.rules()));
        let unqueued = FETCHES_A_LINE * ledger.seats().count() / runs / places.len().max(1);
        let least = unqueued.max(settings.sure_places);
        let room = |(id, most): (u16, usize)| (id, most.max(least).saturating_sub(self.count(id)));
        self.room = places.into_iter().map(room).collect();
    }

    fn note_arrivals(&mut self, ledger: &Ledger, effects: &Effects, forecast: &Forecast) {
        self.coming.retain(|block, shipment| {
            let shard = self.shards.get_mut(&block.shard).expect("it has logged a block");
            let open = ledger.open_block(block.shard, block.slot);
            let is_accepted = || effects.accepted.iter().any(|it| it.open.reference == *block);
            let has_come = open.map_or_else(is_accepted, |open| {
                let sample = open.sample(ledger.rules_of(open));
                let runs = sample.iter().filter(|&&id| open.was_run_by(id)).count();
                shipment.is_moving = runs > 0;
                open.class.is_some() || 2 * runs > sample.len()
            });
            if has_come {
                let places = shipment.places(ledger, forecast);
                shard.slow_us = places.map_or(shard.slow_us, |_| ledger.now_us());
                // One quick block must not let a whole backlog in.
                shard.places = places.or(shard.places.map(|it| it + 1));
                shard.served_us = shard.served_us.max(shipment.logged_us);
                return false;
            }
            // Bytes that are lost take up no line.
            let may_be_lost =
                !shipment.is_moving || ledger.now_us() >= shipment.logged_us + LOST_AFTER_US;
            open.is_some_and(|open| !(open.waits_for_data() && may_be_lost))
        });
    }

    fn note_departures(&mut self, ledger: &Ledger, effects: &Effects, forecast: &Forecast) {
        let logged = effects.logged.iter().filter_map(|it| ledger.open_block(it.shard, it.slot));
        let logged = Vec::from_iter(logged.filter_map(|open| Some((open, open.block.data?))));
        if logged.is_empty() {
            return;
        }
        let mut queues_us = Vec::from_iter(ledger.seats().ids().map(|id| forecast.free_us(id)));
        let queue_us = *queues_us.select_nth_unstable(ledger.seats().count() / 2).1;
        let lanes_us = queue_us + forecast.usual_us;
        for &(open, data) in &logged {
            let (logged_us, bytes) = (open.logged_us, data.bytes());
            self.shards.entry(open.block.shard).or_default();
            self.coming.insert(
                open.reference,
                Shipment { logged_us, bytes, company: 0, lanes_us, is_moving: false },
            );
        }
        for (open, _) in logged {
            let company = self.count(open.block.shard);
            self.coming.entry(open.reference).and_modify(|it| it.company = company);
        }
    }

    fn count(&self, shard: u16) -> usize {
        let first = BlockRef { shard, slot: 0, digest: <_>::default() };
        self.coming.range(first..).take_while(|(block, _)| block.shard == shard).count()
    }

    /// Leaves each shard the lowest of these slots that it has room for.
    pub fn limit(&self, admitted: &mut BTreeSet<(u16, u32)>) {
        let mut room = self.room.clone();
        admitted.retain(|(shard, _)| {
            room.get_mut(shard)
                .is_none_or(|left| std::mem::replace(left, left.saturating_sub(1)) > 0)
        });
    }

    /// The shards whose blocks may have to wait at the door for the lines.
    pub fn limited_shards(&self) -> impl Iterator<Item = u16> {
        self.room.keys().copied()
    }
}
