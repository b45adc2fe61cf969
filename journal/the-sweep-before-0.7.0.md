# The sweep before 0.7.0

Date: 2027-01-10 · Kind: measurement · Crate: faultsim · Status: stands

Each pass has seeds that no earlier one had, and takes the ranges in turn, so that a pass which is cut short still samples all of them.

## The last pass

5,000 seeds ran on `883c6a98`, from 840,000 into each range, and took 21,000 core-seconds. 3,297 of them are of ranges with rollbacks. Eight failed.
**One replaced a final height, which held no verdict.** No other forked, and none lost a verdict or gave a wrong one.

| Range | Kind | Run | Failed |
|---|---|---|---|
| 0 | Each style of faults | 400 | 1 |
| 5,000,000; 15,000,000; 35,000,000 | Shards and stakes | 80; 60; 40 | 0 |
| 10,000,000 | Lost and rolled-back records | 600 | 1 |
| 20,000,000 | Disasters | 900 | 0 |
| 30,000,000; 50,000,000 | A gang; outages in a row | 60; 60 | 0 |
| 40,000,000 | Resizing | 200 | 0 |
| 45,000,000 | Elections | 200 | 3 |
| 90,000,000; 91,000,000 | A rollback or a power cut, and a witness | 1,440; 360 | 0 |
| 92,000,000; 93,000,000 | The same among 48 | 9; 3 | 1; 0 |
| 0; 10,000,000; 20,000,000 | With `--first-hold` | 100; 50; 50 | 0; 0; 1 |
| The same | With `--linked` | 100; 40; 60 | 0 |
| The same | With `--data` | 100; 38; 50 | 1; 0; 0 |

1,000 drawn attacks of a lying third ran too (`cartel --draw --seed 840000 --seeds 1000`). None slashed an honest validator or made a verdict late. 30 broke P7, each where the liars and the machines that misread were over a third together, which the promise excludes.

| Seed | Failure | Cause | What became of it |
|---|---|---|---|
| 92840006 | **A final height was replaced** | Below | K87, with a test |
| 844005 `--data` | The log stood still for 67 s | Twelve validators' lines fell to 512 kbit/s under blocks of up to 270 kB, with exactly a quorum up. It went on just as the last nodes measured their uplinks. All of six timings fail, on `2a8ee064` too, with waits of 76 to 162 s | K85, with a test |
| 840028 | Late, 61.7 s | Three of seven were faulty, so a slandered block waited a whole window, after a backlog | K70 |
| 10840551 | Late, 65.2 s | A silent third and a false objector, on syncs of 1.9 s | K13 |
| 45840167 | Late, 62.4 s | A needed newcomer took 46 s to catch up, on syncs of 1.2 s | K13, K14 |
| 20842044 `--first-hold` | The simulation failed an assertion of its own | The plan has operators continue from backups, which with this flag were taken before any height was final. So they cannot, and the plan's last faults find other machines than it expects | A fault of the plan, and not mended. The crate's README names it |
| 45840093 | An election waited | Its newcomer reached one validator of six | K68 |
| 45840061 | Too few of the elected had the last batch | The plan emptied a newcomer's folder after it had stored that batch, 0.2 s before the finalization | The check was wrong. Since `ee026775` it reads that disk as it was before the loss, which a tester (a model that wrote none of the code) reviewed |

### The height that was replaced

45 of 48 validators went back to snapshots that were under half a second old, and lacked only view 35. Two others had been down for longer. The only witness had rested as a spare in that view, so it had cast no vote and made no sync.
It learnt that height 33 was final 120 ms before it was killed, and its journal writes only at a sync. So no disk had any trace of that height, and another took its place after the hold. It held no verdict, but it might have. `2a8ee064` does just the same.

A spare could write each finalization at once, which would outlast a kill, or sync it, which would outlast a power cut. Neither closes the case: this certificate reached the witness 15 ms after the leader had it, and a witness that stops in between knows nothing.
We found it minutes before the release, and changed nothing. Writing without a sync is the thing to try. Only nine seeds of this kind ran, so the next sweep should give the range from 92,000,000 far more.

