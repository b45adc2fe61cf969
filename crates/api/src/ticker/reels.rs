//! Verdicts that are read and written out as JSON once, for all event streams. After an outage
//! thousands of streams need the same ones at once.

use crate::{
    feed::Archive,
    wire::{ErrorBody, Event, VerdictSummary},
};
use std::{
    collections::VecDeque,
    ops::Range,
    sync::{Arc, Mutex},
};

pub const REEL_VERDICTS: u64 = 256;
/// Two minutes at 250 verdicts a second, in about 20 MB.
const KEPT_REELS: usize = 128;
pub const KEPT_VERDICTS: u64 = KEPT_REELS as u64 * REEL_VERDICTS;

pub struct Frame {
    summary: Arc<VerdictSummary>,
    /// Its event's `data`.
    json: Box<str>,
}

/// Verdicts in a row.
pub struct Reel {
    end: u64,
    frames: Vec<Arc<Frame>>,
}

impl Reel {
    /// Reads only those that `earlier` lacks.
    pub fn read(
        among: Range<u64>,
        earlier: Option<&Self>,
        archive: &impl Archive,
    ) -> Result<Self, ErrorBody> {
        let frame = |sequence| match earlier.and_then(|it| it.frame(sequence)) {
            Some(frame) => Ok(frame.clone()),
            None => {
                let summary = archive.summary(sequence)?;
                let json = serde_json::to_string(&Event::Verdict((*summary).clone()));
                Ok(Arc::new(Frame { json: json.map_err(ErrorBody::internal)?.into(), summary }))
            }
        };
        Ok(Self { end: among.end, frames: among.map(frame).collect::<Result<_, ErrorBody>>()? })
    }

    pub fn empty_at(end: u64) -> Self {
        Self { end, frames: Vec::new() }
    }

    pub fn sequences(&self) -> Range<u64> {
        self.end - self.frames.len() as u64..self.end
    }

    pub fn json(&self, sequence: u64) -> Option<&str> {
        Some(&self.frame(sequence)?.json)
    }

    fn frame(&self, sequence: u64) -> Option<&Arc<Frame>> {
        self.frames.get(sequence.checked_sub(self.sequences().start)? as usize)
    }

    fn held(&self, sequence: u64) -> &Arc<VerdictSummary> {
        &self.frame(sequence).expect("a stream is given only a reel that it is on").summary
    }
}

impl Archive for Reel {
    fn summary(&self, sequence: u64) -> Result<Arc<VerdictSummary>, ErrorBody> {
        Ok(self.held(sequence).clone())
    }

    fn next_of(&self, shard: u16, mut among: Range<u64>) -> Result<Option<u64>, ErrorBody> {
        Ok(among.find(|&sequence| self.held(sequence).shard == shard))
    }
}

/// The reels that streams have needed last. Each begins at a multiple of [`REEL_VERDICTS`].
#[derive(Default)]
pub struct Reels(Mutex<VecDeque<Arc<Reel>>>);

impl Reels {
    pub fn kept(&self, sequence: u64) -> Option<Arc<Reel>> {
        let mut kept = self.0.lock().expect("a panic ends the process");
        let place = kept.iter().position(|reel| reel.sequences().contains(&sequence))?;
        let reel = kept.remove(place)?;
        kept.push_front(reel.clone());
        Some(reel)
    }

    /// `None` unless all of that reel's verdicts are among the first `count`, and can be read.
    pub fn read(&self, sequence: u64, count: u64, archive: &impl Archive) -> Option<Arc<Reel>> {
        let first = sequence - sequence % REEL_VERDICTS;
        self.kept(sequence).or_else(|| {
            let end = first.checked_add(REEL_VERDICTS).filter(|&end| end <= count)?;
            let reel = Arc::new(Reel::read(first..end, None, archive).ok()?);
            let mut kept = self.0.lock().expect("a panic ends the process");
            kept.truncate(KEPT_REELS - 1);
            kept.push_front(reel.clone());
            Some(reel)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{fixtures::verdict, wire::ErrorCode};
    use std::cell::Cell;

    const DAMAGED: u64 = 1 << 40;

    #[derive(Default)]
    struct Counting(Cell<u64>);

    impl Archive for Counting {
        fn summary(&self, sequence: u64) -> Result<Arc<VerdictSummary>, ErrorBody> {
            self.0.set(self.0.get() + 1);
            match sequence {
                DAMAGED => Err(ErrorCode::Damaged.because("it is")),
                _ => Ok(Arc::new((&verdict(sequence, 0)).into())),
            }
        }

        fn next_of(&self, _: u16, _: Range<u64>) -> Result<Option<u64>, ErrorBody> {
            unreachable!("a reel has every shard's verdicts")
        }
    }

    #[test]
    fn streams_that_need_the_same_verdicts_read_each_once_while_another_replays_all_history() {
        let (reels, archive, herd) = (Reels::default(), Counting::default(), 10 * KEPT_VERDICTS);
        for replayed in (0..2 * KEPT_VERDICTS).step_by(REEL_VERDICTS as usize) {
            reels.read(replayed, DAMAGED, &archive).unwrap();
            for sequence in (herd..herd + 8 * REEL_VERDICTS).step_by(100) {
                let reel = reels.read(sequence, DAMAGED, &archive).unwrap();
                assert_eq!(reel.summary(sequence).unwrap().sequence, sequence);
            }
        }
        assert_eq!(archive.0.get(), 2 * KEPT_VERDICTS + 8 * REEL_VERDICTS);
        assert_eq!(reels.0.lock().unwrap().len(), KEPT_REELS);
    }

    #[test]
    fn a_reel_that_is_unfinished_or_damaged_is_not_kept() {
        let (reels, archive) = (Reels::default(), Counting::default());
        for (sequence, count) in [(3, REEL_VERDICTS - 1), (DAMAGED + 1, u64::MAX), (u64::MAX, 9)] {
            assert!(reels.read(sequence, count, &archive).is_none());
            assert!(reels.kept(sequence).is_none());
        }
    }
}
