# Leaders by lot, and timeouts that follow measurements

Date: 2027-01-06 · Kind: decision · Crate: ordering · Status: stands

## Problem

On `8a24b84` the order of leaders was a public shuffle. Fifteen dead leaders in a row stopped the log for 64 s and
twenty for 124 s: more than 1.5 s each, because the collectors of nullify votes were the next leaders, who were dead too.
A third of 900 can hold 300 places in a row. Timeouts were fixed, so 1.6 s syncs or 1.2 s of one-way delay stopped the log.

## Who leads

| Option | 300 bad places in a row | Why not |
|---|---|---|
| Spread the collectors, keep the order | 300 × 1.5 s = 450 s | Misses P5 from 40 in a row |
| Skip leaders that did not sign the last certificate | 300 × a round trip and a pairing: about 75 s at 150 ms | A silent liar signs, and still costs 1.5 s |
| Seed the order from the last beacon | Unforeseeable | The leader picks which of its beacons is last, or withholds one: a bad leader follows a bad one with chance 0.55, not 0.33. Nodes that lag do not know the leader |
| A threshold beacon | Ideal | Needs a distributed key generation, and the keys are fixed |
| Each validator draws a ticket by its own VRF, and the lowest shown wins (chosen) | Cannot be arranged; the dead never win | Nodes can disagree on the leader |

The figures are arithmetic; only the last was built. Disagreement is harmless only because safety rests on
[locks](locks.md), and it can be caused only by whoever holds the best ticket, who could waste the term anyway.

Twelve candidates would each broadcast. They wait 50 ms for each place of their expected rank, so most hear a better ticket
and stay quiet. Since dead validators cost no timeouts any more, the reason for long terms in
[pace-and-terms.md](pace-and-terms.md) is gone, and terms went from 8 views to 4: with a third of censors, a block's 50 s
held 9 terms, and at most one honest one with chance 10⁻³.

What it gives up: in a network of four, the old order let one censor lead at most one term in a row. Now seven in a row have
chance 4⁻⁷.

## When to give up

Doubling after each failed term is the textbook answer, and is wrong here: five silent leaders in a row (one term in 240 with a
third of liars) would cost 46 s.

**First try (`9149ad6`).** Add 100 ms for a silent term and 750 ms if the leader's proposal was seen, since that shows a
leader who is alive but late. It passed the slow disks (verdicts in 17 to 29 s). The fault simulation then killed each leader as soon
as any node named it, which is just after its first proposal. Every node took it for late: the terms took 4.3, 5.4, 6.5, 7.7,
8.8, 10 and 11 s, and eight dead leaders stopped the log for 55 s. That was worse than the code it replaced. The wrong guess was
that a proposal is evidence of life. It is evidence only of life a moment ago.

**Kept (`c19eab8`).**

- A leader that is still collecting says so every 450 ms, and 1.5 s of silence ends the term at any stage.
- A liar can say so too, so a term has one limit in all, 4.5 s. Before, a slow censor could use 9 s of log time and a last timeout.
- Growth that a leader can trigger must be small. The large terms of the allowance are therefore a node's own measurements: its
  syncs, and its median round trip over peers. If a quorum needs slow nodes, their patience is enough, since a nullification needs
  their votes too.

By the unit test's arithmetic, twenty dead leaders in a row take under 40 s and eight stalling liars under 51 s. Nine outlast a
minute. A run of nine starts at one term in 3⁹ ≈ 20,000 if a full third stalls whenever it leads. No protocol with one leader at a
time removes that tail; it can only be made thinner.

**A limit for each view too.** With only the term's limit, one liar in six that showed its ticket and never proposed kept a
whole-window dispute open past 60 s (seed 199). Each such term took 4.5 s and counted as 3 s of log time, on which blocks' deadlines
run. Letting log time catch up would have made every outage eat into the windows. Instead a view now ends after 2.5 s, so a leader
can use more only by making heights, which move the clock.

## Liars that do not lead

"Faulty validators win a third of the terms" says nothing if they can waste the other two thirds. The fault simulation's
liars never did, and hundreds of seeds passed. A second model then read the voter as an attacker would, and found three
ways to do it in every term. Each became a test in `overlay/tests/liveness.rs` that failed before its fix.

**An early proposal.** A proposal for the next term was held if its ticket was the best so far, and judged when that term began,
even if a better ticket had been shown since. Any candidate could get an invalid batch in before the honest tickets, which
wait for a tick and their rank, and all then gave up at once. With a third of liars, 99% of terms have such a candidate.
A held proposal now counts only while its ticket is the best.

