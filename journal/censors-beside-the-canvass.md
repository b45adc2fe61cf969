# Censors had three ways past the canvass

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a model of censoring leaders, written for a reviewer's lead that they can still get a good block rejected.

**How it showed.** Among 4 to 12 validators, `f` lie and lead. They log any of the honest answers and their own lies, at any pace, and are replaced for one height when D4 would refuse their batch. Every voter finds every answer. Of 20,000 good blocks, 6,214 were rejected.

| Way | Blocks | What it takes |
|---|---|---|
| `unchecked` (B7) | 5,989 | Five minutes of censors |
| Deserted (B4): `f` against, `f` for, and the rest unheard | 138 | `n = 3f`, and 28 s of censors. That is two or three terms on slow heights |
| The dispute closes in the height that fixes its band | 87 | A band after 55 s, and one needed validator that read the block 28 s before |

**Cause.** The canvass guarded only the end of a dispute, and the first two ways have none or settle the class before it. In the third there is no answer to show, since no lane can report before it has seen the band. That one needs no censor: a validator that has read a block says no hello, so beside two busy lanes it looked dead.

**Fix.** Voters also canvass before a block is found deserted or unchecked. One who has read a block counts as alive until 12 s after its short band.

**Test.** `no_choice_of_entries_and_times_gets_a_good_block_rejected` keeps 5,000 plays; 100,000 had no rejection. `those_who_read_a_block_long_before_its_band…` sweeps the third way. Both failed before.

**Cost.** A round trip before such a class or verdict. A dispute can wait 12 s past its band for a validator that died after its reading.

**What is left** is chance alone: all voters miss an answer, under once in ten million, or twelve proposals in a row leave it out.
