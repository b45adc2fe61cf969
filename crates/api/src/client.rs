//! The Rust client of a node's HTTP API.

mod pools;

pub use pools::{TlsError, pool_for};

use crate::{
    BlockPart, Load, hedging,
    limits::{self, HEAD_BYTES},
    position::{HISTORY_HEADER, HistoryTag, UNNAMED},
    wire::{
        AlarmList, ErrorBody, ErrorCode, Event, HandoverPage, Health, MotionPage, OpenBlockList,
        PetitionReceipt, Progress, ProvedVerdict, Receipt, ReportPage, ShardDetail, ShardList,
        Status, ValidatorDetail, ValidatorList, VerdictPage, VerdictSummary,
    },
};
use axum::body::Bytes;
use eventsource_stream::{EventStreamError, Eventsource};
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use lattice_protocol::{
    Digest, Finality, Genesis, Handover, HeadProof, Manifest, Petition, ProofError, Report, Signed,
    StakeProof, Succession, ValidatorId, WorkProof, era_of,
};
use pools::Pools;
use reqwest::{RequestBuilder, Response, StatusCode, header::HeaderValue};
use serde::de::DeserializeOwned;
use std::{
    collections::HashMap,
    fmt::Display,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::Instant;

pub const RETRY_GAP: Duration = Duration::from_millis(250);
/// A node holds each for up to 5 s, which a few dead leaders in a row can outlast.
const LEAST_TRIES: u32 = 3;
/// For a request that carries a block's bytes, beside the time that those take.
const ANSWER_PATIENCE: Duration = Duration::from_secs(15);
/// A dozen refusals that come at once, so that a proxy gets past several nodes that lag.
const LEAST_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("no answer from the node")]
    Transport(#[from] reqwest::Error),
    #[error(transparent)]
    Node(#[from] ErrorBody),
    #[error(transparent)]
    Tls(#[from] TlsError),
    #[error("no answer from the node: a proxy says {0}")]
    Gateway(StatusCode),
    #[error("the answer is not a Lattice node's: {0}")]
    Unexpected(String),
    #[error("the node's handovers do not follow from this genesis file: {0}")]
    Handover(ProofError),
}

impl ClientError {
    /// The cause that the node gave, if it answered.
    pub fn code(&self) -> Option<ErrorCode> {
        if let Self::Node(body) = self { Some(body.code) } else { None }
    }

    /// Whether the node has failed, so that only another can answer.
    pub fn is_node_failure(&self) -> bool {
        matches!(self.code(), Some(ErrorCode::Internal | ErrorCode::Forked))
    }

    /// Whether the same request may succeed later.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Transport(_) | Self::Gateway(_))
            || self.code().is_some_and(ErrorCode::is_transient)
    }
}

/// Gives a node a few tries to make sure that it is up to date, or a proxy to find one that is.
///
/// `request` should be one request. Two that must both succeed can stay in step with a proxy that
/// takes its nodes in turn.
pub async fn once_sure<T, Answer>(request: impl Fn() -> Answer) -> Result<T, ClientError>
where
    Answer: Future<Output = Result<T, ClientError>>,
{
    let (deadline, mut tries) = (Instant::now() + LEAST_PATIENCE, 0);
    loop {
        tries += 1;
        match request().await {
            // Where a connection was made, a proxy may have chosen a node that hangs.
            Err(ClientError::Transport(cause)) if cause.is_connect() => return Err(cause.into()),
            Err(error)
                if error.is_transient() && (tries < LEAST_TRIES || Instant::now() < deadline) => {}
            outcome => return outcome,
        }
        tokio::time::sleep(RETRY_GAP).await;
    }
}

/// An address as it may be shown, without a user's name or password. It need not be well formed.
pub fn without_login(url: &str) -> String {
    let Some((login, place)) = url.rsplit_once('@') else { return url.to_owned() };
    let scheme = ["http://", "https://"].into_iter().find(|it| login.starts_with(it));
    format!("{}{place}", scheme.unwrap_or_default())
}

/// For an answer that is older than one that came before it.
fn lagging(cause: impl Display) -> ClientError {
    ErrorCode::CatchingUp.because(cause).into()
}

/// Events with their ids. Pass the last id to [`Client::events`], on any node, to resume.
pub type Events = BoxStream<'static, Result<(String, Event), ClientError>>;

/// The id to resume from to get every event since the network began.
pub const FIRST_EVENT_ID: &str = "0";

/// The furthest height or era that a list of motions has shown. Behind a proxy the next answer may
/// be a lagging node's, and what is read beside that list must not be older.
#[derive(Clone, Debug, Default)]
struct Floor(Arc<AtomicU64>);

impl Floor {
    fn raise(&self, to: u64) {
        self.0.fetch_max(to, Relaxed);
    }

    fn check(&self, name: &str, given: u64) -> Result<(), ClientError> {
        let least = self.0.load(Relaxed);
        let cause = || format!("the node is at {name} {given}, and an earlier answer at {least}");
        if given < least { Err(lagging(cause())) } else { Ok(()) }
    }
}

/// Clones share one pool of connections.
///
/// A `from` is a bare number, so a client cannot tell its readers apart. It refuses with
/// `other-history` every position up to the furthest that it has given out in a history which was
/// then given up. Read again with a new client.
#[derive(Clone)]
pub struct Client {
    http: Pools,
    url_with_login: String,
    url: String,
    /// The furthest `next` of each history's pages.
    furthest: Arc<Mutex<HashMap<HeaderValue, u64>>>,
    /// The one that every `from` counts in, by the caller's word.
    history: Option<HistoryTag>,
    height: Floor,
    era: Floor,
    hedges: bool,
}

impl std::fmt::Debug for Client {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Client").field(&self.url).finish()
    }
}

