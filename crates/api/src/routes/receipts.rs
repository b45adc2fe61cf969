//! When the answer to a submission may be given. A client takes a 403 or a 422 for the last word,
//! and looks for whatever it was told is in the log.

use crate::{
    history::History,
    limits::RECEIPT_TIMEOUT,
    progress,
    state::Api,
    wire::{ErrorBody, ErrorCode, Progress},
};
use lattice_protocol::Verdict;
use serde::Deserialize;
use tokio::{
    sync::broadcast::error::RecvError,
    time::{Instant, timeout, timeout_at},
};
use utoipa::IntoParams;

pub const UNSURE: &str = "this node could not make sure that it has the newest height";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CurrentQuery {
    /// Answer only once the node has all that was final anywhere when the request came.
    #[serde(default)]
    #[param(default = false)]
    pub current: bool,
}

impl CurrentQuery {
    pub async fn wait(&self, api: &Api) -> Result<(), ErrorBody> {
        if self.current {
            api.growing_history()?;
            let unsure = |_| ErrorCode::CatchingUp.because(UNSURE);
            timeout(RECEIPT_TIMEOUT, current(api)).await.map_err(unsure)?;
        }
        Ok(())
    }
}

/// Gives a refusal only if it holds beside all that was final anywhere when the request came.
/// A node that lags or is cut off may not know the key, the block, the motion or the dispute that
/// would make the request count. `attempt` gets the moment by which it must answer.
pub async fn confirmed<T, Attempt: Future<Output = Result<T, ErrorBody>>>(
    api: &Api,
    attempt: impl Fn(Instant) -> Attempt,
) -> Result<T, ErrorBody> {
    use ErrorCode::{BadSignature, Refused, TooLarge, UnknownBlock};
    let deadline = Instant::now() + RECEIPT_TIMEOUT;
    let refusal = match attempt(deadline).await {
        Err(error) if matches!(error.code, BadSignature | Refused | TooLarge | UnknownBlock) => {
            error
        }
        answer => return answer,
    };
    match timeout_at(deadline, current(api)).await {
        Ok(()) => attempt(deadline).await,
        Err(_) => {
            Err(ErrorCode::CatchingUp.because(format!("{UNSURE}; by what it has, {refusal}")))
        }
    }
}

/// Resolves once the node serves all that was final anywhere when this began.
pub async fn current(api: &Api) {
    let view = api.node.horizon().await;
    shown(api, |history| history.header().view >= view).await;
}

/// Resolves once this holds of what the node serves.
pub async fn shown(api: &Api, holds: impl Fn(&History) -> bool) {
    let mut heights = api.node.subscribe();
    while !holds(&History::of(&api.node)) {
        let is_closed = matches!(heights.recv().await, Err(RecvError::Closed));
        assert!(!is_closed, "the handle keeps the channel open");
    }
}

/// The account of a block that its verdict alone gives.
pub fn closed_progress(verdict: &Verdict) -> Progress {
    progress::of_verdict(verdict, None, &<_>::default())
}
