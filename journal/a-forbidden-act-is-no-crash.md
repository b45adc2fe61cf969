# A forbidden act counted as a crash

Date: 2027-01-10 · Kind: bug · Crate: execution · Status: stands

## How it showed

A tester (a model that wrote none of the code) ran four real `faulty_chain` nodes, and found two bugs.

- A good block met one forbidden act and then one panic on each node. It was rejected as `unavailable`. With a `SIGKILL` in place of the act it was accepted.
- A link in the readable folder pointed outside it twice while a good block ran. Once it was mended a like block was accepted, but the first stayed `stuck` until the nodes were restarted.

## The cause

[The table of troubles](whose-trouble-it-is.md) says that a forbidden act makes a block wait. But `Suspects::note_death` had a list of its own, with only `Stalled` in it. So a forbidden act served as the first of two crashes. A second one was kept as the block's last death, and `Supervisor::begin` gave that back from then on without asking a worker.

## The fix

`note_death` asks the table: a death whose course is `Wait` says nothing of the block. Adding `Forbidden` to its own list would have done as much today, and left two lists to keep alike.

Each try of such a block now costs a worker, so it rests as after a stall: for twice what it has wasted, up to 30 s. The usual rest is 2 s at most.

## What it costs

A block that always breaks the confinement ends a worker after each rest until it lapses, where it ended two in all. Other runs in that worker begin again, and the block's shard is charged. This was not measured.

## Tests

`a_forbidden_act_is_not_the_first_of_two_crashes` and `a_block_runs_once_its_forbidden_acts_have_ended` failed without the fix. Both of the tester's scripts now end in acceptance. No test covers the longer rest.

`a_swallowed_refusal_gives_no_result_and_no_ground_to_pass` asserted the second bug: two ended workers for four tries. It now asserts four.
