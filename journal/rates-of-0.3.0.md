# The rates and the envelope of 0.3.0

Date: 2027-01-08 · Kind: measurement · Crate: testnet · Status: stands

The manual had these until 0.5.0, which has not been swept to its breaking points at 900 validators.

## The highest rates

The figures from here on are those of 0.3.0. Each rate was simulated on eight seeds or more, for three or four minutes. Bad blocks arrive at random, so bursts let some backers escape below the limit.

| Dispute, a minute | Limit | All punished at | Disputed p99 there | Some escape at |
|---|---|---|---|---|
| Runaway blocks | 47 for each lane: 600 runs of 2 s | 40 | 18 s | 43: 0.2% |
| The same with four lanes | 188 | 150, the most tried | 9 s | |
| Invalid blocks | About 240: 600 runs of 0.33 s | 200 | 11 s | 250: 5% |
| False objections | The same, until the objectors are benched | Nearly 400 | 26 s | 400, for the 45 s that a third lasts: 0.06% |

Past these rates verdicts stay right. They stay on time too, unless a silent third objects.

## The capacity envelope

P5 held on every seed at these loads, for four minutes. Beyond them blocks get 503 until there is room. Every block has the same length, and `back_limit` is scaled to it.

| Condition | Limit | Held at | Longest wait | Broke at |
|---|---|---|---|---|
| Block length, no faults | 1.7 s, were the slowest lane to run all its blocks | 1.6 s | 10 s | 1.8 s, on one seed of eight |
| Block length, a third down | 1.0 s, likewise | 1.2 s | 52 s | 1.4 s |
| Time between heights | 8 s: 1,980 entries a batch | 4.5 s, the most tried | 26 s | |
| A minute's backlog of 0.45 s blocks, with the fastest third down | 31 s | | 48 s with a quorum | |

[Censors narrow this envelope](../docs/known-issues.md).
