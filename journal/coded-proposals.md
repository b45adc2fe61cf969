# Proposals travel in coded pieces

Date: 2027-01-08 · Kind: decision · Crate: ordering · Status: stands

## The problem

A leader sent √n whole copies of each batch, and so did each of its relays. On 100 Mbit/s uplinks with 20 ms queues, 150 real processes gave 8 of the 57 verdicts a second that were offered.
Pacing stops the drops, but not the bytes. At 1,023 validators and 57 blocks a second the leader would need 129 Mbit/s, and a relay 110. The goal is 25 for every role.

## The roofline

The log is about 3.5 Mbit/s there, and a usual batch 160 kB. One copy takes a line 12.8 ms, a hop takes 50 ms, and a voter needs 25 ms to check and sync. The vote takes one more hop.

| Way | Hops | Copies from the leader | From the busiest other | Into each node | Least time to a notarization |
|---|---|---|---|---|---|
| Any that uses relays | 2 | 1 | 1 | 1 | 200 ms |
| Two levels of √n | 2 | 32 | 31 | 1 | 660 ms |
| Four levels of 6 | 4 | 6 | 6 | 1 | 480 ms |
| Pieces of one datagram, each sent to all by one relay | 2 | 1.9 | 8 | 1.9 | 270 ms |
| Pieces of 16 kB, each through two levels of √n | 3 | 1.5 | 3 | 1.5 | 290 ms |

Processor time decides between the last two. Pieces of one datagram give each node about 300 messages a height from as many senders, so no offload joins them, and each wakes the process.
At a guessed 30 µs each that is 9 ms, which is all that a node now spends on a height of the smaller load. Pieces of 16 kB are 15 messages and ten signature checks. We built that row and the third.

## What was built

**Deeper trees** take the least depth at which no node sends much over a megabyte. Each node gets the list of those below it. Repairs go down a new tree whose upper levels have voted.
[The patch](coded-proposals-deeper-trees.patch) applies to `d4350052`. With it, `X_WAY=1` gives the old way and `X_WAY=2` the trees.

**Pieces** are in `ordering/src/{shape,piece}.rs`. Three choices kept them small.

- The leader signs each piece by itself, and not a Merkle root of all. That costs a node `k` checks for one, but a piece holds 200 entries, each with a signature of its own. In return a repair can send new pieces by new routes.
- The route is under that signature. If a node could ask another to relay, liars would use up every relay's allowance. The trees have that hole, and the measurements below do not exploit it.
- No one codes the result again to check the leader's coding. The result must be a proposal that the leader signed, and whose header names the body. So bad coding can only amount to withholding or to equivocation, and a leader can do both anyway.

A proposal that would make fewer than three pieces goes whole, as before. The extra hop costs more than so few pieces save, and the 900 processes of one host keep their cost.
So a leader does still send √n copies of a short proposal, but never over about a megabyte.

## Each alone, in virtual time

`examples/spread` runs every validator's real overlay and link, the link's pacing included, over 100 Mbit/s uplinks with 20 ms queues and 100 ms round trips.
Its liars are drawn anew for each view, do not vote, keep asking for the proposal, and drop or damage all that they should pass on. So every honest vote is needed.

Cells are the median milliseconds to a notarization for **the old way / trees / pieces**, with the failed views in brackets. A cell has 12 views at 150 validators, and 3 to 6 above.

| Validators | kB | Calm | A third dead | A third lying | 30% loss |
|---|---|---|---|---|---|
| 150 | 16 | 176 / 176 / 176 | 189 / 184 / 189 | 601 / 597 / 601 | 1,096 / 1,098 / 740 |
| | 160 | 385 / 352 / 278 | 591 / 407 / 294 | 913 / 1,211 / 902 (1) | 2,601 (2) / 3,166 (5) / 843 |
| | 500 | 1,362 (2) / 706 / 369 | 1,377 / 795 / 388 | 2,191 (2) / 2,949 (3) / 1,192 (1) | 4,800 (11) / 6,103 (11) / 1,462 (1) |
| 900 | 16 | 207 / 208 / 207 | | | |
| | 160 | 1,160 (1) / 482 / 291 | 1,719 (1) / 684 / 323 | 1,861 (1) / 1,642 / 1,222 | |
| 1,023 | 16 | 211 / 211 / 211 | 246 / 237 / 246 | 697 / 699 / 698 | 1,212 / 1,240 / 968 |
| | 160 | 1,140 (2) / 494 / 289 | 1,248 / 618 / 313 | 2,207 (2) / 1,841 / 1,063 | 5,000 (5) / 4,039 (2) / 1,131 |
| | 500 | 1,962 (2) / 961 / 401 | – / – / 426 | – / – / 1,247 (1) | all fail / all fail / – |
| 2,000 | 16 | 234 / 233 / 234 | | | |
| | 160 | 1,561 (1) / 609 / 323 | 1,708 / 829 / 390 | 2,824 (1) / 2,057 / 1,276 | |

