# A quarter of the voters rest in each view

Date: 2027-01-08 · Kind: decision · Crate: ordering · Status: stands

## The problem

BLS was 38% of a node's protocol CPU ([the budget](budget-of-a-node.md)). All 900 validators signed, synced and sent two votes a height, and the leader threw
away the last 300 of each. Every node also checked one notarization a height, and one finalization every 2 s on top. Each check began by adding up the keys of
300 absent validators, who were scattered at random.

## The design

In each view a quarter of the seats, which lie side by side, are *spares*. A spare still checks and executes the batch, so its lanes start as early as anyone's. But it casts neither vote.

- It needs no lock, so it checks the view's finalization in place of its notarization. Every node therefore does one pairing check a height, and learns what is final every fourth height for nothing.
- Most of the absent now make whole groups of eight seats, whose key sums are kept. A check adds about 105 points in place of 300.
- Any prod ends the rest. So does a failed term, a hold, a slow disk, or a missing finalization of its last turn.
- Once a certificate shows that spares were needed, all vote until the next multiple of 16 views. With over a twelfth down, one view in 16 therefore waits for a prod.

## Why it is safe

The safety argument uses only the two voting rules, and a vote that is not cast breaks neither. A spare that is called checks, syncs and votes as any other.
A notarization that it has put off changes nothing until it is checked, and a second one for the view is checked at once. So a forgery neither earns a lock nor hides the true certificate.
P2's `q` signers have all stored the batch, as before. P4 and P6 rest on the ledger and on each voter's check of every signature, which are unchanged.
The tests in `overlay/resting/tests.rs` have a forging leader do both, and a prod name the largest view.

A finalize vote just before a rest claims two views on disk in place of one, so that the next notarize vote needs no sync of the record. Claiming more is always safe, and both views lie in one term, so a restart costs no further term.

Liars can make everyone vote, by prodding or by voting as spares, which costs what every view cost before. They can also withhold their votes whenever the spares rest, which costs one prod in 16 views.

## What it gained by itself

900 processes on a quiet Zen 3, `realistic` for 60 s, three alternating pairs on new seeds. Cells are medians, with ranges.

| | Protocol cores | Disputed p99, s | Undisputed p99, s |
|---|---|---|---|
| All vote | 17.9 (17.6–18.3) | 5.5 (5.3–5.8) | 3.4 (3.3–4.2) |
| With spares | 16.9 (16.8–16.9) | 5.0 (5.0–5.5) | 3.5 (3.2–3.7) |

That is 5.8%. **I had expected 10 to 12%, and had said that I would delete them under 8%.** They stay because a core is still the second largest saving that we found, and the waits are no worse.
In `cheap-storm` they gained nothing (22.9 and 22.8 cores, one pair). We infer that its rounds of 0.7 s draw prods, which end the rest.
With a fifth of 300 processes crashed at peak load, two pairs gave p99s of 4.5 / 3.8 and 5.4 / 5.1 s when all voted, and 4.7 / 4.4 and 5.2 / 4.9 s with spares. Heights took 10 to 20 ms longer.

Before that, 300 processes with the entries of 900 (`realistic` on three lanes), heights of 250 ms, one run each on a busy host. Ed25519 does the same work in both, and shows that the host was about as fast.

| | A node's CPU, ms/s | BLS | Ed25519 | Undisputed p50, p99 |
|---|---|---|---|---|
| All vote | 20.0 | 7.8 | 3.1 | 1.1, 2.0 s |
| With spares | 19.2 | 6.6 | 3.1 | 1.1, 2.0 s |

The price is that a round waits for 89% of the voters, and no longer for the quickest 67% of all. In the example `spread`, with 150 validators and 16 kB, the median notarization went from 176 to 181 ms.
It was unchanged with a third down (189 ms) or relaying falsely (599 ms).
On three distant sites the price is real, since the quorum then needs the farthest one. The simulator gave `large-calm` heights of 0.56 s in place of 0.40, and 200 real nodes 0.40 in place of 0.38.
So a node rests only if its median round trip was under 60 ms within the last 512 views.

Networks of under 48 have no spares, and nearly all that the fault simulation draws are smaller. So we ran 168 of its seeds with that limit set to 4, where a single missing vote calls the spare. All passed.
Two written plans have 48 whole nodes, with a power cut and with liars who never finalize.

## Other options

None of these was built. Savings are shares of a node's CPU in `realistic`, by arithmetic from the profile.

| Option | Saves | Why not |
|---|---|---|
| Spares also skip the entries' signatures, until a certificate vouches for them | 4%, or 1.5% if only idle ones do | A lane takes its ratio and its depth from the ledger, so it must not see one that a leader may have forged. A lane that waits for the certificate delays nearly every block |
| A spare leaves a large batch alone until it is notarized, as a laggard does | Up to 3 cores of `cheap-storm` without IFMA | It is safe, and worth trying. But prods must first wait as long as such a batch takes to check |
| A spare rests for a whole term, and checks one certificate of four | 4% | The overlay would have to run on views that no checked certificate has opened. Taking turns by view gets as much from the finalizations |
| Each voter skips a fixed third of the readings and guarded reports | 6%, and more in storms | Every quorum would still hold an honest checker of each. But `f + 1` liars could then forge entries, where now it takes `q`, and lanes would start on unchecked ledgers |
| Heights of 200 ms, with votes on every third | Nothing against heights of 420 ms | A dispute's five steps would gain 0.35 s, and a routine block's two steps nothing |
| One chained vote for both purposes | 6% | Every verdict comes most of a height later, and recovery rests on the two kinds of vote |
| Notarize with summed MACs in place of BLS | 20% | Each vote is 7 kB, and the result proves nothing to a third party, which a lock must |
| Kept lines for the generator's Miller loop | Nothing | blst runs such a loop by itself, and the lost sharing of squarings costs more than the lines |

## Wrong guesses

- My first rule let a prod alone call the spares. Liars who notarize and never finalize would then have stopped all finality on quick heights, since a spare that has notarized the next view may no longer finalize this one.
  Hence the rule about the last turn's finalization.
- Finalizations that a spare's own had covered stayed in the list of deferred ones, and their age still set off a check every 2 s. The profile showed a seventh of all pairings there.
- I first wanted those outside the last certificate to rest, since they are the slowest. But they would rest for good, and would be scattered.

Spares have since come to [leave long batches to the voters](spares-and-long-batches.md). That entry also narrows what ends a rest.
