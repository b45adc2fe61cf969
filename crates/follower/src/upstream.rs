//! One validator or follower that this one reads from. Whatever it sends is bounded in bytes and time.

use crate::{
    names::Resolver,
    timers::{CONNECTING, HEARD_WITHIN, LONGEST_ANSWER, RECEIPT_PATIENCE, SILENCE},
    uploads::Uploads,
};
use lattice_api::{
    client::{TlsError, pool_for, without_login},
    following::{Part, Stretch, StretchQuery, UpstreamState, UpstreamStatus},
    limits::{BODY_BYTES, FETCH_TIMEOUT, PAGE_BYTES, time_to_send},
    wire::{ErrorBody, word},
};
use parking_lot::Mutex;
use reqwest::{Body, Request, RequestBuilder, header::CONTENT_LENGTH};
use serde::de::DeserializeOwned;
use std::{
    error::Error,
    fmt::Display,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, timeout};

/// A page of handovers, one of verdicts, and the verdict that ends it.
const ANSWER_BYTES: usize = 4 * PAGE_BYTES;
/// Of an upstream's words, in the log or in an answer.
const CAUSE_CHARS: usize = 600;
/// A connection takes a few such pieces of a long body ahead of the line.
const PIECE_BYTES: usize = 32 << 10;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{0}")]
    Silent(String),
    #[error("it says: {0}")]
    Refused(ErrorBody),
    #[error("its answer is not a Lattice node's")]
    Garbled,
    #[error("its answer is overdue")]
    Overdue,
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        let causes = std::iter::successors(Some(&error as &dyn Error), |&cause| cause.source());
        Self::Silent(causes.last().expect("the error is the first").to_string())
    }
}

pub struct Upstream {
    url: String,
    http: reqwest::Client,
    /// With the moment at which it was last judged.
    standing: Mutex<(UpstreamStatus, Option<Instant>)>,
    /// Whether the last request on a client's behalf went unanswered. It may pass on history all the same.
    pub was_silent: Arc<AtomicBool>,
    pub uploads: Arc<Uploads>,
    /// When another, which was asked later, last gave a block's bytes sooner.
    pub overtaken_at: Mutex<Option<Instant>>,
}

impl Upstream {
    pub fn new(url: &str) -> Result<Self, TlsError> {
        // A redirect would let an upstream aim the follower at any other server.
        let http = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        let http = http.dns_resolver(Arc::new(Resolver::default())).connect_timeout(CONNECTING);
        let http = http.pool_idle_timeout(SILENCE).timeout(LONGEST_ANSWER);
        Ok(Self {
            url: url.trim_end_matches('/').to_owned(),
            http: pool_for(url, http)?,
            standing: Mutex::default(),
            was_silent: Arc::default(),
            uploads: Arc::default(),
            overtaken_at: Mutex::default(),
        })
    }

    pub fn status(&self) -> UpstreamStatus {
        self.standing.lock().0
    }

    pub fn has_been_tried(&self) -> bool {
        self.standing.lock().1.is_some()
    }

    /// Its hops from a validator, if it is fit to be asked on a client's behalf.
    pub fn distance(&self) -> Option<u8> {
        let (status, at) = *self.standing.lock();
        (status.state == UpstreamState::Current && at?.elapsed() < HEARD_WITHIN)
            .then_some(status.hops)
    }

    pub fn note_place(&self, height: u64, hops: u8) {
        let status = &mut self.standing.lock().0;
        (status.height, status.hops) = (height, hops);
    }

    pub fn note(&self, state: UpstreamState, cause: impl Display) {
        let (status, at) = &mut *self.standing.lock();
        if at.replace(Instant::now()).is_none() || status.state != state {
            match state {
                UpstreamState::Current => {
                    tracing::info!(url = without_login(&self.url), "an upstream is current")
                }
                _ => self.warn(&format!("is {}", word(&state)), cause),
            }
        }
        status.state = state;
        status.lies += u64::from(state == UpstreamState::Lying);
    }

    pub fn warn(&self, trouble: &str, cause: impl Display) {
        tracing::warn!(
            url = without_login(&self.url),
            cause = cause.to_string(),
            "an upstream {trouble}"
        );
    }

