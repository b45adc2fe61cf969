# Restoring the checks of the third review

Date: 2027-01-09 · Kind: review · Crate: ci · Status: stands

[The review](third-review-of-the-checks-for-0.6.0.md) named six looser checks. All are restored. Two then fail, and are expected to.

| | Restored | Result |
|---|---|---|
| 1 | `silent_objectors_make_no_block_late_while…` plays the six cells of the manual's table that are within the minute | Passes, with longest waits of 10, 48, 35, 52, 22 and 18 s |
| 2 | Any store can be behind a source with its own limit | **Fails:** 40 shards on a store that falls silent wait 259 and 252 s. The bound is 300 s |
| 3 | The checker's `window` goes by the protocol under which the verdict closed, and by the mean height between two statuses | Passes. The margin is four times the mean, which among up to eight heights follows from arithmetic |
| 4 | A fetch that hangs under a lock, among 20 shards with fetches of 5 s | **Fails:** [good blocks are rejected](a-lock-on-a-distant-store.md) |
| 5 | The short block of even units is also timed on the real clock, as the best of five runs | No failure in 3,000 runs, at a load of 77 on 32 cores |
| 6 | A bad block with three plain vouches is tried at ages of 0 and 12 s | Passes |

Six tests of stores that bounded no wait now have a bound, about a fifth above what they take. They run in log time, so they always give the same figure.

## What no design can do

Three rows were our choice, and are now listed as bugs: a rival's short backup, a slashed lane of 0.4.0, and a roster's copied entry. None was mended.
The second and third would change what protocol 6 decides, or the roster's format. Refusing both backups would lose verdicts in networks that never forked.

Each other row has two truths that look alike, in `docs/recovery.md`, `docs/protocol.md` or the comment of its test. Two said too much.
A liar that poses as distant gains nothing only with a pinned or running reference. And the 27 s after which a restart makes a block late come from our hold of 30 s, though any hold has such an age.

## Time at the door

`known_issue_so_it_does_after_a_wait_at_the_door` adds 6 s at the door to [the late dispute](late-dispute-without-a-quorum.md), and gets 65.1 s.
The ledger knows nothing of the door, so the test only adds that time to the ledger's. It does not run the door.

## The release's data

`0.6.0-killed-in-a-payment.tar.gz` is the stored network of this release. The stored one of 0.5.0 has a dispute, a motion and a roster's payment open, but no file in it names the build that made it.
So we made another with the released program, and its test passed on that too.

`python -m lab.upgrade` ran from 0.5.0 and 0.4.0, with and without `--pace` and `--pause`, and passed in seven of the eight.
The run from 0.4.0 with `--pause` and seed 6 never reached its upgrade: that release opened no dispute within two minutes. It was not run from 0.1.0 to 0.3.0.
