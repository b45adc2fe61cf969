//! A follower's letters to the validators, where its upstream cannot pass its proof on (`docs/recovery.md`,
//! rule T6).

use super::{Courier, Testimony, datagrams_by, testimony::finalization_in};
use crate::timers::{SECOND, TICK};
use lattice_link::{Socket, UdpSocket};
use lattice_store::{NO_SEAT, StoredSuccession};
use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr},
};
use tokio::time::Instant;

/// A hold then has time for several rounds among the most validators.
const CALLS_IN_A_TICK: usize = 32;
/// For answers, and the handovers that those ask for.
const LISTENS_FOR: std::time::Duration = SECOND.saturating_mul(3);

/// Calls each seat once, as a validator without its key would. `proof` is true, and follows from `known`,
/// whose files are only read. `seed` is random, and new for each call.
pub async fn write_to_all_seats(
    known: StoredSuccession,
    proof: Testimony,
    seed: [u8; 32],
) -> io::Result<()> {
    let genesis = known.first().genesis();
    let mut socket = UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0).into(), genesis)
        .or_else(|_| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0).into(), genesis))?;
    let mut courier = Courier::new(None, known, seed, Instant::now());
    courier.intake.take_checked(proof.handovers);
    courier.show_lock(proof.finality.map(finalization_in).as_ref(), NO_SEAT, Vec::new);
    let seats = Vec::from_iter(courier.seats().ids());
    for seats in seats.chunks(CALLS_IN_A_TICK) {
        seats.iter().for_each(|&seat| courier.call(seat, Instant::now(), &mut socket));
        answer_until(Instant::now() + TICK, &mut courier, &mut socket).await?;
    }
    answer_until(Instant::now() + LISTENS_FOR, &mut courier, &mut socket).await
}

async fn answer_until(
    end: Instant,
    courier: &mut Courier,
    socket: &mut impl Socket,
) -> io::Result<()> {
    while Instant::now() < end {
        for (datagram, source) in &datagrams_by(end, socket).await? {
            courier.receive((datagram, *source), Instant::now(), socket);
        }
    }
    Ok(())
}
