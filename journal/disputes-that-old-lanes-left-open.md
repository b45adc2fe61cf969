# Disputes that old lanes left open

Date: 2027-01-10 · Kind: decision · Crate: ledger · Status: stands

**Problem.** Lanes of 0.4.0 and earlier signed plain reports. If one mismeasured a block that was open at the upgrade, its report was the same as a liar's, and it was slashed. A test that was expected to fail kept the case.

| Option | Why not, or why |
|---|---|
| Reject every such block at the conversion | It also rejects the good blocks that no one objects to, which are most |
| Drop the old reports, and judge the block anew | It would accept a block whose objector is not slashed, against P3. Anyone can also send the old reports again |
| Judge as usual, and leave out the slashes | Verifiers recompute the slashes from a disputed verdict's reports, and would refuse it |
| **Reject such a block as `unchecked` once it has a dispute** | Chosen. It also covers an old report that arrives after the upgrade. The verdict lists no reports, so every verifier takes it |

**Cost.** Liars on those blocks go free, and a good block among them that was falsely objected to must be sent again. In the stored folders of 0.1.0 to 0.4.0, three good blocks are now rejected, and no liar on an open block is slashed.

**A trap.** Such blocks were recognised by every seat's being younger than they. [An election](an-election-is-one-handover.md) can now replace every seat at once, which would have ended all disputes on the blocks that were open then. So the conversion notes the time.

**What is left.** An old lane's report on a block whose batch was never final would count if the block were logged again after the upgrade, and the report were sent again.
