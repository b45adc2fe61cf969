//! Does what the [`Schedule`] decides, on threads that it starts at once, and keeps what comes of it.

use super::{
    Key, LARGEST_PART, Need, Prepared, Preparer, Setback, Want,
    folder::{Folder, maker},
    schedule::{Schedule, Stand, Try},
    shelf::{Asker, Item, Shelf},
};
use crate::{LaneFigures, Larder, trouble::Trouble};
use lattice_ledger::Ledger;
use lattice_protocol::{Content, LaneCount, ValidatorId};
use rustix::process::{Resource, getrlimit};
use std::{
    collections::BTreeSet,
    io,
    path::Path,
    sync::{
        Arc, Mutex, MutexGuard,
        mpsc::{self, Sender},
    },
    thread,
    time::{Duration, Instant},
};

const LOWEST_PRIORITY: i32 = 19;
/// Code in memory keeps a file open, and may have this part of all, up to so many.
const PART_OF_FILES: u64 = 8;
const MOST_FILES: u64 = 512;

/// Prepares and keeps code for all of a validator's lanes. Clones share it, and its threads end with the last.
#[derive(Clone)]
pub struct Workshop {
    shared: Arc<Shared>,
    /// The schedule begins no more tries than these have threads.
    front: Sender<(Try, Larder)>,
    background: Sender<(Try, Larder)>,
    loads: Sender<(Content, Larder)>,
}

struct Shared {
    preparer: Preparer,
    /// `None` if it cannot be used. Then code is kept only until the node stops.
    folder: Option<Folder>,
    opened: Instant,
    /// No one waits for a disk or a process under it.
    state: Mutex<State>,
}

struct State {
    schedule: Schedule,
    shelf: Shelf,
    figures: LaneFigures,
}

#[derive(Clone)]
pub(crate) enum Standing {
    Ready(Prepared),
    Awaited,
    /// It will be tried again. Each failed try has a higher number than all before.
    Troubled(Setback, u64),
    Failed(Setback),
}

/// Threads that take turns at what is sent. The larder then looks again at the data that waits for code.
fn crew<T: Send + 'static>(
    shared: &Arc<Shared>,
    threads: usize,
    niceness: i32,
    work: fn(&Shared, T, &Larder),
) -> io::Result<Sender<(T, Larder)>> {
    let (sender, jobs) = mpsc::channel::<(T, Larder)>();
    let jobs = Arc::new(Mutex::new(jobs));
    for _ in 0..threads {
        let (shared, jobs) = (shared.clone(), jobs.clone());
        thread::Builder::new().name("workshop".into()).spawn(move || {
            // The priority is this thread's alone, and a process that it starts inherits it.
            _ = rustix::process::nice(niceness);
            let next = || jobs.lock().expect("nothing panics under this lock").recv();
            while let Ok((job, larder)) = next() {
                work(&shared, job, &larder);
            }
        })?;
    }
    Ok(sender)
}

impl Workshop {
    /// It keeps only its own files in `folder`. Those of another `release` of the executor are deleted.
    pub fn open(
        preparer: Preparer,
        lanes: LaneCount,
        folder: &Path,
        release: &str,
    ) -> io::Result<Self> {
        let opened = maker(release).and_then(|maker| Folder::open(folder, maker));
        let (folder, stored) = opened.inspect_err(warn_of_the_folder).ok().unzip();
        let places = lanes.get().min(LARGEST_PART as usize);
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let most_open = (files / PART_OF_FILES).clamp(1, MOST_FILES) as usize;
        let state = Mutex::new(State {
            schedule: Schedule::new(preparer.limit, places),
            shelf: Shelf::new(preparer.most_bytes, most_open, stored.unwrap_or_default()),
            figures: LaneFigures::default(),
        });
        let shared = Arc::new(Shared { preparer, folder, opened: Instant::now(), state });
        shared.trim(shared.state());
        Ok(Self {
            front: crew(&shared, places + 1, 0, Shared::make)?,
            background: crew(&shared, 1, LOWEST_PRIORITY, Shared::make)?,
            loads: crew(&shared, 1, 0, Shared::load)?,
            shared,
        })
    }

