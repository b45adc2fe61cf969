//! Final verdicts, singly and in pages.

use super::extract::{Path, Query};
use crate::{
    feed::Archive,
    limits::{PAGE_BYTES, PAGE_VERDICTS},
    position::{HISTORY_HEADER, HistoryTag},
    source::Desk,
    wire::{ErrorBody, ErrorCode, ProvedVerdict, VerdictPage, VerdictSummary},
};
use axum::{Json, extract::State, http::HeaderMap, response::IntoResponse};
use lattice_protocol::{Evidence, Proof, Verdict};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use utoipa::{IntoParams, ToSchema};

/// A page's own keys, with the longest numbers.
const ENVELOPE_BYTES: usize = 80;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ProofQuery {
    /// How many handovers the client has already. The proof brings the others. Without this it
    /// brings all, or none if they are too many for one answer.
    pub known_handovers: Option<u64>,
}

/// The final verdict on a block, with its proof
#[utoipa::path(get, path = "/v1/verdicts/{shard}/{slot}", tag = "verdicts",
    params(("shard" = u16, Path), ("slot" = u32, Path), ProofQuery),
    responses(
        (status = 200, description = "It is final", body = ProvedVerdict),
        (status = 404, description = "`not-final`, or `not-found` if there is no such shard", body = ErrorBody),
    ),
)]
pub async fn get_verdict(
    State(desk): State<Desk>,
    Path((shard, slot)): Path<(u16, u32)>,
    Query(query): Query<ProofQuery>,
) -> Result<Json<ProvedVerdict>, ErrorBody> {
    let history = desk.source.serving(&|it| matches!(it.find(shard, slot), Ok(Some(_))))?;
    let found = history.find(shard, slot)?;
    history.ensure_shard(shard)?;
    let verdict = found.ok_or_else(|| {
        ErrorCode::NotFinal.because(format!("shard {shard}, slot {slot} has no final verdict"))
    })?;
    let handovers = history.carried(&history.header(), query.known_handovers)?;
    Ok(Json(ProvedVerdict { proof: history.proof(&verdict, handovers)?, verdict }))
}

#[derive(Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// Only this shard's verdicts.
    shard: Option<u16>,
    /// The sequence at which to begin.
    #[param(default = 0)]
    from: u64,
    /// At most this many verdicts. More than 1,000 counts as 1,000.
    #[param(default = 100)]
    limit: u64,
    /// Whether to include disputes' reports.
    #[param(default = true)]
    reports: bool,
    /// Whether to include each verdict's proof, which needs its reports.
    #[param(default = false)]
    proofs: bool,
    /// How many handovers the client has already. If it is given, the first proof brings the
    /// others, and the rest of the page none.
    known_handovers: Option<u64>,
}

impl Default for PageQuery {
    fn default() -> Self {
        Self {
            shard: None,
            from: 0,
            limit: 100,
            reports: true,
            proofs: false,
            known_handovers: None,
        }
    }
}

/// A verdict in the form that `reports` and `proofs` ask for.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum ListedVerdict {
    Whole {
        #[serde(flatten)]
        verdict: Verdict,
        #[serde(skip_serializing_if = "Option::is_none")]
        proof: Option<Box<Proof>>,
    },
    Summary(VerdictSummary),
}

