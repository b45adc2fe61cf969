# Followers that could not resume

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

**Found by** two testers (models that wrote none of the code).

## `wasm-follow`

| How it showed | Cause | Fix |
|---|---|---|
| After 2,112 changes every start exited with "too many handovers" | It began at the genesis, and took the 413 as fatal | It stores its handovers, and reads `/v1/handovers` on a 413 |
| One node's 500, or one lie, ended it | Any error but a passing one was fatal | It asks the next node. One that lies is dropped, and it exits when none is left |
| A leaver's slash was booked to the newcomer's seat | It never called `signer_of` | `owed_by_key` has every slash, and `stake_lost` only the present operator's |

My first fix for the last added `owed_by_key` and left `stake_lost` by seat. The tester's script still showed the bug, and rightly: a chain reads that field.
The newcomer's node had the same mistake, and logged "this validator was slashed". That line has no test of its own.

The logic moved to `follower.rs`, where its tests are. Books of 0.3.0 open unchanged.

## The Rust client

A program that resumed `Client::events(None)` with its last id skipped every verdict of an outage, if that came before the first event. A stream opens with an id and no data, and parsers of server-sent events drop such a message.

| Option | |
|---|---|
| Return the id beside the stream | Every existing loop would still skip verdicts, until its author noticed |
| Have the node send data with it | Browsers and other clients would get an event that they do not know |
| Yield `Event::Opened` first (chosen) | The documented loop is right as it stands. An exhaustive `match` needs one more arm |

`events` returns only once it has that id. The test is `any_id_resumes_on_another_node_with_nothing_lost_or_repeated`.
