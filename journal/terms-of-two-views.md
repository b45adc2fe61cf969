# Terms of two views

Date: 2027-01-10 · Kind: decision · Crate: ordering · Status: stands

## The problem

In `world-third` a third withholds its answers from second 45, and censors from second 65. Undisputed blocks had a p99 of 56 s in 0.6.0, and the goal is 7 s.

A trace of every height showed three causes.

1. **Places.** At most about 400 blocks could be open, and each stayed for 2.7 s. That is 150 of the 200 a second, and the rest queued at the door for up to 35 s.
2. **Runs of censors.** A term was 1.7 s in which no answer was logged. One block in a hundred meets four such terms in a row. Censors log new blocks meanwhile, so the places fill.
3. **The skip list.** Until one names the withholders, a block takes twice the runs. A list is used once it is 20 terms old.

The last two scale with a term's length.

## Options

Simulated, on each scenario's own seed. For these rows the caps on entries and places were lifted, since sheets had not landed. Waits are in seconds.

| Views in a term | `world-third`: disputed / undisputed p99 | `world-calm`: p50, p99 | Its heights a second |
|---|---|---|---|
| 4 | 6.4 / 12.5 | 2.1, 3.2 | 3.2 |
| **2** | 6.5 / 5.4 | 2.4, 3.3 | 2.7 |
| 1 | 5.7 / 7.0 | 2.8, 3.9 | 2.2 |

So each change of leader cost 130 ms, for two reasons. The new leader waited for the old one's certificate, which is a hop. And it counted its pace from when it *saw* the last batch, where a sitting leader counts from when it *made* it.
Now a term's last notarize votes also go to the next leader, who adds them up itself, and a new leader takes a round trip off its pace.

These were argued, and not built.

| Option | Why not |
|---|---|
| Voters give up on a leader that leaves out their answers | Ending a term takes `q` votes, so a censor need only log a dozen honest validators |
| Voters refuse such a batch | A censor that logs half of the honest passes, and still lets no block reach its margin. One that does not now costs a timeout |
| A term goes on only while the ledger's blocks stay young | It cannot be gamed with answers, but a censor that leaves out the blocks themselves shows nothing in the ledger |
| The late and the skipped may not lead | Censors can make the honest look late. Liars would then lead half of the terms, and 21 in a row come every few weeks |
| The slashed may not lead | It is safe, and would help this scenario. A censor need never be slashed, so it would help nothing else |

## Leaders that stall

Halving the term alone would have doubled the share of a leader that stalls until its timeout. So the timeout follows: a term has four usual views, but at least 1.6 s, and at most what it had before. The usual view is the median of the last 31, which a third cannot draw out.
The floor fits two views at the slowest pace.

By arithmetic, with a third stalling on four continents, a run of four now takes about 10 s where it took 18. Their share of the time stays at about 55%, and so misses the goal of a third. To meet it, a failed term would have to cost no more than an honest one's 0.6 s, with its timeout, the votes that end it and the poll for locks.

## Why it is safe

No voting rule changes, and none of them mentions a term.

- A certificate is the same whoever adds it up. A lying next leader could keep one to itself and show it to a few, but only in its own term, which it could waste anyway. The leader after a failed term still polls for locks.
- A node in doubt sits out the rest of its term (S5). Under 0.6.0's longer terms it may have notarized one view further. That is now a term's first view, in which S5 already allows a second vote.
- A nullification of 0.6.0 is for a view that is a multiple of four, which still ends a term.
- Lists still age by 20 terms. Terms of 0.5 s make 173,000 a day, so 21 lying ones in a row have a chance of 1.7 × 10^−5 a day, within the stated 2 × 10^−5.
- There are twice as many tickets, and each shows its holder half as many seeds. So liars get as many tries as before.

## What went wrong

- **I deleted the short terms,** since two quick views take no longer than one view and a resignation did. On heights of 2 s that doubled the wait for a list, and two stories missed their minute. They are back. Their tickets are now shown two terms ahead, since the contest had taken longer than the term.
- **A free short term.** Voters could send their nullify vote with their notarize vote. But a lying next leader could then end an honest term before its batch is notarized, which raises the liars' share of the logged terms to 43%. It was not built.
- **A gap for far peers.** What reaches a leader within 0.4 s after its term was not passed on, since the sender repeats it after 0.7 s. A term is now over by then, so a peer with a round trip of 0.5 to 0.9 s could miss every leader. A leader now passes on a far peer's entries from its last proposal on. I found this by reading.

Resigning by the clock is gone, since it could never apply after a term's first height.
