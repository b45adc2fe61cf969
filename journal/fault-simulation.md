# Simulating whole nodes

`ordering` and `node` were written in one go. Real networks show a bug once and do not
repeat it, and they seldom hit the moment between a signature and its sync. So both crates got a seeded
simulation.

## One runtime, or one for each process

The plan was one paused Tokio runtime for all nodes. But the engine spawns tasks of its own, so holding
back a node's future would leave its timers running: a pause would not be a pause. Each process got its own
paused runtime, and they take turns of 5 ms. That also gives clocks that drift or stop, and a crash is
dropping the runtime. The shared runtime was never built.

I expected the turns to be costly. They are not: in a profile of a fault-free seed, 13 of the 14 busiest
functions were BLS field arithmetic, with 77% of the time. Faking the signatures would give several times as
many seeds, but needs a switch in the product and would take forgeries out of the test, so they stay real.

## Bugs found

| Bug | How it showed | Fix |
|---|---|---|
| The engine skipped live leaders. It skips one that it has not heard from while it has heard a quorum, and through the overlay it hears only leaders. Once a few short terms passed, it nullified each honest leader on sight | 4 of the first 48 seeds failed `no progress`. One had 57 heights in 273 views | `9453536`: a certificate is fed as from the leader whose view it opens. Seeds 1 to 64 then passed |
| A finalization that landed on a snapshot height was not shown until the next one | `durability`, 3 of 160 seeds. The data was on disk | `41ae2e5` |
| An honest node signed two versions of a report. After a restart its lane ran the block again, and the first version was counted and left the outbox meanwhile | `conflicting reports`, 1 of 160 seeds | `6ad7a0d`: ask the ledger too |
| A node unheard for a minute dropped its hello, and never said it again, so it got no duties | Reading. A written plan then failed `no progress` | `bd064c5` |
| A censor that slowed each view to 2.5 s held the log for 20 s a term. Two in a row logged nothing for 40 s, more than a window. A comment said that would take nine | Reading, then a liar written for it | No further view after 9 s of log time |
| A liar could hold a rejoining node with one false snapshot piece a second | Reading. The unit test was held for 257 s | `3ade0aa`: 4 s for a peer's whole snapshot |
| Empty first fragments drew repair requests: 96,000 bytes drew 19,248,000 | Reading, then a unit test | `220f86f`: 16 unfinished messages a peer |
| A fragment past its sender's allowance was remembered as seen, so its repair was dropped as a replay | Reading, then a unit test | `220f86f` |

No seed has shown a fork or a conflicting vote, and fuzzing the decoders found nothing. To see that the
liars can bite, one test gives them a validator more than the budget, and demands a fork.

The term's limit is a trade-off. At 6 s a censor would get one height fewer, but honest terms would end
early whenever a height took over 1 s, as it can in a storm. At 9 s heights of 1.5 s fit. Only 9 s was run.
It shortens a censor's turn and does not remove it: three slow censors in a row can still outlast a window.

## What I got wrong

- **The healing did not heal exactly a quorum.** Other machines went down only if a crash was already
  pending. I saw one log "caught up" when it should have been dead. Until then most seeds recovered in 2 to
  10 s; then most took 36 to 50 s. That is the rule and no bug: with exactly `q` up and a lying backer among
  them, the missing reports could still matter, so the last dispute uses its whole window. The run now
  asserts how many are up.
- **Every execution gave the same reading**, so a block that was run twice gave the same signed bytes, and
  the double report could not show. Each process now has its own noise.
- **Two plans for the lost hello passed on the broken code.** With four validators the victim soon leads,
  and its own batch takes the hello; or it offers the hello on its return, before it learns how old that is.
  The plan that fails needs 18 validators.
- **The first slow censor was harmless.** It heard everything late, so it missed the start of its own term.
  It must be slow only while it leads.
- **The first double-signer could not fork the log even past the budget.** It showed its certificates to
  random peers, and its own node sent the true one to all. It now shows each only to its signers.

## Planted bugs

Each was found within the first five seeds. The whole script took 67 s on three threads, builds included.

| Bug | Seed | Check |
|---|---|---|
| A vote sent before its sync | 1 | `durability`, 4.1 s into the run |
| A second version of a report counted | 4 | `counted twice`, 24.3 s |
| A quorum one too small | 2 | `quorum`, 4.2 s |

The first was not found by a conflicting vote. A restarted node sits out, which hides a forgotten vote unless
the network is stuck. Starting each signer alone on a copy of its disk asks the question directly.

## Seeds run

Seeds 0 to 159 passed with all the fixes above and the storm rules, before the double-signer was sharpened:
31,959 heights, 2,496 disputes, 2,222 starts, 24 snapshots installed and 3,646 disks tested. The slowest
recovery took 41.0 s of the 60 allowed.

At `41996b1`, with the sharper liar, 27 seeds from 160 on were run, and passed.
