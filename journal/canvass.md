# Voters ask the missing before a block is rejected

Date: 2027-01-08 · Kind: decision · Crate: node · Status: stands

## The problem

On heights of 4 s, censors could get a good block rejected. They object to it, lead every term of its window, and leave out the honest reports.
The ledger had a guard for this: no winnable dispute ended for 12 terms while the log heard at most `f` validators. Censors who logged hellos walked past it.

I had put the chance at one dispute in 700, from six terms in a window. That was wrong. On whole nodes a slow term lasts 12 to 16 s, since leaders keep their four views when
round trips are long. A window then holds two or three terms. With two censors among seven, **5 of 125 disputed good blocks were rejected**.

## Two truths with one log

In one, `f` validators are down, and one more objects falsely. P3 then forces a rejection, and P5 wants it within the minute. In the other, `f` liars lead, one of them objects,
the rest approve, and they log nothing from `f` honest validators. The entries are the same, so no rule on entries can be right in both.

| Option | Result |
|---|---|
| Always wait 12 terms | Not run by itself. It waits at least as long as the next |
| Wait for 12 terms, or until over `f` different validators have led (`canvass-counting-leaders.patch`) | Right in the ledger's test, but late in the first truth. Six of the first 28 fault tests failed, with waits of 63 to 99 s, and seed 295 took 128 s |
| That, and have leaders resign after one height while such a dispute waits | Not built. By arithmetic it still takes about 85 s, and short honest terms give censors more of the time |
| Every validator sends an overdue report to all | Not built. Any censor's term would set off 540,000 datagrams among 900, and an old block can be closed before a report counts as overdue |
| Over `f` validators sign that they know of nothing unlogged | Not built. It needs the same gossip, a new entry, and two more heights |
| Voters ask the missing when a proposal would reject | Right in the second truth. In the first it costs a round trip and 0.3 s, which made two fault tests with round trips of 2.4 s take 63 and 64 s |
| That, and they ask a height early if time alone would end the dispute | One test still took 60.2 s. The batch that brings the quorum can end it too |
| **That, for any block of about 24 s, where round trips take 0.5 s or more** | Chosen. The round trip passes while the parent is certified. Nothing is sent for a prompt dispute |

The truths differ outside the log: in the second, the missing are there and can say so. A quorum for the censor's batch needs honest voters, and each of those has asked.

## What it gained

Seven whole nodes with delays of 1 s, two of them censors who object and withhold, on 64 seeds. The old guard is deleted in both columns, which matters only in the second row.

| Censors log | Good blocks rejected without the canvass | With it |
|---|---|---|
| All but approving reports | 5 of 125 | 0 |
| Nothing | 2 of 123 | 0 |

Those blocks are now right and late: the longest wait rose from 64 to 74 s, and from 77 to 84 s. Censors on such heights are outside P5's envelope. In the second row two seeds,
39 and 40, gave no verdict at all for a minute, with or without the canvass, since censors led all of it. The kept test runs the first 16 seeds of that row.

## Details that the first draft lacked

- **A liar could show its answer only to voters,** and so stop every honest leader. A voter therefore offers the answer to the next leaders itself. It takes only one for each proposal, or 900 voters would each send 600.
- **An answer that no leader logs would halt the log.** A voter refuses at most 12 proposals for one height.
- **Busy lanes keep finishing,** so some answer would cross each honest proposal on its way. One canvass serves all proposals on a parent and then takes no more answers, so that costs one term at most.
- **A censor who is made to log the readings fixes the band as the window ends.** A band now always leaves 12 s for the reports. Before, it did so only once a quorum had given readings.

A reviewer (a model that wrote none of the code) then read it, and found a lasting halt. I had compared whole entries, so a liar with two versions of one reading stopped every leader, who can log only one.
And the count of refusals began anew whenever a proposal named other blocks, which any lying leader could arrange. An answer now counts as left out only if the batch has no version of it, and refusals are counted by height.
A canvass that began ahead is also repeated if its proposal comes very late.
What is left: liars who each show an answer only to voters can still cost some terms at a height that gives a block up, and 12 at the most.

The simulator of 900 validators has no voters. It ends a censor's term when its batch would be refused, so its test of this case assumes what the whole nodes show.
