# A review of the checks that changed for 0.7.0

Date: 2027-01-10 · Kind: review · Crate: ci · Status: stands

A check that is wrong may be replaced only by one as strict. A tester (a model that wrote none of the code) compared the checks of `779b9b5e` with those of `0fa05e11`.
It only read the source and one full run's logs, and ran nothing itself. So "restored" means that the source says so.

It read the changes to `.ci`, both audits, the fault simulation, the scenarios, `lab/upgrade`, the run's meter, and nearly all tests that lost a line, and listed every test whose name is gone.
It did not read the deleted tests of `--previous` and of the executors' detectors beyond their names, nor most of `lab/staging` and of the frozen protocol's test.

## Looser than in 0.6.0

The first seven concern good blocks on a store that is slow or jams. They are in `crates/execution`, but for the scenario.

| Check | Change | Restored? |
|---|---|---|
| A fetch that hangs under a lock costs no other block its minute | It passed. It is now expected to fail, has no bound but the story's 2,000 s, and stops at its first late case | No. It is a regression |
| The same on a distant store | It was a known issue, bounded at 140 s. With parking, blocks stayed open for good | In part. They now end, and the bound is still gone |
| Forty shards on `NarrowLine(2)` end within 540 s | It passed, and is now expected to fail | No. Its bound came down from 1,100 s to 800 s |
| Limits of slow stores | A burst may take its work and 40 s, where it had twice its work. A block behind a backlog gets 2 s more, in a third of the cases. The quick shard beside a store that serves in turn is gone, as is the proof that a store is overloaded | Only the backlog of 40 blocks, from 1,200 s back to 800 s |
| Restarts, pauses and cuts in mid-backlog (`absences.rs`) | Deleted with the turns, though they also required every block to come | No |
| `a_silent_producer_holds_up_no_other_shard…` | After it failed, its 3 s were made to begin only once the planner asks for the block, and another validator passes to bring that about | No. It still tests the source, but no longer the planner's part |
| Two checks that are new | `dead-store` was cut from two minutes to one, and no test runs it or `false-no-data`. Good blocks behind missing ones may wait 60 s, where the first version had 30 s | No |
| The fault simulation's deadlines | A withheld block is owed no verdict, as P5 says. But nothing requires it to park or lapse, and a dispute on one has no deadline | No |
| `a_block_is_logged_once…` | It takes a 202 in place of `counted`. No other test of the API requires `counted` for a block | No |
| `lab.upgrade` | It excused any `unchecked` verdict on a network of 0.4.0 or earlier | Yes. Only blocks that were sent to the old release are excused |
| `released.rs` | For such a verdict it does not look at the alarm | No. The ledger's own test does |
| The fault simulation's wait for an election, which is new | Any report on any block that someone lacked renewed it, without end | Yes. It takes a leaver's report, and ends after ten minutes |

## Restored since

This part is by the model that restored them, and not by the tester.

| Check | Now |
|---|---|
| Both audits | They leave the vouching liars out of those who could refuse a block |
| The fault simulation | A withheld block has a minute to get a verdict, wait visibly or lapse, and that covers its dispute |
| `dead-store`, `false-no-data`, `withheld-data` | Tests run all three, and the first has its two minutes |
| `absences.rs` | It is back, and requires every block to come, also on a shared line after a restart |
| `counted` for a block; the alarm in `released.rs` | Both are required |
| Limits of slow stores | A burst gets twice its work and 2 s. Only the two stores that had no limit in 0.6.0 keep their 2 s behind a backlog. The quick shard and the proof of overload are back, the latter from 60 s on |
| A fetch that hangs under a lock | Still expected to fail, but all cases run, and both tests have bounds again |
| Not restored | `NarrowLine(2)` within 540 s. Good blocks behind missing ones within 30 s, which is the door's time between trials. The clock of `a_silent_producer…`: the planner's part is in `a_shard_whose_store_hangs_delays_no_other` |

## The audits and missing data

Both excuse only the time in which no quorum could get a block's data, and none once its dispute is open. P7 is stricter, since a valid withheld block now counts as good.

- Both faults were first planted only in doctored records. The Rust audit now also meets them in simulated runs: lanes that vote against a block for lack of data, and lanes that park a block whose data they have.
- **Open:** both flag `refused` only if fewer than 33 validators, or fewer than a third of a small network, have the data. The vouching liars count among those. So in `withheld-data`, with 329 holders, a ledger that took lack of data for a refusal would pass. Leaving the liars out would mend that.

## As strict, or gone with its feature

- **CI** runs every earlier check, seed, count and planted bug, but for the three checks of `--previous`. Each test program appears in one group of the logs. The drill that replaces those three has no dispute open at a staged switch.
- **Shared signatures** are keyed by all their input bytes, and all 15 planted bugs were still found.
- **`log time` and `reach`** were wrong, and their [replacements](four-seeds-of-the-last-sweep.md) excuse only time in which the network was up. The seeds that resize run longer, and still fail without a resizing.
- **The meter** samples more often, and still excuses only a kill from outside or an absent machine.
- **Two waits after an upgrade from 0.5.0** now assert a refusal where they were expected failures that asked for progress.
- **The promises** differ only by P5's wording on data. One exception to P7 is not on that page, and is now a known issue: a good block that 0.4.0 or earlier left disputed is rejected.

## Confinement, parking and elections

Reading found no unsound use of `unsafe`, and no wrong verdict or halt within the fault budget. One leaver's report on a withheld block can put an election off for five minutes.

A wrong guess: a worker may truncate its standard error, which looked like a way to erase the node's log. But a node's workers write to a pipe that the node relays.
