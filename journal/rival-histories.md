# What a node does when it sees a fork

Date: 2027-01-06 · Kind: bug · Crate: node · Status: stands

## The problem

After three of four operators wiped their data, the fourth installed a snapshot of their new history on top of its own
verdicts, served proofs that did not verify, and looked healthy. Where it did notice a fork, it exited and kept nothing.

## The options

| Option | Outcome |
|---|---|
| Stop for good at the first conflicting certificate | Both sides see the conflict, so one forgotten node stops the three others |
| Never stop | The stray node looks as healthy as the rest, answers 404 for verdicts that they serve, and piles up their batches |
| **Keep the evidence and go on; stop while only the rival grows** | Chosen |

Stopping is not for good, because a liar could replay an old history's certificates during an outage.

A page of verdicts carries the peaks of the tree before it. So it is proved without our own verdicts, and comparing those
peaks with ours tells a fork from a lying peer. The old check mixed the two, and could only refuse.

## What real processes showed

We ran four nodes, reset three, and started the fourth later, with histories of 43 and 19, 25 and 34, 25 and 160, and 175 and 13
heights. The first version passed none of the four.

| Seen | Cause | Now |
|---|---|---|
| The stray node came back with 12 of the 13 verdicts that it had served | A finalization reaches the journal only with the next sync | It is also written to `last-final`, unsynced. A sync would have been one more for each height |
| It was not marked as forked for over 20 s | Disowning a rival's notarization hid the finalization of the same batch, and only those were counted | Any three rising certificates count |
| The others' verdicts took 6 s, not 2 s | The stray node still drew for leader | It does not vote or draw |
| The others stalled for two minutes, until the run ended | The rival's last notarization led back past pruned batches, so it was never shown to conflict | A batch that descends from a known rival is a rival |

After these, in all four runs the stray node served every verdict that it had, through a kill too, and the others' longest
wait was 4.5 s while it joined and 2.0 s afterwards.
