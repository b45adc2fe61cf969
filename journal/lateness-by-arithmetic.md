# Backlogs and floods that stay late

Date: 2027-01-09 · Kind: measurement · Crate: planner · Status: stands

Each of these has more work than its lanes can do in a minute. Figures are simulated. The first two tests now demand every verdict, within a bound.

| Case | Arithmetic | Measured | Bound |
|---|---|---|---|
| `a_flood_keeps_the_minute…`: 270 runaway blocks in 90 s among 90 validators | A refusal takes 33 runs of 1.4 s. That is 125 s of all lanes, and the other shards need 5 s. Shards' places allow 8 + 90 ÷ 5 of each one's 45 blocks in that time, and the rest take 95 s more | 115 s | 130 s |
| `the_backlog_of_a_long_outage…`: 300 blocks for the slowest 60 of 90 | 32 runs of about 0.5 s each are over 90 s of those lanes, while new blocks take a third of them: about 140 s | 180 s | 200 s |
| `a_flood_across_a_vacating…`: 240 backed bad blocks in a minute, for five validators | Three or four runs of 0.8 s each are about 135 s | 124 to 164 s on six seeds | 180 s, the simulation's own |
| 100 overlong blocks a minute among 90 | Their classes alone take 84% of all lanes, and more than all of the slower ones. That is three times the envelope's blocks for each lane | Late on 3 of 96 seeds, and 5 before | No test |

In the first, the places are a choice. The lanes alone would need 40 s after the flood's end, but only by making the other shards wait too.

We traced the three late seeds of the last. One waited 62 s for its class, and one 7 s at the door before a dispute without a quorum.
In the third an objection came just as the block turned 55 s old, and so got a whole window: 72 s. A bad block now awaits one only until 50 s, and that seed is in time.

## Two leads that did not repeat

- **`large-storm`'s waits rose each minute** on real machines. Simulated for 12 minutes, each minute's p99 stayed within 5.9 to 6.8 s undisputed, and 9.5 to 11.5 s disputed. All 411 bad blocks were punished. So the cause is not in what the simulator models.
- **A split block waits for its tie behind a backlog.** Seven validators, two dead, a minute's outage, and four blocks a minute of 1.2, 1.7 or 2 s: none was late in 300 runs, and the longest wait was 48 s.

**Later.** `c4475039` was [undone](backers-far-down.md#undone), and with it the order of disputes by their blocks' ages, the end of a tie at 40 s, and its change to the wait for an objection.
All three are back, and [a late dispute](late-dispute-without-a-quorum.md) now ends sooner too.
