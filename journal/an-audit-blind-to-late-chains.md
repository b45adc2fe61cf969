# The audits could see neither a late chain nor lost bytes

Date: 2027-01-10 · Kind: bug · Crate: testnet · Status: stands

**Found by** a tester (a model that wrote none of the code), in a run of `world-split` on 1,023 validators.

## How it showed

Busy chains were about 40 s behind, and the audit gave the longest wait as 4.3 s. All three audits began a child's minute anew at its parent's verdict, and P5 was
worded to match. A chain could fall behind without end, as long as it made one step a minute.

No audit of real nodes asked for an accepted block's bytes at all. Only the fault simulation did, on a folder in memory.

## The fix

A child's minute begins once it and all its open ancestors are submitted, with their data. Each block inherits its parent's excused times, merged, so a backlog of
any depth takes one pass. Walking up from each block would have been quadratic in a backlog of thousands.

P8 is now a promise with a check in both audits. A run's client asks one node for the bytes of each of up to 256 accepted blocks after the drain. That is a sample,
since a full-size run has tens of gigabytes. The Python audit asks all the time. For it a 404, a 410 or other bytes is a breach at once. A 503 denies nothing, so it
counts only after a calm minute, and if no later request succeeds.

Both excuse a loss if over `f` seats have lied or lost a disk since the block came. That is looser than the promise, which also covers losses in turn. The audits do not
know when each was refilled.

## Tests

Both audits have a planted chain whose blocks come 40 s after each other, and the last 126 s after its submission. Each counted no breach before, and counts two now.
They replace a test that demanded the old rule. Planted downloads give other bytes, refusals within and after their time, and a lasting 503.