    /// Says how each stands, and begins the work that there is room for. It keeps their code until the same
    /// asker asks again. There is no queue, so code that is no longer asked for is not begun.
    pub(crate) fn ask(&self, asker: Asker, wants: &[Want], larder: &Larder) -> Vec<Standing> {
        // The larder asks the workshop under its own lock.
        let keys = || wants.iter().map(|want| want.key);
        let here = BTreeSet::from_iter(keys().filter(|key| larder.has_come(key.shard, &key.code)));
        // Prepared code outlives its bytes. If it were run without them, no one else might ever get them.
        let kept = BTreeSet::from_iter(keys().filter(|key| larder.keeps(key.shard, &key.code)));
        let (now_us, mut state) = (self.shared.now_us(), self.shared.state());
        let State { schedule, shelf, .. } = &mut *state;
        let has_bytes = |want: &&Want| kept.contains(&want.key);
        shelf.claim(asker, wants.iter().filter(has_bytes).map(|want| (want.key, want.need)));
        let (mut unknown, mut is_full) = (Vec::new(), [false; 3]);
        let standing = |want @ &Want { key, need, .. }: &Want| match shelf.get(&key.code) {
            Some(_) if !kept.contains(&key) => Standing::Awaited,
            Some(Item::Ready(prepared)) => Standing::Ready(prepared.clone()),
            Some(Item::Loading) => Standing::Awaited,
            Some(Item::Stored) => {
                let is_full = &mut is_full[need as usize];
                *is_full = *is_full || shelf.files_for(need) == 0;
                if !*is_full {
                    shelf.set(&key.code, Item::Loading);
                    _ = self.loads.send((key.code, larder.clone()));
                }
                Standing::Awaited
            }
            None => match (schedule.finding(want, now_us), schedule.mishap(&key.code)) {
                (Some(setback), _) => Standing::Failed(setback.clone()),
                (None, mishap) => {
                    unknown.extend(here.contains(&key).then_some(*want));
                    mishap.cloned().map_or(Standing::Awaited, |(it, n)| Standing::Troubled(it, n))
                }
            },
        };
        let standings = wants.iter().map(standing).collect();
        for begun in schedule.begin(unknown, |need| shelf.room_for(need), now_us) {
            let crew =
                if begun.stand == Stand::Background { &self.background } else { &self.front };
            _ = crew.send((begun, larder.clone()));
        }
        standings
    }

    /// A validator runs few of a shard's blocks. If each began only at its own first, every block for long
    /// after an upgrade would have some in its sample who are not ready.
    pub(crate) fn foresee(&self, ledger: &Ledger, me: ValidatorId, larder: &Larder) {
        let Some(ratio_ppm) = ledger.ratio_ppm(me) else { return };
        let keys = BTreeSet::from_iter(ledger.open_blocks().filter_map(|it| Key::of(&it.block)));
        let want = |key| Want { key, need: Need::Foresight, ratio: f64::from(ratio_ppm) / 1e6 };
        self.ask(None, &Vec::from_iter(keys.into_iter().map(want)), larder);
    }

    /// Whether it would need the code's bytes.
    pub(crate) fn lacks(&self, code: &Content) -> bool {
        self.shared.state().shelf.get(code).is_none()
    }

    pub(crate) fn has_ready(&self, code: &Content) -> bool {
        matches!(self.shared.state().shelf.get(code), Some(Item::Ready(_)))
    }

    pub(crate) fn figures(&self) -> LaneFigures {
        let state = self.shared.state();
        LaneFigures { prepared_bytes: state.shelf.bytes(), ..state.figures }
    }
}

impl Shared {
    fn load(&self, code: Content, larder: &Larder) {
        let folder = self.folder.as_ref().expect("only a folder has stored code");
        match folder.read(&code) {
            Ok(prepared) => self.state().shelf.set(&code, Item::Ready(prepared)),
            Err(error) => {
                let root = code.root;
                tracing::warn!(%root, %error, "cannot read prepared code; preparing it again");
                folder.delete(&code);
                self.state().shelf.remove(&code);
            }
        }
        larder.ring();
        self.trim(self.state());
    }

    fn make(&self, begun: Try, larder: &Larder) {
        let Key { shard, code } = begun.key;
        let (outcome, cost) = match larder.read(shard, &code) {
            Ok(bytes) => self.preparer.prepare(&bytes, begun.limit),
            Err(error) => (Err(Trouble::Unserved.because(error).into()), Duration::ZERO),
        };
        let (cost_us, now_us, mut state) = (cost.as_micros() as u64, self.now_us(), self.state());
        let is_news = state.schedule.note_end(begun, outcome.clone().err(), cost_us, now_us);
        state.figures.prepare_us += cost_us;
        match outcome {
            Ok(prepared) => {
                state.figures.prepared += 1;
                state.shelf.put(begun.key, prepared.clone());
                self.trim(state);
                larder.ring();
                let (is_valid, cpu_ms) = (prepared.is_some(), cost_us / 1000);
                let bytes = prepared.as_ref().map_or(0, |it| it.len());
                tracing::info!(shard, root = %code.root, is_valid, bytes, cpu_ms, "prepared code");
                self.store(&code, &prepared);
            }
            Err(Setback::TooSlow(_)) if begun.stand == Stand::Short => {}
            Err(cause) => {
                state.figures.prepare_errors += 1;
                drop(state);
                if is_news {
                    tracing::warn!(shard, root = %code.root, %cause, "cannot run a shard's blocks");
                }
            }
        }
    }

    fn store(&self, code: &Content, prepared: &Prepared) {
        let Some(folder) = &self.folder else { return };
        let is_written = folder.write(code, prepared).inspect_err(warn_of_the_folder).is_ok();
        if is_written && !self.state().shelf.note_written(code) {
            folder.delete(code);
        }
    }

    fn trim(&self, mut state: MutexGuard<State>) {
        let gone = state.shelf.trim();
        drop(state);
        if let Some(folder) = &self.folder {
            gone.iter().for_each(|code| folder.delete(code));
        }
    }

    fn now_us(&self) -> u64 {
        self.opened.elapsed().as_micros() as u64
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

fn warn_of_the_folder(error: &io::Error) {
    tracing::warn!(%error, "cannot store prepared code, so a restart will prepare it again");
}
