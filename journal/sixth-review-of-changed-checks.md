# Sixth review of changed checks

Date: 2027-01-08 · Kind: review · Crate: ci · Status: stands

A reviewer (a model that wrote none of the changes) read every test, mock, fixture and page that changed in `2d077b5..0071831`, where [the fifth review](fifth-review-of-changed-checks.md) ended.
No CI script, audit, scenario or stored fixture changed, and no fault test's limits, timing, workload or seed. Unlike the fifth, it took no fixes out.

## A promise that got weaker

`docs/promises.md` said that 40 validators on lines of 1 Mbit/s keep the minute. Since [tiny readings need company](tiny-readings-signed-alone.md), that test passes by its seed.
Seeds 1 to 4 wait 60.7, 29.9, 23.2 and 61.8 s, where four seeds took 20 to 26 s before. Only the journal said so.
The page now does, and the README lists it, with `known_issue_tiny_blocks_on_thin_lines…`. The old test shares its plan, and is otherwise unchanged. The fix stays, since it spares an honest stake.

## Looser by design

| Check | Judgement |
|---|---|
| `no_backer_waits_on_a_block_that_is_far_under_the_floor` | Forced: it demanded the lone vouch that cost a stake. Its two successors demand no wait once there is company, and pin who hints and when |
| `a_forked_node_does_not_pass_the_end…` | Unchanged, and it still demands `forked` of pages and new streams. But any stream now ends after 10 s without a height, so its last line no longer needs the check for a fork. A forked node shows no heights, so a client cannot tell the two apart |
| `books_of_an_earlier_release_are_made_again…` | Its assertions are the same. It skips five verdicts, so it now also sets the heads that they lead to. No test adds those heads up from verdict 0. Its `store` now writes nothing, which a new test demands |
| `a_liars_low_approval…`, and the planner's `a_low_approval_is_heeded…` | They came and went with [a fix that was undone](a-spared-liar.md). The first is now a known issue with the same voices, and the second tested only the deleted code |
| The README's row on hints at a third of the time | 1% and 50 s became 2% and a minute, with the figures for the default `slash_factor`. Its test is unchanged |

## As strict, or stricter

| Check | Judgement |
|---|---|
| The mocks in `tests/cli/commands.rs` | As strict. A cut-off node refuses every `?current=true`, as a real one does. The usual node calls slot 1 taken, so the old tests of `submit` still reach their posts, and new ones cover a free slot |
| `Volume`, in the API's tests | As strict. It passes on all six methods of `Disk`, and hangs only when one test says so |
| `a_network_accepts_a_block_whose_data_comes_late_to_everyone` | As strict: the same verdict within the same 4 s. It logs hints, as a node does |
| `touch` and `fail_to_start_three`, in `tests/cli/rejoining.rs` | The same steps, moved into functions |
| The fault simulation's hunt | As strict. It changed after seed 30000336 broke the simulation's own assertion. It skips only a leader that seeks its seat, where a strike did nothing, and keeps that strike for the next |
| `Cluster::cut` | It cuts nothing unless asked |
| `camps.rs`, `checking.rs` and `sim/tests.rs` | The fifth review's own mends. Stricter |
| Snapshots in `docs/promises.md` | Stricter: a witness must be down or cut off, where it was enough that it did not get through. The README lists the exceptions as bugs |

## Known issues

Each of the 49 tests has a row in the README, and each row a test. Thirteen were new, and all assert the right outcome.

| Test | Why its failure is its bug's |
|---|---|
| `a_restart_on_slow_links…` | It waits 71.7 s. With no era's end for the laggard to miss, it passes at 53.6 s |
| `a_bare_quorum_keeps_its_minute…` | P5 is broken, and no one is slashed |
| The five in `crates/execution` | Three were seen to fail on their last assertion. Those on a low approval and on first hangs were only read |
| The two on locks, and the three on folders | The same. Each stands beside a passing test of nearly the same steps |
| The one on books | Only read. Its books name a seat that the network lacks |

## Real time

The new tests of whole nodes, lanes and the simulator run on virtual time, and the mocks count requests. The rest poll for 30 s or more. Three checks could still meet a stall, and were left:

- `tests/browser/live.test.js` needs `lattice_data_bytes` in one scrape, which now leaves it out after 1 s.
- The API's tests of streams need a height every 10 s. They already needed a turn of the loop that often.
- `a_kept_judgement_outlasts_a_start…` needs two writes in a row to come within 0.5 s.
