# Seven fault seeds, four mechanisms

Date: 2027-01-06 · Kind: decision · Crate: node · Status: stands

Seven of 8,192 seeds failed in release 0.2.0, all with changes of keys or seats. I expected one fault in the handover. There were two, and
two more that had nothing to do with it. Each plan is written out in `crates/faultsim/src/tests/regressions.rs`. Six of them failed before the mends
and passed after them on protocol 2's ledger, with nothing else changed.

| Seeds | Symptom | Mechanism | Mend |
|---|---|---|---|
| 300245, 305492 | A signer did not serve an era's last verdicts after a power cut | It had lost its seat. The batch and the handover were on its disk, but a node without its key lay dormant before it settled anything | A handover settles its last batch as soon as it is taken |
| 304709, 305533 | With exactly a quorum and 30% loss, the log stood still for good | The one node that saw the last finalization had lost its seat by it. It kept its old link, so its peers' datagrams still opened, and nothing prompted an exchange of handovers. It dropped them, and they could not finalize again without it | A dormant node answers any message by comparing eras |
| 303613, 307685 | With syncs of 1.6 or 2 s, heights took 10 to 15 s, not 4 | Journals restart after a snapshot, at a height staggered by seat. That costs five syncs, and with exactly a quorum up each node's restart held up a different height | Nodes whose syncs take 50 ms or more restart at the snapshot itself |
| 307813 | A dispute with its quorum stayed open | It waited for a dead validator until its deadline, and slow heights added 11 s | Protocol 3 gives up on the silent when the block is 28 s old |

## The staggered restarts

With 16 validators, 11 up and syncs of 1.6 s for 144 s, the log reached height 79 with the stagger and 97 without it.

| Option | Why not |
|---|---|
| No stagger at all | On a shared host, 900 nodes would write their snapshots in the same instant. With quick disks the stagger costs under 250 ms a height. Not run |
| Restart on another thread | It would hide the cost, but the journal and the archive would need a second writer, and the simulation a second clock. Not built |

One stall of several syncs every 64 heights remains, and a longer one at a handover.

## 28 s, and not 40

Protocol 3 first waited for the dead until a block was 40 s old, which mended 307813. With 1.2 s of delay that still missed the minute: a term
failed as the delay set in, so the block was logged after 14 s, and the verdict was final 12 s after the wait ended. Protocol 2 had used 28 s.
