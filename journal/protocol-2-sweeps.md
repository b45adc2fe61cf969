# Sweeps of protocol 2

Date: 2027-01-06 · Kind: measurement · Crate: testnet · Status: replaced

The last figures of release 0.2.0, kept for comparison. They were measured under an audit that gave an outage's backlog ten times the outage, and a fault
simulation that did not judge verdicts (see judging-fault-runs.md).

## The fault simulation

At commit `ca8a97e`:

| Seeds | Without changes | With changes |
|---|---|---|
| 0 to 799 | 416 of 416 pass | 384 of 384 pass |
| 300032 to 308223 | 4,096 of 4,096 pass | 4,089 of 4,096 pass |

| Failing seeds | Check | What happens |
|---|---|---|
| 300245, 305492 | `durability` | A signer loses its seat as an era ends. Restarted after a power cut, it lacks the new key, takes no part, and does not serve all of that era's verdicts |
| 303613, 307685, 307813 | `no progress` | Exactly a quorum is up, and every sync takes 1.6 or 2 s. One to four blocks miss the minute |
| 304709, 305533 | `no progress` | Exactly a quorum is up, with 30% loss, a restart and a new era. Three to five blocks miss the minute |

## Sweeps of the rules

These are from `lattice sweep SCENARIO --seed 300000 --seeds N` at commit `ca8a97e`, in the simulator.
No run accepted a bad block or slashed an honest validator. Waits count only time with a quorum.

| Scenario | Seeds | Good blocks rejected | Longest wait | Also |
|---|---|---|---|---|
| `overlong-third-down` | 60 | 0 | 29.6 s | |
| `overlong-covered` | 2,000 | 0 | 13.1 s | Every backer is slashed |
| `objector-flood` | 60 | 0 | 26.8 s | Every objector is slashed |
| `objector-third` | 60 | 0 | 33.2 s | Every objector is slashed |
| `silent-objectors` | 640 | At most 242 a run for 299 objectors, but 1,034 on one seed | 51.6 s | That seed breaks P7 |
| `wild-approvals` | 60 | 0 | 21.6 s | |
| `silent-censors` | 60 | 0 | 29.7 s | |
| `runaway-flood` | 60 | 0 | 49.2 s | |
| `overload --validators 200` | 60 | 1, while over a third were faulty | 51.1 s | |
| `outage-backlog` | 350 | 0 | 48.7 s | The backlog clears within 45 s of the heal on 347 seeds, and in 45.9 s at worst |
| `long-outage` | 30 | 0 | 233 s | That is the backlog of five minutes |
| `modest-upgrade`, `noisy-upgrade` | 300 each | 0 | 7.0 s | The closest honest reports are 1.56 and 1.25 times from a bound |
| `cold-start-cartel` | 200 | 4.9 a run, and 0 with a pinned reference | 23.3 s | |
