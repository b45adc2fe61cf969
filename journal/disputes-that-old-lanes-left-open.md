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

## Narrowing it

That rule rejected more than it had to. One liar could object after the upgrade to every block from before it, and reject them all unpunished. And protocols 1 and 2
opened disputes without any objection, when no checker was left to draw. Now a later objection is only a vote, as a benched validator's is, and the conversion closes a
dispute that has no objection. The class that such a dispute gave is dropped too, since it needs less than the margin that accepts a block.

## What no design can do

**An objection that the old release had counted (K4).** An honest lane that mismeasured and a liar leave the same signed report in the same final log. P6 forbids slashing
the first, so neither is slashed. P3 accepts a block only if every objector is slashed. So the rejection is forced, and P7 excepts just that.

**A report for a batch that was lost (K3).** No release has signed the time or the batch into a report.

| | Truth A | Truth B |
|---|---|---|
| What happened | An old lane signed a false `timeout` for a batch that never became final. Someone kept it | A liar with a key from that time signs a false `timeout` today |
| The log | The block is first logged after the upgrade, and then has that report | The same bytes |
| What is due | No slash (P6) | A dispute, and the slash (D1, R3) |

These would spare A, and all of them spare B too.

| Option | Its price |
|---|---|
| A plain report by an old key on an old producer's block is only a vote | No liar of such a network is slashed until keys are rotated, and software that signs plain reports as documented no longer counts toward a quorum |
| The same for the next slots, or the first minutes | It is not tight, since a block can have any slot and be sent at any time. The first disputes after each upgrade go unpunished |
| A node disowns its old reports in the log | The replay can come first, or the node can be down, or have lost its journal. Once the block is logged, a liar could disown its lie |

We had believed that only a stranger would send such a report again. But a node keeps its own entries for lost batches, and an upgraded one recovered its old plain
reports from its journal, sent them once the block was back, and even signed them anew under a later key. It now drops them. So what is left takes someone who kept the report. A new key on either side ends the case, since a retired key's signature counts in no later era.

## K3 is a choice, and no limit

A tester (a model that wrote none of the code) found the argument above too strong. Only one of its two truths is a promise: none of P1 to P7 demands that a liar pays, so the first option keeps them all in both. That is right, and K3 is now among the chosen risks.

We still did not take that option. It gives up two fixed parts of the verdict rule on every network that began before 0.5.0: that a checker's staked objection opens a dispute, and that every counted report is judged. It would do so for each block until someone rotates a key, and the same rotation already ends the risk.
By the order of what gives way, P6 should win, so this is a debt. The tester found K4's argument sound.
