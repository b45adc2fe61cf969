# How a node spends its tries on a store

Date: 2027-01-10 · Kind: decision · Crate: execution · Status: replaced

## The problem

Since [a block without data is parked](parking.md), no rule about fetches can change a verdict. They must only get the data
in the end, from stores with opposite needs. A broken connection needs a new try, and a slow store a long one. A distant
store needs many requests at once, and a swamped one few.

## The rule

A first try begins at once. Its 30 s count from the last success of a fetch that began no later, so a queue that moves loses
no work. Each try that runs out doubles the next. After a slow failure a block needs a place, of which its shard has one and
gains one with each success. A block rests for 10 s after a try has run out, and for a minute if others then succeed after
a silence. A leader lets few blocks in for a store that serves none (W13).

The study's prototype gave old blocks one place for good, and counted a try's time from its start. The study measured 164 s
for it on the first line below.

## Figures

These are the longest waits of served blocks among four validators, in log time, with the real ledger and planner
(`crates/execution/src/data/tests.rs`). Forty shards send a block every 6 s for three minutes. The column for 0.6.0 has the
bounds of its tests.

| Store | 0.6.0 | Now |
|---|---|---|
| A line for 5 requests a second | under 80 s | under 80 s |
| 4, 3 and 2 threads of a second each | under 80, 170 and 360 s | under 80, 170 and 360 s |
| A line for 2 requests a second | under 540 s | 654 s |
| A line for 1 request a second | Good blocks rejected | 3,327 s |

The last two lose work: so many fetches share the line that their blocks lapse before any ends.

A fetch that hangs under a lock of its source is the other loss. Each of its tries holds up all others. They wait 32 s in
the first case of `tests/blocking.rs`, or 65 s if the client blocks its threads. On a distant store they wait up to 122 s, or
909 s.

## Later changes

**The trial goes to the newest block.** A tester (a model that wrote none of the code) had a store lose 24 blocks. Each trial of 30 s went to the oldest at the door, which was
lost too, and good blocks waited 82 to 112 s. They now keep their minute.

**Rests end when they serve no one.** Four requests that share a line for 32 s look like a jam: three run out, and the fourth then succeeds. Once the planner asked for all four
at once, the blamed one waited 101 s beside an idle source. Each row below is one change from that state. The jams' columns have the worst of their cases, with a client that
blocks and with one that does not.

| Change | That burst, over its limit | Small jams | A distant store's jam | A line for 2 a second | A store of 25 s, 4 blocks a second |
|---|---|---|---|---|---|
| None | 29 s | 65, 32 s | 898, 122 s | 639 s | 168 s |
| A jammer rests 30 s | 2 s | 127, 44 s | 916, 122 s | 651 s | 168 s |
| Its first offence is free | 8 s | 262, 61 s | 697, 345 s | 650 s | 168 s |
| It rests only while new blocks come | 2 s | 84, 32 s | 898, 122 s | 639 s | 168 s |
| First tries need a place too, once one has run out | 29 s | 65, 32 s | 935, 124 s | 695 s | 168 s |
| The door stays open for 10 s after an acceptance | 29 s | 65, 32 s | 898, 122 s | 870 s | 136 s |
| **A rest ends once no fetch is under way, or 10 s later for a jammer** | None | 65, 33 s | 603, 122 s | 635 s | 168 s |

So K8 and K9 stand. Every rule that helps one store costs another, since a node cannot see whether a request is making progress. A source that reported its bytes would end that guess,
and K64 too.
