# Costs that grew with a network's age

Date: 2027-01-06 · Kind: decision · Crate: store · Status: stands

## The problem

Release 0.2.0 fetched every verdict before it voted, read every handover four times at each start, and kept all of them and every
key ever used in memory. Past 2,048 changes a plain read of a proof got 413. Nothing showed this in tests, whose networks are minutes old.
So the first tool was a generator of aged folders (`crates/store/examples/aged`), and a driver of real nodes on them (`lab/aged`).
Its certificates are real, at one signature each, from the sum of the quorum's secrets. Its reports' signatures are random bytes.

The two builds in turn, three times each, on a machine that others kept busy (load about 40 on 32 cores):

| | 0.2.0 | Now |
|---|---|---|
| An empty node votes, 1 day | 80.6, 81.1, 81.0 s | 0.35, 0.43, 0.41 s; whole 83 to 85 s later |
| Start, 1 day of turnover, 900 validators | 16.7, 33.3, 21.5 s; 48 MiB | 3.9, 1.9, 3.7 s; 24 MiB |
| Start, 10 days | 148, 134, 159 s; 266 MiB | 1.7, 1.7, 2.4 s; 23 MiB |

On a quiet machine a start takes about 1.4 s, nearly all of it for checking 900 genesis keys. `docs/storage.md` has the present table.

100 days of verdicts are 59 GB, and no machine had the room. The generator's `--sparse` signs reports with zeros and leaves those pages out of the file,
which keeps every length and offset and takes 20 GB. It writes a day in 9 s. On that history of 57.6 million verdicts, with one peer that held them, an empty node voted after
0.46, 0.47 and 0.47 s and peaked at 36 MiB. It was watched fetching for only 30 s. Every ninth verdict of the holder was then found and proved.

## The state first

| Option | Why not |
|---|---|
| Treat skipped verdicts as damage | Repair fetches one page at a time, scans the whole run, and could not prove even new verdicts |
| Fill backwards from the snapshot | A page that is cut short is a prefix, so holes would split. A restarted node's own verdicts stay unprovable to the end |
| **Holes, filled forwards** | Chosen |

These were judged by argument. A hole keeps the peaks of the tree at its end, which prove later verdicts, and the audit path of the last verdict
filled in, which proves earlier ones. The newest hole is filled first: until it has a path it hides all proofs before it, and nodes could otherwise wait for each other.
While there is a hole, a slot that the index lacks is 404 only if the ledger shows it open or free.

What we got wrong: we argued that P2 was untouched, because a node skips only verdicts that are final, and so stored by a quorum.
Then a run of the fault simulation lost all its old verdicts. That run had emptied every honest disk, and its check had wrongly counted a node with
holes as caught up. But it showed the flaw in the argument: the skipping node can be *one of that quorum*. A signer that never saw the certificate holds
the verdict only as a batch, and a snapshot replaces its batches. It now fetches the verdicts of its unsettled batches first.

After each write of old verdicts the disk rests four times as long. With 2 s syncs that kept a second hole waiting 47 s, so a fill that ends the job is now followed by no rest.

What remains is that `/health` no longer means that a node has the history. Wiping nodes in turn faster than they fill loses it, and the network then goes on
with 503s where it used to stop. Keeping `/health` at 503 would take a voting node out of service for hours, so `status` warns and exits 1.

## Handovers

The file is unchanged. An index gives each era's place, each seat's tenures, the used keys, and the present committee. A key that cannot be looked up counts as used.
The first version committed the index at every handover. That is four more syncs on every node at once, and with 1.8 s syncs the fault simulation
stood still for 21 s. It is now committed every 256 handovers and changes, so most networks never make one.

An empty node still fetches every handover before it votes: see [many handovers](many-handovers.md).

A plain read of a proof could carry the first 2,048 parts, or none. It carries none, since a prefix is 2 MB that proves nothing. A client that gives
`known_handovers` still gets 413, as 0.2.0 promised. The Python example moved from py_ecc to arkworks, at 2.5 ms a handover, and notes its progress in a file.

## The disk cannot be halved

| MB a day, at 5 disputes a minute | 0.2.0 | Now | Floor |
|---|---|---|---|
| 6,480,000 signatures | 421 | 415 | 409, at 505 bits each |
| The reports' numbers | About 102 | About 54 | About 45 |
| 576,000 verdicts' own fields, and padding | About 50 | About 50 | About 22, of which digests 18 |
| `tree` and `index.redb` | 73 | 73 | 0 |
| **Measured** | **646** | **592** | **About 475** |

Half is 325, which is less than the signatures. Packing the numbers by column gave 8%. Finding and proving a verdict went from 40 to 55 µs, the latter in a less optimized build.

We looked again. P2 is about the verdict, and its leaf hashes every report's signature. So a node that cannot give back those very bytes cannot prove
the verdict, and every client that follows 0.2.0's formats hashes them. `verify` and `explain` also check each one, and judge the dispute again from all of them.

| Option | MB a day, from 588 | What it costs |
|---|---|---|
| Compress the signatures | 585 | `xz -9` leaves 100.0% of 18,000 real ones, or 99.3% by column |
| Keep `(e, s)` and work out `R` | 582 | `e` is as long as `R` |
| Predict time and probe from the ratio, and code the rest by entropy | 578 | On 84 simulated disputes it takes 65 bits a report, against 77 |
| Keep only the upper levels of `tree` | About 555 | Every folder rebuilds it, and a damaged verdict hides its neighbours' proofs |
| All that loses nothing, at its floor | About 475 | |
| Half-aggregate each verdict's signatures | 381 | It is one-way. No leaf can be hashed again, and it still misses 325 |
| Keep only the signatures of the slashed | 175 | The same, and no one can check that a quorum spoke against them, which is P1. Undisputed verdicts keep none already |
| Spread old signatures over the validators with an erasure code | About 175 | A read needs hundreds of peers, and wiping the rest loses it. Today one folder is enough |

Only the first and third rows were tried; the others are sums. Each row that reaches 325 loses something, and none that loses nothing gains enough for a change of format. We built none.
A later protocol can [aggregate](aggregation.md) reports before they are hashed.

The generator gives each dispute all 900 reports, as the figure of 650 did. Simulated disputes of `steady`, `mixed` and `realistic` close with about 665,
which makes 465 MB a day, of which 306 are signatures.

## Earlier figures

For the store alone (`cargo run --release -p lattice-store --example measure`), 0.2.0 at a million verdicts opened in 6.4 ms, flushed in 4.7 ms and
peaked at 4.9 MiB. It rebuilt `index.redb` in 2.0 s and `tree` in 7.2 s, and grew by 6.6 GB a day at 60 disputes a minute.
`cargo test -p lattice-node links -- --nocapture` gives catch-up times over modelled links: for 800 KB, 0.2.0 took 55 s at 128 kbit/s, 13.8 s at 512 kbit/s
(29.8 s with 30% lost each way) and 3.5 s at 2 Mbit/s.

## The release

The manual's table is of `569fc2e`, with all four measures side by side and a load of 15 to 60 on 32 cores. On a quieter machine, a slightly older build started in 1.4 s at every age. After 10 days of turnover its empty node
voted in 17 s, and the example took 80 s. The 15 s target for an empty node is met for verdicts at any age, and missed by 10 days of `turnover`, since it must check each handover.
