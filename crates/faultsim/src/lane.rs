//! The real [`Lane`] on a machine where a block takes as many microseconds as it has units.

use lattice_execution::{Lane, LocalError, Meter, Output, Schedule, Slice, Worker};
use lattice_ledger::{Agenda, DutyKind, Ledger};
use lattice_protocol::{Block, HexBytes, Rules, ValidatorId};
use std::time::Duration;
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

pub const RIGHT_RESULT: HexBytes<32> = HexBytes([1; 32]);
/// What a backer claims, at most.
const VOUCHED_US: u64 = 400_000;

/// Call it inside the process's runtime. `noise_us` is added to every time, so that a block that
/// is executed again after a restart gets another reading.
pub fn spawn(
    me: ValidatorId,
    rules: Rules,
    noise_us: u64,
    outputs: mpsc::Sender<Output>,
) -> impl Worker {
    let (agendas, news) = watch::channel(Agenda::default());
    tokio::spawn(drive(Lane::new(VirtualMeter { noise_us }, rules), news, outputs));
    CarelessBacker { me, agendas }
}

async fn drive(
    mut lane: impl Schedule,
    mut agendas: watch::Receiver<Agenda>,
    outputs: mpsc::Sender<Output>,
) -> Option<()> {
    // A real lane has a thread of its own, so it loses no time while the node syncs.
    let mut busy_until = Instant::now();
    loop {
        lane.observe(agendas.borrow_and_update().clone());
        let Some(turn) = lane.turn() else {
            agendas.changed().await.ok()?;
            busy_until = Instant::now();
            continue;
        };
        busy_until += Duration::from_micros(turn.hold_us);
        tokio::time::sleep_until(busy_until).await;
        if let Some(output) = turn.output {
            outputs.send(output).await.ok()?;
        }
    }
}

/// Vouches for every block, so that each bad one becomes a dispute.
struct CarelessBacker {
    me: ValidatorId,
    agendas: watch::Sender<Agenda>,
}

impl Worker for CarelessBacker {
    fn observe(&mut self, ledger: &Ledger) {
        let mut agenda = ledger.agenda(self.me);
        for duty in agenda.duties.iter_mut().filter(|duty| duty.kind == DutyKind::Back) {
            duty.block.units = duty.block.units.min(VOUCHED_US);
            duty.block.result = RIGHT_RESULT;
        }
        self.agendas.send_replace(agenda);
    }
}

struct VirtualMeter {
    noise_us: u64,
}

impl Meter for VirtualMeter {
    /// The block, and its units that are done.
    type Run = (Block, u64);

    fn probe(&mut self) -> u32 {
        1_000_000
    }

    fn begin(&mut self, block: &Block) -> Result<Self::Run, LocalError> {
        Ok((*block, 0))
    }

    fn run(&mut self, (block, done): &mut Self::Run, budget_us: u64) -> Result<Slice, LocalError> {
        let time_us = budget_us.min(block.units - *done);
        *done += time_us;
        let valid = (*done == block.units).then_some(block.result == RIGHT_RESULT);
        Ok(Slice { time_us: time_us + self.noise_us, units_done: *done, valid, ..Slice::default() })
    }
}
