# Fifty rolling upgrades from 0.5.0

Date: 2027-01-09 · Kind: measurement · Crate: cli · Status: replaced

`python -m lab.switching.rolling OLD NEW FOLDER --seeds $(seq 50)` upgrades networks of 4 to 7 real nodes under a block a second. A seed draws the operators' steps, so a run does not repeat exactly.
Each step waits for a verdict, but switches and changes of seats go on beside the next ones. There are no disputes, cut links or lost disks.

A block's minute runs only while some release could have a quorum of the nodes that are up. A node could stop that clock by taking its files too soon, so the drill also checks that each had a reason to.
Where a quorum shares no release, each status must give advice. At the end all have switched, and hold the verdicts that were served.

## Result

All 50 passed, 17 at a time on 20 cores, at a host's load of about 75. They had 9,252 blocks, 271 starts with the flag and 106 without, 40 attempts to go back, 111 kills, 27 power cuts and 30 changes of seats.
The median run's longest wait was 31.7 s, which is a cold start's hold. The worst was 47.7 s. CI runs the first three seeds.

## What earlier runs showed

| Seeds | What happened | Outcome |
|---|---|---|
| 12, 16, 26 | An old node never heard of a waiting one | [Mended](a-leader-that-was-never-asked.md) |
| 5 | 50.2 s, of which the last node took 12 s to choose | A child that starts among strangers is now counted for at once |
| 12, 42, 44 | An old node saw a certificate of the new release, and fell silent. It asks to be upgraded, but its peers no longer hear it | The drill then demands only a warning of the peers. It led to [a halt among six](silent-child.md) |
| 20 | All six had the new program, four with the flag. Those four kept the old release going, and a switch needs five signals | Left. The waiters' status says to add the flag, which the drill's operators now do. A crash would bring the switch too |

## The rough switch of 0.5.0

In [one run of a tester's](outside-check-of-0.5.0.md), 123 of 201 blocks were late, at a host's load of up to 718. Neither its rig nor its logs were at hand, and that load was not made again, so **its cause is not known**.
The nearest run was the drill from 0.4.0 with all seven nodes on one crowded core. Its longest waits were 31.6 s, and 36.7 s with a lie, against 21.7 and 31.5 s on 20 such cores, in one run each.
