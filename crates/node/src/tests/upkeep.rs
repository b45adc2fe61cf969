use super::{SECOND, catch_up::empty_archive, empty_chain, grow};
use crate::{
    catch_up::{CatchUp, Uploads},
    timers::TICK,
    upkeep::Upkeep,
};
use lattice_protocol::{Digest, Seats};
use lattice_store::{DataFile, Disk, MemoryDisk};
use std::{io, sync::Arc};
use tokio::time::{Instant, sleep};

/// A write to the archive takes six syncs of two seconds.
#[derive(Debug)]
struct SlowDisk(MemoryDisk);

impl Disk for SlowDisk {
    fn len(&self, file: DataFile) -> io::Result<u64> {
        self.0.len(file)
    }

    fn read_at(&self, file: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(file, offset, buffer)
    }

    fn write_at(&self, file: DataFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(file, offset, bytes)
    }

    fn set_len(&self, file: DataFile, len: u64) -> io::Result<()> {
        self.0.set_len(file, len)
    }

    fn sync(&self, file: DataFile) -> io::Result<()> {
        self.0.sync(file)
    }

    fn in_background(&self, job: Box<dyn FnOnce() + Send>) {
        tokio::spawn(async {
            sleep(12 * SECOND).await;
            job();
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_disk_takes_no_rest_between_two_short_holes() {
    let (whole, mut chain, start) = (empty_archive(), empty_chain(), Instant::now());
    for _ in 0..60 {
        grow(&mut chain);
        whole.append(&chain.settled().effects.verdicts).unwrap();
    }
    let disk = Arc::new(SlowDisk(MemoryDisk::new()));
    let archive = lattice_store::open(disk, &Digest::default(), 0).unwrap().archive;
    for size in [whole.len() / 2, whole.len()] {
        archive.skip_to(&whole.frontier_at(size).unwrap()).unwrap();
    }
    let (mut upkeep, mut uploads) = (Upkeep::new(0, start), Uploads::new(start));
    let mut catch_up = CatchUp::new(0, &Seats::full(4), [0; 32], start);
    while archive.missing() > 0 {
        let now = Instant::now();
        assert!(now - start < 30 * SECOND, "{} verdicts are still missing", archive.missing());
        upkeep.collect(&archive).unwrap();
        catch_up.plan_history(upkeep.hole(&archive), now);
        for (peer, fetch) in catch_up.requests(None, now) {
            for answer in uploads.answer(0.into(), fetch, |item| item.encode(&chain, &whole), now) {
                catch_up.receive(peer, answer, now);
            }
        }
        upkeep.mend(&archive, catch_up.history(), now);
        sleep(TICK).await;
    }
}
