//! The answers to a submission, and to any request that fails.

use lattice_protocol::BlockRef;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Outcome {
    /// It is in the log, finally, and it counts.
    Counted,
    /// This block, or a report on it by this validator, had counted already.
    Repeat,
    /// The block closed before this report was logged.
    Late,
    /// Nothing is final yet. Sending it again is safe.
    Pending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    pub status: Outcome,
    pub block: BlockRef,
    /// The version of the report that counts is known to differ from this one.
    pub conflicting: bool,
    /// Only with `late`, and absent unless true: the node cannot tell whether the report had counted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uncertain: bool,
    /// Only with `pending`, and only if the node knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub waits_for: Option<WaitsFor>,
    /// Only with `pending`, and absent unless true: validators lack the block's bytes, so send them again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_bytes: bool,
    /// Only from a follower, and only where it cannot prove as much.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub hint: Option<Hint>,
}

impl Receipt {
    pub fn pending(block: BlockRef) -> Self {
        let (conflicting, uncertain, waits_for, lacks_bytes, hint) = <_>::default();
        Self {
            status: Outcome::Pending,
            block,
            conflicting,
            uncertain,
            waits_for,
            lacks_bytes,
            hint,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum WaitsFor {
    /// The block is in the log, but lapses unless the validators get its data.
    Data,
    /// Its parent is not in the log, or has no verdict yet.
    Parent,
    /// A follower answers 200 only once it has the block's verdict. Send it again until then, or
    /// read `hint`, or send it to a validator.
    Proof,
}

/// What a follower's upstreams have answered. They may lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Hint {
    /// Never `pending`.
    pub status: Outcome,
    #[serde(default)]
    pub conflicting: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uncertain: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ErrorCode {
    BadRequest,
    BadSignature,
    NotFound,
    NotFinal,
    UnknownBlock,
    MethodNotAllowed,
    RequestTimeout,
    SlotTaken,
    TooLarge,
    Refused,
    RateLimited,
    Internal,
    CatchingUp,
    Busy,
    Damaged,
    Forked,
    ValidatorsOnly,
    OtherHistory,
    DeadEnd,
    NotKept,
}

impl ErrorCode {
    /// Whether the same request may succeed in a moment.
    pub fn is_transient(self) -> bool {
        matches!(
            self,
            Self::Busy
                | Self::CatchingUp
                | Self::Damaged
                | Self::RateLimited
                | Self::RequestTimeout
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{error}")]
pub struct ErrorBody {
    /// The cause, for programs.
    pub code: ErrorCode,
    /// The cause, for people.
    pub error: String,
    /// Only with `other-history`, and only if the node knows the position's history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub resume: Option<Box<Resume>>,
}

/// Where to read again, after verdicts were given up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Resume {
    /// For a page: the first verdict that may have been replaced.
    pub from: u64,
    /// For a stream: the id just before that verdict.
    pub after: String,
}