**A hidden lock.** Anyone could prod for notarize votes. Liars that withhold their own votes from the leader can thus complete
its notarization in private, and show it to two honest validators just before the term's end. Those lock and refuse the
next leader's batch, whose votes give the liars their next private notarization. We had thought it enough to send one's lock
to the next leader on giving up, but the lock can come later.

| Option | Why not, or what it costs |
|---|---|
| No lock once a node has given up | A nullification needs only 301 of 600 honest votes, so the rest can still be locked |
| Votes only for the proposer | Ends the private notarizations of honest batches, but a liar's own term still costs the next one. Kept as well |
| The next leader proposes again when told of a lock | Its voters have used up the view, and only a certificate opens another |
| The next leader ends the failed term for all, asks, and waits, as in HotStuff-2 (chosen) | A round trip and up to 200 ms after each failed term, and nothing otherwise |

Only the second and the last were built. At first the leader waited after every nullification. But on a slow network every term
ends in one, by its leader's resignation, and the slowest dispute among seven with 1.2 s of one-way delay went from 81 s to 98 s.
No valid batch can follow one that used up its term, so the wait is now left out there, which gave 81 s again.

The rule "no lock once the term has ended" also had a hole: it compared views, and a
nullification opens the same view as the term's last notarization does.

**Crowding out relays.** A proposal was resent through those who had asked for it, signers of the last certificate first. Liars
that sign nullifications, always ask and never relay soon make up all the relays. Among 100 validators, 57 of the 67 honest had the
proposal after five rounds, and all 67 are needed. Sending it straight to all who ask would cost the leader up to 299 × 256 KiB. It now goes
through those who have voted for it, whom a liar can join only by helping or by forging a vote.

**Left as it is.** Votes are checked only as a sum, and forgers are found by halving. Among 900, a collector needs 2 ms with no forger,
0.2 s with 30, 0.4 s with 100 and 1.1 s with 299 (one run, test profile, on a busy machine). It then shuns them, but each leader must
find them for itself. So a third that forges every vote costs most terms about a second, and a slow leader its term.

## Loss with exactly a quorum

At 30% loss among six of nine, the slowest dispute missed its minute on 2 of 18 seeds, and on 5 of 18 once leaders polled for locks. The
pause between prods held an eighth of the stretch, so loss slowed its own repair, and ticks rounded it up to 300 ms. Without the stretch
1 of 24 missed. Taking the stretch out of the pause between resent proposals changed nothing, and was dropped. Three copies of each later
prod took the median from 49 s to 44 s, and gave 38 to 46 s on 24 seeds among eleven of sixteen. One seed among six of nine still missed: its
heights were brisk, but its last entries reached the log 21 s after the submission, and the dispute then used its whole window.

The test's largest networks still failed then, with heights of 1.7 s: a voter that had lost a one-datagram proposal needed a prod, its
request and one or two more hops. Small proposals now go again directly, in three copies, which gave 39 to 44 s on six seeds with 31 and 46 validators.

**The term's limit went to 3.3 s.** At the 450 ms pace an honest term takes 1.8 s, so a third of censors who also stalled for 4.5 s
held 56% of the time. In the simulator that cost 34 good blocks on 2 of 18 seeds; at 3.3 s, none on 30. It also moves the run that
outlasts a minute from nine to eleven.

**Slow networks still missed the minute.** An independent review measured 81 s at 1.2 s of one-way delay and 76 s with 2 s syncs, for a dispute that
uses its whole window with five of seven up. Heights took 5 s and counted as 3. An honest leader now counts up to 3 s *plus its
allowance*, which leaves an outage on a brisk network as cheap as before. Then terms were the cost: one or two heights, and a change
of leader worth another. So a term is also as long as five views on measured delays. The slowest verdict of four seeds, in seconds:

| Exactly a quorum of seven | Log time keeps up | And terms fit |
|---|---|---|
| 1.2 s of delay | 57 to 64 | 52 to 62 |
| 1.6 s syncs | 53 to 68 | 48 to 65 |
| 2 s syncs | 57 to 74 | 49 to 65 |

What is left over 60 s is a block's 50 s in the ledger and the heights before and after. The simulation's judge went from allowing
20 slow heights on top to 5, and back: that was a guess from 48 runs without
restarts or liars, and of 6,144 seeds with them a handful broke it. Its check that no height holds more than 3 s became 10 s, and 3.5 s in plain outages.

Three more faults showed only at exactly a quorum on a slow network, where one node's refusal costs everyone's longest timeout: voters with
fast disks refused a term's last view that the slow still allowed (now only the timeout ends a term); jitter added up to a refusal of
the leader's clock (the allowance is now forgiven); and one lost resignation (now repeated). The last fix was wrong at first. It
repeated *any* nullify vote of the leader, so a slow node that the quorum needed followed a fast leader's own timeout in every term, and the
log stood still (seeds 20653 and 20965).
