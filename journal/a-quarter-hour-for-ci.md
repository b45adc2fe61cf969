# Towards a CI of a quarter of an hour

Date: 2027-01-10 · Kind: decision · Crate: ci · Status: stands

**The problem.** CI took 33 minutes on 32 cores, kept no times, and ran real networks beside compilers. A reading of the scripts blamed repeated builds, one lock on the target folder, and checks that started in alphabetical order.

That was only part of it. Timed one by one or by samples, the checks came to far more than the 28,800 CPU seconds that 32 cores have in 15 minutes, and a sample of the fault seeds put those alone at about 20,000. No order of checks could have helped until that had shrunk.

## What each change gains

These were measured one at a time on a busy host, mostly in one run each.

| Change | Gain |
|---|---|
| [A simulation's nodes share pairings](one-pairing-for-all-nodes.md) | Seeds 0 to 3 take 23 s of CPU, not 51 |
| Built libraries are kept outside the checkout | The planted bugs' build takes 777 s of CPU, not 1,724. The WebAssembly chain's takes 1,284, not 2,430. The second figures are from the busy host, and the first from a full run |
| Old releases are kept by commit and compiler | 1,750 s of CPU for 0.6.0, in each run |
| The package's build is the release build | No further build for that |
| The simulator's 18 test programs are one | 17 links fewer. The one that is left has 133 MB. Not timed |
| Test programs run side by side | The nine of `whole-tests` take 117 s together, and their own times add up to 319 s |

## The schedule

Each script has one line that gives its cores, its usual length and the builds that it needs. So a new check edits no shared table.

- All builds start at once. The others are nice to the workspace's, so that simulations can soon fill the cores that a build's last links leave idle.
- A check on the real clock waits for every build, and starts when its cores are free. On 2 cores most run alone.
- Simulations run at `SCHED_IDLE`. They had nice 19 before, but lanes run at nice 5, against which that weighs five times as much.
- Two checks are a few threads of four to six minutes. At an idle share they would end last, so they get whole cores.

## What lost

| Option | Why |
|---|---|
| `opt-level = 2` for our crates | Two of the simulator's stories took 15.3 s for 17.5, and a test of the link 9.4 s for 9.6. The build took 2,613 s of CPU for 1,990, though a protocol had been added in between. The profiles were full of calls that had not been inlined, so we had guessed at half |
| Pinning real networks to cores | They are mostly idle: `growth` uses 1.3 cores and `commands` 2.1. And `lattice run` takes its CPU share from the cores that it sees, so they would have stopped seeing the host's noise |
| Two phases, simulations and then real clocks | The second would take five minutes or more with most cores idle |
| `cargo-nextest` | It gives each test its own process. Users run `cargo test`, and [one bug](a-fine-clock-taken-for-coarse.md) showed only among a program's other threads |
| Keeping our own crates in the cache too | Cargo goes by files' times, so it could take another checkout's crates. It would also flatter repeated runs of one commit |
| The 48-validator seeds first, in the old loop over ranges | We meant to spare the end their long tail. With 9 and 3 threads at an idle share they took 8.5 minutes, and all other seeds waited |

## The first full run

On `c50d6572`, with warm libraries and 32 cores. The workspace was built after 146 s, and the last build ended at 302 s. All checks on the real clock had ended at 638 s, and all but `fault-seeds` at 701 s, after 18,059 s of CPU.
Five of those checks failed. One of them, `whole-tests`, failed in a test on the real clock that had also failed outside CI.

| Check | Took | CPU | Check | Took | CPU |
|---|---|---|---|---|---|
| `unit-tests` | 489 s | 2,274 s | `resizing` | 288 s | 666 s |
| `virtual-tests` | 554 s | 1,965 s | `commands` | 296 s | 625 s |
| `chain-faults` | 272 s | 1,089 s | `growth` | 322 s | 418 s |
| `links-900` | 362 s | 1,006 s | `checker` | 164 s | 340 s |
| `long-stories` | 253 s | 664 s | `whole-tests` | 117 s | 325 s |
| `planted-bugs` | 427 s | 644 s | `lints` | 618 s | 210 s |

**It missed the quarter of an hour.** `fault-seeds` was still running after 24 minutes, though other builds shared the host from the twelfth. It ran its 13 ranges in turn, and each waited for its slowest seed, which can take over a minute.
All 2,374 seeds now come from one queue. They need about 10,000 s of CPU, so the sum allows 15 to 16 minutes. No full run had confirmed that when this was written, and the quick tier had not been timed.

**What is left to try.** The seeds still spend about a tenth on checks of entries, proofs of keys and derivations of keys, which their nodes could share too. Five builds each compile `frozen` and `api` anew, and two of them hardly run either.

## The second full run, and phases after all

With one queue the run still took about 21 minutes, and two tests failed that had passed the first time, at a load of over 100. A follower's test got `catching-up`, which it gives once it has not heard its upstream for 2.5 s. It passed 24 of 24 runs just afterwards. So idle priority and kept cores do not seem to protect a real clock from a hundred other threads. Simulations now wait until the checks on the real clock have ended. That gives up more of the quarter of an hour, for a result that can be believed.

The other was a test of the link's repairs, which has a virtual clock but for its fixture. By reading, that fixture takes the real time between making a link and its first echo for the round trip, which a starved thread makes long. It now uses one instant. That failure was not reproduced.

**The guess about the follower was wrong.** Its test failed again in the third run, with no simulation beside it. It signed 120 blocks after its follower had started, on the follower's own thread, and made a whole committee for each. That took about as long as an upstream may be silent. It now signs them first. With ten copies on one core, the old test failed 9 times of 10, and the new one never. So the phases rest on less evidence than it seemed, and are worth trying without.

## Without the phases

`8fa6c1a0` ran with simulations beside the real clocks, on warm libraries. It took 26.8 minutes, but other work had 6 of the 32 cores throughout and 14 for the second half, so that is no fair time. Its CPU is a fair figure:

| Part | CPU | Ended at |
|---|---|---|
| Builds | 6,570 s | 419 s |
| `fault-seeds` | 13,572 s | 1,610 s |
| `unit-tests`, `virtual-tests` | 4,617 s | 1,156 s |
| `lints`, with cold libraries | 1,065 s | 1,039 s |
| All else, with the 22 checks on a real clock | 6,895 s | 871 s; those at 735 s |
| **Sum** | **32,719 s** | |

**That is 17 minutes of 32 cores, so no schedule reaches the quarter of an hour.** The seeds had needed about 10,000 s before the pace of 250 ms. In a profile of ten seeds, BLS is about a third, and no function of our own has 1%. What is left is fake
signatures, which would weaken the check, or fewer heights in a calm. The quick tier has still not been timed on an idle machine.

One real clock failed for load: in `resizing`, each lane had 50 to 80 jobs waiting and got a quarter of a core. Our first guess was the simulations, and we nearly brought the phases back. But four threads at a lane's niceness got 0.33 and 0.31 cores alone, and
0.33 and 0.32 beside 80 at `SCHED_IDLE`, on the same busy host. This kernel has `sched_autogroup_enabled`, under which niceness and idle priority count only among processes with the same `setsid`. Any other job then competes with CI as an equal, however nice it is. That is the likeliest cause, and the
planner of that commit also asked more of the lanes. `resizing` now has eight cores kept for its ten lanes, not three. In the next run, on `093b0dff` and 28 cores that no other work had, no real clock failed for load beside the simulations.

Five failures of that day were of tests or checks that a change had outdated.

| Check | What it assumed |
|---|---|
| `planted-bugs` | That a bug is caught by the same message each time. Another seed reached the same audit first |
| The piles' tests | Four views in a term. With two, a term had half the time to fail |
| The fetcher's test of longer tries | A rest of 10 s, which an idle source no longer takes |
| K14's test | That one seed stays late |
| `lints` | It stopped at a stale index of the journal, and so never ran Clippy |

## Where the time goes in 0.7.0

Runs had taken 22 to 23 minutes, and we blamed the schedule: checks on a real clock wait for every build, and then take turns. **That guess was wrong.** `883c6a98` took 17.4 minutes on warm libraries, with the same schedule, and `/proc/stat` showed no idle core from its first seconds to its last. 44 of its 45 jobs passed, and [the other's test was wrong](a-journal-that-still-had-the-verdict.md).

| Part | CPU | Ended at |
|---|---|---|
| Builds | 6,650 s | 351 s |
| Checks on a real clock | 5,000 s | 712 s |
| `unit-tests`, `virtual-tests` | 4,010 s | 830 s |
| `fault-seeds` | 9,360 s | 1,045 s |
| All else | 1,580 s | 728 s |
| **Sum** | **26,600 s** | |

That sum is 13.9 minutes of 32 cores. The rest of the host went to other work, such as the runs on two cores below, and to the kernel. So the quarter of an hour is within reach of an idle host, but **this run missed it.** Only less CPU can shorten it further, and we found little to take.

| Option | Result, on a full host | Choice |
|---|---|---|
| `opt-level = 3` for the seeds | Six seeds took 16.9 s for 18.4, and six others 9.1 s for 8.4. Its build took 900 s | No gain |
| Tuning glibc's allocator | Four seeds took 15.5 and 15.6 s, for 15.0 and 15.7 | No gain |
| Preloading mimalloc | 4 to 12% less in six pairs over three ranges, so about 25 s of a run | Not worth a further library in every run |
| Sharing the hash to the curve, or checks of entries, among a seed's nodes | They are 6% and 3% of a seed. BLS is about 40%, and no function of ours has 3% | Not built |
| Leaving `frozen` unoptimized in the four builds that hardly run it | It takes about 80 s in each | Not built, since that is 1% |

**The quick tier** takes 2,030 s of CPU when nothing needs building, and its longest test takes 68 s. So an idle host should need about two minutes, and the build after a change comes on top. Its one timed run took 485 s beside other work, which left it four cores.

## On two cores

We installed from a `file://` URL with `cargo install --locked --git`, and ran the README's two commands under `taskset`. Other work shared those cores for much of the time.

| Step | Commit | Time | CPU | Result |
|---|---|---|---|---|
| The install, with nothing built | `2a8ee064` | 17.5 min | 23 min | It works |
| `lattice run` | `2a8ee064` | 44 s | 29 s | All 24 verdicts, and every promise held |
| `cargo run --release -- run`, with the libraries built | `bc453703` | 22 min | 19 min | The same |
| The install again, with the libraries built | `91eeb01a` | 12.5 min | 19 min | Its `lattice run` took 40 s, and every promise held |
| Building the tests | `2a8ee064` | 35 min | 47 min | |
| The tests of the command and of networks | `2a8ee064` | 58 min | | All 302 passed. Most of them sleep, two at a time |

The other crates' tests on a real clock passed on two further cores. We stopped before the simulations, which need 4,000 s of CPU, so the whole of `cargo test --workspace` would take about two hours.
An install that reused another commit's target folder finished in 3 s, and gave the old program under the new commit's name. So a repeat must clean the workspace's crates first.

## One launcher in each language

In Python, `lab/nodes.py` now starts all networks of `lattice node`, with those of `lab.aged` and of `checker-load`, which was a shell script. Running `lab.aged newcomer` for that showed that it had hung since files without signing records must all answer.
In Rust, `tests/cli/launch.rs` starts and ends the nodes and followers of the command's tests, where five types had done so. Three others stay: `lattice run` is the product's own, `lab/network.py` only places that on hosts, and the WebAssembly chain's drills must work when its folder is copied out.
