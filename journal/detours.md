# Getting round a cut

Date: 2027-01-06 · Kind: decision · Crate: link · Status: stands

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

network.md has the simulated figures up to 900. About 2 s of each is the time between
stamps. Halving it would double the echoes that a calm network pays for.

## The checks ate the network

All of the above was measured in simulated time, where a datagram costs nothing, or on a few real nodes. The first run of `cut-cable`
with 900 real processes (`44857c2`, five 8-core machines) **broke P5 and never recovered**. 60 s after the heal, 492 of 734 blocks had
verdicts. Each machine received 150,000 to 200,000 datagrams a second, against 5,000 when calm. The next run fell into the same state
at start-up, with no fault at all, and stayed there for 160 s.

The loop: a peer whose echo is 0.5 s late is silent; each silent peer started four more checks; every node that had a detour checked
all 899 peers each minute; and a neighbour checked all 350 peers that an ask named. A node could send 800 pings a second, each with an
echo and often a relay. On shared cores that makes echoes late. We had seen it once before, as 11% of a profile taken beside compilers.

| Option | Result |
|---|---|
| Longer patience | Not built. It moves the threshold and keeps the loop, and every real cut is found later |
| Only a budget for checks | Not built. At 8 a second, a node needs minutes to learn 350 peers, so every new leader would lose its term |
| **A budget, and no knowledge of pairs: send both ways** | Chosen. One working detour serves for all peers that have not answered directly, and the message is the test |

`cut-cable --duration 110s` on the same machines, with a first budget of 22 a second: all promises held, 5.1 s undisputed and 8.4 s
disputed at p99, and 13,000 to 26,000 datagrams a second during the cut.

Steps in the simulated mesh of 900, where upkeep with 300 dead had been 11.9 datagrams a second and its test allows 14:

| Change | Upkeep | Chain of five groups: first round, later rounds |
|---|---|---|
| Budget of 22 | 23.0 | 12.0 s, 14.6 s |
| Budget of 10 | 21.5 | 23.2 s, 19.7 s |
| Second copies sometimes go on through a peer beyond the cut | 21.7 | 7.8 s, 4.3 s |
| No hurry for peers that only an ask had named | 15.1 | 6.9 s, 6.0 s |
| Budget of 8 | 13.8 | 7.2 s, 4.7 s |

Wrong guesses:

- That the budget was the whole upkeep. Half was asks and their echoes: each ask found more of the dead, which hurried the next ask.
  I first blamed the rule for lonely nodes, and changed it twice to no effect.
- That any proven way would do for the second copy. The first half of a longer way is proven too, and leads nowhere new.
- With so few checks, two nodes of a one-way ring never found their way in 30 s. A random relay mends that. Used for every silent peer
  that had been heard, it displaced good copies in a plain cut (rounds of up to 1 s for 0.12 s), so it is only for those heard directly.

The price is in odd shapes at 900, where a new leader now needs seconds to reach the very last peer: up to 8 s in the ring.

## One validator is not a wide cut

Any detour started the second copies. In a mesh of 300 where validator 0 reached only one other, 17 senders sent 20 KB to 16 peers
each, and that one relay received 5.7 MB: a copy of everything. A liar can fake the same with an echo, and name the relay.

| Option | Result |
|---|---|
| Restart the copies less often, or only for proven detours | Not built. One start lasts until every peer has been sent to, and a liar can prove a way |
| Ping 16 peers; the cut is narrow if 15 answer | The relay is spared. But by arithmetic 2 nodes of 900 take a wide cut for a narrow one |
| **Ping 32; narrow if 31 answer** | Chosen. A wide cut costs 26.6 datagrams a second, for 25 |

The wide-cut test then failed with a round of 1.0 s. That was not the sample: without it, 5 of 8 other seeds had such a round. A
neighbour offered a peer that it had reached just before the cut, and messages took only that way. With a second copy beside any
detour that has not answered, 1 seed of 8 has one. On 24 seeds each, the first round's mean in seven shapes at 9 and 64 moved by 4% at most.

## Second copies crowded onto a few relays

With 900 validators on 225 machines, two sites reached each other only through a third. The busiest node sent 6.2 MiB/s, and the median
75 KiB/s. A node learns most of its ways from the way back of a leader's messages, and passes them on when it leads, so the first
relays to be found served everyone.

The simulated mesh shows it only at full size, where a node's budget lets it find few ways of its own. At 225 validators the busiest
bridge relayed 2 to 3 times its share. The table is for 900, with 200 bridges, over 40 s from the cut, on one seed.

| A second copy goes by | The busiest bridge's load ÷ its share |
|---|---|
| The detour of a random peer, as before | 16.5 |
| A random one of the distinct detours | 16.4 |
| **A relay that the node found by asking at random** | 7.0 |
| That, and so do replies and messages to silent peers | 6.2 |

In the variants whose loads were listed, only the busiest relay or two stood out, and the sixth carried twice the median.
Using a node's own finds also for ways that go on beyond the cut made one leader of a chain of five groups take 21 s, for 5 s before, so that was left out.
On three seeds the chosen rule gives 6.9, 2.3 and 6.3. It has not been run on real machines.