## What the first passes found

1,917 seeds ran on `2a8ee064`, from 810,000 into each range. 507 ran on the product of `f91dac8a`, from 820,000, and 574 on that of `c79241e2`, from 830,000. None forked, lost a verdict or gave a wrong one. Eight failed.
Of 1,000 drawn attacks on `2a8ee064`, none slashed an honest validator, and 17 broke P7 where over a third lied or misread.

| Seed | Failure | Cause | What became of it |
|---|---|---|---|
| 10810139 | The log stood still for good | [A word that was taken back in vain](a-word-taken-back-in-vain.md) | Mended in `2f3420df` |
| 20824003 `--data` | A bad block got no verdict | [An early report that never counted](an-early-report-that-never-counted.md) | Mended in `c79241e2` |
| 45810036 | An elected newcomer took its seat without the old verdicts | It fetched those only while it lacked no batch. But it gets every batch by fetching, and on paths of 0.25 s it lacked one for 70 s on end | Mended in `c53a5afb`. It now has them after 2 s |
| 45810024 | An election waited | Its newcomer reached one validator of four | K68 |
| 10814013 `--data` | Late, 72.1 s | Four of nine were faulty, so a slandered block waited a whole window, and log time ran slow | In time since [log time keeps pace](seed-565.md#later-the-mend). Three of a dozen other timings are still late, by up to 7.9 s, where two were before. The one that we traced lost a term to a double signer at the window's end: K70 |
| 20812010, 20812018, 10832003 `--first-hold` | No progress | Most records were lost before anything was final. `genesis --continue` then tells operators to make a new network, and the simulation took that for a continued one | The check was wrong, and is mended in `5c19282e`, which a tester reviewed, and at its second place in `96683dab` |

The three bugs lay in ranges that CI runs, at about one seed in 1,000. So CI's own seeds, which the product has long been fitted to, say little about new ones.

## What a seed costs

| Range | Core-seconds |
|---|---|
| 90,000,000 and 91,000,000 | 2 |
| 0 to 10,000,000, 30,000,000 and 50,000,000 | 4 to 6 |
| 20,000,000 and 40,000,000 | 6 |
| 45,000,000 | 9 |
| With `--first-hold` or `--linked` | 5 to 7 |
| With `--data` | 7 to 11 |
| 48 validators | 18 to 29 |
| A drawn attack | 0.035 |

That is with the debug build, on a host with several times more work than cores. In a profile of one disaster seed, 39% of the time was in code that a release build would optimize further, and the rest in cryptography and the C library.
So we did not build one: it would save perhaps a quarter, and drop the checks for overflow.

## The scripts of 0.5.0's bugs

19 of the 64 need `--previous` or a `DataSource`, and have gone with those. That includes all 13 about executors, whose chain is built on a source. The other 45 ran once each on `2a8ee064` and on `883c6a98`, and the same 39 were right. The copies that we adjusted ran only on the first. None of the other six shows a fault.

| Script | Why it no longer fits |
|---|---|
| `stale_keys_motion.py`, `motion_hits_next_operator.py` | As [before 0.6.0](last-runs-for-0.6.0.md#the-scripts-of-050s-bugs) |
| `flag_is_no_config_key.py` | It names `--previous`. Without that it is right |
| `pages_unverifiable_after_many_changes.py` | It counts the changes in the handovers, which now have six extensions too. With that allowed it is right |
| `explain_fails_on_follower.py` | It waits for a 200, which this bad block now gets only with its verdict. Asked while the block is open, `explain` answers and exits with 0 |
| `roster_starved_by_absent_newcomers.py` | Its deposit and its producer key are in force within a minute. It also wants one newcomer seated without the four absent ones, but an election is now one handover, and the status names whom it waits for |
