# Followers prove a continuation, and so do partly retired keys

Date: 2027-01-10 · Kind: decision · Crate: node · Status: stands

**The problem.** An intact quorum on snapshots with the old genesis file has forgotten no vote, so only a certificate of the new history stops it
([rule A7](snapshots-that-reach-an-anchor.md)). That failed if the only witness was a follower, or if the old history had passed the anchor and changed a key.

## A follower

It now posts the same proof that a validator sends, as `continued` in `POST /v1/proofs`. That is a request of its own, after the others, since 0.6.0 refuses unknown keys.

A route alone would not do. A follower may have one upstream, and the other three of four are a quorum. So a node that has taken the proof shows it with each call, and a follower
with the old file checks it and shows it to its upstreams. That also helps a validator among 900, which calls only 300 seats in a hold.

`a_follower_stops_those_whose_snapshots_reach_the_anchor` runs it on real processes, through one follower that has gone back too and one validator. All four stop.

## Other keys

Two options had lost before, each alone. Together they are sound.

| Rule | Outcome |
|---|---|
| A quorum of the present keys | One changed key among the signers fails the check |
| A quorum of the keys of the certificate's era | Retired keys could stop a network |
| Over a third of the present keys | Operators may go back to the old file until a quorum has voted under the new one |
| A quorum of that era's keys, of which over a third of the present ones are still part | Taken. One signer is honest, and clients with the new file accept that certificate |

An earlier committee takes a reading of all handovers, and a forger chooses the era. At first a node kept the last 24 committees, at 1 MB each among 900, so a history
that had ended more eras went on. We had feared that keeping only the changed keys would let each forgery cost hundreds of key decodings. But they can be kept decoded:
`PastVoters` has about 200 bytes for each key that has ever served, which is less than its handover takes on disk. It is made on first need and then extended, and a
forgery costs one sum of keys and one pairing. `so_it_does_however_many_eras_they_have_ended_since` failed before, with 26 eras.

`so_it_does_if_they_have_gone_past_the_anchor_and_changed_a_key` has whole nodes, and fails without the earlier committees. We did not run that case on real processes.

## What no design can do

Say that at most `f` signers of the certificate still have their keys.

| | Truth A | Truth B |
|---|---|---|
| What happened | The network was continued, and these nodes came back on snapshots from after the anchor | No one continued it. `f` liars got the retired keys, made an anchor from a true old certificate, and signed under its id |
| What the nodes are shown | The anchor, and that certificate | The same bytes |

Retired keys are promised to no one, so B is within P2's assumptions, and the nodes must go on after a power cut. So they do in A
(`known_issue_so_it_does_if_they_have_changed_most_keys`). Clients with the new file refuse all that they then sign.
