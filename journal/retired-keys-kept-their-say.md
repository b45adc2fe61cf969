# A stolen key kept its say after it was replaced

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** A thief had two of six keys. One handover replaced them and added three lying seats. Two vouches before it and three after accepted an invalid block. With objections in place of vouches, four plain reports made a quorum, and two honest validators lost all their stake.

**Cause.** [The rule for a block's judges](a-blocks-judges.md) took a tenure to end only when the operator leaves. But a liar is whoever has the key. The first find came with that rule, which let added seats judge; 0.5.0 has the second.

**Fix.** Every retired key is a leaver (`Change::retires_keys`), whether a quorum replaces it or its holder does. Its votes are dropped, its plain reports get their verdicts before the handover, and disputes wait for the new key.

| Kept by seat | At a change of keys | Why |
|---|---|---|
| Votes, held objections, unfinished approvals | End | They are counted against one era's `f` |
| The length of its silence | Begins anew | A rescued seat counted as long gone, and a good block was rejected without it |
| Counted guarded reports | Stay | P4. They are inside the band, so harmless |
| Stake, bench, counts, flags, offences, arrears | Stay | A liar could otherwise rotate out of them |
| Probe, trim and lanes | Stay | The owner's next answers replace them, and a trim is at most 1.5 times off |

**Test.** The model in `judges.rs` now replaces each seat in three ways, and plays 113,540 stories, 20,677 with a dispute across the handover. It failed before the fix, as did the two that were expected to fail. `a_liar_that_rotates_its_key…` covers penalties and second reports.

**Cost.** A validator with a plain report on an open block waits 64 heights more for its new key, and so does whatever else is due then. A liar that rotates gives an open dispute a new window, or 12 s if it has its quorum; G2 allows it four rotations. It also loses the marks of N7 on its dropped votes.

## What the plain fix would have broken

- **A lane says each thing once.** After a rotation it would never have repeated its dropped votes. It now answers again under a new key (`under_new_keys_a_lane_votes_again…`).
- **It first did so too early,** at the sight of the era's last batch. Until that was final, the outbox dropped the vote as a repeat, and a bare quorum's block waited for five minutes. Fault seed 20000012 showed it. The lane now waits for the next height (`exactly_a_quorum_casts_again…`).
- **A restart then signed both readings with the new key,** since the journal held both. Fault seed 40000042 showed it. The outbox keeps the later one. The simulation's check, one reading for each folder and block, now holds for each key.
- **A refused report silenced its author** for as long as its rotation waited. In fault seed 10000119 that left a block one vote short of a quorum. A leaver's plain report is now still its vote (`a_leavers_refused_report…`).
- **Anyone can rotate,** so liars could have joined a waiting handover one by one, and put a rescue off by 64 heights each. A waiting handover now takes in no rotation (`liars_who_rotate_in_turn…`, which saw no handover in six eras without that).
- **A vacating overtook a rotation that its thief had put off.** The thief then sat in a smaller set. The model found this, and the vacating now waits.

I also weighed putting off only the motion whose leaver is bound. Then a thief could split the handover, and keep its key in the era of the new liars.

**A dead validator's rotation kept a dispute waiting.** In fault seed 736 validators asked for new keys and then froze. Each handover began their silence
anew, so a dispute waited its whole window for them, and the block took 62 s. Now only keys that a quorum gives begin it anew.

**A leaver's refused report cost a dispute its quorum.** In fault seed 5000032 exactly a quorum was up, and two of it had rotations that were put off. Their
reports on an open block were refused, so its dispute ran out without a quorum, after 67 s. A leaver may now still report on the blocks that were open when its
handover was first put off. Those end in their own time, so the wait stays bounded. By reading, a later block can still lack its quorum in this way.
The ledger's `rotations.rs` scripts both stories, and sweeps the time between the handover and the block. Without the fixes, the first dispute took 28 s for 8, and the second counted two reports for four.
