# Checking real nodes under faults

Date: 2027-01-06 · Kind: measurement · Crate: checker · Status: stands

The checker could record only `lattice run`, whose keys are seeded and whose scenario makes the traffic. The first check of
`lattice node` on ten machines patched `formats.seeded_key` from a script outside the repository, so no user could repeat it.
`python -m checker load` is that script, made part of the checker.

## Keys

Files are matched to seats by their public keys, not their names, so a newcomer's key is found through the handovers.
A key that `lattice rotate` makes on another machine is never seen. The checker then signs with a random key, which the
checks already treat as a forgery. Signing with the old key instead would have tested `replaced-key` twice and nothing else.

## Getting a false objection counted

The liar's own node is honest, and answers its seat within microseconds. The checker's report is refused until the seat is drawn.

| Tried | Result |
|---|---|
| Up to eight tiny blocks for each liar, the report resent every 100 ms | 3 or 4 of 12 liars slashed on 60 nodes; none of 2 on seven |
| Blocks for the liar's whole turn, resent every 5 ms | A dispute in 1 of 3 runs on seven nodes. I had guessed that polling was the gap; it is the head start of the liar's lane |
| **A block of 40 million units with a precomputed result, resent every 20 ms** | Disputes in 4 of 4 runs on seven nodes |

The old script declared all 12 liars for the whole run. With 9 more down, `right-answer` then excused any rejection of a good
block. Now each lies in a turn of its own. That mattered: it is how the check caught the fault below.

## What the rehearsal found

A build of 09:04, with 500 ms round trips, exactly a quorum up, and three of that quorum wiped in turn: 5 good blocks were
rejected `no-quorum`, and 3 took 61 to 65 s. On `ad6d511` the same fault had rejected none.

- Views raced while nothing became final, for 21, 11 and 20 s. A wiped node saw its first parent late, so log time looked early to
  it, and it held back every later vote. With exactly a quorum, each height needs that vote. `53dee50` mends it.
- Those long steps raised the ledger's estimate of a height to about 5 s, and disputes with no objector were closed early to keep
  the minute. `2edb378` had already dropped that. I first blamed the block's life, having read newer code than had run.

Two reruns on `720304f`, before the first mend, passed with 51 and 53 s. They had 20 s of history instead of 170, and one of the two
causes was gone, so they showed little. With 95 s of history, on one machine behind a UDP relay:

| Build | Good blocks rejected | Median wait | Longest | Wiped nodes ready in |
|---|---|---|---|---|
| 09:04 | 7 | 36.7 s | 64.6 s | 21.6, 5.8 and 6.7 s |
| `53dee50`, two runs | 0; 0 | 7.9; 8.0 s | 15.9; 20.6 s | 4.2 to 8.8 s |

## The run on `ca8a97e`

`ca8a97e` passed that fault (16 s) and failed one that the 09:04 build had passed: disks of 10 operations a second, then 1.2 s of delay.

| Build, one run each | Good blocks rejected | Longest wait | Disputes in those two faults |
|---|---|---|---|
| `ad6d511` | 0 | 45 s | |
| 09:04 | 0 | 28 s | 0 |
| `ca8a97e` | 67 | 104 s | 113 |

Heights of 4.5 s shrank batches to 600 entries, or 130 a second, and the load needs 96. Reports that waited for room counted as overdue
and drew more checkers. Blocks that ran out of checkers were disputed, and those disputes' reports rank behind routine ones, so they
ended in `no-quorum`.

The limit of 600 entries is older than all three builds, and I did not bisect. The draws changed in
between (`134314a` and after), but the load sits at three quarters of the limit, so the earlier passes may have been luck. My mistake was
to retest only the failed fault while the ledger kept changing. Mends that were not built: keep the limit where heights are slow from
syncs or round trips and not from work; give disputes a share of each batch; draw no more checkers while batches are full.

`approvals` broke on all three networks, because `134314a` let an early spare's vouch fill a checker's seat, which one of the checker's
doctored records was there to catch. No version of the check that allows this is as strict, since the checker cannot see the draws.

## The repeat on `0662af9`

Another tester ran all three networks once more, after batches were kept at 1,200 entries or more and skipped suspects were cleared more
slowly. **P5 and P7 still broke on slow disks**, and held everywhere else. `97d22a9` changed the ledger afterwards and was not in the run.

| Slow disks, then delay | Good blocks rejected | Over 60 s | Longest wait | Disputes | A height: disks; delay | Slowest sync |
|---|---|---|---|---|---|---|
| `ca8a97e` | 67, `no-quorum` | 47 | 104 s | 113 | 4.2; 4.7 s | 5.0 s |
| `0662af9` | 4, `overloaded` | 8 | 86 s | 39 | 3.8; 4.4 s | 4.1 s |

No dispute ended in `no-quorum` this time. It is one run of each, and the syncs were a little quicker, so the mend may not be the whole gain.

Full batches do not explain what is left: only 2 of 21 heights on slow disks counted over 1,000 reports. Eight undisputed blocks stayed
open for 51 to 71 s after they were logged, and I did not trace why. Shards 15 and 27 each had two of them, and the four rejected blocks
came after those, with no report. The first run's two longest waits, 94 and 104 s, were also undisputed blocks of one shard.

The load and the script of process faults were the first run's, with new keys and the checker of `6136da4`. Its schedule of link, disk and
power faults was not saved, so I rebuilt it from the script's phases and the docs. Which machines lost power or were cut off, and when the
second cut healed, may differ.

## The two changed tests

- **`approvals` is looser than B3 requires.** `6136da4` dropped the test of heights for every report, but only vouches needed that. A report in
  the role of `checker` must still come after the block is backed, and the check would now count one from before. The links-and-disks
  records have no such report, in 1,428 and 1,485 blocks, so the stricter check would pass on them. It is not built.
- **`prompt_answers_clear_a_suspect` is scaled fairly**: eight times the blocks, and the same assertion. It bounds only how slow
  clearing may be, so it would also pass with the old 64th.
