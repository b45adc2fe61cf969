//! A porter that is slower than the log still serves its callers.

use bytes::Bytes;
use lattice_carrier::{Dock, Key, Log, MemoryFolder, Porter, Purpose};
use lattice_link::Link;
use lattice_protocol::{Committee, Content, Genesis, Rules, Secret, ValidatorId};
use std::{
    collections::BTreeSet,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};
use tokio::time::Instant;

const HEIGHTS: u32 = 10_000;

/// The next height has come by the time that the porter has read this one.
#[derive(Clone)]
struct Hurried(Arc<Mutex<Dock>>, Arc<AtomicU32>);

impl Log for Hurried {
    fn keys(&self) -> BTreeSet<Key> {
        if self.1.fetch_add(1, Relaxed) < HEIGHTS {
            self.0.lock().unwrap().show_log(Some(Arc::new(self.clone())));
        }
        BTreeSet::new()
    }

    fn holders(&self, _: &Key) -> Vec<ValidatorId> {
        Vec::new()
    }

    fn is_short_of_lines(&self, _: u16) -> bool {
        false
    }
}

#[tokio::test(start_paused = true)]
async fn heights_that_come_without_a_break_keep_no_lane_from_its_bytes() {
    let rules = Rules { validators: 4, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
    let committee =
        Arc::new(Committee::new(Genesis::for_test(0, rules, |_| String::new())).unwrap());
    let link = Link::new(committee.clone(), Secret::test_validator(0, 0), 0, 0, Instant::now());
    let ((carrier, calls), folder) = (lattice_carrier::channel(), Arc::<MemoryFolder>::default());
    let key = Key { shard: 0, content: Content::of(b"data").unwrap() };
    folder.copies().insert(key, Bytes::from("data"));
    let (porter, dock) = Porter::new(0, &link, &committee, calls, folder);
    let log = Hurried(Arc::new(dock.into()), Arc::default());
    log.keys();
    tokio::spawn(porter.run());
    assert_eq!(carrier.fetch(key, Purpose::Run).await, Some("data".into()));
    assert!(log.1.load(Relaxed) < HEIGHTS / 10);
}
