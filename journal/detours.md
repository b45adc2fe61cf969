# Getting round a cut

## The problem

Nine validators in two halves, joined by one, waited 45 to 260 s for verdicts. P5 says "connected, directly or through
others", and the overlay sends everything straight to one leader. What makes it hard is the size: of 900 validators
most pairs hardly talk, and 300 may be dead. From one node, dead and cut off look the same.

## Options

Only the last was built. The other figures are arithmetic.

| Option | Why not |
|---|---|
| Gossip each kind of message when a view is stuck | Needs its own rule for votes, certificates, entries and fetches, and pays a timeout in every view |
| Send a copy through a random relay after silence | Finds a single bridge once in 450 tries, never crosses a long chain, and relays for the dead for ever |
| Flood a search for each silent peer | 600 nodes would each flood for 300 dead |
| Signed link state | Handles any graph at once. But one death changes 899 rows: 170 KB and 900 signatures at every node. Its versions must also survive restarts without a clock |
| **Ask a neighbour, and believe only echoes** | Chosen. Hearsay needs no signature, since a false offer costs a few pings. The dead are never offered |

Routes are chosen by the sender, with an envelope for each relay (37 bytes). Tables at the relays would be smaller on
the wire, but a relay would know only its previous hop, and a liar could spend an honest bridge's allowance.

## Wrong guesses

- I meant to use only links that work both ways. Three groups in a one-way ring are connected and have none between
  them. Trails ride on pings that are sent anyway, so they cost nothing when the silent are dead.
- All named shapes passed at the first run. Random one-way graphs did not, and found five faults:
  1. A node that sends nothing does not know that its echoes are lost. Graphs took 17 to 21 s, or over 30. Now a call
     from a peer that takes it for silent makes it check its own way there.
  2. Both ends need a way at the same moment. Each tried its own, got no echo because the other had just discarded
     its way, and discarded it too (seed 5). Refuted ways are now kept for echoes.
  3. I left paths through the asker out of offers, as routing protocols do against loops. Their far part was all that
     the asker could learn (seed 581). With whole paths in hand there are no loops to fear.
  4. 3,000 graphs then passed, and I thought it done. After an unrelated change one took 54 s (seed 2625): its trail
     waited at each hop for the next ask. Trails now hurry the asks.
  5. That showed one that never ended (seed 2136), since the far part was refused when its first step was unconfirmed.

  After that, 10,000 graphs of 5 to 16 validators passed, half of them one-way, the slowest in 19.4 s. That is evidence
  and no proof: each of the last two faults showed in one graph of thousands.
- Sizes up to 64 hid a queue. At 900 a one-way ring of three groups failed, and those left out were the highest
  numbers: pings were handed out from validator 0 upward. They now go round, with a share for direct checks: 10.3 s.
- An echo within 10 s seemed fresh enough to offer. Just after a cut it is false, and a line of five took 12.6 s. The
  neighbour now checks again after 2 s, or longer when asked about hundreds: 7.2 s.
- Relays that pass pings and drop messages held rounds for 19 and 27 s, and then one for over 30, with 8 of 12 bridges
  doing it. Their paths looked healthy, so the search slowed down. A path that needs a retry is now the next to be
  replaced and speeds up the search. Later rounds then take 4 to 12 s, and the worst first round of eight took 22 s.
  Encrypting would hide pings from relays, at a cost to every relayed byte.
- Charging relays' work to the sender opened a hole, seen on rereading: a liar can draw echoes and repairs through a
  relay of its choice, and so spend our allowance there. Relaying now has an allowance of its own, half of it shared out.

## Result

Real nodes behind a relay that drops, on a busy machine, with one block after another. A block usually takes 2.0 s.

| Cut | Commit | Verdicts | Longest wait |
|---|---|---|---|
| Nine with one bridge, 150 s | before `0757b7b`, with the old voter | 76 | 4.3 s |
| The same, 60 s | `b093f76` | 27 | 9.3 s |
| Seven round a hub, 60 s | `b093f76` | 30 | 3.4 s |
| A line of six, 60 s | `b093f76` | 29 | 6.3 s |
| Ten, cut one way, 60 s | `b093f76` | 30 | 3.9 s |
| A one-way ring of three pairs, 60 s | `b093f76` | 30 | 4.6 s |

A calm network does not notice. `steady --validators 450 --duration 40s --seed 61` ran three times on each side of
`0757b7b`, alternately, on an idle 32-core machine. These are the medians.

| | Before | After |
|---|---|---|
| Protocol cores | 6.27 | 6.26 |
| The median node sends | 11.3 KiB/s | 11.9 KiB/s |
| Largest process | 19.9 MiB | 21.3 MiB |
| CPU time of the whole run, with start-up, when every pair proves its runs | 462 s | 480 s |

[network.md](../docs/network.md#detours) has the simulated figures up to 900. About 2 s of each is the time between
stamps. Halving it would double the echoes that a calm network pays for.
