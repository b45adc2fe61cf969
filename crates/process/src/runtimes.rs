//! Runtimes that go on when the process can get no more threads.

use std::{io, time::Duration};
use tokio::runtime::{Builder, Runtime};

/// With at most so many threads for blocking work. The first starts now, and none ever ends. When Tokio is
/// refused a further one, it queues the work for those that it has. With none, it would panic or wait for ever.
pub fn with_helpers(mut builder: Builder, most: usize) -> io::Result<Runtime> {
    builder.max_blocking_threads(most).thread_keep_alive(Duration::MAX);
    let runtime = builder.enable_all().build()?;
    drop(runtime.spawn_blocking(|| ()));
    Ok(runtime)
}

#[test]
fn the_first_helper_is_there_before_any_work_and_a_backlog_starts_no_more_than_the_most() {
    use std::{collections::HashSet, sync::mpsc, thread};
    let (mut builder, (started, starts)) = (Builder::new_current_thread(), mpsc::channel());
    builder.on_thread_start(move || _ = started.send(()));
    let runtime = with_helpers(builder, 3).unwrap();
    starts.recv_timeout(Duration::from_secs(30)).unwrap();
    let job = || {
        thread::sleep(Duration::from_millis(2));
        thread::current().id()
    };
    let jobs = Vec::from_iter((0..50).map(|_| runtime.spawn_blocking(job)));
    let threads: HashSet<_> = jobs.into_iter().map(|it| runtime.block_on(it).unwrap()).collect();
    assert!(threads.len() <= 3, "{}", threads.len());
}
