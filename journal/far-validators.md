# A far validator got almost nothing logged

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code), on 50 real nodes.

## How it showed

One validator had 1.2 s of delay each way, and the rest none. Of 30 tiny blocks that were sent to it, 18 missed their minute; through another node they took 2.5 s. It was also flagged `absent`. The longest wait grew with the network: 8 s among 4, 30 s among 28.
One slow disk did the same.

## Cause

Entries go only to the leader of the sender's next view, and a node that does not lead drops them. The others are a quorum, so a term takes 1 to 1.8 s, and is over before the far node has heard of it and answered. Its entries got in only when that leader happened to lead again.
Every test of delay had delayed all links alike, which stretches terms too.

## Options

| Option | Why not |
|---|---|
| Also send to the next term's leader | Tickets show only one term ahead, and a round trip can be two |
| A sender whose entry has missed two leaders gives it to a peer | In a storm all entries miss leaders, so all would do that |
| Any node passes on what it cannot use | A liar could have all 900 check signatures and flood the leader |
| A past leader passes it on (chosen) | It needs no new message, and only a handful of nodes do it at a time |

## Fix

From 0.4 s to 10 s after its term, a leader checks what it gets and sends it to the present one: entries, waiting blocks, motions and approvals. Near senders' entries come sooner than that, and they send them again themselves.

## Test

`blocks_that_are_sent_to_a_validator_on_a_long_line_keep_their_minute`, in the fault simulation: 7.0 s, and 63.6 s without the fix. My first version passed without the fix, because the simulated clients tried a random node each time.

## Cost

A past leader checks up to about 750 signatures a second for others, besides each peer's first message.