    pub fn get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.url))
    }

    pub fn post(&self, path: &str) -> RequestBuilder {
        self.http.post(format!("{}{path}", self.url))
    }

    /// For a request on a client's behalf.
    pub fn exchange<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
    ) -> impl Future<Output = Result<T, Failure>> + use<T> {
        let (url, was_silent) = (without_login(&self.url), self.was_silent.clone());
        async move {
            let answer = json(request).await;
            let is_silent = matches!(answer, Err(Failure::Silent(_)));
            if !was_silent.swap(is_silent, Relaxed)
                && let Err(Failure::Silent(cause)) = &answer
            {
                tracing::warn!(url, cause, "an upstream has not taken a client's request");
            }
            answer
        }
    }

    pub async fn stretch(&self, query: StretchQuery) -> Result<Stretch, Failure> {
        self.stretch_among(query, 1).await
    }

    /// With time for so many answers, which may share one line.
    pub async fn stretch_among(
        &self,
        query: StretchQuery,
        answers: u32,
    ) -> Result<Stretch, Failure> {
        self.history(query, LONGEST_ANSWER * answers).await
    }

    /// Of these verdicts in the tree of `size`, unchecked. `None` if it says that it lacks that.
    pub async fn part<T: DeserializeOwned>(
        &self,
        part: Part,
        sequences: Range<u64>,
        size: u64,
    ) -> Result<Option<T>, Failure> {
        self.history(StretchQuery::of_part(part, sequences, size), LONGEST_ANSWER).await
    }

    async fn history<T: DeserializeOwned>(
        &self,
        query: StretchQuery,
        time: Duration,
    ) -> Result<T, Failure> {
        let body = body(self.get("/v1/history").query(&query).timeout(time), SILENCE, ANSWER_BYTES)
            .await?;
        postcard::from_bytes(&body).map_err(|_| Failure::Garbled)
    }
}

/// For a request that a validator may hold as long as a receipt.
pub async fn json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, Failure> {
    let (http, request) = request.build_split();
    let mut request = request?;
    let sent = request.body().and_then(|body| body.as_bytes()).map_or(0, <[u8]>::len);
    let patience = RECEIPT_PATIENCE + time_to_send(sent);
    let _whole = (sent > PIECE_BYTES).then(|| lend_body(&mut request, sent));
    let request = RequestBuilder::from_parts(http, request).timeout(patience);
    let body = body(request, patience, ANSWER_BYTES).await?;
    serde_json::from_slice(&body).map_err(|_| Failure::Garbled)
}

/// The request can read its body only while the result lives. A connection that was handed the whole body
/// would keep it, and go on sending it, after the request had been dropped.
fn lend_body(request: &mut Request, length: usize) -> Arc<Option<Body>> {
    let whole = Arc::new(request.body_mut().take());
    let lent = Arc::downgrade(&whole);
    let piece = move |at: usize| {
        let whole = lent.upgrade()?;
        let bytes = whole.as_ref().as_ref()?.as_bytes()?;
        Some(bytes[at..length.min(at + PIECE_BYTES)].to_vec())
    };
    let pieces = (0..length).step_by(PIECE_BYTES).map(move |at| piece(at).ok_or("it was given up"));
    request.headers_mut().insert(CONTENT_LENGTH, length.into());
    *request.body_mut() = Some(Body::wrap_stream(futures::stream::iter(pieces)));
    whole
}

/// For a block's data or code of this length, which a validator may first have to fetch. Unchecked.
pub async fn bytes(request: RequestBuilder, length: usize) -> Result<Vec<u8>, Failure> {
    let patience = FETCH_TIMEOUT + HEARD_WITHIN;
    body(request.timeout(patience + time_to_send(length)), patience, length.max(BODY_BYTES)).await
}

async fn body(
    request: RequestBuilder,
    patience: Duration,
    most_bytes: usize,
) -> Result<Vec<u8>, Failure> {
    let silent = |_| Failure::Silent(format!("it has been silent for {patience:?}"));
    let (mut response, mut body) =
        (timeout(patience, request.send()).await.map_err(silent)??, Vec::new());
    while let Some(chunk) = timeout(patience, response.chunk()).await.map_err(silent)?? {
        if body.len() + chunk.len() > most_bytes {
            return Err(Failure::Garbled);
        }
        body.extend_from_slice(&chunk);
    }
    if response.status().is_success() {
        return Ok(body);
    }
    Err(match serde_json::from_slice(&body) {
        Ok(ErrorBody { code, error, .. }) => {
            Failure::Refused(code.because(format_args!("{error:.CAUSE_CHARS$}")))
        }
        Err(_) => Failure::Silent(format!("a proxy or another server says {}", response.status())),
    })
}
