# Release 0.5.0 on many machines

Date: 2027-01-08 · Kind: measurement · Crate: testnet · Status: stands

## The question

One host cannot run the large network, and [the last two runs](the-target-on-machines.md) on many machines disagreed. `large-peak` took 32 s on 114 hosts and 53 s on 103, with another build, seed and length.
Since then the canvass, the planner and the spare voters have changed, and none of that has run at this size.

What are the released code's waits at the target, on hosts with room? If they are near the second run's, the hosts were not the cause.
We keep that run's seed, 9003, and its whole three minutes. Its busiest hosts were 87 to 94% busy with ten validators each, so we take 128 hosts of three cores, with eight each.

## The answer

These are single runs of `fd65fe49`. P1 to P7 held in both. Waits are p99s in seconds, with the goals in brackets.

| Scenario | Median and busiest host | Height | Disputed | Undisputed | Punished |
|---|---|---|---|---|---|
| `large-calm` | 27%, 48% | 0.48 | 9.9 (12) | 6.1 (6) | 13 of 13 |
| `large-peak` | 35%, 59% | 0.54 | 28.6 (30) | 13.4 (12) | 52 of 53 |

So the release is no slower than the first run's build. Hosts and code both changed, so the gain cannot be split between them.
`large-storm`, `large-site-cut` and `realistic` were to follow. The machines were closed before I had fetched anything, so those have no figures, and I cannot say why one block went unpunished.
