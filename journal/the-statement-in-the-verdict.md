# The statement goes into the verdict

Date: 2027-01-10 · Kind: decision · Crate: protocol · Status: stands

## The problem

A verdict had only its block's digest. In a trial of 0.6.0 no route gave the `salt` or the `result`, so an explorer or a second producer could not
learn the new state, or which data to ask for. A producer could have a block accepted and then hide it.

## The options

| Option | For | Against |
|---|---|---|
| At the end of the verdict's `extension` (**chosen**) | Every path that keeps, repairs, fetches or proves a verdict does so for its statement, with no new code. That includes followers of 0.6.0 | Released verifiers take any unknown extension for a later rule |
| A file beside the verdicts | The digest proves it already, and the leaf stays as it was | A second archive, with its own repair, catching up and salvage. A node could have the verdict without it |
| A new key in the verdict's JSON | The easiest to read | Verdicts never gain keys, and `lattice verify` of 0.6.0 refuses one that no proof covers |

Only the first was built. Summaries and events, which may gain keys, have it as `block`.

## What it costs

These follow from the layouts. An undisputed acceptance gains 82 bytes on disk and between nodes: the zero byte, 78 of the statement, and three of framing. With a
parent it gains 152. In JSON that is 173 or 311 bytes.

| Verdicts a second | Without parents | With parents |
|---|---|---|
| 6.7 (40 shards at 6 s) | 47 MB a day | 88 MB a day |
| 250 | 1.8 GB a day, or 0.16 Mbit/s | 3.3 GB a day, or 0.30 Mbit/s |

The trial measured 230 bytes for each verdict in a data folder, so the folder grows 36% faster, or 66% with parents. No batch grows, since each node works the
verdicts out. Leaving out the shard and slot, which the verdict has, would save 6 bytes, but a client could then not just hash the rest. In an acceptance the parent's 68 bytes
repeat the shard's previous one. We keep them, since one proof alone then shows both states.

A verifier of 0.6.0 still checks the proof and the reports' signatures, but no longer recomputes the rule. It also no longer sees the word `grown`. So it refuses a
dispute in which a seat reported that was added while the block was open. Leaving the statement out of those verdicts would have spared it, but every
client would then need a way to do without one. The changelog names the step.
