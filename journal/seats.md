# Seats change hands

Date: 2027-01-06 · Kind: decision · Crate: ledger · Status: stands

## The problem

The genesis file fixed every key, address and rule for good. A leaked key could not be retired, and after 300 slashes
nothing could restore the fault assumption. Four things made this harder than adding an entry:

- a client has only the genesis file, and proofs of a network without changes had to stay byte for byte as they were;
- a wiped node has only the genesis file too, and may share no link key with anyone;
- the lock argument assumes one committee;
- the lanes, the planner and the ledger all took the rules as constant.

Only the chosen design was built. The others below fell to an argument, and have no numbers.

## Where the old committee stops

The next committee must begin from one final header. My first thought was: finalize the header that commits to the changes,
then switch. But a batch is finalized in its own view only if a quorum votes before it moves on. Otherwise it becomes final
through a descendant, and here it must have none.

| Option | Why not |
|---|---|
| Empty closing heights until one is finalized | Nodes see different closing heights become final, so the next era has no single parent |
| Closing headers that repeat the height, and a made-up first header for the next era | Two headers at one height. The audit, the checker, events and the fork watch all rely on one |
| A second round of BLS votes on the final header | A new collector with its own retries, and it still needs the descendants |
| Count finalize votes from different views together | Unsafe: being locked at some time is not being locked together |
| **Propose the same batch again, as its own parent** | Chosen. About ten lines in the overlay, and the lock argument holds word for word |

The price is that such a certificate's view is not the header's. A handover has a field for it. A verdict's proof does not,
so after a repeat the node shows that height only with the next era's first finalization.

Repeats are rare. The first 192 seeds with changes had 450 handovers and not one. Faults that wait for the end of an era
(`ambush.rs`) brought that to 11 in 423. A planted bug that lets voters build on the last batch still passed 40 seeds, so the
guard has tests of its own, with leaders that forge the child and the repeat (`node/tests/whole/eras.rs`).

## Saying which era

An `era` field in headers, ballots and the signing record would have changed every format. Giving each era 10^10 views
changes none: the era is in every vote already, and old votes and locks lie below all new views, so the two voting rules
needed no edit. Views look odd after a handover, and pass 2^53 after 900,000 eras.

The changes are committed to inside `header.snapshot`, which clients took as given anyway. So eras end only at every 64th
height, the next era always begins on a snapshot that a newcomer can fetch, and stakes became provable by the same
digest. A stake proof is up to 64 heights old.

## The lock that must stay

A node that has voted in the new era cannot vote in the old one again. If it is then wiped, and the few others that had the
handover are down, the rest are one short for ending the old era again, though P5 counts the wiped node as up. So on entering
an era the signing record takes the handover's finalization as its lock. I found this on paper, not in a run.

## Motions are not entries

`Entry` is `Copy` and about 150 bytes, and a change can be 500. Petitions therefore have their own tail of the body and their
own small pool. A height without any is encoded as before.

Rules are replaced whole, since they are valid only together. Two open motions with rules would then undo each other
silently, so passing one drops the others.

Every change lengthens every later proof. A limit for the whole network would let liars delay an urgent rotation, so each
seat has its own: four, then one a week. A third of 900 that uses all of it adds 15,600 handovers a year at worst, which is
23 MB of JSON and 37 s of checking for a client that keeps nothing. A client that keeps its handovers pays once.
A review found that one such motion could hold 16 rotations of the same seat; it now holds one. An hourly limit for the network would
only halve the worst case, so I left it out.

## Open blocks

Draining them before a change would be simplest, but a dispute can take 35 s and the queue behind it would expire. So each
block goes by the rules of its log time, in the ledger, the planner and the lane. I had missed at first that a lane was
given the rules once, when it was spawned.

A seat's leaver may have a lie counted in an open dispute. Slashing the seat would take the newcomer's fresh stake, against P6, so
the ledger keeps the leaver's stake until those blocks close.

## Reaching a node that knows no one

Links are keyed by era, so a leader never sees an entry that was signed for another committee and never shuns an honest peer for
it. Without signing pending entries anew, seed 67 shows exactly that shunning. Handovers then need a way round the link. They prove
themselves, and the list of changes is hashed as a chain so that every datagram can be checked alone. Tokens keep the answers from
being aimed at others. A first version limited answers to unproved calls for each peer, which a forged call could have used up; one
answer of equal size needs no limit.

## Figures

From the fault simulation, in virtual time, between the proposal of an era's last height and that of the next:

| Seeds | Validators | Usual gap | At a handover |
|---|---|---|---|
| 64, 192, 320 (calm) | 6 to 16 | 450 ms | 465 to 595 ms |
| 96, 224 (leaders hunted) | 46 and 61 | 450 ms | 705 to 1,120 ms |

`examples/handovers.rs`, 900 validators, one new key in each: 1,496 bytes of JSON, 604 bytes stored, 2.4 ms to check. A
handover among 900 real processes has not been measured.

Two seeds (341, 868) missed the minute because a needed seat's machine was swapped 32 and 62 s into it. The quorum is not up
until the new machine starts, so the check now counts from the swap. Seed 341 also showed that a node forgot its stretched timeouts
at a handover, which is mended.

At 1ff1c91, 380 of 384 seeds with changes passed, with 911 handovers, 26 of them repeated. None broke safety. The four that failed
had 2 s syncs or round trips of 2.4 to 3 s with barely a quorum:

| Seed | What happened |
|---|---|
| 119 | Every verdict came in time, but the newcomer's hello was not final within the minute |
| 753 | The last verdict was not served everywhere within the minute. The era's first term failed, which cost 13 s |
| 336 | One verdict was late. No era ended after the healing |
| 107 | A good block was rejected among four validators, of which one lied and one was wiped |

A wider sweep then found what I had argued away: the `handovers` file was read from the page cache after a kill between its write
and its sync, and a power cut took it back. It is now synced as it is read (b32e28c).

## What is left

- Whoever gathers two-thirds of any past era's keys can fool a client that has only the genesis file.
- A thief of a producer's key can take the shard's highest slots. A new key does not free them.
- A leader that sees a rotation before it is logged can put one of its keys into a motion of its own, and the owner must make new keys.
  Through an honest node that takes a lying leader, so a third of tries at most. Letting the rotation win instead would let any liar
  veto a newcomer's motion by rotating to a copy of its link key. The cure is keys that prove possession of all four parts for one seat.
- If no validator is at its genesis address any more, a wiped node needs one present address put in its file.
