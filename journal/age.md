# Costs that grew with a network's age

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

On a quiet machine a start takes 1.4 to 1.5 s at 1, 10 and 100 days; checking 900 genesis keys is a millisecond each.
`docs/storage.md` has that table. Its rows for turnover were measured while the index was committed at every handover.
Generating 100 days of verdicts at full density (59 GB) had not ended after 800 s. The longest history measured was 35 days without disputes
(20 million verdicts): an empty node voted after 0.42 to 0.58 s, and peaked at 56 MiB while it fetched them, against 24 MiB at full density.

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

An empty node still checks every handover, at 5 to 7 s for a day of turnover, so it misses 15 s from about the third day. Batching the pairings would leave that
linear. Skipping eras needs headers that commit to the committee and the used keys, and trusts `f + 1` old keys where the chain of handovers trusts `q`.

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

Half is 325, which is less than the signatures. Only aggregating them gets there, and that changes every client's reading of a dispute
([aggregation](aggregation.md)). Packing the numbers by column gave 8%. Finding and proving a verdict went from 40 to 55 µs, the latter in a less optimized build.
A thinner `tree` could give about 5% more, but every folder would have to rebuild it, at 4 s for each day of history. We left it.

## Earlier figures

For the store alone (`cargo run --release -p lattice-store --example measure`), 0.2.0 at a million verdicts opened in 6.4 ms, flushed in 4.7 ms and
peaked at 4.9 MiB. It rebuilt `index.redb` in 2.0 s and `tree` in 7.2 s, and grew by 6.6 GB a day at 60 disputes a minute.
`cargo test -p lattice-node links -- --nocapture` gives catch-up times over modelled links: for 800 KB, 0.2.0 took 55 s at 128 kbit/s, 13.8 s at 512 kbit/s
(29.8 s with 30% lost each way) and 3.5 s at 2 Mbit/s.
