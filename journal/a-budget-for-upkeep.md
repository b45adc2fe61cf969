# One budget for what a node sends in answer to silence

Date: 2027-01-10 · Kind: decision · Crate: link · Status: stands

## The problem

900 validators behind one `tc` root [halted for good](one-queue-for-all-lines.md) after an outage of 12 s. To a check, a full queue looks like a cut, and
the answer to a cut is more datagrams. The first fix had a node [guess from late echoes](holding-back-in-a-crowd.md) that it stood in a crowd. That held for 64 nodes and not for 900.
The likely reason is that the root serves its lines in turn, so a light sender's echoes stay timely and it never holds back.

The fault simulation now has such a queue (`faultsim/src/shared_queue.rs`). It reproduced the halt, and the fix was worked out there. The notes of that work are lost,
so this entry cannot say what each part gains alone, or what else was tried.

## The decision

No node can tell a queue from a cut, so none tries. The guess is deleted, and each source of traffic has a bound that holds whatever the node believes.

| Source | Its bound |
|---|---|
| Checks, searches for detours, second copies, calls about eras | One budget of 6 datagrams a second for a node, or a share of 1,200 if that is more. It may save 120, or ten seconds' worth. The less urgent uses leave a reserve |
| A node that no one answers | One ping to each peer in 30 s. The first echo ends that, however late it is |
| Questions that are repeated to many | At most three rounds under way. A ping follows each, and its echo shows that the round has left. Further copies are paid for from the budget |
| Prods for the votes that end a term | Their pause doubles, up to 16 times its length, unless the line is lossy |
| Volunteers who collect those votes | One a second in a large network, and three at once, however many terms fail |
| Soundings after a stall | All nodes see a stall at once, so about one heeds it in a tick |

## On real processes

```sh
unshare --map-root-user --net python -m lab.shaped target/release/lattice lab/shaped/large.toml --packets 100000 --seed 8201
```

That is 900 validators at 6.7 blocks a second, with round trips of 100 ms. Each has 100 Mbit/s under one root that passes 100,000 packets a second, and 360 are paused from 16 to 28 s.
These are release builds on a virtual AMD EPYC of 32 cores. The rows on 23 cores had a network of ten validators at 250 blocks a second on the other nine. None of the seeds was tuned on.

| Code | Cores | Seed | Verdicts of 334 | Longest wait after the heal | The root, from 55 s on |
|---|---|---|---|---|---|
| Before, `6f32e216` | 23 | 8201 | **Not done 77 s after the heal** | | Full, and its queues grew to 93,000 packets |
| With the budget | 23 | 8201 | All | 9.7 s | Empty; done within 60 s |
| With the budget | 32 | 8201 | All | 10.0 s | The same |
| With the budget | 32 | 8202 | All | 9.4 s | The same |
| With the budget | 32 | 8203 | All | 9.8 s | The same |

The old code ran only once here, since its halt had been seen in three earlier runs with a pause.

With the budget the root passes 24,000 to 40,000 packets a second during the pause. It is nearly full from about 30 to 40 s, and drops at most 6,000 a second then.
At no sample after the pause did over 5,000 packets wait. The first 15 s of a network fill it too, at 75,000 to 101,000 a second, with or without the budget.

## What is left

- The bound is on the answer to silence. A queue that is too small for the log itself still delays it. The last samples of these runs show 25,000 to 47,000 packets a second.
- We did not start 900 validators behind a root that was shaped before they were up.
- A node with one neighbour among 900 finds it by the sweep, and no longer by checking all at 400 a second. The figures for that cost were in the lost notes.

## The tests

`the_answer_to_an_outage_does_not_keep_a_shared_queue_full` has 100 whole nodes in virtual time. `a_node_that_takes_most_for_silent_keeps_to_its_budget` checks the bound on one link.
`.ci/checks/shaped-lines` has 64 real nodes under `tc`.
