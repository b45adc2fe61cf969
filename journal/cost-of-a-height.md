# What a height costs

Date: 2027-01-06 · Kind: measurement · Crate: ordering · Status: stands

## Problem

900 processes used 15.9 protocol cores on `mixed`, against a limit of 12, and a faster pace would shorten every wait.

## Profile and limit

`perf` on 60 of the 900 processes, `44857c2`, as shares of protocol time:

| BLS | Ed25519 | Kernel | `malloc` and copies | All else |
|---|---|---|---|---|
| 44% | 17% | 15% | 8% | 16% |

The pieces of BLS, as the 5th percentile of 200 on a busy host:

| Sum of 300 absent keys | Decode and check the point | Hash | Two Miller loops | Final power | A whole check | A vote |
|---|---|---|---|---|---|---|
| 0.32 ms | 0.08 | 0.08 | 0.58 | 0.50 | 1.55 | 0.21 |

Safety needs each voter to check one certificate and sign twice for a height: 2.0 ms. We paid 3.5. With 260 reports a second at
about 9 µs each, cryptography alone then takes 6.0 cores at a pace of 450 ms.

## Options

| Option | Saves, of a height | |
|---|---|---|
| **Check only the newest finalization of every 2 s, unless a client looks** | 1.2 ms | Chosen |
| Check the finalization with the next notarization, in one product | 0.5 ms | Delays every verdict by a height |
| One chained vote for both purposes | 1.8 ms and a sync | Finality comes a height later, and every client's proof changes |
| The leader waits for more votes, so that fewer keys are summed | 0.2 ms | Its 25 ms would buy as much in pace |
| A fifth of the validators sit each height out | 0.4 ms | The quorum then waits for the farthest site, and every failure costs a prod |
| The leader sends a witness in place of the final power | 0.35 ms | Our own pairing code |

Only the first was built; the others are arithmetic. It is no trick of the test network: a request of any kind, `/v1/status` included,
makes the node check what it holds before it answers, so a client sees what it saw before. The saving is real only for validators
without clients, and on a machine of its own nobody would notice it.

A finalization is deferred only if the node has itself voted for that ballot, and a second one for a view is checked at once. So a forgery can
neither displace the true one nor stop a vote.

## The pace

With that, `mixed --duration 80s` on five 8-core machines, one run each: 15.8 cores at 450 ms (`1cb5bce`), and 12.9 at 600 ms
(`e0bf400`, which also logs fewer reports). The limit of 12 is a condition, and the undisputed target of 3.5 s was out of reach at either
pace (3.9 and 4.1 s in the simulator). So 900 validators get 600 ms. Up to 675 keep 450 ms.
