# More pages that said false things

Date: 2027-01-08 · Kind: bug · Crate: pages · Status: stands

A tester (a model that wrote none of the code) found these in a browser, on 0.4.0. None had been mended since. Tests are in
`crates/api/tests/pages.rs` unless another place is named. Those marked † were run on the old pages and failed; the other faults were confirmed by reading.
The blank grid after a restart is in [shard-pages.md](shard-pages.md).

## A report that hid a halt

Four of ten nodes were stopped by signal for 70 s, and `report.html` said "Time without a quorum 0 s" and "0 unreachable". A hung node must excuse no wait,
so the run deleted such silences from its record, and the report read only that record.

Counting them as outages would have been one line, but would let a network that starves itself pass P5. So the record now has both lists. The audit reads
only the excused one, as before, and the report draws both. Test: `tests/browser/hang.test.js`, which also asserts that nothing is excused.

## Good standing without stake, under a green bar †

"In good standing" meant neither benched nor absent, and a full bench releases even those with no stake. It now needs stake too.
Every page also warns while someone who belongs on the bench is off it for lack of room, and any warning makes the bar amber.

Amber for the node's own `slashed` flag was the other option. That flag never clears, so the bar would never be green again.

## No reason for leaving the bench †

The ledger is final, and forgets a stay once it ends. But it keeps the number of stays, which gives the term, and the archive has the last slash.
If the term from that slash has not run out, only a full bench can have released the validator. If no `bench-full` alarm can have come, it served its term.
Otherwise the page names both causes and picks neither.

Test for both: `no_one_without_stake_is_in_good_standing_and_a_full_bench_is_not_green`.

## A block that awaited those who were up †

The account asked the ledger whose votes were missing. In a halt those votes are signed and cannot be logged. Now a block waits for a quorum after 10 s without
a height, or after 3 s if the roll call already lacks one, and it awaits those who do not answer. `lattice explain` and the API share the change.

Test: `in_a_halt_a_block_waits_for_a_quorum_and_for_no_one_who_is_up`.

## 35 s on one node, and 3.6 s on another

A node blames a pause on the longest step of log time since it last timed a height. One that wakes from SIGSTOP first reads the height that waited in its socket,
which is from *before* the outage, and blamed that. The block's life began later, so it held no pause.

For 10 s after a pause is noted, a step over twice as long now takes the blame. That cannot place two outages that a node slept through, or one from before its disk was wiped.
So a node also stores which spans it saw only while catching up, and marks a time that overlaps one as incomplete. The `pauses` file gains a field at its end, and older files still open.

Tests: three in `crates/api/src/pauses.rs`.

## History, digests and "1 shards"

- † `/history` redirected to `?before=N` so that the list stood still, and a reload then kept N. The page now names that address only for its script.
- † A digest found nothing. An index would cost every node about 40 bytes and a random write for each verdict, for a rare search. So the search reads back from
  the newest verdict for 150 ms, says how far it got, and offers to go on. A block from months ago takes many clicks.
- The report and the printed summary say "1 shard".
