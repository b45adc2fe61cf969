# Freezing protocol 4, and carrying its open blocks into protocol 5

Date: 2027-01-08 · Kind: decision · Crate: frozen · Status: stands

Protocol 5 changes what the ledger keeps of a block, so heights that 0.4.0 certified need a ledger of their own to replay.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Branch on the version inside one ledger | Every rule of backing, checking and closing would have two arms, and the state two shapes | Not built. It suits small changes, and this one replaces the answers that all those rules read |
| Copy the whole ledger | About 3,000 lines | Not needed |
| Copy what differs from protocol 3, and share the rest | About 1,900 lines | Chosen. Sampling, the verdict rule, sanctions, slots, alarms, offences and motions are protocol 3's |

Sharing has a risk: a part that looks the same may differ in one line. A diff of each pair found two such traps. `trim_bench` looks like protocol 3's but
keeps the excess as unconfirmed, and `reference_step` has the same name with another rule. Both were copied.

## How we know that the copy is exact

- It reaches the digests that 0.4.0 pinned for a hostile log of 900 validators (`crates/frozen/src/tests/v4.txt`).
- That log never holds an early objection across a change of seat, and has no crowded height. So before the live ledger changed, a throwaway patch made
  every node of the fault simulation also replay each batch on the frozen copy, and compare the encoded state, verdicts, counted reports and alarms.
  Seeds 0 to 95 agreed at every height.
- `tests/cli/released/0.4.0-killed-in-a-dispute.tar.gz` replays on real nodes.
