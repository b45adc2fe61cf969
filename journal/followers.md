# Followers

Date: 2027-01-08 · Kind: decision · Crate: follower · Status: stands

## The problem

Only a validator could serve a wallet or a bridge. It then had to face the public, and took 128 event streams. The goals were 5,000 streams of single shards at 57 verdicts a second,
under 250 ms behind at p99 and in under 500 MiB, and a day of history (576,000 verdicts, 7,200 of them with 900 reports) in 80 s.

## What a follower holds

| Option | Judgement |
|---|---|
| The whole ledger, as a node that does not vote | It could serve every route, and a network could be continued from it. But it must take in every entry of every height, link over UDP without a seat, and be upgraded with each protocol |
| Only what a client can check: verdicts, handovers and the newest certificate | Chosen. It is the store's archive, journal and handovers, the protocol's checks, and the API's own routes behind the trait `Source` |

The price is that open disputes and alarms without a block are not in its streams. Event ids already allowed for a stream that first hears of a dispute with its verdict, so they mean the same on both kinds of node.
Routes without a proof answer 501. Passing them through was considered, and would serve what nobody has checked.

## Fetching

Only one design was built. The existing JSON pages were ruled out by arithmetic: a day is 6.5 million reports, or about 1.7 GB with a further 1 GB of proofs, and a validator gives one address a quarter of a core and 100 pages a second.
`/v1/history` sends the pages that validators already exchange, in postcard: about 550 MB, with one path for each MiB.

| Roofline for a day | |
|---|---|
| Certificates | One for each height that passes meanwhile, so about 50 pairings. One header proves every verdict before it. Checking each of the day's 192,000 headers would take over three minutes |
| Reports' signatures | None: the quorum's certificate covers their bytes. At 20 µs each they would take 130 s |
| Hashing | 0.6 GB, twice in the follower and once upstream: about 0.4 s a time |
| The line | 4.4 s at 1 Gbit/s, and 44 s at 100 Mbit/s |
| The upstream's points | 5.5 s |

| Measured, on a machine with a load of 50 to 100 on 32 cores | Ready in | The follower's CPU | Peak |
|---|---|---|---|
| The load tool's upstream, with certificates of 900 validators | 18.7 s | 10.9 s | 83 MiB |
| A real validator on a history from `aged` | 22.9 s | 11.7 s | 78 MiB |
| That validator's peer and another follower, at once | 22.2 s | 10.9 s | 96 MiB |

That is four times the roofline on loopback, and under it on a validator's real line, so nothing was tuned. Fetching, checking and writing take turns, and every page is written twice, to the journal and to the archive.
Overlapping them is the next step if anyone needs it. A second upstream gains nothing for the same reason.

## Choosing upstreams

There is no current upstream, and so no failover to get wrong. All are asked at once. At the head that costs each upstream's copy of each height, about 80 kB/s with 60 disputes a minute.
Far behind, it would fetch the history several times, so an upstream whose page came second rests for a second. A rota was rejected: one that drips a verdict every few seconds would hold it.

An upstream cannot skip a verdict, since a page must begin at the follower's own frontier and lead to the certified root. New handovers are kept only together with a page that fits.
Otherwise a rival's handover could move the follower to keys that the true history never had.

## When it may say 404

| Option | Judgement |
|---|---|
| While the last height is under 10 s old | A block takes 2 s, so a follower that was just cut off would deny it |
| Ask the upstreams each time | They may lie, and in a circle the question comes back |
| Wait for a certificate that is newer than any it had when it was asked | Chosen. It needs no trust and no request, and a circle cannot make one up. A 404 takes up to one height, and a client that polls gets its verdict sooner |

An only upstream that delays everything by a constant time still passes. Log time is not the time of day, so no certificate shows its age.
After a start or a stall the follower also has a validator ask a quorum, which catches an honest upstream that lags.

## Receipts

No proof covers one. With one upstream chosen by lot, a liar could say `counted` and drop the block. So two are asked, and must agree.

**A wrong guess.** To bound the copies in a mesh, at first only the first three followers on a request's way asked two. The audit through followers broke `one-block` and `forgery` on its first run:
a follower whose own validator was lying sent submissions round the circle, and the fourth follower asked only the proxy that forges receipts. Now branchings are counted and not hops, and a second validator is always asked.
A liar that is the only current upstream can still forge a receipt, and one of two can turn receipts into 503s until the verdict has come.

## Streams

Each stream used to read each new verdict from the archive, on one thread and in its address's turn. For 5,000 streams that is 285,000 reads a second, 5,000 of them of whole disputes. That was not measured.
Now one task reads each height once, and streams that are within 512 verdicts filter its summaries in memory. Validators use the same code.

| 5,000 streams, 57 verdicts a second, 60 disputes a minute, 30 s, on the busy machine | Median | p99 | CPU | Peak |
|---|---|---|---|---|
| 40 shards: 7,100 events a second | 33 ms | 78 ms | 7.0 s | 84 MiB |
| 341 shards: 840 events a second | 9 ms | 32 ms | 4.9 s | 84 MiB |

The lag includes a pairing and a sync of the journal. Every stream is woken at every height, also if its shard has nothing. A channel for each shard would save most of the second row's CPU, and was not needed.
Flushing the archive before each answer, in place of a journal, would have cost five syncs and a new 4 KiB page for each height: 790 MB a day of padding.

## On a quiet machine

Three runs on 32 idle cores gave a p99 of 80, 65 and 53 ms for the streams on 40 shards, and at most 192 ms. The day took 19.5, 17.4 and 17.8 s. The peak was 88 MiB.
I had expected the busy machine's figures to be much worse than these, and they are not.

## What was attacked

| On real processes | Result |
|---|---|
| 25 kills at random moments of the start and the fetch | It went on each time, and 150 sampled verdicts were the validator's |
| 200 kB of noise in each of three files, and 30 MB cut off | Healthy in 11.7 s |
| Three of four validators go back to snapshots, and the follower knows only one of them | All three stop. Before `/v1/proofs` existed, they went on and denied the verdict |
| A disk of 30 MB | Exit 3 with the cause, twice. With room again it caught up in 17 s |

The tests fail each disk operation in turn and then cut the power. The test of rivals found that the evidence was kept only while errors were logged: it was stored inside the argument of a log macro.