impl Client {
    /// `url` is like `http://127.0.0.1:7700`, or `https://…` for a proxy that speaks TLS.
    pub fn new(url: &str) -> Self {
        Self::with(Pools::new(), url)
    }

    fn with(http: Pools, url: &str) -> Self {
        let (url, (height, era, furthest)) = (url.trim_end_matches('/'), <_>::default());
        Self {
            http,
            url_with_login: url.to_owned(),
            url: without_login(url),
            height,
            era,
            furthest,
            history: None,
            hedges: false,
        }
    }

    /// Sends an overdue request a second time, so that a proxy can get past a node that hangs.
    pub fn hedging(self) -> Self {
        Self { hedges: true, ..self }
    }

    /// Says that each `from` counts in the history with this id. On a continued network, one that no
    /// page of this client's has given out is otherwise refused. So store the id with the position.
    pub fn in_history(self, id: &Digest) -> Self {
        Self { history: Some(HistoryTag::of(id)), ..self }
    }

    /// A client of another node that shares this one's pool, and can go on from its pages.
    pub fn at(&self, url: &str) -> Self {
        Self {
            furthest: self.furthest.clone(),
            history: self.history,
            hedges: self.hedges,
            ..Self::with(self.http.clone(), url)
        }
    }

    /// Without any login.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Returns once the answer is final, or as pending after a few seconds.
    /// It takes a [`Manifest`], or a `Block` that has no parts.
    pub async fn submit_block(
        &self,
        block: &Signed<impl Into<Manifest> + Copy>,
    ) -> Result<Receipt, ClientError> {
        let block = Signed { message: block.message.into(), signature: block.signature };
        self.json(self.post("/v1/blocks").json(&block)).await
    }

    /// [`Self::submit_block`] with the bytes that the block names. Once a node has answered with a receipt,
    /// repeat the block alone, until a receipt says [`Receipt::lacks_bytes`].
    pub async fn submit_block_with(
        &self,
        block: &Signed<Manifest>,
        data: Option<Bytes>,
        code: Option<Bytes>,
    ) -> Result<Receipt, ClientError> {
        let time = limits::time_to_send(data.iter().chain(&code).map(Bytes::len).sum());
        let Some(load) = Load::of(data, code) else { return self.submit_block(block).await };
        let request = load.attach(block, self.post("/v1/blocks"));
        decode(self.send_once(request.timeout(ANSWER_PATIENCE + time)).await?).await
    }

