//! A second copy of a client's request whose answer is overdue. Every request is safe to repeat.

use crate::limits::RECEIPT_TIMEOUT;
use reqwest::{Client, Request, Response, StatusCode};
use std::{pin::pin, time::Duration};

/// Beyond the time for which a node may hold the request.
const SLACK: Duration = Duration::from_secs(2);
/// Commands begin with these, and a node holds them only if it is asked to be current.
const PROMPT_PATHS: [&str; 3] = ["/health", "/v1/status", "/v1/handovers"];

fn overdue_after(request: &Request) -> Duration {
    let is_prompt = PROMPT_PATHS.iter().any(|path| request.url().path().ends_with(path))
        && request.url().query_pairs().all(|(key, _)| key != "current");
    if is_prompt { SLACK } else { RECEIPT_TIMEOUT + SLACK }
}

pub async fn execute(http: &Client, request: Request) -> reqwest::Result<Response> {
    let copy = request.try_clone().expect("no body is a stream");
    let second = async {
        tokio::time::sleep(overdue_after(&copy)).await;
        http.execute(copy).await
    };
    let mut first = pin!(http.execute(request));
    let second = tokio::select! {
        biased;
        answer = &mut first => return answer,
        Ok(answer) = second => answer,
    };
    // A slow node may turn the copy away because it is at work on the first.
    if second.status().is_server_error() || second.status() == StatusCode::TOO_MANY_REQUESTS {
        return first.await.or(Ok(second));
    }
    Ok(second)
}
