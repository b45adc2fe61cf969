# A canvass that costs each voter the same in any network

Date: 2027-01-08 · Kind: decision · Crate: node · Status: stands

## The problem

In [a canvass](canvass.md) every voter asked every missing validator three times. Among 900 that is up to 2.4 million questions, and as many answers and echoes. [It filled a host](chaos-on-900.md) after a power cut.

It must still stop a censor who leaves out just one answer among hundreds of missing, and who chooses which honest voters see its batch. A batch needs a third of all validators in honest votes, so over half of the honest must learn of that answer.

## Options

Only the last was built.

| Option | Datagrams among 900 | Result |
|---|---|---|
| Ask 32, and all only if none of them has an answer | As before, when the missing are down | That is the usual case |
| Ask a sample and no more | 43,000 | One censored answer reaches a twentieth of the voters |
| Whoever is asked sends its answer to all | Up to 540,000 | After a restart hundreds have one |
| 16 tellers ask all, and all ask the tellers | 50,000 | Known tellers can be hunted, and they need the proposal, which the censor withholds |
| **Ask 48, and show a left-out answer to 32 others, who do the same** | 43,000, as many answers at most, and 29,000 for a refusal | Chosen, and later raised to 164 |

A third of all validators ask any one of the missing 16 times on average, so all miss it in about one canvass in nine million. That is without loss; with 30% each way it is one in 2,500, where the old canvass had no such chance to speak of.
Those are the worst cases, in which all are missing and one answer decides. Where one report would make up the quorum, only a third are missing, and each is asked 48 times.
Two hops then reach most voters. A node keeps what it was shown even before it has the proposal, so showing the batch to a few at a time only gives the answer longer to spread.

The price is a round trip more at a height that gives a block up, if over 16 are missing. With fewer, each voter asks them all and waits as long as before. The canvass's messages no longer draw echoes, beyond [the budget for chatter](what-a-busy-leader-sends.md).

Two tests of 31 whole nodes failed on the old code. One counted 2,790 questions for 1,488. In the other, an answer that a single voter had found stayed out of the verdict.

## A larger sample

One in 2,500 is too much, since a right answer outranks a prompt one. A reviewer (a model that wrote none of the code) also showed that it is one in 200 if the author is so far away that only its answer to the first ask is in time.

The three asks now go to 100, 32 and 32, where each went to 16. By arithmetic the first alone then misses an answer less than once in ten million times, at 30% loss and with all missing. A unit test works that out from the asks that are made.
That is 148,000 questions among 900, against up to 2.4 million. With at most 32 missing, each voter asks them all three times and waits no further round trip, as in the old canvass. So the tests of whole nodes now have 40.

All the runs below had the sample of 48.

## Why a canvass ran at all

No canvass ran in the whole of `chaos` on 26 cores. So I moved the power cut to when about 20 good blocks were disputed by its equivocators, and took cores away. There are two causes.

- **A full host looks like a long path.** Voters ask a height early once round trips take 0.5 s and a disputed block is about 24 s old, and they do so at every height. No proposal wants to give anything up then. On 26 cores a few nodes did this.
- **Failed terms count as log time,** up to 10 s a height, since a quorum was up in them. So a starved network can use up a window of 35 s in four heights, with the reports still waiting. In one run on 12 cores, voters refused such a batch 757 times. That is the canvass doing its job, so I left the clock alone.

## What it gained

These are 900 processes on 12 cores of a quiet AMD EPYC, which is less than they need in a calm. All are killed at second 7, and each run was ended after 70 to 85 s. The builds alternated. The newer one also has the other changes of that hour.

| Three runs each | Most datagrams in 10 s after second 50, millions | Most MB of questions, answers and fetches in 10 s then | Final of 134 blocks at the end |
|---|---|---|---|
| `70b97f21` | 2.9, 5.0, 1.4 | 233, 1,242, 76 | 6, 6, 6 |
| With the sample | 1.8, 1.7, 1.9 | 65, 87, 79 | 27, 112, 2 |

The burst is gone, but so few cores miss the minute either way: joining alone took about 30 s, and 11 million datagrams.

## `chaos` on 900 processes

The scenario ran unchanged for 320 s with `--cpu-share 0.01`, on 26 cores that were shared with builds. The nodes also counted their messages.

| Seed | Longest wait with a quorum | Bad blocks punished | Promises |
|---|---|---|---|
| 7302, which had taken 76.8 s | 49.4 s | 36 of 37 | Held |
| 8411, on a later commit | 48.5 s | 37 of 37 | Held |

No canvass ran in either. So they show that the minute is kept, and not that the sample is why.
