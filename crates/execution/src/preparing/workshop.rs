//! Does what the [`Schedule`] decides, each try on a thread of its own, and keeps what comes of it.

use super::{
    Failure, Key, Need, Prepared, Preparer, Want,
    folder::{Folder, maker},
    schedule::{Schedule, Try},
    shelf::{Item, Shelf},
};
use crate::{LaneFigures, Larder};
use lattice_ledger::Ledger;
use lattice_protocol::{Content, LaneCount, ValidatorId};
use std::{
    collections::BTreeSet,
    io,
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

const LOWEST_PRIORITY: i32 = 19;

/// Prepares and keeps code for all of a validator's lanes. Clones share it.
#[derive(Clone)]
pub struct Workshop(Arc<Shared>);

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
    Failed(Failure),
}

impl Workshop {
    /// It keeps only its own files in `folder`. Those of another `release` of the executor are deleted.
    pub fn open(preparer: Preparer, lanes: LaneCount, folder: &Path, release: &str) -> Self {
        let opened = maker(release).and_then(|maker| Folder::open(folder, maker));
        let (folder, stored) = opened.inspect_err(warn_of_the_folder).ok().unzip();
        let schedule = Schedule::new(preparer.limit, lanes.get());
        let mut shelf = Shelf::new(preparer.most_bytes);
        let put = |(key, bytes)| shelf.put(key, Item::Stored, bytes);
        let gone = Vec::from_iter(stored.into_iter().flatten().flat_map(put));
        let state = Mutex::new(State { schedule, shelf, figures: LaneFigures::default() });
        let workshop = Self(Arc::new(Shared { preparer, folder, opened: Instant::now(), state }));
        workshop.delete(&gone);
        workshop
    }

    /// Says how each stands, and begins work on those whose bytes have come. There is no queue, so code that
    /// is no longer asked for is not begun.
    pub(crate) fn ask(&self, wants: &[Want], larder: &Larder) -> Vec<Standing> {
        // The larder asks the workshop under its own lock.
        let has_code = |want: &Want| larder.has(want.key.shard, &want.key.code);
        let here = BTreeSet::from_iter(wants.iter().filter(|it| has_code(it)).map(|it| it.key));
        // Prepared code outlives its bytes. If it were run without them, no one else might ever get them.
        let keys = wants.iter().map(|want| want.key);
        let kept = BTreeSet::from_iter(keys.filter(|key| larder.keeps(key.shard, &key.code)));
        here.iter().for_each(|&key| self.adopt_twin(key));
        let (now_us, mut state) = (self.now_us(), self.state());
        let State { schedule, shelf, .. } = &mut *state;
        let (mut stored, mut unknown) = (Vec::new(), Vec::new());
        let standing = |want: &Want| {
            match (shelf.get(&want.key), schedule.failure(want, now_us)) {
                (Some(Item::Ready(prepared)), _) if kept.contains(&want.key) => {
                    return Standing::Ready(prepared.clone());
                }
                (Some(Item::Ready(_) | Item::Loading), _) => {}
                (Some(item @ Item::Stored), _) => {
                    *item = Item::Loading;
                    stored.push(want.key);
                }
                (None, Some(failure)) => return Standing::Failed(failure.clone()),
                (None, None) if here.contains(&want.key) => unknown.push(*want),
                (None, None) => {}
            }
            Standing::Awaited
        };
        let standings = wants.iter().map(standing).collect();
        let tries = schedule.begin(unknown, now_us);
        drop(state);
        for key in stored {
            if self.spawn(move |this| this.load(key)).is_err() {
                self.state().shelf.remove(&key);
            }
        }
        for begun in tries {
            let larder = larder.clone();
            if let Err(error) = self.spawn(move |this| this.make(begun, &larder)) {
                self.note_end(begun, Err(Failure::Missing(error.to_string())), 0);
            }
        }
        standings
    }

    /// `prepare` is told only the code, so one shard's success is every shard's. The code's bytes must have come
    /// all the same, since whoever runs a shard's blocks keeps those for the others.
    fn adopt_twin(&self, key: Key) {
        let mut state = self.state();
        let Some(prepared) = state.shelf.twin(&key).filter(|_| !state.shelf.has(&key)) else {
            return;
        };
        let gone = state.shelf.put(key, Item::Ready(prepared.clone()), length_of(&prepared));
        drop(state);
        _ = self.spawn(move |this| {
            this.delete(&gone);
            this.store(&key, &prepared);
        });
    }

