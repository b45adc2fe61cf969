# A review of the checks that changed with resizing

Date: 2027-01-08 · Kind: review · Crate: ci · Status: stands

A tester (a model that wrote none of the code) read the changes to existing tests, audits, fault checks, scenarios and CI checks since d5e4cc4b. It found them from the diff, and then compared them with their authors' lists.
It asked of each whether a fault that failed before could pass now. The judgements come from reading, and no bug was planted to confirm them.

## Those that were looser

| Check | Change | Why that was looser | Now |
|---|---|---|---|
| Test machines below a CPU share of 1 | Steps are [priced by the CPU clock](cold-slices.md) | An estimate is then right by construction, and the real-process tests run below 1. The memory-bound tests exist for the host's own noise | `host_noise` keeps counted steps in both of those tests and in `memory-upgrade`. **Other runs stay looser:** they have only their scenario's noise |
| Fault simulation, `check_departure` | Every liar counted as a holder of a leaver's history | So did one that was down | As strict: a liar counts by what it has held |
| Python audit, the forged stranger | Validator 2000 in place of `n` | An index overruns at `n` | As strict: the first number that no seat has |
| Ordering, second copies of marks | All are expected only once there is loss | Sending none without loss would have passed | Some are expected without loss. They are slower by design |
| Planner, a dispute that no one answers | It ran with a long grace | Nothing tested the default | As strict: it runs with both |
| Protocol, rules with another number of validators | The case was removed | The ledger tested that only for shards | As strict: the ledger has the case |
| Fault simulation, the new seeds that resize | Healed leavers outside the gang tell no scripted lies, since two seeds failed | Those two had over `f` faulty, but the change also covered seeds with room to spare | It applies only where some set has no quorum without them |

## Those that are as strict

| Check | Change | Why |
|---|---|---|
| Both audits | `n`, `q` and `f` are those of each era or block | They are the same for a fixed set. Checks of signers, pace and stakes were added |
| The Python audit's load, readers and tests | They follow seats and shards | The cases and the expected results are the same |
| Fault simulation: conduct, durability, eras, history, losses, reach and its liars | They go by each era's set | The same for a fixed set, and signers must now hold seats |
| Fault simulation, deadlines | An added seat has a minute to serve verdicts | A new operator had that already |
| Fault simulation, plans and rejoining | New kinds of seeds, and a newcomer's own randomness | CI's old seeds keep their plans, and 172 were added |
| Fault simulation, relaying liars | Hot slots of 60 ms in place of 150 | The load is heavier, and batches are cut again, as the test requires |
| Fault simulation, the last bad block of the new seeds | A gang that covers up also backs it, since seed 50000001 accepted that block | A replay showed four scripted votes of seven and no honest one, so the plan was wrong. P7's check is the same. If the gang is benched, that block now has no dispute |
| The known issue on slow disks | Eight seeds in place of one | The right outcome is asked of more runs |
| A minute's backlog | The known issue became a plain test, and the test of most seeds went | All 40 seeds must pass, which implies the other |
| A slow machine clears itself | Three speeds, for longer | It includes the old speed |
| Golden log | New states, a vacating and an added seat | Its list of what must be covered is the same |
| Digest of the messages | Renewed | That version is unreleased |
| Ledger, audit and command tests of the slash factor | Boundaries moved from 2.2 to 2 | Each is still exact on both sides. The planner's test of depth pins 2.2 |
| Ledger, a newcomer votes for itself | Its reading counts beside its leaver's report | The rule changed, and the test is still exact |
| Protocol, handovers that do not fit | Other unfit rules, and a vacating below four | A change of rules no longer sets the size |
| Planner: pace, haste and head starts | New constants, and a false start first | They are still exact, and the new head start has its own test |
| Link, sounding a line | Proposals cause no sounding, and longer bursts one | That mechanism changed, and both cases are asserted |
| Ordering, taking over without a hold | A trusted record is spared | The rule changed, and an inherited record is the case that holds |
| Ordering, a leader after a spent term | It is a test of its own | It also has the opposite case |
| Switching drill and its CI check | Any size, with disputes, and a stand-in for the previous program | Its one excuse is for the new blocks that are lied about |
| Signals of readiness | Rewritten for the new signal | They keep the cases of too few, a stale signal and an operator's own motion |
| Commands: an outdated node, and `--rule validators` | Other messages are expected | They are as specific |
| Walkthroughs | A time limit can be given | The old ones keep 300 s |
| The simulator against a real run | It also compares finality and a height's parts | It only adds |
| Mocks and rigs of the API, follower, link, lanes and node | New fields and arguments | No assertion changed |
