# Work on other threads between calls was not counted

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on `35b2179`.

**How it showed.** An executor compiled on six threads that `begin` started and `load` looked at. A block of 4.2 s of CPU read 0.85 s on four honest nodes, and was accepted.

**Cause.** The stopwatch read the process's clock only around calls, and the lane slept between them. We found a second leak by reading: the loop over `load` read the clock twice a round, and lost
what passed between two rounds. The reverse error was there too: one block's threads would have been counted in another block's slices, which could make an honest lane object.

**Fix.** The worker charges what its other threads did since the last timed call to the run that it served last. Before it serves another run, it waits until those threads rest.
Threads that work on past the limit of a call end the worker, as a crash of the block that started them.

| Option | Why not, or why |
|---|---|
| Say in the guide that no thread may work between calls | No fix: such an executor gets overlong blocks accepted |
| Stop the worker between calls | The threads still run in another block's calls |
| Wait for the threads at the end of every call | Simplest, but a long compile becomes one call. It could not be interrupted, and would end in a pass, which punishes no backer |
| **Wait only before another run is served** | Chosen. The block is timed as it goes, and stops at its depth |

Only other threads' time is charged, as the process's clock less this thread's, so an executor with one thread reads exactly as before.

**What a second tester broke** (also a model that wrote none of the code), in `f63ecfc`:

- We had guessed that the probe's filter hides other threads, since Linux adds their time to the process's clock only at ticks. It also does so whenever they yield. Probes then read three times too long,
  which divided the threads' work out again: an overlong block was accepted, and an honest validator with more cores lost its whole stake. Now no probe is taken while other threads work; the last one stands.
- The wait was a new bug for an executor that warms a cache for 7 s on a thread. Each new worker was ended as hung, and warmed up again, and good blocks were banned for it.
  Now a worker starts only once its threads rest, and a block gets a second try after such a wait.

`no_probe_is_taken_while_other_threads_are_at_work` and `a_worker_serves_once_it_has_warmed_up_and_threads_that_never_rest_get_a_second_try` failed before these.

**What is left.** A thread that sleeps and later goes on with an old block's work cannot be told from one that works for the new block, and a child process is not counted. The guide says both.

**Tests.** `work_between_calls_counts_for_the_block_that_caused_it` and `work_that_a_run_leaves_behind_is_done_and_counted_before_another_run_begins`,
in `crates/execution/tests/isolated`. Both failed before the fix.

**Cost.** One more round trip to the worker, and a look at its threads, whenever the lane changes blocks or probes. An executor with a thread that never rests no longer starts.
