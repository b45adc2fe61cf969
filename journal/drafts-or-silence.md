# The drafts stay

Date: 2027-01-09 · Kind: decision · Crate: ordering · Status: stands

**The question.** Eight forks were still listed after [the drafts](drafts.md). If the drafts caused any that could not be
mended, the silent hold was to take their place, since P2 comes before P5.

**The trial.** `drafts-silent-hold.patch` is against release 0.5.0, so we made today's holders silent instead
(`drafts-or-silence.patch`, against `6ba722ef`): they neither propose, vote nor end a term. Four tests of ordinary
witnesses passed on that, so the port works.

| Fork | Its test under silence | Mechanism | Entry |
|---|---|---|---|
| All go back to before their first votes | Fails | Who gets a hold | [first-start-is-held](first-start-is-held.md) |
| So do the founders of a network that has grown | Fails | The same | The same |
| A split among many uses up the hold | Fails | When its clock runs | [hold-used-up-by-a-split](hold-used-up-by-a-split.md) |
| A follower behind a newcomer | Not run: that node has no replica | Who passes a proof on | [witness-behind-a-seatless-node](witness-behind-a-seatless-node.md) |
| A witness without handovers or record | Forks | Who can check a proof | [ends-of-eras-in-the-journal](ends-of-eras-in-the-journal.md) |
| Witnesses that expose only a third | Forks | The same | [laggards-beside-a-third](laggards-beside-a-third.md) |
| An upgrade in a hold of 0.5.0 | Forks | That release's notarizations | [upgraded-in-a-hold](upgraded-in-a-hold.md) |
| The quorum starts an old program | No test: no new code runs there | | Below |

| Option | Of the eight, closed by it | Other forks | The minute after a plain power cut, in the prototypes |
|---|---|---|---|
| Silence | 0 | One more: `such_a_witness_stops_them_by_its_record_alone` forked | Broken in 16 of 419 seeds, by up to 18 s |
| **Drafts** | 0 by themselves. The entries above mend seven, with what each leaves | | Kept in 233 of 233 |

## An old program cannot be mended

A snapshot from before an upgrade brings back the old program, with keys that are still a quorum's. It needs no other
node, so a new release can only send it messages, or get in its way.

- Releases up to 0.4.0 have no hold, and finalize within seconds. A witness that starts later has sent nothing by then, whatever its design.
- Release 0.5.0 stops only if it is shown a later certificate than its own, or signatures that it has forgotten. A witness
  already shows it the newest that it has ([witness-for-the-old-program](witness-for-the-old-program.md)). In that
  release, a rollback of one view leaves neither, so it is shown all there is and goes on. A stronger message would need a quorum's keys.

Changing every key at an upgrade would not stop it either. It would only make its proofs fail for clients that have
seen the handover, and those refuse a rival already.

## Leads that were checked

- **A held vote's note might stay unsynced.** That was 0.5.0's journal note. A draft vote's note is in the signing record,
  which is saved before every such vote. `Network::votes` in the replica's tests asserts that.
- **A flood from 1,920 hosts keeps a witness at an unknown address unheard.** True by reading, and not run. A witness at
  its logged address has checks of its own, and so has a follower. Telling a stranger's true certificate from a forged one
  takes the very check that the flood uses up, so a cheaper check would only raise the number of hosts. Stopping the hold's
  clock meanwhile would let anyone without a key halt a restart. We left it: that witness cannot be heard.
