//! Handovers at the pace of the `turnover` scenario, in which up to 30 seats keep changing hands.

use crate::{
    PROTOCOL,
    signers::{FirstQuorum, secret},
};
use lattice_protocol::{
    Change, Checkpoint, Committee, ERA_VIEWS, Handover, Header, SNAPSHOT_HEIGHTS,
};

pub const ERAS_A_DAY: u64 = 3000;
pub const SEATS_AN_ERA: u64 = 6;

pub fn handover(genesis: &Committee, quorum: &FirstQuorum, era: u64) -> Handover {
    let (all, kept) = (u64::from(genesis.rules().validators), genesis.rules().quorum() as u64);
    let change = |newcomer| {
        let seat = (all - 1 - newcomer % (all - kept).min(30)) as usize;
        let address = genesis.genesis().validators[seat].address.clone();
        Change::Seat { validator: seat as u16, identity: secret("n", newcomer).identity(), address }
    };
    let changes: Vec<_> = (era * SEATS_AN_ERA..(era + 1) * SEATS_AN_ERA).map(change).collect();
    let (height, (stakes, state)) = (SNAPSHOT_HEIGHTS * (era + 1), <_>::default());
    let header = Header {
        version: PROTOCOL,
        height,
        view: era * ERA_VIEWS + SNAPSHOT_HEIGHTS,
        time_us: (era + 1) * (86_400_000_000 / ERAS_A_DAY),
        snapshot: Checkpoint { height, stakes, changes: Change::digest_of(&changes), state }
            .digest(),
        ..Header::default()
    };
    let (view, certificate) = (header.view, quorum.finalize(&header).certificate);
    Handover { header, view, parent_view: view - 1, certificate, stakes, state, changes }
}
