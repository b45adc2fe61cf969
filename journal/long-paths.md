# Quicker heights and a true clock on long paths

This is built and not in the code: [the patch](long-paths.patch) applies to `91c5bcec`. It moves every slow fault seed, and had passed only 50 of them when the release was closed.

## The problem

With round trips of 2 s and more, fault tests come within seconds of the minute, and any change can tip one over. I listed each view's proposal, votes and certificates in virtual time, and found three costs.

| Cost | Change |
|---|---|
| With a bare quorum and 1% loss, a lost vote or certificate costs its view a prod's round trip | From round trips of 1 s on, what opens a view is sent twice |
| A relay's hop is a quarter of each height. Jitter also passes for loss, so short proposals went in pieces | If all copies take at most 256 KiB, the leader also sends them directly |
| **Log time runs about 9% slow.** A new leader counts from when it saw the parent, a hop late, and heights of over 1 s never make that up. So a dispute that runs to its deadline takes 4 s longer | Debts of up to 1.9 s are made up on slow heights too |

## What each gained

The first column is `with_long_delays` among 31 validators: the mean and the worst of the longest wait, in seconds. Seed 295 has 16 validators, round trips of 2 s, and a dispute that reaches its deadline.

| Change, each on top of the last | `with_long_delays` | Seed 295: a height | Its longest wait |
|---|---|---|---|
| None | | | In time |
| Second copies | 50.3; 57.2, on 24 seeds | 3.9 | 65.8 |
| Direct proposals | 46.5; 49.3, on 16 seeds | 2.9 | 62.8 |
| Catching up | Not run | | 59.2 |

On an earlier commit, second copies alone took that test's mean from 57.6 to 53.5 s.

## What is open

Log time still runs slow on such paths. With the patch, windows there would be 9% shorter in real time, which has not been tested against the rejection of good blocks.
