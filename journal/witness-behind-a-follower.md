# A follower behind a follower was no witness

Date: 2027-01-09 · Kind: bug · Crate: follower · Status: stands

**Found by** a tester (a model that wrote none of the code). Four validators and a follower went back to snapshots together. A second follower, whose only upstream was the first, stayed up. The verdict that it had served was replaced after 30 s, in 3 of 3 runs.

**Cause.** A follower showed its proof only to validators, and answered `/v1/proofs` with 501. Reading that code showed a second gap: it testified only to an upstream that it called `lagging`. One that answered `/v1/history` with `damaged`, `busy` or `rate-limited` was `down`, and was shown nothing. Clients can cause the last two.

| Option | Judgement |
|---|---|
| Forward the request, as a submission is | Not built. It stops at 8 followers, goes only to upstreams that seem current, and needs a place that clients can fill |
| Put the proof into the follower's vault | Not built. Handovers without verdicts could move it to a rival's keys for good |
| Check it, keep it in memory, and show it as one's own | Chosen. Each link repeats by itself, and a circle ends where the proof is no news |

**Fix.** `crates/follower/src/witness.rs`. Testifying is a task of its own for each upstream, and also covers those that are `down`. An upstream that stands still below a height that a client has proved is `lagging`.
A follower's status has only the era that it serves, so a witness sends it all parts of a long proof in a row.

**Tests.** The four in `crates/follower/tests/follower/witnesses.rs`, which all failed before: lines of 1 and 10 followers, a circle, 230 handovers, five refusals of the history, and false proofs.

**Cost.** Each follower on the way adds up to 1.5 s by its timers, of the hold's 30. An upstream that is down gets up to two more requests a second. All followers on the way must run this release.
