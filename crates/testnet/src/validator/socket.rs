//! The scenario's lines, `partition` and `lag`, done to what a validator sends.

use super::{TrafficMeter, transit::Transit, uplink::Queue};
use crate::{machine::Clock, plan::Plan, records::Count, scenario::Kind};
use lattice_link::{DATAGRAM_BYTES, Socket};
use lattice_protocol::{Member, ValidatorId};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};
use tokio::time::Instant;

/// Datagrams of one burst that are due this close together leave in one system call. Timers are no finer.
const TIMER_STEP: Duration = Duration::from_millis(1);

pub struct FaultySocket<S, C> {
    transit: Arc<Transit<S>>,
    seats: BTreeMap<SocketAddr, ValidatorId>,
    plan: Arc<Plan>,
    me: ValidatorId,
    clock: C,
    rng: ChaCha8Rng,
    uplink: Option<Queue>,
    meter: Option<TrafficMeter>,
}

impl<S: Socket, C: Clock> FaultySocket<S, C> {
    /// Nothing that is delayed leaves unless [`Self::carrier`] runs.
    pub fn new(inner: S, members: &[Member], plan: Arc<Plan>, me: ValidatorId, clock: C) -> Self {
        let rng = plan.scenario.rng("loss", me.into());
        let seat_at = |(seat, member): (_, &Member)| Some((member.address.parse().ok()?, seat));
        let seats = (0..).zip(members).filter_map(seat_at).collect();
        Self {
            transit: Transit::new(inner),
            seats,
            uplink: plan.lines.uplink(me).map(|uplink| Queue::new(uplink, Instant::now())),
            plan,
            me,
            clock,
            rng,
            meter: None,
        }
    }

    /// It never ends.
    pub fn carrier(&self) -> impl Future<Output = ()> + use<S, C> {
        self.transit.clone().carry()
    }

    pub fn metered(self, meter: TrafficMeter) -> Self {
        Self { meter: Some(meter), ..self }
    }

    /// The delay on the way to a validator, and the share of datagrams that arrive.
    fn path(&self, to: ValidatorId, now: Duration) -> (Duration, f64) {
        let lines = &self.plan.lines;
        let (mut delay, mut arriving) = (lines.delay(self.me, to), 1.0 - lines.loss);
        for event in self.plan.scenario.events.iter().filter(|event| event.covers(now)) {
            match event.kind {
                _ if self.plan.cuts(event, self.me, to) => arriving = 0.0,
                Kind::Lag { delay: more, loss } if self.plan.is_member(event, self.me) => {
                    (delay, arriving) = (delay + more, arriving * (1.0 - loss));
                }
                _ => {}
            }
        }
        (delay, arriving)
    }
}

impl<S: Socket, C: Clock> Socket for FaultySocket<S, C> {
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]) {
        let time = (self.clock)();
        let (delay, arriving) = self.path(to, time);
        if delay.is_zero() && arriving == 1.0 && self.uplink.is_none() {
            self.meter
                .iter()
                .for_each(|meter| meter.note_sent(datagrams.len(), datagrams.len(), time));
            return self.transit.socket().send(to, datagrams);
        }
        let (now, mut bursts) = (Instant::now(), Vec::<(Instant, Vec<u8>)>::new());
        let mut taken = 0;
        for datagram in datagrams.chunks(DATAGRAM_BYTES) {
            // What is lost on the way has used the uplink all the same.
            let left = self.uplink.as_mut().map_or(Some(now), |it| it.admit(datagram.len(), now));
            taken += left.map_or(0, |_| datagram.len());
            let Some(left) = left.filter(|_| self.rng.random_bool(arriving)) else { continue };
            match bursts.last_mut() {
                Some((first, burst)) if left < *first + TIMER_STEP => burst.extend(datagram),
                _ => bursts.push((left, datagram.to_vec())),
            }
        }
        self.meter.iter().for_each(|meter| meter.note_sent(datagrams.len(), taken, time));
        bursts.into_iter().for_each(|(left, burst)| self.transit.delay(left + delay, to, burst));
    }

    /// Every operator of a seat listens at its first address, and suffers that seat's faults.
    fn reply(&mut self, to: SocketAddr, datagram: &[u8]) {
        if let Some(&seat) = self.seats.get(&to) {
            self.send(seat, datagram);
        }
    }

    fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        deliver: &mut dyn FnMut(&[u8], SocketAddr),
    ) -> Poll<io::Result<()>> {
        let (time, (sends, overdue)) = ((self.clock)(), self.transit.take_sent());
        if let Some(meter) = self.meter.as_ref().filter(|_| sends > 0) {
            meter.count(Count::DelayedSends, sends, time);
            meter.count(Count::OverdueUs, overdue.as_micros() as u64, time);
        }
        self.transit.socket().poll_receive(context, &mut |datagram, source| {
            self.meter.iter().for_each(|meter| meter.note_received(datagram.len(), time));
            deliver(datagram, source);
        })
    }

    fn look_up(&mut self, peer: ValidatorId) {
        self.transit.socket().look_up(peer);
    }

    fn send_errors(&self) -> u64 {
        self.transit.socket().send_errors()
    }
}
