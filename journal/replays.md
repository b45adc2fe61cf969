# Replays and moved hosts

Date: 2027-01-06 · Kind: bug · Crate: link · Status: stands

## Replays

The link remembered the last 7,000 tags. An older replay was harmless as a message, but was charged to its honest
sender, so 4,000 recorded datagrams a second silenced that validator. This was settled by reasoning and tests; only the
last option was built.

| Option | Why not |
|---|---|
| Remember more tags | Any bound can be outwaited, and a restart forgets all |
| Time stamps | No node reads a wall clock |
| A counter on disk | Disks are lost and restored, and the receiver restarts too |
| A handshake before the first message | A round trip for each of 400,000 pairs, most of which exchange one vote; over a one-way cut it never ends |
| **Take the first datagrams on trust, and prove the run meanwhile** | Chosen. The echo that checks a route is the proof |

My first sketch gave unproven datagrams a second allowance of 4,000 a second. They would have reached the node, where
replayed requests spend the peer's catch-up budget. So trust is a stock of 1,024, which a proven run's replays cannot refill.

That allows a deadlock: replays empty the stock at both ends, and each drops the other's challenge. A stamp from a
doubted run is therefore echoed even when its datagram is dropped, once a tick for each run. Echoes that answer nothing
of this run are dropped before they are charged.

## Moved hosts

Names were looked up every 5 minutes, and two of four validators that moved stopped verdicts for that long. Now the
first verdict came 8.0 s after they were started again, their start-up included.

Taking the source address of an authentic datagram would be quicker still, and I left it out. The tag does not cover
it, so whoever sees a datagram can race it from elsewhere. Behind a forwarder it is simply wrong: in the relay that I
tested with, replies to it would come back to their sender. Hearing a silent peer triggers a look-up instead, and
until the name follows, a detour serves. Looking up every silent peer every 10 s would be 18,000 queries a second from
600 validators with 300 dead, so those that are not heard take turns, one a second.
