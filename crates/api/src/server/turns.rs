//! Shares CPU time among client addresses, by what their requests really cost. An address starts
//! one piece of work at a time, and one that has overspent waits until time has paid that off.

use super::Peer;
use crate::limits::{CPU_BURST, CPU_SHARE_DIVISOR};
use nix::time::ClockId;
use std::{
    collections::HashMap,
    future::poll_fn,
    pin::pin,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{
    sync::{Mutex as Line, OwnedMutexGuard},
    time::Instant,
};

#[derive(Default)]
pub struct Turns {
    accounts: Mutex<HashMap<Peer, Arc<Account>>>,
}

struct Account {
    line: Arc<Line<()>>,
    /// When all that it has spent will be paid off.
    clear_at: Mutex<Instant>,
}

/// While it lives, the address's other work waits.
pub struct Turn {
    account: Arc<Account>,
    head_of_line: OwnedMutexGuard<()>,
}

fn thread_cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("every thread has this clock").into()
}

impl Account {
    fn clear_at(&self) -> Instant {
        *self.clear_at.lock().expect("a panic ends the process")
    }

    fn charge(&self, cpu: Duration) {
        let mut clear_at = self.clear_at.lock().expect("a panic ends the process");
        *clear_at = Instant::now().max(*clear_at) + cpu * CPU_SHARE_DIVISOR;
    }

    /// By CPU time, so that a busy machine does not make its clients pay for its other work.
    fn spend<T>(&self, work: impl FnOnce() -> T) -> T {
        let before = thread_cpu_time();
        let outcome = work();
        self.charge(thread_cpu_time() - before);
        outcome
    }
}

impl Turns {
    pub async fn wait(&self, peer: Peer) -> Turn {
        let fresh = || Arc::new(Account { line: Arc::default(), clear_at: Instant::now().into() });
        let account = {
            let mut accounts = self.accounts.lock().expect("a panic ends the process");
            accounts.entry(peer).or_insert_with(fresh).clone()
        };
        let head_of_line = account.line.clone().lock_owned().await;
        let owed = account.clear_at().saturating_duration_since(Instant::now());
        if let Some(excess) = owed.checked_sub(CPU_BURST * CPU_SHARE_DIVISOR) {
            tokio::time::sleep(excess).await;
        }
        Turn { account, head_of_line }
    }

    /// Forgets the addresses that owe nothing and have no work.
    pub fn sweep(&self) {
        let mut accounts = self.accounts.lock().expect("a panic ends the process");
        let now = Instant::now();
        accounts.retain(|_, account| Arc::strong_count(account) > 1 || account.clear_at() > now);
    }
}

impl Turn {
    /// The address's next work starts once this ends or first waits, which a receipt does for long.
    pub async fn start<T>(self, work: impl Future<Output = T>) -> T {
        let (mut head_of_line, mut work) = (Some(self.head_of_line), pin!(work));
        poll_fn(|context| {
            let _for_the_first_step = head_of_line.take();
            self.account.spend(|| work.as_mut().poll(context))
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::IpAddr;

    fn peer(host: u8) -> Peer {
        IpAddr::from([192, 0, 2, host]).into()
    }

    #[tokio::test(start_paused = true)]
    async fn past_its_burst_an_address_gets_its_share_and_no_one_else_waits() {
        let (turns, start, cost) = (Turns::default(), Instant::now(), Duration::from_millis(50));
        for _ in 0..100 {
            turns.wait(peer(1)).await.account.charge(cost);
            turns.sweep();
        }
        let paced = (cost * 99 - CPU_BURST) * CPU_SHARE_DIVISOR;
        assert_eq!(start.elapsed(), paced);
        turns.wait(peer(2)).await;
        assert_eq!(start.elapsed(), paced);

        tokio::time::sleep((CPU_BURST + cost) * CPU_SHARE_DIVISOR).await;
        turns.sweep();
        assert!(turns.accounts.lock().unwrap().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn work_is_charged_for_its_cpu_time_and_not_its_waiting() {
        let (turns, cost) = (Turns::default(), Duration::from_millis(20));
        let spin = || {
            let end = thread_cpu_time() + cost;
            while thread_cpu_time() < end {}
        };
        let owed = async || turns.wait(peer(1)).await.account.clear_at() - Instant::now();
        turns.wait(peer(1)).await.start(async { spin() }).await;
        turns.wait(peer(1)).await.start(async { spin() }).await;
        let after_work = owed().await;
        assert!(after_work >= 2 * cost * CPU_SHARE_DIVISOR);
        turns.wait(peer(1)).await.start(async { std::thread::sleep(10 * cost) }).await;
        assert!(owed().await - after_work < 5 * cost * CPU_SHARE_DIVISOR);
    }
}
