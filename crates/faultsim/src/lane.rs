//! The real [`Lane`] on a machine where a block takes as many microseconds as it has units.

use crate::clients::Kind;
use lattice_execution::{Lane, LocalError, Meter, Output, Runner, Slice, Worker};
use lattice_ledger::Ledger;
use lattice_planner::{Agenda, DutyKind, Planner};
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
    let (agendas, news) = watch::channel((Agenda::default(), Instant::now()));
    tokio::spawn(drive(Lane::new(VirtualMeter { noise_us }, rules), news, outputs));
    CarelessBacker { me, agendas }
}

async fn drive(
    mut lane: impl Runner,
    mut agendas: watch::Receiver<(Agenda, Instant)>,
    outputs: mpsc::Sender<Output>,
) -> Option<()> {
    // A real lane has a thread of its own, so it loses no time while the node syncs.
    let mut busy_until = Instant::now();
    loop {
        lane.observe(agendas.borrow_and_update().0.clone());
        let Some(turn) = lane.turn() else {
            agendas.changed().await.ok()?;
            busy_until = busy_until.max(agendas.borrow().1);
            continue;
        };
        busy_until += Duration::from_micros(turn.hold_us);
        tokio::time::sleep_until(busy_until).await;
        if let Some(output) = turn.output {
            outputs.send(output).await.ok()?;
        }
    }
}

/// Vouches for every block, so that each bad one becomes a dispute, unless its [`Kind`] says otherwise.
struct CarelessBacker {
    me: ValidatorId,
    /// Each with the time at which it was shown.
    agendas: watch::Sender<(Agenda, Instant)>,
}

impl Worker for CarelessBacker {
    fn observe(&mut self, ledger: &Ledger, planner: &Planner) {
        let mut agenda = planner.agenda(ledger, self.me);
        for duty in &mut agenda.duties {
            let block = &mut duty.block;
            let open = ledger.open_block(block.shard, block.slot);
            let backers = usize::from(ledger.rules().backers);
            let first_checker = open.map(|open| open.order.validators[backers]);
            if duty.kind == DutyKind::Back && block.salt != Kind::Bad.salt() {
                (block.units, block.result) = (block.units.min(VOUCHED_US), RIGHT_RESULT);
            } else if duty.kind == DutyKind::Check
                && block.salt == Kind::Slandered.salt()
                && first_checker == Some(self.me)
            {
                block.result = HexBytes::default();
            }
        }
        self.agendas.send_replace((agenda, Instant::now()));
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
        let result = (*done == block.units).then_some(RIGHT_RESULT);
        Ok(Slice {
            time_us: time_us + self.noise_us,
            units_done: *done,
            result,
            ..Slice::default()
        })
    }
}
