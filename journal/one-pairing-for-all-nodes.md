# A simulation's nodes pay once for each pairing

Date: 2027-01-10 · Kind: decision · Crate: protocol · Status: stands

**The problem.** CI runs 2,332 fault seeds. The first four took 12.8 s of CPU each, so the seeds alone would have filled 32 cores for most of a quarter of an hour.
`perf` put 72% of that in BLS. Every simulated node checks the same certificates, on one thread.

**The choice.** `Secret::share_work_on_this_thread` makes a thread remember each vote, beacon and check of either, by all of its input bytes. They are pure functions, so no run changes.
Every distinct signature is still made and checked by the real code. The fault simulation, the ordering's tests and the node's clusters turn it on.

| CPU seconds, on a busy host | Before | Checks of BLS signatures | Also votes and beacons |
|---|---|---|---|
| Seeds 0 to 3 | 51.3 | 22.8 | 21.1 |
| Four seeds from 90,000,000 | 13.1 | 7.2 | 7.5 |
| The ordering's `a_sample_keeps_the_batch` | 22.3 | | 5.7 |

Each is one run, and the builds differ a little: the first column's seeds were built incrementally, and the last column at `opt-level = 2`. The eight seeds had the same trace in the first two columns.
The second step gains little in seeds, whose keys differ from seed to seed. The ordering's stories all have the same keys, so their votes repeat from story to story.

After the first step a seed spent 24% on the pairings that remain, 24% on signing votes and 9% on checking beacons.

**What we did not do.**

- **Fake signatures in simulations.** That would save half of what is left, but the seeds would no longer run the real collector against forged votes.
- **One map for the process.** It would share more between tests, at the cost of a lock that a thread of the lowest priority can hold.
- **A Cargo feature.** Workspace builds unite features, so the tested command would have had it anyway. A real node pays one look at a thread-local for each signature.