    /// A validator runs few of a shard's blocks. If each began only at its own first, every block for long
    /// after an upgrade would have some in its sample who are not ready.
    pub(crate) fn foresee(&self, ledger: &Ledger, me: ValidatorId, larder: &Larder) {
        let Some(ratio_ppm) = ledger.ratio_ppm(me) else { return };
        let keys = BTreeSet::from_iter(ledger.open_blocks().filter_map(|it| Key::of(&it.block)));
        let want = |key| Want { key, need: Need::Foresight, ratio: f64::from(ratio_ppm) / 1e6 };
        self.ask(&Vec::from_iter(keys.into_iter().map(want)), larder);
    }

    /// Whether it would need the code's bytes.
    pub(crate) fn lacks(&self, shard: u16, &code: &Content) -> bool {
        !self.state().shelf.has(&Key { shard, code })
    }

    pub(crate) fn figures(&self) -> LaneFigures {
        let state = self.state();
        LaneFigures { prepared_bytes: state.shelf.bytes(), ..state.figures }
    }

    fn spawn(&self, work: impl FnOnce(&Self) + Send + 'static) -> io::Result<()> {
        let this = self.clone();
        thread::Builder::new().name("workshop".into()).spawn(move || work(&this)).map(drop)
    }

    fn load(&self, key: Key) {
        let folder = self.0.folder.as_ref().expect("only a folder has stored code");
        match folder.read(&key) {
            Ok(prepared) => {
                if let Some(item) = self.state().shelf.get(&key) {
                    *item = Item::Ready(prepared);
                }
            }
            Err(error) => {
                let (shard, root) = (key.shard, key.code.root);
                tracing::warn!(shard, %root, %error, "cannot read prepared code; preparing it again");
                folder.delete(&key);
                self.state().shelf.remove(&key);
            }
        }
    }

    fn make(&self, begun: Try, larder: &Larder) {
        // The priority is this thread's alone, and a process that it starts inherits it.
        if begun.is_background {
            _ = rustix::process::nice(LOWEST_PRIORITY);
        }
        let (outcome, cost) = match larder.copy(begun.key.shard, &begun.key.code) {
            Ok(code) => self.0.preparer.prepare(&code, begun.limit),
            Err(error) => (Err(Failure::Missing(error.to_string())), Duration::ZERO),
        };
        self.note_end(begun, outcome.clone(), cost.as_micros() as u64);
        outcome.iter().for_each(|prepared| self.store(&begun.key, prepared));
    }

    fn store(&self, key: &Key, prepared: &Prepared) {
        let Some(folder) = &self.0.folder else { return };
        _ = folder.write(key, prepared).inspect_err(warn_of_the_folder);
        if !self.state().shelf.has(key) {
            folder.delete(key);
        }
    }

    fn note_end(&self, ended: Try, outcome: Result<Prepared, Failure>, cost_us: u64) {
        let (Key { shard, code }, now_us, mut state) = (ended.key, self.now_us(), self.state());
        let is_news = state.schedule.note_end(ended, outcome.clone().err(), cost_us, now_us);
        state.figures.prepare_us += cost_us;
        match outcome {
            Ok(prepared) => {
                let bytes = length_of(&prepared);
                let (is_valid, cpu_ms) = (prepared.is_some(), cost_us / 1000);
                state.figures.prepared += 1;
                let gone = state.shelf.put(ended.key, Item::Ready(prepared), bytes);
                drop(state);
                self.delete(&gone);
                tracing::info!(shard, root = %code.root, is_valid, bytes, cpu_ms, "prepared code");
            }
            Err(cause) => {
                state.figures.prepare_errors += 1;
                drop(state);
                if is_news {
                    tracing::warn!(shard, root = %code.root, %cause, "cannot run a shard's blocks");
                }
            }
        }
    }

    fn delete(&self, keys: &[Key]) {
        if let Some(folder) = &self.0.folder {
            keys.iter().for_each(|key| folder.delete(key));
        }
    }

    fn now_us(&self) -> u64 {
        self.0.opened.elapsed().as_micros() as u64
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().expect("nothing panics under this lock")
    }
}

fn length_of(prepared: &Prepared) -> u64 {
    prepared.as_ref().map_or(0, |it| it.len() as u64)
}

fn warn_of_the_folder(error: &io::Error) {
    tracing::warn!(%error, "cannot store prepared code, so a restart will prepare it again");
}
