//! Looks up one upstream's name. A look-up takes a thread of the pool that also reads the disk, and
//! cannot be called off. So there is one at a time, and no one waits for it who has an address.

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use std::{io, net::SocketAddr, sync::Arc};

type LookUp = fn(String) -> BoxFuture<'static, io::Result<Vec<SocketAddr>>>;
type Attempt = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, Arc<io::Error>>>>;

pub struct Resolver {
    look_up: LookUp,
    /// The latest attempt, and the last addresses that one before it found.
    state: Mutex<(Option<Attempt>, Option<Vec<SocketAddr>>)>,
}

impl Default for Resolver {
    fn default() -> Self {
        let look_up: LookUp =
            |host| async { Ok(tokio::net::lookup_host((host, 0)).await?.collect()) }.boxed();
        Self { look_up, state: Mutex::default() }
    }
}

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let (attempt, known) = &mut *self.state.lock();
        if let Some(ended) = attempt.as_ref().and_then(Shared::peek).cloned() {
            (*attempt, *known) = (None, ended.ok().or(known.take()));
        }
        let attempt = attempt.get_or_insert_with(|| {
            let found = (self.look_up)(name.as_str().to_owned());
            let attempt = found.map(|it| it.map_err(Arc::new)).boxed().shared();
            tokio::spawn(attempt.clone());
            attempt
        });
        let (attempt, known) = (attempt.clone(), known.clone());
        Box::pin(async move {
            let addresses = match known {
                Some(addresses) => addresses,
                None => attempt.await?,
            };
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

#[tokio::test]
async fn silent_name_servers_cost_one_look_up_and_no_time() {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    static LOOK_UPS: AtomicUsize = AtomicUsize::new(0);
    let look_up: LookUp = |_| match LOOK_UPS.fetch_add(1, Relaxed) {
        0 => async { Ok(vec![([192, 0, 2, 1], 0).into()]) }.boxed(),
        1 => async { Err(io::ErrorKind::TimedOut.into()) }.boxed(),
        _ => std::future::pending().boxed(),
    };
    let resolver = Resolver { look_up, ..Resolver::default() };
    for _ in 0..600 {
        let found = resolver.resolve("one.test".parse().unwrap()).now_or_never();
        assert_eq!(found.expect("it waits").unwrap().count(), 1);
        tokio::task::yield_now().await;
    }
    assert_eq!(LOOK_UPS.load(Relaxed), 3);
}
