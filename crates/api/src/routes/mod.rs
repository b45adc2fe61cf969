//! The routes, and the OpenAPI description that is generated from them.

mod absence;
mod block_bytes;
mod changes;
pub(crate) mod events;
pub(crate) mod extract;
mod following;
mod node;
pub(crate) mod origins;
mod proofs;
mod receipts;
mod shards;
mod state;
mod submit;
mod verdicts;
mod witness;

pub use receipts::{CurrentQuery, closed_progress};
pub use submit::closed_receipt;

use crate::{
    limits::Capacity,
    server::admit,
    source::{Desk, Shares, Source},
    state::{Api, follow},
    wire::{ErrorBody, ErrorCode},
};
use axum::{
    Extension, Router,
    extract::{FromRef, Request, State},
    http::{Method, Uri, header::CONTENT_TYPE},
    middleware::{Next, from_fn, from_fn_with_state},
    response::{IntoResponse, Response},
};
use extract::{NoKeys, Query};
use lattice_execution::LaneStats;
use lattice_node::Handle;
use std::sync::{Arc, LazyLock};
use utoipa::{
    OpenApi,
    openapi::{Content, Ref, ResponseBuilder},
};
use utoipa_axum::{router::OpenApiRouter, routes};

#[derive(OpenApi)]
#[openapi(
    info(title = "Lattice validator API"),
    components(schemas(ErrorBody)),
    tags(
        (name = "submit", description = "Signed blocks and reports"),
        (name = "verdicts", description = "Final verdicts and events"),
        (name = "ledger", description = "The state as of the last final height"),
        (name = "changes", description = "Changes to seats, keys and rules"),
        (name = "node", description = "The node itself, even while it catches up"),
    )
)]
struct Preamble;

/// Those that followers serve too.
fn proved<S: Clone + Send + Sync + 'static>() -> OpenApiRouter<S>
where
    Desk: FromRef<S>,
{
    OpenApiRouter::new()
        .routes(routes!(verdicts::list_verdicts))
        .routes(routes!(verdicts::get_verdict))
        .routes(routes!(shards::list_shards))
        .routes(routes!(shards::get_shard))
        .routes(routes!(events::stream_events))
        .routes(routes!(following::get_stretch))
        .routes(routes!(proofs::list_handovers))
        .routes(routes!(proofs::get_stakes))
        .routes(routes!(proofs::get_work))
        .routes(routes!(proofs::get_heads))
        .routes(routes!(node::get_genesis))
        .routes(routes!(node::get_live))
        .routes(routes!(get_openapi))
}

fn documented() -> OpenApiRouter<Api> {
    OpenApiRouter::with_openapi(Preamble::openapi())
        .routes(routes!(submit::submit_block, state::list_open_blocks))
        .routes(routes!(submit::submit_report, state::list_reports))
        .routes(routes!(state::get_progress))
        .routes(routes!(block_bytes::get_block_bytes))
        .routes(routes!(state::list_validators))
        .routes(routes!(state::get_validator))
        .routes(routes!(state::list_alarms))
        .routes(routes!(changes::submit_motion, changes::list_motions))
        .routes(routes!(changes::submit_proposal))
        .routes(routes!(changes::submit_approval))
        .routes(routes!(changes::submit_arrival))
        .routes(routes!(node::get_status))
        .routes(routes!(node::get_health))
        .routes(routes!(node::get_metrics))
        .routes(routes!(witness::submit_proof))
        .merge(proved())
}

/// The API's OpenAPI description, as JSON.
pub fn openapi() -> String {
    let failure = ResponseBuilder::new()
        .description("A failure that any request can meet, such as `rate-limited` or `catching-up`")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ErrorBody"))))
        .build();
    let mut description = documented().into_openapi();
    let paths = description.paths.paths.values_mut();
    for operation in paths.flat_map(|path| [&mut path.get, &mut path.post]).flatten() {
        operation.responses.responses.insert("default".into(), failure.clone().into());
    }
    // utoipa writes `u-int64` where OpenAPI's registry of formats has `uint64`.
    let json = description.to_pretty_json().expect("its keys are strings");
    json.replace(r#""format": "u-int"#, r#""format": "uint"#)
}

/// This description
#[utoipa::path(get, path = "/v1/openapi.json", tag = "node",
    responses((status = 200, description = "OpenAPI 3.1", body = Object)),
)]
async fn get_openapi(_: Query<NoKeys>) -> impl IntoResponse {
    static DESCRIPTION: LazyLock<String> = LazyLock::new(openapi);
    ([(CONTENT_TYPE, "application/json")], DESCRIPTION.as_str())
}

pub fn no_such_path(uri: &Uri) -> ErrorBody {
    ErrorCode::NotFound.because(format!("there is no {}; see /v1/openapi.json", uri.path()))
}

/// No client is shown less than the node could know.
async fn attend(State(api): State<Api>, request: Request, next: Next) -> Response {
    let _attention = api.node.attend().await;
    next.run(request).await
}

/// The API and `pages`, under the same limits, for [`crate::serve`]. Call it inside the node's runtime.
/// `pages` has the fallback, which gives programs [`no_such_path`].
pub fn router(
    node: Handle,
    lane: Arc<LaneStats>,
    dropped_log_lines: fn() -> u64,
    pages: Router<Api>,
) -> Router {
    let api = follow(node, lane, dropped_log_lines);
    let desk = Desk::from_ref(&api);
    let (routes, pages) = (Router::from(documented()), pages.with_state(api.clone()));
    guarded(routes.with_state(api.clone()), pages, &desk).layer(from_fn_with_state(api, attend))
}

/// What `source` can prove and the `others`, under the same limits, for [`crate::serve_within`].
/// The `others` get the [`Desk`] as an extension.
pub fn proved_router(source: Arc<dyn Source>, capacity: Capacity, others: Router) -> Router {
    let desk = Desk { source, shares: Shares::new(capacity) };
    let others = others.layer(Extension(desk.clone()));
    guarded(Router::from(proved()).with_state(desk.clone()), others, &desk)
}

fn guarded(routes: Router, others: Router, desk: &Desk) -> Router {
    routes
        .route_layer(from_fn_with_state(desk.clone(), absence::confirm))
        .merge(others)
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            ErrorCode::MethodNotAllowed.because(format!("{} does not take {method}", uri.path()))
        })
        .layer(from_fn(origins::answer_preflight))
        .layer(from_fn_with_state(desk.shares.admission.clone(), admit))
        .layer(from_fn(events::keep_browsers_trying))
        .layer(from_fn(origins::allow))
}
