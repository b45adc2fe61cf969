# Scenarios and audits for a set that changes

Date: 2027-01-08 · Kind: decision · Crate: testnet · Status: stands

**The problem.** The harness took one number for the count of machines, the range of ids and the base of the quorum, and both audits used the genesis file's quorum throughout.

## What `validators` means in a scenario

| Option | Judgement |
|---|---|
| The genesis file's count, with events that add a number of seats, as for shards | Some sixty uses size tables by it, and each one that is missed panics. Newcomers would have no name by which to crash them or make them lie |
| Every machine, with events that name groups | Chosen. Only the uses that mean a quorum change |

A replaced seat's process plays its next operator, and the harness signs that one's arrival. I did not copy that for added seats: their processes wait, are greeted and fetch the history as real newcomers do.

Handovers come at heights and not at times, so timed crashes would miss them. The supervisor watches each chosen node's file of handovers, and kills it within 50 ms. It restarts at once, so the audits need no new excuse.

## The audits

Each works out the seats by itself. The Rust audit had left certificates to the product's verifier, which would have shared a wrong quorum with the nodes, so it now counts the signers too.
Whether a quorum was up depends on the set, and handovers carry log time, which stands still in an outage. Estimating the real time from nearby verdicts can place a handover before an outage that it followed, so the client records when it saw each.

## What the scenarios found

- The first simulation of `small-growth` panicked in the ledger. A dispute counted newcomers among those who might still report, though they have no say in it. That would have stopped every node.
- On 900 real processes the set grew only to 750 in 150 s, where the simulator took 36 s to reach 900. A real height logs one motion of 15 seats, and a node gives up on a petition after 5 s.
  So most of the 20 motions were never logged, and the harness waited for a handover before it sent more. It now sends the missing ones at once. The simulator has no such limit.

## Figures

| Scenario | How | Longest wait | Promises |
|---|---|---|---|
| `small-growth` | Simulated, 300 seeds | 20.2 s | Held, and no good block was rejected |
| `small-growth` | Real, both audits | 4.8 s | Held |
| `growth` | Simulated, 10 seeds | 6.9 s | Held |
| `growth`, on noisy machines and lines of 100 Mbit/s and 100 ms | Simulated, 6 seeds | 6.4 s | Held |
| `growth`, as far as 750 | Real, on 32 cores | 11.2 s | Held |
| `growth`, after that mend | Real, on 32 cores | 13.7 s | Held |

In the last run 90 seats came after 93 s and the other 210 after 121 s, and all 900 were in step by 145 s. All 14 bad blocks were punished.
Seven times, a node that was killed at a handover logged its index of handovers as damaged, and recovered.
