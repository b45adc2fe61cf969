//! Fits the entries that a leader seeks into a batch, where a vouch brings the rest of its sheet along.

use crate::batch_room::BatchRoom;
use lattice_protocol::MAX_SHEET_LINES;
use std::collections::BTreeMap;

/// Where a vouch lies.
#[derive(Clone, Copy)]
pub(crate) struct Line {
    /// Counted among the leader's sheets.
    pub sheet: usize,
    /// This line and the later ones, which cannot be left out without it.
    pub to_the_end: usize,
    /// The first of a sheet's routine vouches stands for so many. For any other this is 0.
    pub routine: usize,
}

impl Line {
    pub fn vouches(self) -> usize {
        self.routine.max(1)
    }
}

#[derive(Clone, Copy, Default)]
struct Tail {
    /// From the first that is sought.
    lines: usize,
    sought: usize,
    /// `None` until that is decided.
    is_taken: Option<bool>,
}

impl Tail {
    fn riders(self) -> usize {
        self.lines - self.sought
    }
}

/// Where each of some entries lies, if it is in a sheet.
pub(crate) trait Lines: Iterator<Item = Option<Line>> + Clone {}

impl<T: Iterator<Item = Option<Line>> + Clone> Lines for T {}

fn tails(sought: impl Lines) -> Vec<Tail> {
    let mut tails = Vec::<Tail>::new();
    for line in sought.flatten() {
        tails.resize(tails.len().max(line.sheet + 1), Tail::default());
        let tail = &mut tails[line.sheet];
        (tail.lines, tail.sought) = (tail.lines.max(line.to_the_end), tail.sought + line.vouches());
    }
    tails
}

/// By sheet: how many of its last lines it takes to log these.
pub(crate) fn lengths_for(sought: impl Lines) -> BTreeMap<usize, usize> {
    let lengths = tails(sought).into_iter().map(|tail| tail.lines).enumerate();
    lengths.filter(|&(_, lines)| lines > 0).collect()
}

pub(crate) fn all_fit(sought: impl Lines, mut room: BatchRoom) -> bool {
    let (sheets, alone) = (lengths_for(sought.clone()), sought.filter(Option::is_none));
    room.take(alone.count() + sheets.len(), sheets.values().sum())
}

pub(crate) struct Packer {
    tails: Vec<Tail>,
    room: BatchRoom,
}

impl Packer {
    pub fn new(sought: impl Lines, room: BatchRoom) -> Self {
        let mut tails = tails(sought);
        // Liars could hang hundreds of lines that no one seeks on each that is needed.
        let mut seats = MAX_SHEET_LINES + tails.iter().map(|tail| tail.sought).sum::<usize>() / 2;
        let mut by_riders = Vec::from_iter(tails.iter_mut().filter(|tail| tail.riders() > 0));
        by_riders.sort_by_key(|tail| tail.riders());
        for tail in by_riders {
            match seats.checked_sub(tail.riders()) {
                Some(left) => seats = left,
                None => tail.is_taken = Some(false),
            }
        }
        Self { tails, room }
    }

    /// Whether the next of those entries gets in.
    pub fn takes(&mut self, line: Option<Line>) -> bool {
        let Some(line) = line else { return self.room.take(1, 0) };
        let Tail { lines, is_taken, .. } = &mut self.tails[line.sheet];
        *is_taken.get_or_insert_with(|| self.room.take(1, *lines))
    }
}
