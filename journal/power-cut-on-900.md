# A power cut of 900 real processes

Date: 2027-01-08 · Kind: measurement · Crate: ordering · Status: stands

**The question.** After a cold start nodes [hold finality back](../docs/recovery.md#the-hold) for 30 s. That had run only in simulation and on small networks, and verdicts must still come within 60 s of the restart.

**The run.** `scenarios/realistic.toml` with this event added, as `lattice run FILE --duration 110s --cpu-share 0.01 --seed N`. All 900 shared one otherwise idle AMD EPYC of 32 cores. The new commit was `7513de59`.

```toml
[[event]]
at = "40s"
until = "45s"
kind = "crash"
group = "all"
disk = "kept"
```

Times count from second 45, when the restart is due, so they include starting 900 processes on that machine.

| Release | Seed | First verdict | First of a block that was due after the restart | Longest wait | P5 | Bad blocks punished | `no-quorum` |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 9101 | 54.0 s | 54.0 s | **61.2 s** | **Broken** | 8 of 8 | 0 |
| 0.5.0 | 9102 | 47.8 s | 49.0 s | 55.3 s | Held | 8 of 8 | 0 |
| 0.5.0 | 9103 | 48.8 s | 48.8 s | 52.8 s | Held | 7 of 8 | 0 |
| 0.4.0 | 9101 | 21.6 s | 50.7 s | 108.4 s | Broken | 2 of 8 | 4 |

The other promises held in all four, and all 734 blocks of each got verdicts.

**What it shows.** Verdicts came again within 60 s in all three runs, with 6 to 12 s to spare. But a block that was open at the cut also counts the time before it, and in one run at least two missed their minute, by about 1 s. That is a miss.
Of the 48 to 54 s the hold is 30. Where the rest goes was not measured. With 20 validators the same run took 30.3 s in all, so the likely cause is 900 starts that share 32 cores.

The row of 0.4.0 is one run, and no fair comparison: its virtual CPUs waited 1,270 s for their host, against under 3 s in the others.

## Where the time went

We ran the same scenario on 200 processes, and counted datagrams and CPU time each second. The processes were up within a second, so our guess above was wrong. The cost is the joining.
It took 560,000 datagrams and 29 core-seconds, which is 14 datagrams for each pair of nodes. That grows with the square: 900 nodes need 20 times as much, or 18 s of 32 cores. Only then did the hold's 30 s begin.

| Change | Gain |
|---|---|
| The hold counts from 3 s after a quorum with their own records has answered, if the node joins later than that | Whatever joining takes beyond that. A witness still has 33 s from when that quorum is up |
| Count from any quorum's answers | Not built. Two nodes that had waited beside a wiped one would leave a third, restored later, no hold at all. So answers gained the standing `Listening` |
| Ask again only those whose answer holds the node up, and eight others | None that we could measure at 200, where a round reaches everyone anyway: 610,000 datagrams on a far busier host. With more nodes than a round's 200, the questions now go to those that are needed |
| Keep counts of the standings | Each message used to walk all answers several times. Not timed by itself |

Of the 14 datagrams, 5 are questions, 4 are answers, and most of the rest appear by their size to be the link's pings and echoes. Two rounds of questions are the least that rule S4 allows.

## The same three seeds again

These ran on `a5336cf5`, which has the changes above and a reworked link. Times are seconds from the restart, and the middle columns are those of the 600th node.

| Seed | Started | Joined | First verdict | Longest wait | P5 | The machine waited for its host |
|---|---|---|---|---|---|---|
| 9101 | 7.0 | 17.9 | 56.0 | **63.2** | **Broken** | 163 s |
| 9102 | 6.6 | 16.6 | 49.2 | 54.2 | Held | 27 s |
| 9103 | 6.0 | 16.0 | 44.7 | 48.7 | Held | 10 s |

That is no clear gain, and the logs showed why. Starting a quorum does take 6 to 7 s at this size, and joining 10 s more. The first 300 to 400 nodes then held for 23 to 26 s, but those that had started last held for all 30.
Rule H2 should have let them end with the rest. It needs the word of 301 peers, and a holder asked eight a round, so it never applied. A holder now also asks a 32nd of the seats in each round, among those whose end it does not know.

In two runs the first finalization also came several seconds after a quorum's holds had ended. Each node sends its mark to all as its hold ends, and again 2 s later, which is 1.6 million datagrams.
We take that for the cause, though we did not prove it. A node now tells six peers a tick.

| Seed, on `7839838b` | First verdict | Longest wait | P5 | Bad blocks punished | The machine waited for its host |
|---|---|---|---|---|---|
| 9101 | 43.0 | 50.3 | Held | 8 of 8 | 93 s |
| 9102 | 46.3 | 49.6 | Held | 7 of 8 | 7 s |
| 9103 | 41.3 | 45.4 | Held | 7 of 8 | 2 s |

All promises held. In both tables the first verdict is when the first node was ready. We did not run the two changes apart, this commit also has a new planner, and these are the seeds whose logs led to the changes.
The floor on this machine is about 39 s: 6 s to start a quorum, and a witness's 33 s.
