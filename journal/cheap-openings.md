# A cheap opening made honest workers hang, and a lying backer went free

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on `35b2179` with the unchanged WebAssembly example.

**How it showed.** A liar vouched for an endless program that began with a loop over a long body which it always skipped. wasmi charges for that body, so those units cost next to nothing.
Every honest worker was then ended as hung, the block was rejected as `unavailable`, and the liar was neither slashed nor benched: 4 of 4. With a short body it lost its whole stake.

**Cause.** The stopwatch sizes a call by the speed of the last ones, without a bound. The first call into the dear part asked for minutes of work, from an executor that kept its contract.

**Fix.** Where units are uneven, one call is at most a sixteenth of the executor's test block, which is about a millisecond of ordinary work.

| Bound | Why not, or why |
|---|---|
| The contract's 1 ms a unit, so a few thousand units | An executor whose gas is a nanosecond and whose calls cost 50 µs would read ten times too long |
| The dearest unit that this machine has seen | It would differ between machines, and with it the cost of their calls and their estimates |
| A new constant of the executor | Existing executors would keep the bug |
| All of the test block's units | Built first. A second tester broke it on the same example, with units of 0.3 ms: 34,501 of them take 10 s |
| **A sixteenth of them, from 2^10 to 2^20; the latter without a test block** | Chosen. It is the same everywhere, and ordinary calls of about 1 ms stay as they were |

**What was left** is in [lengths-of-calls.md](lengths-of-calls.md). A call still hangs where the dearest units cost some thousand times the test block's, or several microseconds without a test block. The guide says so.

**Test.** `cheap_units_do_not_make_a_call_that_dear_ones_would_turn_into_a_hang`, in `crates/execution/tests`. It failed before the fix.

**Cost.** A block of very cheap units takes more calls, and so reads longer, on every machine alike.
