# How a node spends its tries on a store

Date: 2027-01-10 · Kind: decision · Crate: execution · Status: stands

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
