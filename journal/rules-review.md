# Review of protocol 2's rules

Date: 2027-01-06 · Kind: review · Crate: ledger · Status: stands

A model that wrote none of the rules searched them for wrong verdicts and free attacks, from 3a656a0 on. It read the
ledger, the rules, the planner and the lane's checks, reasoned first, and then tried to prove each guess.

## What was searched

- **A grid of 245 scenarios** in `lattice sweep`, from seed 7000 (1 seed at 900 validators, 3 at 100 and 200, 8 below).
  Sizes: 4, 7, 10, 30, 100, 200, 900, with the seats that `lattice genesis` gives. Bad blocks: invalid, 1.1, 2, 2.4, 3, 4
  and 30 s. Faulty: always exactly `n − q`, as coverers, coverers who object, censors who shade, half of them down, or all
  but one down. On 3d9512a and 6db7eb2 no promise broke, and no honest validator was slashed or benched.
- **Arbitrary logs** with 4 to 200 validators, odd rules, extreme readings and steps of 0 to 3 s, with overflow checks, and
  a restored copy beside each height. 1,500 logs (128,326 verdicts) on 3d9512a and 600 on 6db7eb2: no panic, no divergence,
  no block open after 50 s.
- **Scripted liars** in the simulator, who see the ledger and choose when to answer. This took a throwaway hook in
  `simulate_with` that sends their entries. Usually two seeds a case, so "none" below is weak evidence.
- **Ledger tests** for what a leader can foresee. They are in `crates/ledger/tests/ledger/attacks.rs`, and each failed
  before its mend.
- The handover from protocol 1 and the bench's release were only read. Nothing ran on real processes.

The grid found nothing. Every finding came from reading, and needed liars who choose a moment or a number, which scenario
files cannot express.

The strongest script is the *stalling third*. It passes at once where it holds 3 of a block's first 5 seats, which keeps
every block under B2's margin. Elsewhere it passes after 5 s, and approves only once the honest would settle the block
anyway. So it is never absent and risks no stake.

## Findings

| | Attack | As found | Outcome |
|---|---|---|---|
| 1 | A seed held the slot, which a producer picks among 2^32, and a leader knows its beacons | With 18 checkers, slot 132318587 was accepted by liars alone. With 30, by arithmetic, one search in 11 succeeds | Mended in 9d8429f |
| 2 | A dispute closed once no slash could change, before the bench could | A 2.4 s block closed at 700 reports, at no cost to anyone | Mended in 9d8429f |
| 3 | The queue was oldest first, so 20 producers could fill it | 246 and 262 of the other shards' 600 good blocks rejected | Mended in 9d8429f: none |
| 4 | The stalling third | 149 and 190 of 1,200 rejected | None since 4d13f4a, up to blocks of 0.6 s. **Open** above |
| 5 | In a storm, all liars on a block object at once, and bear out their opener | Up to 18 rejections a run that benched no one | Mended in f5b7774: none |
| 6 | A leader has just those left out whom the coming seed would draw, as openers or as absent | An invalid block accepted in 3 of 140 tries, and 7 of 7. The second way is free | Mended in 4d13f4a, up to 12 faulty terms in a row |
| 7 | Blocks at `back_limit` reach neither margin, and drew backers without end | 20 producers made 211 and 300 honest validators absent | Mended in 4d13f4a: 13 and 21. **Open** with 300 down |
| 8 | Liars' passes arrive first, and were counted against the vouches so far | 22 good blocks rejected, those looked at without one honest pass. It came with the mend of 4 | Mended in 4d13f4a |
| 9 | Liars were most of an accepted block's reports, and taught every trim | Estimates moved by 1.34 or 0.70, and three 4 s blocks were accepted | Mended in 4d13f4a and 7cec4d5: within 1.01 on 6 seeds |
| 10 | Censors drop the same half of the honest until their back-off is minutes long, and then fall silent | 838 of 60,000 rejected, on 3 of 6 seeds | 2 of 60,000 since edca1ed. Those two are **open**, and not diagnosed |
| 11 | Most honest backers passed on good blocks for 80 s, probably because liars had set an anchor's length | 8 of 48,000 rejected | Not seen in 56,004 since 7cec4d5. The cause is unproved |

Findings 5, 8 and 9 are one mistake: a share of those who have answered is no sample, since liars answer first.
Findings 1 and 6 are another: a draw is fair only if all its inputs were fixed before anyone knew the seed.

## What was left then

