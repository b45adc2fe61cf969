//! The threads that do a data folder's slow work. All start with it, so no load can ask for one too many.

use parking_lot::Mutex;
use std::{
    io,
    sync::{Arc, mpsc},
    thread,
};

type Job = Box<dyn FnOnce() + Send>;

/// Takes jobs in their order. Whoever adds them bounds them. The threads end once it is dropped.
#[derive(Debug)]
pub struct Threads(mpsc::Sender<Job>);

impl Threads {
    pub fn start(name: &str, count: usize) -> io::Result<Self> {
        let (queue, jobs) = mpsc::channel::<Job>();
        let jobs = Arc::new(Mutex::new(jobs));
        for _ in 0..count {
            let jobs = jobs.clone();
            let next = move || jobs.lock().recv().ok();
            let work = || std::iter::from_fn(next).for_each(|job| job());
            thread::Builder::new().name(name.into()).spawn(work)?;
        }
        Ok(Self(queue))
    }

    pub fn run(&self, job: Job) {
        self.0.send(job).expect("a panic ends the process");
    }
}
