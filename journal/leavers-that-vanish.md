# Leavers that vanish before the elected have heard

Date: 2027-01-10 · Kind: decision · Crate: node · Status: stands

## The problem

A tester (a model that wrote none of the code) killed every node as soon as a leaver showed the new era, and started only the elected. In one of two runs they waited until a leaver came
back. That was listed as a halt, K7. The elected had stored the era's last batch and its notarization, but not its finalization.

## Two truths

Take the elected set's disks and inboxes just before the first finalization reaches one of them, and let no datagram of a leaver arrive from then on.

| Truth | What the leavers did | What the elected must do |
|---|---|---|
| 1 | They finalized the last batch, served its verdicts, and died | Begin the next era, for P5 |
| 2 | They were cut off from the elected. Too few had the notarization, so they passed that batch over and finalized another, with other verdicts | Not begin, for P2 |

The elected have the same bytes in both. One more message does not help, since the last one that makes the change final for a leaver can be lost in the same way. So the elected must wait.
Had the leavers died one message earlier, the log would stand just the same, and P5 would not apply.

## Options

| Option | Why not |
|---|---|
| Begin on the notarization | Truth 2 is then a fork |
| Leavers send their finalize votes to the elected too | It moves the moment by one hop |
| Leavers hide the new era and its last verdicts until a quorum of the elected has the handover | The log stands in the same cases. It would only look like an outage of the old set, and cost every election a round trip and a sync |

None was built. The moment is short already: among whole nodes with no delay on the wire, a newcomer had the handover before a test that looks every 5 ms could kill the leavers. We had to
give the newcomers' datagrams 20 ms to reproduce it.

## What an operator sees

Until a quorum of the new set has signed for its history, a leaver's status says "keep this node running". So the wait needs all leavers to fail, or to stop against that advice, within about a
round trip. One that comes back is enough: `one_leaver_that_comes_back_seats_all_who_missed_the_handover`. K7 is now under "What no design can do", with a test that is expected to fail.

## A tester's check

A tester (a model that wrote none of the code) found the two truths sound, and two of our sentences wrong.

- **One leaver is not enough.** Only the leader that added up the finalize votes has the certificate, and our test restarts just that one. In three of three real runs on paths of 0.3 s, another leaver came back and seated no one. The right one seated all after its hold.
- **Leavers do not serve the last batch's verdicts.** A follower of all four leavers never got the handover, even without kills. So to clients the old era is still in force, and the wait is an ordinary outage of the old set. The followers' page now says to name an upstream that stays.
