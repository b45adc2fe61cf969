# An election is one handover

Date: 2027-01-10 · Kind: decision · Crate: ledger · Status: stands

**Problem.** A motion held 16 changes and replaced at most `f` operators, so a roster split a large election into steps. A set on the way could have over a third of liars, though neither end did.
[An earlier entry](elections-in-parts.md) shows that no choice of steps avoids that, and that simply lifting the limits loses history: the leavers and one stayer ended the era, and were switched off with its last batches.

Three things had to be solved: how a list of up to 2,000 changes gets into the log, how newcomers get the history without a seat, and when the old set may let go.

## The list

| Option | Why not, or why |
|---|---|
| One long motion | Each new identity takes every voter a millisecond, and 900 of them do not fit the room that a batch has for petitions |
| Log the list in parts, then approve it | A lying third could each fill the hashed state with 2,000 changes |
| **Approve its digest, then log it in parts** | Chosen. Nodes with the same roster compute the same digest, so they need not see the list. The digest is the chain that handovers already use, so each part proves itself, whoever sends it |

A slate is the difference from one set, so any other change of seats drops it, and so does a newer election. An empty one calls it off. Without that, a roster that went back to the present set could not stop an
election that no longer waits for every newcomer.

## The newcomers

| Option | Why not, or why |
|---|---|
| Start a whole node early, dormant, under its future seat | The replica, the link and the folder's owner all take a seat number. That number changes when the roster does |
| Fetch only snapshots and pages of verdicts | The last batches' verdicts are not final, so no archive serves them. They exist only as batches |
| Carry it in the courier's letters, as leavers do | Anyone can prove an address there, and the letters' bytes may no longer change |
| **A small follower inside the search for a seat** | Chosen. It uses the node's chain, downloads and journal, over the notes by which newcomers were greeted already. Validators answer only at the address in the slate. Every harness that seats a newcomer got it with no change |

Its journal names the owner `CANDIDATE`, and the first validator to open the folder takes it over. It writes nothing in the background, since the node reopens the archive at once.

## Letting go

There are two conditions, and they differ on purpose.

1. **Before it passes,** a quorum of the elected must have said within 32 heights that they hold the whole history. If they have not, only the election waits.
2. **Before the last batch is final,** a quorum of the elected must have stored that batch. If they have not, the log waits.

I first meant to ask for the whole history in the second too. But a network that has lost a verdict everywhere could then never end its era, and one member that was refetching a year of history could stop the log for hours.
The first covers all before the last snapshot and the second all after it, so nothing falls between.

The second needs no certificate. Each voter only holds back its finalize vote, so a finalization shows that honest voters saw the new quorum. The words go from all to all, over the link for those who stay.
An aggregate through the leader would be smaller, but needs the next committee's keys before the handover.

## What changed for operators

An elected operator who is absent now gets its seat after one more call, where a leaver used to stay in its place. It is one of that set's `f` either way, and the set is then the one that was elected.
An election whose newcomers are needed for a quorum and never come does nothing, where it used to seat those who came.

Motions by hand keep their limits and their novices. Putting them under the same rule would delete G8, but their newcomers may use a leaver's folder and an arrival by HTTP, and both are documented.

A seat that is listed twice has its payments refused, with both entries named. To refuse the whole file would let one copier stop every election. If both entries list the same payments, those are made.

## Measured

On a 32-core host under other load, with a debug build:

| | |
|---|---|
| 18 real validators replaced by 20 others, a block every 0.7 s. One newcomer was killed and restarted while it fetched, and all 18 were killed as the first newcomer started its node | One handover, 29 s after the roster was written. All 20 were ready 1.0 s later with all 85 earlier verdicts. All 109 blocks were accepted, and the longest gap between verdicts was 2.2 s |
| The earlier entry's story, in whole nodes: three leavers and one stayer reach the era's last batch alone | The era does not end for the 60 s that the test waits. Once the others are back it does, and the four are killed with no loss |
| Fault seeds from 45,000,000, in which losers delete their folders as soon as one reliable winner knows the handover | Of 42 first seeds and 56 fresh ones, with 225 elections between them, none lost a verdict or broke a promise. Three were at first too slow for the new check that elections end: see below |

Nothing was run at 900 but the ledger.

## Wrong guesses

- I took the first 28 fault seeds for a success. In five of them no election had come into force, and no check asked. Now one does. It found two faults, both of the simulation: its operators went on to the next election while the last could
  still be put off, and my limit was in seconds where heights took four.
- Two fresh seeds then showed a true delay. A lying leaver vouches for a block whose data only liars have, and its report holds up any handover until that block lapses, after five minutes. It can do so once, since its
  new reports are then refused. To go on without it would let a leaver's report be judged by a set that it is not of, so the check now allows for that.
- A clerk proposed once in 64 heights, so an election came into force before its calling off was even proposed. It now proposes again when its roster's election changes.
- One bad entry used to spoil only its own motion. In one slate it would spoil all, so the roster now also refuses an entry with any key that has been used.

**What is left.** If the elected set's quorum dies in the seconds between its answers and the last batch, the log waits for it, though the old set is whole: a notarized last batch can only be repeated.
If all leavers vanish between the finalization and the first newcomer's hearing of it, the log stands too. No verdict is lost in either case.
