//! Notes a validator's traffic, and the entries of its share of the heights, for the run's summary.

use crate::{
    machine::Clock,
    plan::PACKET_HEADER_BYTES,
    records::{BlockCounts, HeightLine, SharedLog, TrafficLine, files},
};
use lattice_link::DATAGRAM_BYTES;
use lattice_node::{Message, Tap};
use lattice_protocol::{Entry, ValidatorId};
use std::{
    io,
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

/// About so many validators note each height, so that one of them is up.
const NOTERS: u64 = 16;

/// Of datagrams that lie end to end.
fn bytes_on_line(bytes: usize) -> u64 {
    (bytes + bytes.div_ceil(DATAGRAM_BYTES) * PACKET_HEADER_BYTES) as u64
}

/// Clones share it.
#[derive(Clone)]
pub struct TrafficMeter(Arc<Mutex<(TrafficLine, SharedLog)>>);

impl TrafficMeter {
    pub fn open(folder: &Path, validator: ValidatorId) -> io::Result<Self> {
        let log = SharedLog::open(&folder.join(files::TRAFFIC))?;
        Ok(Self(Arc::new(Mutex::new((TrafficLine { validator, ..<_>::default() }, log)))))
    }

    pub(super) fn note_sent(&self, bytes: usize, now: Duration) {
        self.note(now, |line| line.flow.sent += bytes_on_line(bytes));
    }

    pub(super) fn note_received(&self, bytes: usize, now: Duration) {
        self.note(now, |line| line.flow.received += bytes_on_line(bytes));
    }

    pub(super) fn note_dropped(&self, now: Duration) {
        self.note(now, |line| line.dropped += 1);
    }

    /// The scenario's clock stands at zero during the start-up, which does not count.
    fn note(&self, now: Duration, change: impl FnOnce(&mut TrafficLine)) {
        if now.is_zero() {
            return;
        }
        let (line, log) = &mut *self.0.lock().expect("nothing panics under this lock");
        if line.second != now.as_secs() {
            if line.flow != <_>::default() {
                log.append(line);
            }
            *line =
                TrafficLine { validator: line.validator, second: now.as_secs(), ..<_>::default() };
        }
        change(line);
    }
}

/// Watches the node, and leaves its messages to the liar, if it is one.
pub(super) struct MeteredTap<L, C> {
    pub liar: Option<L>,
    pub me: ValidatorId,
    pub validators: u16,
    pub clock: C,
    pub traffic: TrafficMeter,
    pub heights: SharedLog,
}

impl<L: Tap, C: Clock> Tap for MeteredTap<L, C> {
    fn inbound(&mut self, from: ValidatorId, message: Message) -> Option<Message> {
        match &mut self.liar {
            Some(liar) => liar.inbound(from, message),
            None => Some(message),
        }
    }

    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        let is_for_all = 2 * to.len() > self.validators.into();
        if is_for_all && matches!(message, Message::Ordering(lattice_ordering::Message::Quorum(_)))
        {
            self.traffic.note((self.clock)(), |line| line.certified = true);
        }
        match &mut self.liar {
            Some(liar) => liar.outbound(to, message),
            None => vec![(to, message)],
        }
    }

    fn settled(&mut self, height: u64, entries: &[Entry]) {
        let turns = (u64::from(self.validators) / NOTERS).max(1);
        if height % turns == u64::from(self.me) % turns && !(self.clock)().is_zero() {
            self.heights.append(&HeightLine { height, entries: BlockCounts::of_answers(entries) });
        }
    }
}
