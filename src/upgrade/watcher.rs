//! Tells a running node which program is staged, and executes that once the node stands at the fence.

use super::staged::{Program, Staged};
use lattice_node::{Fence, Handle, Staging};
use std::{collections::BTreeMap, io, thread, time::Duration};
use tokio::{sync::watch, time::sleep};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// While a program is staged.
const FENCE_WATCHED_EVERY: Duration = Duration::from_millis(20);

/// Call it inside the node's runtime. The program is then executed between two turns of the node's
/// loop, and never once the process is stopping. Trials have a thread, so that they hold up no vote.
pub fn spawn(mut staged: Staged, node: Handle) -> io::Result<()> {
    let (found, programs) = watch::channel(BTreeMap::new());
    tokio::spawn(execute_at_fence(programs, node.clone()));
    let mut told = Staging::default();
    let watch = move || {
        loop {
            staged.look();
            let staging = staged.staging();
            tell(&staging, &std::mem::replace(&mut told, staging.clone()));
            found.send_replace(staged.programs());
            node.stage(staging);
            thread::sleep(LOOK_EVERY);
        }
    };
    thread::Builder::new().name("staging".into()).spawn(watch).map(drop)
}

fn tell(now: &Staging, before: &Staging) {
    match now.release {
        _ if now.release == before.release => {}
        Some(release) => tracing::info!(release.protocol, "a staged program has passed its trial"),
        None => tracing::info!("no program is staged any more"),
    }
    if let Some(refusal) = now.refusal.as_ref().filter(|_| now.refusal != before.refusal) {
        tracing::warn!("{refusal}");
    }
}

async fn execute_at_fence(mut programs: watch::Receiver<BTreeMap<u16, Program>>, node: Handle) {
    while programs.wait_for(|it| !it.is_empty()).await.is_ok() {
        let due = |Fence { protocol, ready_at }| {
            Some((programs.borrow().get(&protocol)?.clone(), ready_at))
        };
        if let Some((program, ready_at)) = node.fence().and_then(due) {
            let Err(cause) = program.execute(ready_at);
            tracing::error!("{cause:#}");
            _ = programs.changed().await;
        }
        sleep(FENCE_WATCHED_EVERY).await;
    }
}
