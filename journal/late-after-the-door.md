# What stayed late after the door was mended

Date: 2027-01-07 · Kind: decision · Crate: node · Status: stands

The first and third have since been taken up: see [the backlog](backlog-on-slow-heights.md) and [the censors](seats-that-a-walk-skips.md).

Each case came from an earlier sweep or review, and has an expected-to-fail test. Figures are simulated at 900 validators unless stated.

## A minute's backlog on heights of 2 s

The order at the door is not the cause. It is oldest first here, and the late blocks are spread over the backlog and the first half minute after it.

| Work after the heal | Time |
|---|---|
| 400 blocks, and about 45 that were open, at the 9.1 a second of [ideal stand-ins](backlogs-and-floods.md#a-minutes-backlog) | 49 s |
| Four disputes, each on the slowest lane | 4 s |
| The last block's three heights | 6 s |
| The least possible | 59 s |
| Measured, on two seeds, at about 8.5 blocks a second | 67 and 68 s |

So the arithmetic does not rule the minute out, but leaves a perfect planner one second. The lever is in the ledger: a skip list counts only after 80 heights, and until then a block takes 70 runs in place of 41.

## A long outage

`long-outage` leaves 2,000 blocks for lanes that clear 14 to 15 a second, which is over 130 s even if no new block is served.

A network of 45 validators and six shards, split for four minutes, is nearer. Its 240 blocks take 76 to 82 s. With no overtaking at all they took 59 to 68 s on six seeds, and the first new blocks must then wait about as long.
That would move the lateness to blocks that keep their minute now, so we left it.

## Censors at heavy load

The `cartel` example with heights of 2 s, for 150 s. Cells are late blocks and the longest wait, on two seeds.

| | Noisy 0.55 s blocks, false hints | 0.8 s blocks, the third passes |
|---|---|---|
| As it is | 36, 108 s; 27, 101 s | 2, 62 s; 75, 72 s |
| A seat is given up after 3 s, not 10 | 180, 119 s; 10, 88 s | 1, 63 s; 17, 64 s |
| The late are written off for 2 s, not 5 | 489, 115 s; 108, 107 s | 5, 62 s; 276, 112 s |

At 300 validators, on eight seeds, none of these helped in both attacks either: a door of six heights, passes remembered for 60 s, seats kept for 30 s, writing off for 20 s, and no surcharge.
As in the first case, skip lists are too old to help. We have no proof that a planner cannot do it.

## A valid block whose data some lack

With a third silent and a quarter unable, approvals are 5/12 of the order, so no margin is reached, and the unable are under the `f` of B6. Everyone who will answer has, so no plan can add anything.
Only the ledger's five minutes end it.

## Liars who go free

| Case | Does P1 force it? |
|---|---|
| A third is down, so a dispute has just `q` reports | Yes. Slashing `k` liars who agree takes `q + k` |
| An objection comes before the backing | No. The ledger counts it as a pass, and could keep it until the backing |
| A benched validator objects | No. It may open no dispute, or it could force one rejection after another |
| A witness's lie is not logged before a busy dispute closes | No. But it had no effect, and waiting for it would hold up other disputes |

The first three are rules of the ledger. We tried nothing for the last.