A dash is a run that was cut off on a busy host, and an empty cell was not run. The runs skipped key agreement and pairing checks, which take no virtual time, with [a second patch](coded-proposals-quick-runs.patch).
The one failed view in some cells of pieces was not traced. Views of about a second do not all fit their term, which would explain it.

Trees and pieces both meet their rooflines. The old way misses its own, since prods come before the proposal has, and the leader sends it all again.

| 1,023 validators, 160 kB, calm, with ideal pacing | Old way | Trees | Pieces |
|---|---|---|---|
| The leader sends, kB a view | 14,339 | 1,863 | 863 |
| It receives | 2,800 | 537 | 468 |
| The busiest relay sends | 8,670 | 1,171 | 687 |
| A node receives | 353 | 192 | 276 |

With the real pacing, over 30 views, pieces gave 855, 476 and 279 kB for the first, second and last. A node received 249 datagrams in 20 messages, where trees need about 6 messages.
At a view every 350 ms the leader sends 20 Mbit/s, and receives 11 without entries. At 2,000 validators its certificates alone are 1.7 MB a view, so 25 Mbit/s needs heights of 630 ms.

## What each setting gains by itself

| Change | Where | Result | |
|---|---|---|---|
| No spare pieces, half as many again, or twice | 1,023, 160 kB, calm | 300, 289, 287 ms; a node receives 179, 276, 357 kB | Half |
| | The same, a third lying | 1,113, 932, 922 ms | |
| Bursts of 20 ms for 40 | The same, calm | 289 → 268 ms, and 20 → 35 messages | Left at 40 |
| Pieces of two datagrams where there is loss | 150, 160 kB; 3%, 10%, 30% loss | 775 → 253, 1,100 → 512, 2,079 → 1,089 ms; 100 to 200 messages | Chosen |
| Twice as many of those | 30% loss | 1,089 → 920 ms, and nothing at 3% | Left out |
| Up to 128 or 255 of them, for 64 | 500 kB, 30% loss | 1,465 → 1,223, 1,142 ms, for twice the messages | Left out |
| Carriers send short pieces to all | 160 kB; 3%, 30% loss | 253 → 218, 1,089 → 843 ms | Chosen |
| The link sends missing fragments twice | 400, long pieces, 30% loss | 2,956 → 2,236 ms | The link does |
| Pieces among four validators | 500 kB; calm, one liar | 253 → 260, 297 → 889 ms | Whole up to eight |

## Real processes

With 150 processes under `tc`, on 100 Mbit/s and 20 ms queues, in single runs on a host with a load of 70 to 125:

| Verdicts a second, and the p99 wait | Old way, unpaced | Pieces alone | Pieces and pacing |
|---|---|---|---|
| 23 blocks a second | 8.8 in an earlier run | 23.5; 8.3 s | 23.3; 3.3 s |
| 57 blocks a second | 8.2; stopped | 42.0; 20.6 s | 55.6; 6.0 s |

On the scenario's own lines, with 23 blocks a second and a new seed, every promise held under 30% loss (p99 7.2 s), and with 3% loss and 49 of the 150 killed (9.6 s).

With 900 processes on a quiet 32-core EPYC, `4c28d242` alternated with a copy that never cuts. Both pace.

| Whole → pieces | Protocol cores | Undisputed p99, s | Longest wait, s | Peak Mbit/s: leader | Relay |
|---|---|---|---|---|---|
| `realistic`, 45 s, median of three | 20.5 → 20.6 | 4.3 → 4.3 | 5.4 → 5.4 | 53 → 26 | 79 → 24 |
| `wan-900`, 40 s, once | 16.7 → 17.2 | 3.8 → 3.7 | 5.6 → 6.3 | 32 → 26 | 25 → 16 |

So at 6.7 blocks a second pacing alone is enough, and pieces cost nothing that shows. Trees were not run on real processes. The library's tables take 8 MiB in a process that has used them.

Three longer runs on `42d62c4b`, with new seeds and six disputes each, had the leader's peak at 29, 36 and 45 Mbit/s on unlimited lines, which misses the goal. There `wan-900` had an undisputed p99 of 3.4 s, and 3.2 s without its uplink limit.

## Wrong guesses

- I expected coding to shrug off loss. It does so only if a piece usually arrives whole. One of 20 datagrams never does at 30%, and waits for the link's repairs at each of three hops: 3 s, hardly better than before.
- The link counts an overtaken datagram as lost, so jitter makes a leader cut finely. Two fault tests with delays of 1.2 s then missed their minute, for the third hop. That led to carriers that serve all, which turned out to be quicker under real loss too.
- The first trees failed every view beside liars. That was my repair, which put too few voters at the top, and not the trees. The table has the mended ones.
- Half as many pieces again look enough for a lying third, but a piece passes two nodes, so only 44% arrive. Such a view takes two or three repairs with any spare that we could afford.
  It does no harm, because pieces add up across repairs, and dead nodes are out of the routes after one certificate.

Between about 0.5% and 1.5% loss, pieces are long and often repaired: 488 ms at 1%. A lower threshold needs a steadier measure of loss than the link's last 128 fragments.
