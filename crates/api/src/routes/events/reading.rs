//! One stream's way through the history: from the latest tick, from a shared reel, or from the archive.

use crate::{
    feed::{Archive, Cursor, Tip},
    limits::EVENT_STEP_VERDICTS,
    server::{Peer, Weight},
    source::Desk,
    ticker::{KEPT_VERDICTS, Reel, Tick},
    wire::{ErrorBody, Event},
};
use std::sync::Arc;

pub struct Reading {
    pub desk: Desk,
    pub peer: Peer,
    pub cursor: Cursor,
    pub shard: Option<u16>,
}

impl Reading {
    /// The text of the next few events, which is empty once it has caught up.
    pub async fn next(&mut self, tick: Option<Arc<Tick>>) -> Result<String, ErrorBody> {
        loop {
            let sequence = self.cursor.sequence();
            if let Some(tick) = tick.as_ref().filter(|it| it.recent.sequences().start <= sequence) {
                return step_on((&tick.tip, &tick.recent), &mut self.cursor, self.shard);
            }
            // Boxed, since most streams never come here, and each would carry its size.
            let text = match self.desk.shares.ticker.reels.kept(sequence) {
                Some(reel) => Box::pin(self.step_on_kept(&reel)).await?,
                None => Box::pin(self.step_from_disk()).await?,
            };
            // A whole reel may have nothing of the stream's shard.
            if !text.is_empty() || self.cursor.sequence() == sequence {
                return Ok(text);
            }
        }
    }

    /// It is paid for as a bulk read, but waits for no disk.
    async fn step_on_kept(&mut self, reel: &Reel) -> Result<String, ErrorBody> {
        let turn = self.desk.shares.admission.turn(self.peer, Weight::Bulk).await;
        let end = Tip::on_the_way(reel.sequences().end);
        turn.start(async { step_on((&end, reel), &mut self.cursor, self.shard) }).await
    }

    async fn step_from_disk(&mut self) -> Result<String, ErrorBody> {
        let (proved, reels) = (self.desk.source.latest(), self.desk.shares.ticker.reels.clone());
        let (mut cursor, shard, count) = (self.cursor, self.shard, proved.verdict_count());
        let behind = count.saturating_sub(cursor.sequence());
        let weight = match behind {
            0 => Weight::Light,
            1..=EVENT_STEP_VERDICTS => Weight::Lookup,
            _ => Weight::Bulk,
        };
        // One shard's old verdicts are found by the index, for far less than reading all others.
        let is_shared = behind > EVENT_STEP_VERDICTS && (shard.is_none() || behind < KEPT_VERDICTS);
        let read = move || {
            let reel = is_shared.then(|| reels.read(cursor.sequence(), count, &proved));
            let text = match reel.flatten() {
                Some(reel) => {
                    step_on((&Tip::on_the_way(reel.sequences().end), &reel), &mut cursor, shard)
                }
                None => step((&proved.tip(), &proved), None, &mut cursor, shard),
            };
            (text, cursor)
        };
        let text;
        (text, self.cursor) = self.desk.read(self.peer, weight, read).await;
        text
    }
}

fn step_on(
    (tip, reel): (&Tip, &Reel),
    cursor: &mut Cursor,
    shard: Option<u16>,
) -> Result<String, ErrorBody> {
    step((tip, reel), Some(reel), cursor, shard)
}

/// The next events after `cursor`, if there are any. A verdict that cannot be read is an error only
/// if nothing comes before it.
fn step(
    history: (&Tip, &impl Archive),
    written: Option<&Reel>,
    cursor: &mut Cursor,
    shard: Option<u16>,
) -> Result<String, ErrorBody> {
    let mut text = String::new();
    for _ in 0..EVENT_STEP_VERDICTS {
        let events = match cursor.advance(history, shard) {
            Err(cause) if text.is_empty() => return Err(cause),
            Ok(events) if !events.is_empty() => events,
            _ => break,
        };
        for (id, event) in events {
            text.push_str("id: ");
            id.write_id(&mut text);
            text.extend(["\nevent: ", event.name(), "\ndata: "]);
            let json = match &event {
                Event::Verdict(verdict) => written.and_then(|reel| reel.json(verdict.sequence)),
                _ => None,
            };
            match json {
                Some(json) => text.push_str(json),
                None => text.push_str(&serde_json::to_string(&event).map_err(ErrorBody::internal)?),
            }
            text.push_str("\n\n");
        }
    }
    Ok(text)
}
