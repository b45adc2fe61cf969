# Lack of data is never a verdict

Date: 2027-01-10 · Kind: decision · Crate: ledger · Status: stands

## The problem

Up to 0.6.0, a validator that had not got a block's data after its *turn* at the store passed on it, and enough passes
rejected the block for good. Slow data and missing data look the same, so every rule about turns was a guess. Seven files
held such rules, and six `known_issue_…` tests still showed good blocks rejected: by a swamped line, an overtaken
request, a larger block, a node that caught up, and a lock in the source. Each earlier fix had moved the error to another
kind of store.

A study compared three designs. A lapse within the minute sends a new sample to a store that is already slow. Coded pieces
with a certificate need a bulk transport, and change every producer. Parking needs about a hundred lines, and its prototype
was the starting point here. The rules are E7, B8 and B9 of `docs/protocol.md`.

## Where the rules differ from the prototype, and why

**A claim is a silence, until more make it than can lie.** In the prototype, one claim of `no-data` kept a deserted tie and
a held objection waiting for ever. Now a claim does not move the time of the last answer, so liars who claim one by one put
off nothing. It does count toward the quorum that starts a tie's 12 s, and against acceptance there, as `unavailable` did.
Without that, four validators of which one is dead and one has a broken source would never accept a block.

**A deserted tie.** With `f` for, `f` against and the rest gone, the block is bad. If some of the rest lack the data, they
may be the honest votes that a good block needs. They are given up only if the dead and the votes against exceed `f`: then
at least one of those votes is honest. With no one dead, the two truths leave the same log, and the block waits.

**An objection waits for the parking, but not for long.** A dispute without the data rejects a good block, and with dead
seats the margin of claims takes a second round. So while anyone lacks the data, the window opens at an age of 20 s and not
12 s, and still ends at 55 s. Stand-ins say `no-data` after 3 s once the block is 8 s old. We considered renewing an open
dispute's window while its data is missing. P3 promises the rejection, so we did not.

**The slot stays taken.** The prototype freed it. But a rival block may have been told 409, which is a final answer. And a
free slot would let a producer shed an objection. So a lapsed block keeps its slot, readings, reports and held objections.
That state must be bounded, and a retired key's report can count in no later era. In both cases the block is lost whole and
its slot stays closed. The other way, dropping the report, lets a liar erase its first version by rotating its key.

**No further tries.** A block that comes back takes one of its height's 16 orders, and the bound counts all of those already.

**Parked time is not age.** Otherwise a block that is served after 50 s has no time left for its dispute, and its lying
backers go free. The planner would also take it for a stalled block, and send all 900 validators to its store.

**Places.** A parked block kept its place in the prototype, so one producer could hold all 56 shared places for five
minutes. Now 24 of a shard's waiting blocks take no place, and further ones take only its own. With 8, a shard of
`withheld-data` could have shut out its own good blocks.

**A third kind of wait.** With exactly a third dead, a third fed and a third lacking, a block is neither parked nor decided.
It would count as an old block for five minutes. So a tie with claims and no vote for 28 s also counts as waiting for data.

**Errors.** An executor written for 0.6.0 returns a plain `Err` for missing data, so a new error type would have helped none
of them. Without a data source every error is now `no-data`, unless it names a lack of memory or files. With one, an error
after a sound fetch is still a pass, but only once the validator has run some block. A confined worker that may not read its
store fails on every block, and must not get them rejected. The price is that a chain without a source gets no verdict on a
block on which its executor fails everywhere.

## What the planner makes of a claim

Two stories decided this: `the_slow_data_of_two_shards…` (300 validators, fetches of 2 to 14 s), and
`shards_whose_blocks_take_many_runs…` (a dead third, and 20 shards that feed half of the rest).

| A validator that has claimed | Runs for each block (under 42 passes) | Named as late (under 10) | Other shards' longest wait (under 45 s) |
|---|---|---|---|
| Is no longer counted on, as in the prototype, and is blamed at acceptance | 95.6 | not reached | 259 s |
| Is treated as silent, and its claim counts toward the shard's surcharge | passes | 23 | 207 s |
| The same, but from an age of 8 s it is neither late nor thought to hold its lane | passes | passes | passes |

The first was our first guess. Each claim drew two stand-ins, who claimed in turn. The second blamed honest validators for
a withholder's blocks, and so wrote off two-thirds. A liar that claims at once is still found late, since no honest
validator claims before 8 s.

## Results

Simulated, with 900 validators and 40 shards. No good block was rejected in any.

| Scenario | Result |
|---|---|
| `withheld-data` | 37 withheld blocks get no verdict. The other 1,563 take at most 3.1 s |
| `false-no-data`: 150 claim, 149 are dead | All 1,600 have verdicts within 18.2 s, and all 15 false objectors are slashed |
| `dead-store`: a minute, beside 299 who claim | All are accepted, within 32.9 s of time with the data |
| The same for two minutes | All are accepted, but within 102.7 s. That backlog has over a minute's work, so P5 breaks |

On seven real nodes and a busy host, `store_drill.py` sent six blocks at once to each faulty store, all at the same time.
All were accepted.

| Store | Waits |
|---|---|
| Sound, 44 blocks meanwhile | 0.3 to 1.5 s |
| 35 s for each request | 49 to 67 s |
| One line, of which each request needs 2 s | 67 to 78 s |
| The same, but it serves the newest first | 12 to 40 s |
| Locked for 70 s | 71 to 72 s |
| Answers 503 for 120 s | 121 to 123 s |
| Never answers requests of the first 120 s | 131 to 132 s |

## What it costs

- A block's 200 now waits for its class.
- A store that is swamped far past its capacity is slower than in 0.6.0, and so is a source that hangs under a lock.
  [Tries at a store](tries-at-a-store.md) has the figures.
- A handover waits for up to five minutes if a leaver has a plain report on a parked block.
- One liar can still force one rejection, if it objects to a block whose sample has the data and the store then fails.

## The store that was dead for two minutes

That scenario was cut to one minute after it broke P5, which it should not have been. It has two minutes again, and a test runs it. The door's throttle, which came later, had
brought it from 102.7 to 60.1 s. With that day's changes to the planner its own seed takes 55.7 s, and seeds 1 to 4 take 53.5 to 61.3 s. So there is no slack, and one of five is late.

We guessed that the many who had claimed `no-data` all ran the same blocks first, and had each begin where it stands nearest the front. That gained nothing (59.9 and 61.8 s, against
59.9 and 61.3): only about 30 honest validators have claimed on each block. The time goes into the backlog itself. Its 1,000 blocks take about 90 readings each, where 41 would do, although the
skip list names nearly all the liars. The lanes are then full for 40 s.

## The stores again, after the work on speed

`store_drill.py` ran once more on `8fa6c1a0`, on seven real nodes and a busy host. All 88 blocks were accepted.

| Store | Waits |
|---|---|
| Sound, 52 blocks meanwhile | 0.4 to 0.7 s |
| 35 s for each request | 46 to 82 s |
| One line; the same, newest first | 60 to 81 s; 19 to 47 s |
| Locked for 70 s | 71 s |
| Answers 503 for 120 s; never answers requests of the first 120 s | 121 to 122 s; 133 to 136 s |
