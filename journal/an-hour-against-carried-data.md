# An hour against carried data

Date: 2027-01-10 · Kind: review · Crate: carrier · Status: stands

A tester (a model that wrote none of the code) followed [the page on data](../docs/data.md) on real processes: debug builds from `b7df52a0` on, among four or seven validators and their followers.
Producers sent the bytes until they had a receipt, and again only on `lacks_bytes` or a 503. Mock peers were the same program with a patch that rewrote the carrier's messages.

## What broke

| # | What happened | Cause | Now |
|---|---|---|---|
| 1 | **A good block was rejected** beside one false objector and one wiped validator of four. Others were accepted while no node held their code | Prepared code outlived the file of its bytes, and a lane ran it all the same. So no receipt ever asked for the code | Mended, and run again |
| 2 | **An accepted block's data was lost** when an election replaced all four validators, though they still ran | No one asked a leaver, and it was told to stop once its history was safe | Mended, and run again |
| 3 | **The same** after all four were wiped in turn, each healthy first, as the runbook allowed | A node fetches its verdicts again, but not its `blocks/` | K81 when this was written |
| 4 | A chain's first block waited 125 s at the door | Its descendants' bytes had filled the room for blocks that are not in the log | Mended. Its author ran our script |
| 5 | One shard kept another's uploads out for over 60 s, from 60 addresses that sent no body | Room was leased by the stated length, and for each address | Mended, and run again |
| 6 | After a change of producer, a logged block's bytes were dropped, and each receipt asked for them again | The door wanted the present key | Mended, and run again |
| 7 | A follower served about 62 requests for data a second, to all its clients together | It had 16 places for them | Mended. We did not measure it again |
| 8 | A damaged file that had not been read survived an upload of the same bytes | The folder took it for held | Mended. Its author ran our script |
| 9 | With full disks, the status only said to reach the producer | The warning went by the journal's needs | Mended. The same |
| 10 | A follower asks for a body that is over `longest_data` before it refuses that | It does not know the rule | The page now says so |

The first three have one shape: something else outlives the bytes, namely prepared code, a verdict or a healthy node, and stands in for them. None showed under random faults, since each needs a whole `data_kept` or all the holders.

## What held

| Subject | Result |
|---|---|
| Short, long, mismatched, stalled, chunked and unsigned bodies, at a validator and a follower | Each got its refusal, and nothing was stored or logged |
| One holder, which was cut off, restarted or away for 45 s | It fed a dispute, and the objector was slashed |
| Two of seven peers flip bytes, tease, send odd indices or flood | The longest wait was 2.4 s, and the largest honest process had 348 MiB |
| An upstream that flips a byte | Its follower answered 503, or took the bytes from its other upstream |
| Three runs with kills, pauses, cuts, loss, wipes and truncated files | 1,048 blocks had the right verdicts within 35 s, and no wrong bytes were served. The blocks that we asked for at the end could be had, but for find 7 |
| A flood of 24 MiB on a quota with room for 9 | Nine were logged, and another shard waited 1 s |
| Full disks | Only the large shard waited, and no node stopped |
| Lines of 10 Mbit/s, offered three times that | All 120 blocks were accepted within 154 s, and a small shard waited 2 s at most |
| A shorter `data_kept`, a lower `longest_data`, a new key, a lapse, and an upgrade from 0.6.0 | Earlier promises were kept, and files went in time |

We ran nothing among more than seven validators, on distant paths, or with a real power cut.

## After the fixes

We repeated [the recorded promise check](a-third-hour-against-0.7.0.md) on `6bf7093e`, with chains, six handovers and an upgrade from 0.6.0. It passed, on 40,000 requests and 2,129 verdicts.
One run before those failed because our harness started a follower twice. Later commits changed the planner, the choice of leaders and the checking of signatures, and no recorded run has those.

Of that hour's finds, the backlog of a chain now drains within 30 s at 15 and at 20 blocks a second, in one run each. A lapsed block's descendant is an orphan once the head has passed it. A code's store is gone, and with it the wrong verdict.

## The toss

We also read the new toss as a sceptic. Its ids cannot repeat or be ground, and no list from after its call is used while it lasts. But liars then knew their seeds about 10 s ahead, and could shift where the windows begin by getting
themselves slashed. By the union bound, that could nearly double the chance a day. Windows are now cut before the slashed are moved last. A lying leader can still spend the whole budget of calls, so a toss helps only against crashes.