    /// Unchecked: compare [`lattice_protocol::Content::of`] with what the block's statement names.
    pub async fn block_bytes(
        &self,
        shard: u16,
        slot: u32,
        part: BlockPart,
    ) -> Result<Bytes, ClientError> {
        let request = self.get(&format!("/v1/blocks/{shard}/{slot}/{}", part.name()));
        let time = limits::time_to_send(lattice_protocol::MAX_CONTENT_BYTES);
        Ok(self.send_once(request.timeout(ANSWER_PATIENCE + time)).await?.bytes().await?)
    }

    /// Returns once the answer is final, or as pending after a few seconds.
    pub async fn submit_report(&self, report: &Signed<Report>) -> Result<Receipt, ClientError> {
        self.json(self.post("/v1/reports").json(report)).await
    }

    /// Returns once the answer is final, or as pending after a few seconds.
    pub async fn petition(&self, petition: &Petition) -> Result<PetitionReceipt, ClientError> {
        match petition {
            Petition::Motion(signed) => self.json(self.post("/v1/motions").json(signed)).await,
            Petition::Approval(signed) => self.json(self.post("/v1/approvals").json(signed)).await,
            Petition::Arrival(signed) => self.json(self.post("/v1/arrivals").json(signed)).await,
            Petition::Proposal(signed) => self.json(self.post("/v1/proposals").json(signed)).await,
            _ => Err(ErrorCode::BadRequest.because("only a node says what it holds").into()),
        }
    }

    /// All pages as one. From now on [`Self::follow`] and [`Self::validator`] give `catching-up` in
    /// place of an answer that is older.
    pub async fn motions(&self) -> Result<MotionPage, ClientError> {
        let fetch =
            |from: usize| self.json::<MotionPage>(self.get("/v1/motions").query(&[("from", from)]));
        let mut all = fetch(0).await?;
        self.height.raise(all.height);
        self.era.raise(all.era);
        while let Some(last) = all.motions.last().filter(|_| all.motions.len() < all.total) {
            // Pages overlap by one, or a motion that leaves the list meanwhile would hide another.
            let page = once_sure(|| async {
                let page = fetch(all.motions.len() - 1).await?;
                self.height.check("height", page.height).map(|()| page)
            });
            let page = page.await?;
            match page.motions.split_first() {
                Some((first, rest)) if first.id == last.id && !rest.is_empty() => {
                    all.motions.extend_from_slice(rest);
                    all.total = page.total;
                }
                _ => return Err(lagging("the motions have changed between two pages")),
            }
        }
        Ok(MotionPage { next: all.motions.len(), ..all })
    }

    /// Checks the handovers that the node knows beyond these, and adds them.
    pub async fn follow(&self, succession: &mut Succession) -> Result<(), ClientError> {
        loop {
            let from = succession.handovers().len();
            let page = self.handovers(from).await?;
            succession.extend(&page.handovers).map_err(ClientError::Handover)?;
            let known = succession.handovers().len();
            if known == from || known >= page.total {
                return self.era.check("era", known as u64);
            }
        }
    }

    /// `None` until the first snapshot is final.
    pub async fn stakes(&self) -> Result<Option<StakeProof>, ClientError> {
        let Some(proof) = self.bare::<StakeProof>("/v1/stakes").await? else { return Ok(None) };
        Ok(Some(StakeProof { handovers: self.handovers_before(&proof.finality).await?, ..proof }))
    }

    /// As they were at `height` or later, from a node that has got so far.
    pub async fn stakes_since(&self, height: u64) -> Result<StakeProof, ClientError> {
        let proof = self.bare_since("/v1/stakes", height, |it: &StakeProof| &it.finality).await?;
        Ok(StakeProof { handovers: self.handovers_before(&proof.finality).await?, ..proof })
    }

    /// `None` until the first snapshot of protocol 5 is final.
    pub async fn work(&self) -> Result<Option<WorkProof>, ClientError> {
        let Some(proof) = self.bare::<WorkProof>("/v1/work").await? else { return Ok(None) };
        Ok(Some(WorkProof { handovers: self.handovers_before(&proof.finality).await?, ..proof }))
    }

