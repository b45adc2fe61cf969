# Quicker heights and a true clock on long paths

Date: 2027-01-08 · Kind: decision · Crate: ordering · Status: stands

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

## How it was checked

The changes move every slow fault seed, so they first waited as a patch. A true clock also makes windows on such paths 9% shorter in real time, which might have got good blocks rejected.

With all three, the 148 fault tests passed, among them the 80 seeds in which censors object to good blocks on round trips of 2 s. So did the first 120 seeds of the style `SlowLog`, two of them late outside the envelope.
Seed 295 still has under a second to spare. `log_time_keeps_pace_with_leaders_that_are_a_second_apart` holds log time between 97 and 100% of the clock, and gave 89% without the change. Another 60 such seeds passed on a later commit.

A debt fades by a twentieth at each height, and only its holder can make it up. So among many validators, where each seldom leads, part of it may still be lost. That was not measured.
