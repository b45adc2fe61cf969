//! On its own, since `run` makes any panic end the process.

use std::{net::Ipv4Addr, sync::mpsc};

#[test]
fn a_look_up_that_hangs_does_not_hold_up_the_exit() {
    let (_answer, awaited) = mpsc::channel::<()>();
    let outcome = lattice_process::run((Ipv4Addr::LOCALHOST, 0).into(), async || {
        let (begin, begun) = mpsc::channel();
        tokio::task::spawn_blocking(move || (begin.send(()), awaited.recv()));
        begun.recv()?;
        anyhow::bail!("no setup")
    });
    assert_eq!(outcome.unwrap_err().to_string(), "no setup");
}