    /// As it was at `height` or later, from a node that has got so far.
    pub async fn work_since(&self, height: u64) -> Result<WorkProof, ClientError> {
        let proof = self.bare_since("/v1/work", height, |it: &WorkProof| &it.finality).await?;
        Ok(WorkProof { handovers: self.handovers_before(&proof.finality).await?, ..proof })
    }

    /// As they were at `height` or later, from a node that has got so far.
    pub async fn heads_since(&self, height: u64) -> Result<HeadProof, ClientError> {
        let proof = self.bare_since("/v1/heads", height, |it: &HeadProof| &it.finality).await?;
        Ok(HeadProof { handovers: self.handovers_before(&proof.finality).await?, ..proof })
    }

    /// `None` until the verdict is final.
    pub async fn verdict(
        &self,
        shard: u16,
        slot: u32,
    ) -> Result<Option<ProvedVerdict>, ClientError> {
        let mut proved =
            self.bare::<ProvedVerdict>(&format!("/v1/verdicts/{shard}/{slot}")).await?;
        if let Some(ProvedVerdict { proof, .. }) = &mut proved {
            proof.handovers = self.handovers_before(&proof.finality).await?;
        }
        Ok(proved)
    }

    pub async fn verdicts(&self, from: u64, limit: usize) -> Result<VerdictPage, ClientError> {
        self.read_page(from, self.page(from, limit)).await
    }

    pub async fn proved_verdicts(
        &self,
        from: u64,
        limit: usize,
    ) -> Result<VerdictPage<ProvedVerdict>, ClientError> {
        self.read_page(from, self.page(from, limit).query(&[("proofs", true)])).await
    }

    /// The shard's verdicts from sequence `from` on.
    pub async fn proved_verdicts_of(
        &self,
        shard: u16,
        from: u64,
        limit: usize,
    ) -> Result<VerdictPage<ProvedVerdict>, ClientError> {
        self.read_page(
            from,
            self.page(from, limit).query(&[("proofs", true)]).query(&[("shard", shard)]),
        )
        .await
    }

    /// For a client that has the first `known_handovers`. Only the first proof brings any others.
    pub async fn proved_verdicts_beyond(
        &self,
        known_handovers: usize,
        from: u64,
        limit: usize,
    ) -> Result<VerdictPage<ProvedVerdict>, ClientError> {
        let page = self.page(from, limit).query(&[("proofs", true)]);
        self.read_page(from, page.query(&[("known_handovers", known_handovers)])).await
    }

    pub async fn verdict_summaries(
        &self,
        from: u64,
        limit: usize,
    ) -> Result<VerdictPage<VerdictSummary>, ClientError> {
        self.read_page(from, self.page(from, limit).query(&[("reports", false)])).await
    }

    /// Reports counted after `height`, as far as the node remembers.
    pub async fn reports(&self, height: u64) -> Result<ReportPage, ClientError> {
        self.json(self.get("/v1/reports").query(&[("after", height)])).await
    }

    pub async fn open_blocks(&self) -> Result<OpenBlockList, ClientError> {
        self.json(self.get("/v1/blocks")).await
    }

    pub async fn validators(&self) -> Result<ValidatorList, ClientError> {
        self.json(self.get("/v1/validators")).await
    }

    pub async fn validator(&self, validator: ValidatorId) -> Result<ValidatorDetail, ClientError> {
        let detail: ValidatorDetail =
            self.json(self.get(&format!("/v1/validators/{validator}"))).await?;
        detail.height.map(|height| self.height.check("height", height)).transpose()?;
        Ok(detail)
    }

    pub async fn progress(&self, shard: u16, slot: u32) -> Result<Progress, ClientError> {
        self.json(self.get(&format!("/v1/blocks/{shard}/{slot}"))).await
    }

    /// Given once the node has all that was final anywhere when it was asked.
    pub async fn current_progress(&self, shard: u16, slot: u32) -> Result<Progress, ClientError> {
        self.json(self.get(&format!("/v1/blocks/{shard}/{slot}?current=true"))).await
    }

    /// Ranked by wait.
    pub async fn shards(&self) -> Result<ShardList, ClientError> {
        self.json(self.get("/v1/shards")).await
    }

