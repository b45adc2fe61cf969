# What the live pages say of an outage, and how their links stay put

Date: 2027-01-10 · Kind: decision · Crate: pages · Status: stands

A tester (a model that wrote none of the code) used 0.6.0's pages in Chromium. After an outage of 30 s, a shard's page
gave 1.45 s as its longest wait "with outages", while the same node's page of the block gave 29.3 s. During the outage
it said "Open blocks: None". Just afterwards every page advised adding lanes. On a busy network 4 of 20 clicks on a
recent dispute missed, and the grid forgot a dispute after 2.4 s. Those figures are the tester's. The options below that
lost were weighed and not built, so they have no figures.

## The wait before logging

The first three faults have one cause. A block that is sent in an outage is logged after it, so the log holds no trace
of its wait, and all that the log shows is a burst. Only the node that got the block knows more, and only the block's own
page asked it.

The lists and the ranking now take their waits from one place, `Clock::waiting` and `Clock::shards`. They add the wait
before logging, and include the blocks that are not logged yet. `/v1/shards` and the metrics stay in log time, since all
nodes must agree on those.

| Question | Chosen | What lost, and why |
|---|---|---|
| How many waits are kept? | 256 for each shard | 4,096 for all, as before. A ranking of 341 shards needs 4,092, so one busy shard would make the quiet ones' longest waits shrink without a sign. The price is that a network of fewer than 16 shards remembers fewer |
| When does an unlogged block leave the list? | When the ledger can no longer admit it. The node's line of waiting blocks has the same rule | A time since the client's last try. The node keeps the block in line after its client has gone, so it would vanish while it still waits. Leaving only when its logging is seen would keep for ever a block that was refused, or logged under a snapshot |
| When is crowding the outage's doing? | For three times the outage's length, 10 minutes at most, and only after 5 s or more | Every pause that the node notes. Those begin at 2 s, which an overloaded machine can reach by itself, so a real overload might never be named |

A backlog takes `length × load / (capacity − load)` to clear. Three lengths therefore cover a load of up to three quarters
of the capacity, and above that the advice to add lanes is fair. The warning itself stays, since blocks do get 503. Only
its cause and its advice change.

## Links that stay put

Two things moved a link, and each has its own remedy.

- The tables of open disputes and open blocks changed height at each refresh. They now have a fixed height and scroll.
  That also serves a reader who uses no pointer.
- A list's own rows, and the grid's squares, move when new ones come. A section now stands still for 3 s after the
  pointer moved in it, and the page scrolls by as much as the parts above it grow. Holding the whole page would hide a
  new warning for as long as someone moves the mouse.

A row of the grid still has 12 squares. Open disputes, and the ten that the page lists, take theirs first. Extra squares
would have wrapped the row and moved all below it.

`tests/browser/steady.test.js` has a test for the heights, one for the pointer and one for the dispute's row at 390 px.
All three fail with 0.6.0's program and pass now.

## Two checks had the fault in them

`shards.test.js` required that a page add either nothing or over 1.9 s to a wait in log time. It now compares each
shard's longest wait with the node's accounts of its blocks, within 1%. `slow.test.js` required that the list in an
outage have the logged blocks and no others. It now requires all of those, and the longest wait first.

## A test at 900 validators

`crates/api/tests/pages/full_size.rs` feeds a real ledger of 900 validators with 80 good blocks, a dispute of 900 reports
that slashes 103, and an open one of 450. The real router serves it, with a real archive. Its two tests take 0.8 s
together, and found no fault. The price is `Handle::still`, a handle with no node behind it, so nothing here shows that a
running node of 900 publishes its state. Running a quorum of 600 nodes in the test was not tried.
