//! Shares a long batch's signatures among threads, since a height waits for that check at its leader
//! and again at its voters (`journal/shorter-heights.md`).

use std::{sync::LazyLock, thread};

/// In a smaller share each signature would cost over a tenth more.
const FEWEST_SIGNATURES: usize = 200;
/// A validator has so many cores beside its lanes.
const MOST_THREADS: usize = 4;

static CORES: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));

#[derive(Clone, Copy)]
pub struct Share {
    nth: usize,
    count: usize,
}

impl Share {
    pub fn of<T>(self, all: &[T]) -> &[T] {
        &all[all.len() * self.nth / self.count..all.len() * (self.nth + 1) / self.count]
    }
}

/// Whether every share of so many signatures passes `check`.
pub fn all(signatures: usize, check: impl Fn(Share) -> bool + Sync) -> bool {
    match signatures / FEWEST_SIGNATURES {
        0 | 1 => check(Share { nth: 0, count: 1 }),
        most => all_of(most.min(MOST_THREADS).min(*CORES), &check),
    }
}

fn all_of(count: usize, check: &(impl Fn(Share) -> bool + Sync)) -> bool {
    thread::scope(|scope| {
        let begin = |nth| {
            let job = move || check(Share { nth, count });
            (job, thread::Builder::new().name("signatures".into()).spawn_scoped(scope, job))
        };
        let others = Vec::from_iter((1..count).map(begin));
        check(Share { nth: 0, count })
            && others.into_iter().all(|(job, thread)| match thread {
                Ok(thread) => thread.join().expect("a check does not panic"),
                // The process may have reached its limit of threads.
                Err(_) => job(),
            })
    })
}

#[test]
fn one_item_fails_the_whole_wherever_it_lies() {
    for (count, length) in (1..=MOST_THREADS).flat_map(|count| (0..10).map(move |it| (count, it))) {
        let items = Vec::from_iter(0..length);
        for bad in 0..=length {
            assert_eq!(all_of(count, &|share| !share.of(&items).contains(&bad)), bad == length);
        }
    }
}