    pub async fn shard(&self, shard: u16) -> Result<ShardDetail, ClientError> {
        self.json(self.get(&format!("/v1/shards/{shard}"))).await
    }

    pub async fn alarms(&self) -> Result<AlarmList, ClientError> {
        self.json(self.get("/v1/alarms")).await
    }

    pub async fn status(&self) -> Result<Status, ClientError> {
        self.json(self.get("/v1/status")).await
    }

    /// Given once the node has all that was final anywhere when it was asked.
    pub async fn current_status(&self) -> Result<Status, ClientError> {
        self.json(self.get("/v1/status?current=true")).await
    }

    /// Any route's answer, in a type of the caller's. One with few keys fits every release.
    pub async fn read<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.json(self.get(path)).await
    }

    pub async fn genesis(&self) -> Result<Genesis, ClientError> {
        self.json(self.get("/v1/genesis")).await
    }

    pub async fn health(&self) -> Result<Health, ClientError> {
        let response = self.exchange(self.get("/health")).await?;
        match response.status() {
            StatusCode::OK | StatusCode::SERVICE_UNAVAILABLE => decode(response).await,
            _ => Err(decode::<ErrorBody>(response).await?.into()),
        }
    }

    /// The events after `last_id`. Without one, [`Event::Opened`] and then those from now on, so
    /// that a stream which breaks before its first event can be resumed too.
    pub async fn events(&self, last_id: Option<&str>) -> Result<Events, ClientError> {
        self.events_of(None, last_id).await
    }

    /// [`Self::events`], of one shard or of all.
    pub async fn events_of(
        &self,
        shard: Option<u16>,
        last_id: Option<&str>,
    ) -> Result<Events, ClientError> {
        let request =
            self.get("/v1/events").query(&[("after", last_id)]).query(&[("shard", shard)]);
        let mut response = self.send(request).await?;
        let mut head = Vec::new();
        let opening = match last_id {
            None => Some(Ok((opening_id(&mut response, &mut head).await?, Event::Opened))),
            Some(_) => None,
        };
        let bytes = stream::iter([Ok(head.into())]).chain(response.bytes_stream());
        let events = bytes.eventsource().map(|event| match event {
            Ok(event) => Ok((event.id, parse(event.data.as_bytes(), StatusCode::OK)?)),
            Err(EventStreamError::Transport(cause)) => Err(cause.into()),
            Err(cause) => Err(ClientError::Unexpected(cause.to_string())),
        });
        Ok(stream::iter(opening).chain(events).boxed())
    }

    /// A proof without its handovers, which may be too many for one answer. `None` if it is not final.
    async fn bare<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>, ClientError> {
        match self.json(self.get(path).query(&[("known_handovers", u32::MAX)])).await {
            Err(error) if error.code() == Some(ErrorCode::NotFinal) => Ok(None),
            answer => answer.map(Some),
        }
    }

    async fn bare_since<T: DeserializeOwned>(
        &self,
        path: &str,
        height: u64,
        finality: fn(&T) -> &Finality,
    ) -> Result<T, ClientError> {
        once_sure(|| async {
            let recent =
                self.bare(path).await?.filter(|proof| finality(proof).header.height >= height);
            recent.ok_or_else(|| lagging("the node lags, or has yet to make such a proof"))
        })
        .await
    }

    async fn handovers(&self, from: usize) -> Result<HandoverPage, ClientError> {
        self.json(self.get("/v1/handovers").query(&[("from", from)])).await
    }

    async fn handovers_before(&self, finality: &Finality) -> Result<Vec<Handover>, ClientError> {
        self.handovers_of(0..era_of(finality.header.view) as usize).await
    }

    /// Those that end these eras, unchecked.
    pub async fn handovers_of(&self, eras: Range<usize>) -> Result<Vec<Handover>, ClientError> {
        let mut all = Vec::new();
        while all.len() < eras.len() {
            let from = eras.start + all.len();
            // Behind a proxy, the proof may have come from another node.
            let page = once_sure(|| async {
                let page = self.handovers(from).await?.handovers;
                let cause = || format!("the node has only {from} of {} handovers", eras.end);
                if page.is_empty() { Err(lagging(cause())) } else { Ok(page) }
            });
            all.extend(page.await?);
        }
        all.truncate(eras.len());
        Ok(all)
    }

    /// It names every history in which `from` can have been given out.
    async fn read_page<V: DeserializeOwned>(
        &self,
        from: u64,
        mut request: RequestBuilder,
    ) -> Result<VerdictPage<V>, ClientError> {
        let furthest = || self.furthest.lock().expect("no holder panics");
        for (history, _) in furthest().iter().filter(|&(_, &next)| (1..=next).contains(&from)) {
            request = request.header(HISTORY_HEADER, history);
        }
        if let Some(HistoryTag(tag)) = self.history.filter(|_| from > 0) {
            request = request.header(HISTORY_HEADER, tag);
        }
        let response = self.send(request).await?;
        let history = response.headers().get(HISTORY_HEADER).cloned();
        let page: VerdictPage<V> = decode(response).await?;
        let mut furthest = furthest();
        let next =
            furthest.entry(history.unwrap_or(HeaderValue::from_static(UNNAMED))).or_default();
        *next = page.next.min(page.total).max(*next);
        Ok(page)
    }

    async fn json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, ClientError> {
        decode(self.send(request).await?).await
    }

    async fn send(&self, request: RequestBuilder) -> Result<Response, ClientError> {
        unless_refused(self.exchange(request).await?).await
    }

    /// For blocks' bytes, which would seem overdue whenever they are many.
    async fn send_once(&self, request: RequestBuilder) -> Result<Response, ClientError> {
        let request = request.build()?;
        unless_refused(self.http.serving_bytes(request.url())?.execute(request).await?).await
    }

    async fn exchange(&self, request: RequestBuilder) -> Result<Response, ClientError> {
        let request = request.build()?;
        let pool = self.http.serving(request.url())?;
        match self.hedges {
            true => Ok(hedging::execute(pool, request).await?),
            false => Ok(pool.execute(request).await?),
        }
    }

    fn page(&self, from: u64, limit: usize) -> RequestBuilder {
        self.get("/v1/verdicts").query(&[("from", from), ("limit", limit as u64)])
    }

    fn get(&self, path: &str) -> RequestBuilder {
        self.http.plain.get(format!("{}{path}", self.url_with_login))
    }

    fn post(&self, path: &str) -> RequestBuilder {
        self.http.plain.post(format!("{}{path}", self.url_with_login))
    }
}

