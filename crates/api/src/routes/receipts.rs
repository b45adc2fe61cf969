//! When the answer to a submission may be given. A client takes a 403 or a 422 for the last word,
//! and looks for whatever it was told is in the log.

use crate::{
    history::History,
    limits::{BACKLOG_TIME, RECEIPT_TIMEOUT},
    state::Api,
    wire::{ErrorBody, ErrorCode},
};
use tokio::{
    sync::broadcast::error::RecvError,
    time::{Instant, sleep, timeout_at},
};

/// Gives a refusal only if it still holds in a height that became final after the request came.
/// A node that lags or is cut off may not know the key, the motion or the dispute that would
/// make the request count. `attempt` gets the moment by which it must answer.
pub async fn confirmed<T, Attempt: Future<Output = Result<T, ErrorBody>>>(
    api: &Api,
    attempt: impl Fn(Instant) -> Attempt,
) -> Result<T, ErrorBody> {
    let deadline = Instant::now() + RECEIPT_TIMEOUT;
    let refusal = match attempt(deadline).await {
        Err(error) if matches!(error.code, ErrorCode::BadSignature | ErrorCode::Refused) => error,
        answer => return answer,
    };
    sleep(BACKLOG_TIME).await;
    let view = api.node.stats().view;
    match timeout_at(deadline, shown(api, |history| history.header().view >= view)).await {
        Ok(()) => attempt(deadline).await,
        Err(_) => Err(ErrorCode::CatchingUp.because(format!(
            "this node has no new final height, so it may be behind; by what it has, {refusal}"
        ))),
    }
}

/// Resolves once this holds of what the node serves.
pub async fn shown(api: &Api, holds: impl Fn(&History) -> bool) {
    let mut heights = api.node.subscribe();
    while !holds(&History::of(&api.node)) {
        let is_closed = matches!(heights.recv().await, Err(RecvError::Closed));
        assert!(!is_closed, "the handle keeps the channel open");
    }
}
