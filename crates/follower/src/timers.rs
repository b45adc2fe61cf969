//! Every duration of a follower.

use std::time::Duration;

/// For a request to connect, and for each part of its answer. An upstream holds one for a second.
pub const SILENCE: Duration = Duration::from_secs(5);
/// It is divided among a name's addresses, so each is tried within [`SILENCE`].
pub const CONNECTING: Duration = Duration::from_secs(4);
/// For a whole answer. A page takes this long on a line of 300 kbit/s.
pub const LONGEST_ANSWER: Duration = Duration::from_secs(30);
/// A validator holds a receipt for 5 s.
pub const RECEIPT_PATIENCE: Duration = Duration::from_secs(6);
/// An upstream that has not answered for this long gets no submissions.
pub const HEARD_WITHIN: Duration = Duration::from_millis(2500);
/// The least time between two requests to an upstream that has brought no verdict.
pub const POLLS_APART: Duration = Duration::from_millis(50);
pub const REST_AFTER_FAILURE: Duration = Duration::from_millis(500);
/// While the follower is far behind, an upstream that another has beaten leaves the line to that one.
pub const REST_AFTER_LOSING: Duration = Duration::from_secs(1);
/// Each lie can cost a check of a whole answer.
pub const REST_AFTER_LIE: Duration = Duration::from_secs(10);
/// Without a new height for this long, the follower cannot tell a halt from being cut off.
pub const STALLED_AFTER: Duration = Duration::from_secs(10);
/// How long a client may wait for the height that shows that its block has no verdict.
pub const CONFIRMATION: Duration = Duration::from_secs(5);
/// How long an upstream has to prove a height that it has named.
pub const CLAIM_PATIENCE: Duration = Duration::from_secs(2);
/// Between two questions how far the log is, however many clients wait for the answer.
pub const ROUNDS_APART: Duration = Duration::from_millis(250);
/// Another follower's question also goes to the upstreams that are no nearer to a validator, once the
/// nearer ones have had this long.
pub const DETOUR_AFTER: Duration = Duration::from_secs(1);
/// Each forwarded request keeps its place this long at least. That bounds their rate, so clients
/// cannot use up the points that the follower has at an upstream.
pub const LEAST_FORWARDING: Duration = Duration::from_millis(250);
/// The same for a block's bytes, which have points of their own.
pub const LEAST_FETCH: Duration = Duration::from_millis(40);
/// For how long a request for bytes waits for a place. A reader that goes through blocks in turn is quicker than that rate.
pub const PLACE_PATIENCE: Duration = Duration::from_secs(1);
/// Between two repeats that are forwarded, of all the blocks that wait for their parents.
pub const REPEATS_APART: Duration = Duration::from_millis(10);
/// However many of them there are, each is forwarded this often.
pub const LONGEST_REMEMBERED: Duration = Duration::from_secs(30);
/// A validator does not hold an upload's receipt, so one that is answered within this shows that the line has room for another.
pub const PROMPT_UPLOAD: Duration = Duration::from_millis(2500);
/// A second upstream is asked for a block's bytes after this, and a second for each MiB.
pub const FETCH_OVERDUE: Duration = Duration::from_millis(500);
/// For so long, an upstream that the second one has overtaken is asked last.
pub const OVERTAKEN_FOR: Duration = Duration::from_secs(10);
pub const SCRUBS_APART: Duration = Duration::from_secs(1);
pub const FLUSHES_APART: Duration = Duration::from_secs(30);
/// Between two searches for verdicts that no upstream had.
pub const SEARCHES_APART: Duration = Duration::from_secs(5);
/// A verdict is passed over once an upstream has lacked it for this long, and no other has supplied it.
pub const PASSED_OVER_AFTER: Duration = Duration::from_secs(10);