/// Parsers of server-sent events drop a message without data. `read` gets all that was read.
async fn opening_id(response: &mut Response, read: &mut Vec<u8>) -> Result<String, ClientError> {
    while !read.contains(&b'\n') && read.len() < HEAD_BYTES {
        read.extend(response.chunk().await?.ok_or(ClientError::Gateway(response.status()))?);
    }
    let text = String::from_utf8_lossy(read);
    let id = text.lines().next().and_then(|line| line.strip_prefix("id:"));
    let id = id.ok_or_else(|| ClientError::Unexpected("its stream opens without an id".into()))?;
    Ok(id.trim().to_owned())
}

async fn unless_refused(response: Response) -> Result<Response, ClientError> {
    match response.status().is_success() {
        true => Ok(response),
        false => Err(decode::<ErrorBody>(response).await?.into()),
    }
}

async fn decode<T: DeserializeOwned>(response: Response) -> Result<T, ClientError> {
    let status = response.status();
    parse(&response.bytes().await?, status)
}

fn parse<T: DeserializeOwned>(body: &[u8], status: StatusCode) -> Result<T, ClientError> {
    serde_json::from_slice(body).map_err(|cause| match status {
        StatusCode::TOO_MANY_REQUESTS | StatusCode::REQUEST_TIMEOUT => ClientError::Gateway(status),
        _ if status.is_server_error() => ClientError::Gateway(status),
        _ => ClientError::Unexpected(format!("status {status}, {cause}")),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxy_without_its_node_is_worth_asking_again_and_another_server_is_not() {
        let error = |status| parse::<ErrorBody>(b"<html>", status).unwrap_err();
        assert!(error(StatusCode::BAD_GATEWAY).is_transient());
        assert!(!error(StatusCode::NOT_FOUND).is_transient());
    }
}
