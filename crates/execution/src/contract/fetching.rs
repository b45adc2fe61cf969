//! Whether a [`DataSource`] brings the data that it says it has brought, and lets go of it.

use super::{Breach, Outcome, breach, calls::Calls, lane::death};
use crate::{DataSource, Input, LocalError, Meter, data::LONGEST_FETCH};
use lattice_protocol::{Block, Digest};
use std::{
    future::poll_fn,
    pin::pin,
    time::{Duration, Instant},
};
use tokio::{runtime, time::timeout};

/// Data that no one has may be waited for until the fetch is cancelled.
const WAIT_FOR_NOTHING: Duration = Duration::from_secs(2);

pub struct Fetching<'a, S> {
    source: S,
    calls: &'a Calls,
    runtime: runtime::Runtime,
    /// What was not here before, and so is this check's to release.
    brought: Option<Digest>,
}

impl<'a, S: DataSource> Fetching<'a, S> {
    pub fn open(
        source: Result<Option<S>, LocalError>,
        calls: &'a Calls,
    ) -> Result<Option<Self>, Breach> {
        let open = || -> Result<_, LocalError> {
            let Some(source) = source? else { return Ok(None) };
            let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
            Ok(Some(Self { source, calls, runtime, brought: None }))
        };
        open().or_else(|error| {
            breach(
                format!("`data_source` failed: {error}"),
                "Mend its settings. A node would not start.",
            )
        })
    }

    pub fn check_fetch(&mut self, lane: &mut impl Meter, input: Option<&Input>) -> Outcome {
        let salt = Digest::of(&[b"the hash of no block's data"]);
        let unknown = Block {
            shard: input.map_or(0, |it| it.manifest.shard),
            slot: 0,
            units: 1,
            salt,
            result: salt,
        };
        if self.fetch(&unknown, WAIT_FOR_NOTHING).is_ok() {
            self.begin(lane, &unknown.into())?;
        }
        let Some(input) = input else {
            return Ok(
                "it claims no data that it lacks; give --salt and --units to fetch a block".into()
            );
        };
        let block = input.block();
        let (was_here, began) = (self.begin(lane, input).is_ok(), Instant::now());
        self.fetch(&block, LONGEST_FETCH).or_else(|error| {
            let remedy = "Check the source's settings, and that the producer of --shard serves this block. Its first validators know of no holder.";
            breach(format!("`fetch` failed: {error}"), remedy)
        })?;
        let time = began.elapsed();
        self.begin(lane, input)?;
        self.brought = (!was_here).then_some(block.salt);
        self.fetch(&block, LONGEST_FETCH).or_else(|error| {
            let remedy = "Return `Ok` if the data is there already, as it is after a restart.";
            breach(format!("a second `fetch` of the block failed: {error}"), remedy)
        })?;
        Ok(match was_here {
            true => "the block's data was here already".into(),
            false => format!("the block's data came in {time:.1?}"),
        })
    }

    /// `None` if nothing was fetched.
    pub fn check_release(self) -> Option<Outcome> {
        let outcome = self.brought.map(|salt| self.release(&salt));
        // A look-up of a name may never end.
        self.runtime.shutdown_background();
        let remedy = "List in `held` all that `fetch` has stored, and delete it in `release`. The disk would otherwise fill.";
        Some(outcome?.or_else(|error| breach(error.to_string(), remedy)))
    }

    fn release(&self, salt: &Digest) -> Result<String, LocalError> {
        let is_held =
            || self.calls.make("held", || self.source.held()).0.map(|it| it.contains(salt));
        let was_held = is_held()?;
        self.calls.make("release", || self.source.release(salt)).0?;
        match (was_held, is_held()?) {
            (false, _) => Err("`held` does not list the data that was fetched".into()),
            (_, true) => Err("`held` still lists the data after `release`".into()),
            _ => Ok("the data was listed until it was released".into()),
        }
    }

    fn fetch(&self, block: &Block, limit: Duration) -> Result<(), LocalError> {
        self.runtime.block_on(async {
            let mut fetch = pin!(async { self.source.fetch(block, &[]).await });
            let watched =
                poll_fn(|context| self.calls.make("fetch", || fetch.as_mut().poll(context)).0);
            timeout(limit, watched).await.map_err(|_| format!("it took over {limit:?}"))?
        })
    }

    fn begin(&self, lane: &mut impl Meter, input: &Input) -> Result<(), Breach> {
        lane.begin(input).map(drop).or_else(|error| {
            death(lane).map_or(Ok(()), Err)?;
            let remedy = "Return `Ok` only once the data matches the salt, and is stored where `begin` finds it.";
            breach(format!("`fetch` returned `Ok`, but `begin` then failed: {error}"), remedy)
        })
    }
}
