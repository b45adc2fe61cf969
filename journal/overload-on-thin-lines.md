# Twice the capacity of the lines

Date: 2027-01-10 · Kind: measurement · Crate: node · Status: stands

The goal is that a real network which is offered twice its capacity delivers nine-tenths of it, and is back to its usual waits within 15 s of the backlog's end.
**For bandwidth the second half holds, and the first is missed:** it delivers about 0.83 over the whole overload, and less at its start.

## The runs

`lab/overload/lines.toml` has 36 validators on uplinks of 2 Mbit/s, and 7 tiny blocks a second. A surge raised that from 8 to 28 s. Ten networks ran side by side on three cores each of a virtual AMD EPYC, on seeds 8400 and 8401.
The host's own host took about a fifth of their CPU time, so the figures are noisy. The code is of before offers also went to the next leader.

The guess was that copies of waiting blocks use up a node's eighth of the uplink for offers, and hold up the answers that would end the backlog. [The patch](overload-on-thin-lines.patch) gives blocks a sixteenth of their own.

| Offered a second | Verdicts a second from 12 to 28 s | With the patch | From 8 s to the backlog's end, or to 76 s | With the patch | Longest wait, s | With the patch |
|---|---|---|---|---|---|---|
| 80 | 50, 84 | 69, 82 | | | 18, 8 | 7, 6 |
| 120 | 74, 78 | 52, 55 | | | 22, 17 | 26, 25 |
| 170 | 47, 83 | 56, 74 | 70, 70 | 68, 75 | 35, 31 | 36, 28 |
| 240 | 32, 39 | 52, 59 | 70, 69 | 70, 74 | 61, 53 | 53, 48 |

Cells have one figure for each seed. The capacity is about 84 a second. The wait of 61 s broke P5, at three times that. At 340 a second no run was done when it was ended at 95 s, and by arithmetic none could be.
After the surge of 170 the backlog ended at 56 to 64 s, and no block from 60 to 66 s waited over 1.6 s.

## What they show

- The rate over the whole overload does not fall as the load grows, so there is no collapse.
- Verdicts dip at first and then come in a lump, of up to 259 a second. In one traced run at 175 a second the log went on meanwhile, with no failed term in the surge. We take it that the door lets in more blocks than thin lines can bring votes for, so that all
  advance together. The door counts lane time, and knows nothing of lines. That is the thing to try next.
- The patch gains at three times the capacity, loses at 1.4 times, and changes nothing over the whole overload. Two noisy seeds do not justify a second limiter, so it was dropped.

## The lab command was too easy

`python -m lab.overload` raises the load until the network falls behind, and takes the most that it delivered for the capacity. On a busy host one chance shortfall ended that search at 50 to 69 a second.
The "overload" then delivered 1.06 to 1.32 of that, and passed three times of three. The search now ends only after two shortfalls in a row. That version has not been run to its end.
