# A backup from before a switch lost its last verdicts

Date: 2027-01-10 · Kind: bug · Crate: frozen · Status: stands

**Found by** a tester (a model that wrote none of the code), on 0.7.0 and its stand-in for the next release.

## How it showed

A backup ends at any height, but the next release could use it only up to its last snapshot. With the hashes lost elsewhere, 32 of a backup's 94 verdicts were
served by no node. A network that was continued from such a backup never went on, since no node could have the ledger at its anchor. The first real switch
would have spoiled every backup that existed.

## The cause

0.7.0 [journaled each batch's verdicts](verdicts-in-the-journal.md), so that no later release would need its rules. That kept the verdicts, but not the
ledger after them, and not the certificate that proves them. It assumed that some peer has a later snapshot. A backup is needed when none has.

## The options

| Option | Why not, or why |
|---|---|
| A stopping node writes a snapshot of its last height | 0.7.0 cannot change, and a killed node writes nothing. No header commits to such a snapshot, so peers could not check it |
| The new program calls the old one | The old one must then be kept for good, and [that design](one-release-at-a-time.md) caused five bugs |
| Keep the certificate, and anchor a continuation at the snapshot | It gives up up to 63 heights of stakes and heads, under verdicts that stay |
| One ledger, with a test of the protocol in each rule that changes | Every fix would leave its bug in the live code, and the state's encoding could never change |
| **Freeze protocol 7 like the six before it** | Chosen |

None of the others was built. Each fails a promise on paper.

## The fix

`crates/frozen/src/v7` is 0.7.0's ledger without what only reads it. A script copied it, and took out whatever the compiler called dead. It shares the verdict
rule and most of the calibration with earlier protocols, after a comparison line by line. The step of the reference looked the same by its name, but was
protocol 4's, and the compiler caught that.

Then the special cases went: batches that only a snapshot leads past, the journal's copy of verdicts, and the sync that waited for that copy. A protocol that
leaves the ledger alone runs the earlier one's batches on today's, so the stand-in for the next release needs no copy either. A staged program's trial now
executes the journal, where it only read it.

## What it costs

About 7,400 frozen lines, and as many again with each protocol that changes the ledger. A height writes less, since its verdicts are no longer journaled. I did not time that.

## Tests

| Check | Without the fix | With it |
|---|---|---|
| The story `backup` of `lab.staging` | 63 of 79 verdicts came back (0.7.0 and its stand-in) | All, and the continued network finished a parked block, a dispute and a motion (the real 0.7.0 and this release) |
| 0.7.0's golden digests, 448 heights of 900 validators, on the frozen copy | | The same |
| Folders that 0.7.0 left when killed and when stopped (`tests/cli/released.rs`) | | They replay to their certified headers, and carry on |

The first real switch paused verdicts for 0.9 to 1.0 s among seven, on a host with a load of 60 on 32 cores. CI now runs every story from the real 0.7.0, with that
release's follower, commands and example client.
