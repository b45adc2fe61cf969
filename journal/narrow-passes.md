# Checking a pass

Date: 2027-01-06 · Kind: bug · Crate: execution · Status: stands

## Problem

One good block in 400,000 was rejected in `noisy-upgrade` while 299 liars shaded their times by 1.6 (seed 70002). We
suspected the reference, since the block was in the network's first slot. It was only 4% off.

A trace showed a block of 0.8 s whose 160 backers ended as 75 vouches, 28 passes and 57 silent seats, and which then
waited until it expired. The shaders' vouches were over `back_limit`, so they were refused and their seats stayed silent.
The passes were honest. A backer stopped at `back_limit` and passed unchecked, since a pass risks no stake. With a third
silent, the margin drifts upward only while under a quarter of the honest pass, and on that seed 18% did in the first slots.

So it was rare only because blocks of 0.8 s are. With most blocks that long, it was common.

## Options

| Option | |
|---|---|
| Vouch if the units foretell a short block | It would sign what the lane has not measured |
| Check every pass | A flood of runaways would cost backers two runs and an anchor each |
| Count a silent seat for nothing | A third's vouches come first, so it would back every bad block |
| **Finish a run that is on course for 1.4 × `back_limit`, and check that pass unless the units foretell it** | A flood just over the limit costs its backers up to 40% more, and two runs where units foretell nothing |

The check stops as soon as the median lets the lane vouch. That favours blocks just over the limit, which may get either
verdict, over blocks just under it, which may not.

Simulated with `jitter = 0.12`, `work = "1s"` (so mostly 0.8 s) for 12 s, and 299 liars. Before is `544043d`.

| | Before | After |
|---|---|---|
| Good blocks rejected, shading by 1.6 | 20 of 9,600 | 0 of 9,600, and 0 of 48,000 on new seeds |
| The same, withholding | 35 of 8,000 | 0 of 8,000 |
| Longest wait, shading | 51 s | 18 s |
| Honest passes on 0.8 s blocks in the shaded `noisy-upgrade`, three seeds | 44 of 661 | 4 of 504 |
