# The sweep before 0.7.0

Date: 2027-01-10 · Kind: measurement · Crate: faultsim · Status: stands

Each pass has seeds that no earlier one had, and takes the ranges in turn, so that a pass which is cut short still samples all of them.

## What the first passes found

1,917 seeds ran on `2a8ee064`, from 810,000 into each range, and 507 on the product of `f91dac8a`, from 820,000. **None forked, lost a verdict or gave a wrong one.** Seven failed.

| Seed | Failure | Cause | What became of it |
|---|---|---|---|
| 10810139 | The log stood still for good | [A word that was taken back in vain](a-word-taken-back-in-vain.md) | Mended in `2f3420df` |
| 20824003 `--data` | A bad block got no verdict | [An early report that never counted](an-early-report-that-never-counted.md) | Mended in `c79241e2` |
| 45810036 | An elected newcomer took its seat without the old verdicts | It fetched those only while it lacked no batch. But it gets every batch by fetching, and on paths of 0.25 s it lacked one for 70 s on end | Mended in `c53a5afb`. It now has them after 2 s |
| 45810024 | An election waited | Its newcomer reached one validator of four | K68 |
| 10814013 `--data` | Late, 72.1 s | Four of nine were faulty, so a slandered block waited a whole window, and log time ran slow | In time since [log time keeps pace](seed-565.md#later-the-mend). Three of a dozen other timings are still late, by up to 7.9 s, where two were before. The one that we traced lost a term to a double signer at the window's end: K70 |
| 20812010, 20812018 `--first-hold` | No progress | Most records were lost before anything was final. `genesis --continue` then tells operators to make a new network, and the simulation took that for a continued one | The check was wrong, and is mended in `5c19282e`. A tester (a model that wrote none of the code) reviewed that |

The three bugs lay in ranges that CI runs, at about one seed in 800. So CI's own seeds, which the product has long been fitted to, say little about new ones.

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

19 of the 64 need `--previous` or a `DataSource`, and have gone with those. That includes all 13 about executors, whose chain is built on a source. The other 45 ran once each on `2a8ee064`, and 39 were right. None of the other six shows a fault.

| Script | Why it no longer fits |
|---|---|
| `stale_keys_motion.py`, `motion_hits_next_operator.py` | As [before 0.6.0](last-runs-for-0.6.0.md#the-scripts-of-050s-bugs) |
| `flag_is_no_config_key.py` | It names `--previous`. Without that it is right |
| `pages_unverifiable_after_many_changes.py` | It counts the changes in the handovers, which now have six extensions too. With that allowed it is right |
| `explain_fails_on_follower.py` | It waits for a 200, which this bad block now gets only with its verdict. Asked while the block is open, `explain` answers and exits with 0 |
| `roster_starved_by_absent_newcomers.py` | Its deposit and its producer key are in force within a minute. It also wants one newcomer seated without the four absent ones, but an election is now one handover, and the status names whom it waits for |
