# A machine's trouble counted against good blocks

Date: 2027-01-10 · Kind: bug · Crate: execution · Status: stands

## How it showed

A tester (a model that wrote none of the code) played a chain's team on four real validators of 0.7.0.

- A compiler was killed twice within 30 ms on one node, and a minute later on another. 65 s after that, 10 of 10 good blocks were rejected as `unavailable`. An `Err` from `prepare`, for a file that came 5 s late, did the same.
- An executor read a path that `readable` lacked. The manual said that the block waits. It was rejected after 31 s, if it had data and the node had run any other block.

A review had two more from reading: a block whose memory grew beside other runs four times was banned, and a block that could never be run was shown as waiting for data that was there.

## The cause

Five places each decided a part of whether a failure counts: `preparer::failure`, `Schedule::note_end`, `Suspects::note_death`, `supervisor::error_for` and `Lane::retry`. Between them a failure was a string. The supervisor made a forbidden act an ordinary error so that it would wait, and the lane counted ordinary errors once it had handed over data. `Cause::Abort` stood for a segmentation fault and for the kernel's `SIGKILL` alike. The schedule kept two crashes for ten minutes, so short faults of different machines added up to over `f`.

## The fix

`trouble.rs` has ten typed causes and one function, `Trouble::course`, which says: begin again, wait, pass if it lasts, or pass. Workers and compilers both report in those terms, and `Lane::follow` acts on both. The rule is that only the block's own computing counts.

- A compiler's failed tries are numbered, and a job hears only of those after its own first look. So nothing counts against a block that came later.
- A death beside other runs never counts. After the second, the other runs give way or end, and the block's next run is not interrupted.
- The new pass `stuck` is the same as `no-data` to every rule. The ledger only notes who said it, so that `explain`, the pages and the API can tell the two apart. A lane that has been stuck until a block is overdue shows the fault `executor`.

`has_run_a_block`, `has_had_the_data`, `MOST_DEATHS`, `is_final` and the supervisor's `error_for` are gone.

## Options

| Question | Option | Why or why not |
|---|---|---|
| An executor's `Err` | Count it once it has lasted 30 s, as before | A state folder that lags 31 s on all nodes rejects a good block. The trait says that an `Err` is the machine's fault |
| | Never count it | Chosen. A right answer comes before a timely one |
| A sleep past the limit | Tell a disk's wait from a lock's by the thread's state | A lock that the chain's own process holds for 5 s is a passing fault too |
| | Never count it, and rest for twice the time wasted | Chosen. The compiler's rule was that already |
| A worker's crash | Count it only if it lasts 30 s | Not built. The block would be unanswered for that long, so the planner would ask every idle lane to crash on it |
| Saying so | A new `waits_for`, alarm or fault | 0.7.0's clients refuse unknown words there. So there are two new fields, which they ignore |
| | A new `Vote` | Every rule that reads `Lacking` would have to know of it, for a difference that no rule needs |

Only the chosen ones were built.

## A mistake on the way

The check `chain-faults` failed on my first version, for `drop sleep` on two lanes. A lane without a worker gives its blocks back, unless the block's run was lost with that worker, and a stall no longer looked like that. So a sleeping block went from lane to lane every 5 s, with no rest and no memory of how long it had been stuck, and the validator never said so. Now any failure that costs the worker keeps the block with its lane. `a_block_that_has_cost_a_lane_its_worker_waits_for_the_new_one` failed without that.

## What it costs

- A block on which the executor always returns an error or sleeps gets no verdict. It was rejected after 30 s or 4 s, and now it is shown as stuck and lapses after five minutes.
- A sleeping block is tried again, for 4 s and a worker each time. It rests for twice what it has wasted, up to 30 s, and its shard goes last meanwhile.
- Code that crashes the compiler is rejected after 30 s, and not at once.

## What is left

A crash that a passing fault causes twice in a row, such as an `unwrap` of a missing file, still counts. So does a lack of memory on a block that was overdue already, after 2 s. A lane whose test block gives a wrong result, or whose ratio is out of range, still passes with `unavailable`.

## Tests

These failed on 0.7.0's code, in `crates/execution/tests/isolated`: `a_compilers_passing_fault_counts_against_no_block`, `a_compilers_crashes_count_only_against_the_blocks_that_were_open`, `a_forbidden_act_counts_against_no_block`, `no_number_of_kills_from_outside_counts_against_a_block` and `a_block_whose_memory_grows_beside_other_runs_is_never_banned_for_that`.
