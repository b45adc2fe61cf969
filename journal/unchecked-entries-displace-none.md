# Forgers kept blocks out of every batch

Date: 2027-01-10 · Kind: bug · Crate: planner · Status: stands

## How it showed

A tester (a model that wrote none of the code) played faulty seats against real nodes. A review of the design had foreseen the second case.

- One forger of four stopped a chain for as long as it liked. It offered a block for the true one's slot, with a parent that never came. No one shunned it.
- 33 forgers of 100 held a block back for 75 to 112 s. Among 900 it would never end.

## Cause

The pool kept one entry for each subject before any check, and checked only what it chose. A forgery that won its slot and was then dropped as an
early child was never checked. One that was chosen cost a round, and there were three rounds.

Tests of the pool alone against 299 showed three more:

- A rival that is *rightly* signed, and lacks its parent, displaced the true block too. Any liar can replay one that a producer has given up.
- Junk that filled the pool left an honest node 16 waiting blocks, so a door of 40 shards could offer only some.
- Each liar could pass on 1,024 lines of sheets: 90,002 lines were held in the test, and 459,000 are possible. Those with a false checksum were hashed again at each look.

Forged reports in the names of all did not cost a dispute a batch, even before.

## Options

| Option | Outcome, by arithmetic |
|---|---|
| Check every entry as it comes | A backlog of 16,384 blocks costs each leader that many checks, in the calm too |
| Try again until no forger is left | 299 rounds of choosing |
| After a forgery, check the whole pool once | Liars can fill it with 60,000 entries that are rightly signed. That is over a second, for one forger a batch, and a term fails at 1.5 s |
| Share a bounded audit by peer | With a lying producer, an honest door gets about 13 blocks a batch |
| Share the audit of blocks by shard, and that of answers by peer | **Chosen** |

## The fix

One check covers the batch, all rivals for one slot, and all passed-on entries that stood for their subject and were left out. A peer's own entry needs none
unless it is chosen: it sways the choice no more than a signed one would. If the check fails, or there are over 1,024 such extras, the leader audits
up to 512 true blocks and 4,096 answers. A false block costs nothing of its shard's share, since it ends all of its sender's. The batch is then chosen from
the checked entries alone. So there are two rounds at most, and `MAX_RETRIES` is gone.

Early children are dropped before a slot's versions are compared. Each peer is sure of 64 waiting blocks. All passed-on sheets together have 4,096 lines, and
an unreadable sheet is tried once for each parent.

A peer's own sheet may still repeat a line up to 512 times. The tester saw no harm from 107,520 lines, and the most is now 157,000 from a third.

## Cost

In the calm the leader checks exactly the batch, as before. `examples/height.rs` with 1,023 validators and 200 blocks a second, debug profile,
old and new side by side on a busy host, in ms:

| | Before | After |
|---|---|---|
| Reading sheets | 1.86, 1.92, 2.68 | 2.28, 1.90, 1.79 |
| Choosing | 2.64, 2.79, 3.82 | 3.22, 2.81, 2.56 |

Liars can force the audit on every batch, at the price of a shunning or of 1,024 rightly signed extras. It is up to about 5,000 signatures beside the batch's, and was not timed.

## Tests

`crates/planner/tests/planner/forgers.rs`. Four of its tests failed before. One is a seeded fuzz of offers with extreme numbers.

The tester's scripts pass, once each on the debug build and a host with no idle cores. The chain's block took 1.1 s, and its forger was shunned. The block among 33 forgers took 2.4 s.
