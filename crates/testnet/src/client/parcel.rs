//! What a producer sends for one block, and when its bytes go with it.

use super::locked;
use crate::{
    plan::{Plan, PlannedBlock},
    scenario::Supplied,
};
use anyhow::Result;
use bytes::Bytes;
use lattice_protocol::{Manifest, Signed};
use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

/// The node that took a block's bytes may have died with them. Later pauses double, or a backlog would
/// multiply the bytes. A receipt says nothing sooner, since few tries wait for one.
const SENT_AGAIN_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Parcel {
    pub planned: PlannedBlock,
    pub block: Signed<Manifest>,
    /// If it is the chain's own.
    pub supplied: Option<Supplied>,
    /// When its code was last sent, with any of the blocks that name it.
    pub code_sent: Arc<Mutex<Option<Duration>>>,
}

/// A block's data, and its code.
pub(super) type Load = [Option<Bytes>; 2];

impl Parcel {
    /// It is made or read each time, since a backlog's bytes would fill the memory.
    pub fn load(&self, plan: &Plan, with_code: bool) -> Result<Load> {
        let Some(supplied) = &self.supplied else {
            return Ok([self.planned.data(&plan.scenario).map(Bytes::from), None]);
        };
        let [data, code] = [supplied.data.as_ref(), supplied.code.as_ref().filter(|_| with_code)]
            .map(|file| file.map(std::fs::read).transpose());
        Ok([data?, code?].map(|bytes| bytes.map(Bytes::from)))
    }

    /// A node has asked for the bytes, so the next try brings them unless one has just done so.
    pub fn note_lack(&self, now: Duration, sent: &mut Option<Duration>) {
        sent.take_if(|at| now >= *at + SENT_AGAIN_AFTER);
    }

    /// What goes with a try at `now`, given when a node was last sent the bytes without an error.
    pub fn due_load(
        &self,
        plan: &Plan,
        now: Duration,
        sent: &mut Option<Duration>,
    ) -> Result<Load> {
        let withheld = plan.withholding(&self.planned).is_some_and(|event| event.covers(now));
        let next = |at: Duration| at + at.saturating_sub(self.planned.due).max(SENT_AGAIN_AFTER);
        if withheld || sent.is_some_and(|at| now < next(at)) {
            return Ok(Load::default());
        }
        *sent = Some(now);
        // Many blocks wait while one code is compiled.
        let mut code_sent = locked(&self.code_sent);
        let with_code =
            code_sent.is_none_or(|at| now >= at.max(self.planned.due) + SENT_AGAIN_AFTER);
        *code_sent = if with_code { Some(now) } else { *code_sent };
        self.load(plan, with_code)
    }
}