/// Final verdicts in order
#[utoipa::path(get, path = "/v1/verdicts", tag = "verdicts",
    params(PageQuery, ("Lattice-History" = Option<String>, Header, description = "That header of the page whose `next` is `from`, or the id of the history that `from` counts in. A continued network needs it")),
    responses((status = 200, description = "A page of at most 1 MiB", body = VerdictPage<ListedVerdict>)),
)]
pub async fn list_verdicts(
    State(desk): State<Desk>,
    Query(query): Query<PageQuery>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, ErrorBody> {
    let genesis = desk.source.latest().succession().first().clone();
    HistoryTag::check_page(query.from, &headers, &genesis)?;
    let HistoryTag(tag) = HistoryTag::of(genesis.history());
    Ok(([(HISTORY_HEADER, tag.to_string())], read_page(&desk, query)?))
}

fn read_page(desk: &Desk, query: PageQuery) -> Result<Json<VerdictPage<Box<RawValue>>>, ErrorBody> {
    if query.proofs && !query.reports {
        let cause = "a proof covers the reports, so proofs=true needs reports=true";
        return Err(ErrorCode::BadRequest.because(cause));
    }
    let history = desk.source.serving(&|it| query.from < it.verdict_count())?;
    query.shard.map_or(Ok(()), |shard| history.ensure_shard(shard))?;
    let total = history.verdict_count();
    let next = |from| history.next(query.shard, from..total);
    let first = next(query.from)?;
    // An empty page would say that there is nothing more.
    if first.is_none() {
        history.ensure_growing()?;
    }
    let has_proofs = query.proofs && first.is_some() && query.limit > 0;
    let carried = has_proofs.then(|| history.carried(&history.header(), query.known_handovers));
    let carried = carried.transpose()?;
    let read = |sequence| {
        let verdict = history.verdict(sequence)?;
        let is_brought = query.known_handovers.is_none() || Some(sequence) == first;
        let handovers =
            carried.as_ref().map(|all| if is_brought { all.clone() } else { Vec::new() });
        Ok((handovers.map(|handovers| history.proof(&verdict, handovers)).transpose()?, verdict))
    };
    page(&query, total, next, read).map(Json)
}

fn page(
    query: &PageQuery,
    total: u64,
    find_next: impl Fn(u64) -> Result<Option<u64>, ErrorBody>,
    read: impl Fn(u64) -> Result<(Option<Proof>, Verdict), ErrorBody>,
) -> Result<VerdictPage<Box<RawValue>>, ErrorBody> {
    let (mut verdicts, mut bytes, mut next) = (Vec::new(), ENVELOPE_BYTES, query.from);
    while verdicts.len() < PAGE_VERDICTS.min(query.limit as usize) {
        let Some(sequence) = find_next(next)? else {
            next = next.max(total);
            break;
        };
        let (proof, verdict) = read(sequence)?;
        // Reports that are left out were still read and hashed, so they count.
        let read_bytes = verdict.reports.len() * size_of::<Evidence>();
        let listed = if query.reports {
            ListedVerdict::Whole { verdict, proof: proof.map(Box::new) }
        } else {
            ListedVerdict::Summary((&verdict).into())
        };
        let json = to_raw_value(&listed).map_err(ErrorBody::internal)?;
        bytes += read_bytes.max(json.get().len() + ",".len());
        if bytes > PAGE_BYTES && !verdicts.is_empty() {
            break;
        }
        verdicts.push(json);
        next = sequence + 1;
    }
    Ok(VerdictPage { next, verdicts, total, shard: query.shard })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::verdict;

    /// The verdicts and bytes in the first page of 5,000 verdicts with this many reports each.
    fn first_page(report_count: u16, reports: bool) -> (u64, usize) {
        let query = PageQuery { limit: u64::MAX, reports, ..PageQuery::default() };
        let every = |from| Ok((from < 5000).then_some(from));
        let page =
            page(&query, 5000, every, |sequence| Ok((None, verdict(sequence, report_count))));
        let page = page.unwrap();
        (page.next, serde_json::to_vec(&page).unwrap().len())
    }

    #[test]
    fn a_page_is_bounded_in_count_bytes_and_work_but_never_empty() {
        assert_eq!(first_page(0, true).0, PAGE_VERDICTS as u64);
        let (count, bytes) = first_page(900, true);
        assert!(bytes <= PAGE_BYTES && bytes + bytes / count as usize > PAGE_BYTES);
        assert!((count + 1..20).contains(&first_page(900, false).0));
        assert_eq!(first_page(9000, true).0, 1);
    }
}
