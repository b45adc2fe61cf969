# Rules that cannot keep the promises

Date: 2027-01-06 · Kind: decision · Crate: protocol · Status: stands

A motion with `window=35ms` passed without a word, and any objection then rejected a good block. With `slash_factor=1.1`, 42 of 120
honest validators were slashed. A warning would be read by one operator of hundreds, so such rules are refused, in a motion and in a
new genesis. Released genesis files open as before. A motion that was open at the upgrade gets no further approval if it fails the checks.

| Limit | Where it comes from |
|---|---|
| `window` ≥ 2.25 × `depth` + 4 s | Slashing an objector can need every honest report. The slowest machine takes 2.25 times the median's time, and the opening and the report each wait for a height of up to 2 s |
| `overrun` ≥ `slash_factor` × `back_limit` | An objection claims only `overrun`, and P3 rejects the block unless that is slashed. This leaves a quarter for noise on the longest good block. It is what `slash_factor=10` breaks |
| `floor` ≥ 10 ms | A tick of the coarsest scheduler. It is a judgement, and was not measured |
| `backers` ≤ `q` | Only so many can vouch while a third is down |
| `slash_factor` ≥ 1.6 | Measured, below |

Each row is 20 simulated seeds of 3 minutes: 120 validators with `jitter` 0.12 and the memory workload, and 30 liars who object six times a minute.

| `slash_factor` | Seeds with an honest slash, protocol 2 | Good blocks rejected, of 3,600 |
|---|---|---|
| 1.1 | 20 | 442 |
| 1.25 | 20 | 49 |
| 1.4 | 15 | 4 |
| 1.5 | 2 | 1 |
| 1.6, 1.75, 2 | 0 | 0 |

Under protocol 3, with 39 liars and 12 new seeds each, no promise broke at the limits: `slash_factor` 1.6, also with liars who shade
their reports by 0.7 or 1.4; `slash_factor` 3; and a `window` of 9.625 s.

The first guess was 1.5, the factor at which the bench begins. The limit is where the promise is seen to fail, and is no margin of safety: that is what the default of 2 is for.

A small `checkers` stays allowed. P7 holds "up to the sampling bound", and a network of four can have no better one.

## The reference is pinned by default

Unpinned, a third that claimed to be slow moved every limit, and 6% of good blocks were rejected.

| Default for `genesis` | Result |
|---|---|
| A constant | Means nothing for another executor |
| The median of probes written into the public key files | The same files give the same id anywhere. But a third can move that median too, and keys are often made on another machine |
| **Measure the machine that runs it** | Chosen. Two runs now give two ids, so it prints the flag that repeats one |
