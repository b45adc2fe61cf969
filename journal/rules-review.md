# Review of protocol 2's rules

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

## What is left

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

### The remainder is open

P1 to P5 do not force it. At 0.8 s, 6.67 blocks a second × 72 honest runs is 384 median lanes, of the 668 that the honest 600
are worth. The loss comes from uniform draws and the prefix margin. If the honest answer a share `s` of their seats, a seat gains
`g = 4s/3 − 1`, and the margins of 30 and 6 take `24/g` honest seats. At `s` = 1 that loads a median lane to 0.64, so every lane
over 1.56 times slower saturates. That makes `s` 0.96 and the load 0.75, and so on with no fixed point. By this estimate, which ignores
waste, no order of work carries blocks much over 0.7 s.

A cure must give a slow lane's seat to another without raising the liars' share, or leave habitual latecomers out of draws without
reopening finding 10. Neither was tried.

Wrong guess: that deferring surplus seats, in the planner alone, would do. No planner change got below 422.
