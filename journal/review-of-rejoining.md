# Review of the hold and of anchors

Date: 2027-01-08 · Kind: review · Crate: ordering · Status: stands

The reviewer is a model that wrote none of the change, and that owns the fault simulation. It read `0bd7d9cf` against `37eef3be`: `ordering/src/overlay`, `node/src/histories.rs`,
`protocol`'s anchors, `lattice genesis --continue` and `docs/recovery.md`. What the simulation found is in [drawing disasters](drawing-disasters.md). The findings below were read, not run.

## Tests that changed

| Test | Judgement |
|---|---|
| `dormant.rs`, `restored.rs`, `left_out.rs`, `rivals.rs` | Moved into the fault simulation by the reviewer, so another review judges them |
| Four tests of signs, `Wary` and held questions in `listening.rs`; two of jumps in `rejoin.rs`; three in `jump.rs` | Their mechanisms are gone. What they protected is asserted by the witness that is 25 s late, and by `given_up` |
| `an_empty_log_begins…` | Stricter: all `n` blank nodes now wait |
| `pasts.rs` | Stricter: a node that joins without the batch must hold |
| `no_one_waits_out_the_term_in_which_all_restarted` | Looser by design, from 17 s to 39.5 s, of which 30 s are the hold. Its mechanism keeps a unit test |
| A mover's budget in `courier.rs`, from 20 s to 30 s | Looser by design: it is the time for which a witness is awaited |

None is looser without need.

## The logic

| | Finding | Weight |
|---|---|---|
| 1 | A snapshot that was taken between `init` and the first vote, as a machine image is, comes back as a first start. A quorum of those neither listens nor holds, so a witness that is a second late is too late. The same holds just after a history is continued. The table of limits lacks this | A lost verdict outside the stated limit |
| 2 | `genesis --continue` gives up history without `--accept-loss` if `--ask` is left out, but refuses if one node that it asks is down. So the less careful command is the easier one | A default |
| 3 | `--ask` and the runbook compare final heights only. After a power cut, folders of one final height can differ in their notarized batches, which may hold a served verdict. The simulated operators pick the longest; a real one cannot see it | A lost verdict, if peers have not fetched those batches |
| 4 | A node in doubt may join on the word of holders, and saves its record as its own once a held batch is notarized. If those holders then stray, `trust` takes that record, though it lacks votes of the true history | Needs a false statement by its operator |

We looked for, and did not find: a way for a liar to end a hold early, since that takes `f + 1` peers; a finalization of the lost line that verifies between an anchor and its notarized batch;
and a hold that a restart forgets.

Findings 1, 2 and 4 were then mended, and the runbook answers 3. The simulated operators now choose by final height alone, as real ones must.

## A later change to CI

Builds, lints and simulations now run under `nice -n 19`. That is as strict: they run in virtual time or have no deadline, and no limit, seed or workload changed. It gives the checks on real processes more CPU, so they no longer test starved lanes by accident.