The [second review](#where-each-finding-stands) has today's state of each row.

| Case | Figures | Forced by P1 to P5? |
|---|---|---|
| A stalling third, when every block is heavy | Of 1,200: none rejected at 0.6 s, 368 and 410 at 0.7 s, 626 and 641 at 0.8 s | No: it is open, and breaks P7. The 60 honest checks and a dozen vouches of each block need under 60% of the honest lanes. Draws ignore speed, so the slowest saturate |
| 20 producers flood 1 s blocks while 300 are down | 7 and 30 of the other shards' 600 rejected | No: open. Shards take turns by blocks, and such a block costs up to 160 backers |
| A stalling third delays every block, and keeps `bad-block-flood` raised | Median 11 s, p99 21 s | That it loses no stake is forced: P1 allows no slash without a wrong estimate. The length of the delay is not |
| With about 100 validators and 30 checkers, a stalling third leaves no one to draw | A fifth of the blocks disputed, free; none rejected | No, but harmless: the draws had already asked everyone |
| Each of 300 objectors rejects one block in a storm | 281 and 283, and all 300 benched | Yes. The objection must open a dispute, P5 limits the window, and P3 rejects without a quorum |

## Wrong guesses

- That simple tactics would do. Liars who always pass or are always silent rejected nothing: the silent go absent.
- That finding 6 was out of reach. Choosing openers greedily never won; a proper matching did.
- That learning only from well-answered blocks would let liars move the trims by 30% an hour, by choosing the blocks. An
  hour of that moved them by 2%.

## A second look at the stalling third and the producers' flood

All figures are simulated, against 5740d62, and count the rejected of 1,200 good blocks (180 s) unless they say otherwise.
They replace the first two rows of "What is left" where the commit "Keep the lanes fed while a third stalls or shards flood" is in.

### Causes

1. Stallers' seats could fill the queue's room: 300 × 2.4 s of 1,080 s, which left each honest lane 0.6 s of due work.
2. Lanes served the oldest block first, so busy ones reached their backers' seats last. The rejected blocks looked at had
   7 to 56 honest vouches, where a dozen should do.
3. The flood's victims mostly died in the queue, unstarted. When few blocks start, every shard has none ahead, and the tie
   went to the oldest block, which is a flooder's.

### What was tried

Seed 1, every block 0.8 s, where 565 were rejected before.

| Change | Rejected | Cost |
|---|---|---|
| Surplus backers' seats wait, at a margin of 7 or 9 | 553, 519 | |
| Early positions in a draw go first (two weights) | 571, 589 | |
| No spare margin for surplus checkers | 580 | |
| No doubling of backers | 505 | |
| Seats in the order of their phase's start, or of their draw | 490, 422 | |
| Room of 1.8 s or 3 s a lane, capped at twice that | 153, 281 | |
| A lane counts for at most 1.5 s | 251 | |
| Room of 1.8 s, capped at 2.4 s, and the order of the draw | 0 | `outage-backlog` 47.0 s, `stalling-censors` 50.6 s |
| The 1.5 s cap and the order of the draw | 0 | `outage-backlog` over 45 s on 3 of 30 seeds, up to 48.3 s |
| **The 1.5 s cap, and that order only during a flood** | 0 | `outage-backlog` 41.9 s on 30 seeds (43.5 s before). `runaway-flood` punishes 51 on 6 seeds (60 before) |

Against the producers' flood (90 s, two seeds, 26 and 51 of 300 rejected), serving crowded shards last left 34 and 28, and
deferring blocks with 8 passes left 0 and 27. Losing a turn for every 10 queued blocks left none. A flooder that keeps
under 10 queued loses no turn; that was not scripted.

### A stronger staller

The first script approves as soon as the honest who are *drawn* would suffice, which spares them most of the work. The *late*
one waits until their approvals are within 3 of the margin. It too loses no stake.

| Attack | Before, 3 seeds | After, 2 seeds |
|---|---|---|
| First script, 0.7 s | 80, 127, 135 | 0, 0 |
| First script, 0.8 s | 565, 569, 622 | 0, 0, but the backlog grows |
| Late, 0.5 s | 5, 6, 5 | 0, 0 |
| Late, 0.6 s | 549, 505, 449 | 16, 3 |
| Late, 0.8 s | 843, 845, 840 | 728, 711, 710 (*) |
| Producers' flood with 300 down, of 600 | 24, 51, 11 | 0, 0 |

(*) With the order of the draw always on. That variant also ran for 420 s: of 2,800 it rejected none at 0.7 s, 172 at 0.8 s,
and none against the late staller at 0.5 s.

### The remainder was open

P1 to P5 did not force it. At 0.8 s, 6.67 blocks a second × 72 honest runs is 384 median lanes, of the 668 that the honest 600
are worth. The loss comes from uniform draws and the prefix margin. If the honest answer a share `s` of their seats, a seat gains
`g = 4s/3 − 1`, and the margins of 30 and 6 take `24/g` honest seats. At `s` = 1 that loads a median lane to 0.64, so every lane
over 1.56 times slower saturates. That makes `s` 0.96 and the load 0.75, and so on with no fixed point. By this estimate, which ignores
waste, no order of work carries blocks much over 0.7 s.

A cure must give a slow lane's seat to another without raising the liars' share, or leave habitual latecomers out of draws without
reopening finding 10. Neither was tried.

Wrong guess: that deferring surplus seats, in the planner alone, would do. No planner change got below 422.

# The second review

Another model, which wrote none of the rules that it reviewed, searched what was added after 44857c2: two walks, forecasts, outages,
lanes, producers' debts and motions. It wrote three of the mends below, and no one has reviewed those. All runs are simulated.

## How

It read the ledger, the planner and the lanes' doubts, and then scripted a third of liars together with their leaders and some producers.
A hook lets the script rewrite each batch, knowing its leader and beacon. That is commit aa9c6aa, reverted since: cherry-pick it and run
`cargo run --release -p lattice-testnet --example review -- ARGS`. Motions were only read.

The last pass was on ca8a97e, with new seeds:

- **131 scripted cases on three seeds** (9001, 9002, 9004), with 4 to 900 validators, and three more on one seed. No honest validator was
  slashed and no verdict took over 60 s; one took 60 s to the nearest second. The rejections are below.
- **A grid of 588 scenarios**, 4,704 runs from seed 9100. Sizes 4, 7, 10, 30, 100, 200 and 900; good blocks with a median of 0.3 or 0.7 s; bad
  ones invalid or of 1.1, 2, 2.4, 3, 4 and 30 s; and exactly `n − q` faulty, who cover, object, censor, are half or nearly all down,
  or lose their seats while the rules change. From 10 validators up no promise broke and no honest validator was benched. At 900, no invalid
  or overlong block was accepted. Findings 21 and 22 are the smaller ones.

## Where each finding stands

**Five are open, and P1 to P5 force none of them: 13, 19, 20, 21 and what remains of 12.** Finding 17 is open in part.
The collapse in 13 was mended afterwards, and nobody has reviewed that: [two-walks.md](two-walks.md#the-collapse-and-its-cause).

| | Attack | As found | State on ca8a97e |
|---|---|---|---|
| 12 | Producers flood valid blocks, which cost them nothing. Leaders log a 1.9 s block only where liars will hold 3 of its 5 backers' seats | 13 producers: 115 of the others' 810 rejected. 52 with stallers, 40 with 300 down | Mended in bd44299: none with 13, 20 or 30 producers. **Open** at the usual pace: with stallers, 30 producers of 0.94 s blocks cost 9, 15 and 41 of 300, and 20 producers of 1 s blocks 2, 2 and 3 of 600. Thirteen cost 12 of 810 once, on 7c421aa (`--flooders 30 --flood-ms 940 --stall --modest`) |
| 13 | Stallers also censor, and stretch their terms; every block takes 0.8 s | 232 of 510, with 400 validators. 151 of 1,200 if they only pass | Those who only pass: mended by 8f1ff9b and ea9361e. Stallers: **open**. 0, 2 and 289 of 1,200; at 0.7 s, 0, 0 and 1; at 0.6 s none; with 81 validators 0, 0 and 7 of 180 (`--work 800 --stall --release never --censor 100 --lag`) |
| 14 | Liars claim 64 lanes, so the queue is sized for the honest half that has several | 314 of 2,000 after an outage | Mended in 8dd17a7: none. With censors, see 20 |
| 15 | Censors make most validators quiet, so a first draw takes hundreds of backers, and 80 liars pass. Early rounds draw all 897 checkers | 14 of 1,200 ordinary blocks rejected within seconds, and 7 disputes that no one opened | Mended in 8f1ff9b and a1a5409: none |
| 16 | Liars look alive but stay mute in a dispute, which waits to slash a backer who claimed 44%. Censors drop blocks too | P5 broke in 2 of 28 runs of 400 s, by up to 1 s | Mended in e97d5d4: 54 s at most on those seeds. The rest comes with drawn leaders: the ledger cannot see how long censors kept a block out. promises.md now gives those odds |
| 17 | Seats' own motions lengthen every later proof. Whoever sees a rotation can copy its key | By reading: 16 identities in a motion; a rotation blocked for good | Mended in 1ff1c91 and aa129e3. **Open** and free, but it harms no verdict: 15,600 handovers a year, and a lying leader can spoil each try at a rotation ([seats.md](seats.md)) |
| 18 | Liars approve first with 0.1 s, so every honest lane doubts itself, and runs the block twice and an anchor | At 0.8 s, 871 of 1,200 rejected with censors, and 1,125 of 2,000 after an outage | Mended in 0639ed8: none |
| 19 | The same where units foretell no times | | **Open.** None at 0.4 s or in the usual mix; 189 of 600 at 0.5 s; 361 at 0.8 s (`--work 500 --claim-all 100 --secs 90 --more traffic.workload=~memory~`). Stallers: 0, 2 and 56 of 1,200 at 0.8 s. Without a forecast, the check is what keeps P6 |
| 20 | Stalling censors after a 2-minute outage; blocks of 0.8 s; half of the honest have 16 lanes | 1,130 of 2,000 | **Open**, not diagnosed, and worse than earlier that day: 403, 574 and 614, against 6 and 1 on two commits before ea9361e (`--work 800 --outage 120 --secs 300 --lanes 16 --stall --release never --censor 100`) |
| 21 | With 7 validators and one checker, liars alone accept 3 s blocks. Their false lengths seem to spoil the anchors | An honest validator slashed, on 1 seed of 12 in 4 scenarios. 44857c2 does it too | **Open.** Not seen with the 2 checkers that `lattice genesis` gives 7 validators |
| 22 | With 4 to 10 validators, the audit faults the rejection of a 0.8 s block | 4 of 252 scenarios, on the seats of `lattice genesis` | No wrong verdict: so few machines put the reference up to 1.2-fold from the scenario's median, and P7 goes by the reference. None with it pinned |

These cost the liars something, and follow from the promises:

| Case | Figures | Why |
|---|---|---|
| Stallers all object once a 0.8 s block is 20 s old | 0, 0 and 41 of 1,200 rejected; in that run all 300 were benched | The objection must open a dispute, P5 ends it, and P3 rejects without a quorum |
| A backer claims 44%, and a checker objects | Up to 2 of 2,667 rejected, in 37 or so disputes that bench about two liars each | P3 rejects if the backer is slashed or the objector is not |
| Covered 2.5 s blocks flood, and an honest opener's dispute gets too few reports | Up to 6 honest validators benched in a run, beside 32 or more liars. In 15 minutes, at most 22 beside 137 (a1a5409) | P7, not P1 to P5: such a dispute looks like a liar's, who must be benched. It takes no stake |

The first review's open rows: the stalling third at 0.7 and 0.8 s is mended (a0d8db4; none of 3,600 at 0.8 s), as is the producers' flood with 300
down (none with 13, 20 or 30 producers). Stallers still delay every block at no cost: at 0.8 s the median is 8 s and the longest 34 s.
Its finding 10 did not recur in three runs of 400 s, which is far shorter than the runs that showed it.

## The sampling bound

No way round it was found. Each walk is a supermartingale whatever the suspects are, if they were fixed before the seed was known, and
stopping a draw early or late moves no seat. Choosing 300 honest suspects raises the chance from 9.7 × 10^−11 to 1.8 × 10^−9 for each seed,
as documented. Two gaps are now stated in protocol.md. A block's later rounds follow its first seed, so after 48 heights their suspects can
be chosen; every honest checker would have to stay silent that long. And the absent are not drawn as backers, which weakens the
bound on rejecting a good block. This is argument only: no simulation can see such odds.

## What was tried for 12 and 18

Rejected of the other shards' 810, with 13 producers who grind 1.9 s blocks and a stalling third, on seeds 8101 and 8102:

| Rule | Flooding | One block in 5 s |
|---|---|---|
| Hasty shards go last, and share 54 places | 34, 156 | 139, 148 |
| And a shard whose checkers find its block long needs the margin | 0, 0 | 0, 0 |

Sending shards with a refused block to the back of the queue as well took 13 producers of 1 s blocks from 54 and 102 to none. Only a refusal
does that, since lying checkers can raise the other doubt against any shard. The price is that hasty shards share 15 to 25 blocks a second.

For 18, the first try took a block's length and its rate of approvals from liars' hands. The three runs still did not end in 100 s. With
the lanes' doubt mended, they rejected none with or without it, so it was left out.

## Wrong guesses

- That 16 showed as waits of 63 and 67 s. The script dropped liars' reports after the batch was chosen, so they crowded out honest ones.
  And a claim of 55% holds no dispute open; it must be under half of the honest median.
- That 18 came from the queue's estimate. It was the first review's one mistake again, now in the lane: those who have answered are no sample.
- That one seed would show a collapse. Finding 13 rejects 0, 2 or 289, so every "none" on three seeds is weak evidence.
