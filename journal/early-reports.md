# Reports before a dispute opens

Date: 2027-01-10 · Kind: decision · Crate: ledger · Status: stands

## The problem

A dispute's class, its opening and its quorum each waited for a height, since a guarded report counted only inside a band. A false objection's crew began only after the class.
Among [1,023 real validators](where-the-time-goes.md), a reporter waited 2.35 s to be asked and 0.5 s to be allowed to report, against 1.2 s of running.

## The choice

The ledger keeps a guarded report that comes too soon, and admits it anew once the block has a band and a dispute (N5). Until then it is no first version, so the proof of P6 does not change.
A held objection starts a whole crew at once. That is `5ab3433d`. Its author's notes were lost, so we have no figure for it alone, and none for the options that were tried.

On 1,023 real validators at `8d0c64c8`, which also has sheets and windows, a reporter waited 0.83 s to be asked and 0.21 s to be allowed to report.
In the simulated `world-calm` the mean dispute now has its class and opens at the same age, 1.4 s, and has its quorum at 1.7 s.

## What it broke

**A censor could defeat the canvass,** which a tester (a model that wrote none of the code) found. An honest lane may now sign twice: early as measured, and then corrected into the band.
D4 took any report in a batch for a version of the answer that a voter had found. So a censor could log the first, which is refused, and voters would not miss the second. A good block could be rejected.
A guarded report now stands for an answer only if it would count. No release had the bug.

Scripted liars did not answer a head start, so a dispute could end before they had lied. They now answer it, as lanes do.

## The stragglers' second

With the other waits gone, [the second for lying witnesses](stragglers.md) was most of a false objection's wait. In that real run, about half of the false objections had a quorum and then waited for 300 further reports.
The second had been sized for blocks of up to 1 s. A witness that runs the block is late by at most a slow machine's run, so we tried multiples of the band's upper end, capped at 1 s.

These are 900 simulated single lanes, of which 60 triple their times, with two false objections a minute for 160 s, on eight seeds from 100.

| The wait | Slashes | Median dispute, s |
|---|---|---|
| 1 s, in 0.6.0 | 2,788 | Not noted |
| 1 s | 2,804 | 3.1 |
| 2 times | 2,806 | 3.0 |
| **1.5 times** | 2,803 | 2.7 |
| 1 time | 2,791 | 2.5 |
| 0.5 times | 2,764 | 2.2 |
| None | 1,590 | 1.8 |

We took the shortest that loses nothing beyond chance. With the same liars in `world-calm`, on two seeds, the p99 fell from 3.7 to 3.0 s, with 944 slashes against 931.
A witness that delays its lie on purpose escapes sooner than before, but it could always escape so.

**Real machines showed no gain.** At `8fa6c1a0`, with this and [the changes to crews](crews-before-seats.md), `world-storm` took 7.6 s against 7.7 s, and its median rose from 5.0 to 5.7 s. Each is one run.
In the earlier one the slowest disputes were logged only after 2.4 to 3.3 s, and heights took 0.6 to 1.1 s at the peak. Neither lies in a dispute's own steps.
