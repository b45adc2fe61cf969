# Planning for classes and bands

Date: 2027-01-08 · Kind: decision · Crate: planner · Status: replaced

## The problem

Under protocol 5 a bad block's dispute opens only after a margin of votes, where one objection used to do. And a false reading costs nothing. The prototype of [one band](one-band.md) was late for both reasons.
I traced the slowest blocks in the simulator, second by second: their votes, who was asked at which priority, and their turn.

All figures are simulated longest waits, in seconds. The cartel is `cartel --duration 120s --median 550ms --workload memory --upgraded 270 --censor --objectors 3 --escape pull --jitter 0.12 --work 800ms`.

| Case | 0.4.0 | First port | Now, on seeds that I did not tune on |
|---|---|---|---|
| `third-down` | 31.4 on 8 seeds from 880000, and 40.8 on 16 from 992000 | 44.7 on the 8 | 32.5 on the 16 |
| `outage-backlog` | 55.1 on 20 seeds | 59.6 on 8 | 52.1 on 40 from 993000, and 53.9 on 48 a few changes earlier |
| The cartel, `--seats grudge` | 36, where such a lie was an approval | 77 to 108 | 27 to 46 on 12 from 993000 |
| `--seats oppose`; ambushes with `lure` and `skewed` | | | 37; 19 and 16, on 4 each |

`lattice run small` kept P1 to P7 on 40 processes, with a longest wait of 5.5 s.

## A bad block waited behind its own surcharge

W10 puts a shard's turns back for blocks that take many runs. A bad block's margin now counted as such, so the block's turn moved 72 s away while it waited for those runs. The slowest lanes never came to it.
Staked blocks are no longer charged. Twice their margin runs them first, and their head start lasts while they look bad. Together that took `third-down` from 44.7 to 32.2.
The longest that I looked at afterwards had its quorum at 12 s, and then waited for the dead, as in 0.4.0.

## A storm in a small network

With 100 overlong blocks a minute among 90 validators, the classes alone need about 82 of the 90 s in which those blocks come. 0.4.0 needed one objection, and missed the minute on two of four seeds.

| Change, each on top of the last | Longest of four seeds |
|---|---|
| The above | 130 |
| No spare runs and no running on in a storm | 152, though undisputed blocks' median fell from 84 to 37 |
| Slow seats are relieved on the way to a refusal too | 68 |
| Blocks that look bad take no sure place at the door | 74, and dropped |
| In a storm every shard has all its places | 58; two of the next four seeds are still late |

A bad dispute with no crew ends when its block is 55 s old in the log, so any wait at the door made it late.

## The backlog's last lanes

With exactly a quorum up, a dispute needs the slowest lanes, and in a backlog those never run out of seats. It reached 590 reports in 25 s, and then used its whole window, after 28 s at the door.
The rule that makes the slowest urgent needed more than ten reliable lanes left, and the last ones look late.

| On 32 seeds | Late | Longest |
|---|---|---|
| Before | 2 | 67.1 |
| Every quick dispute may borrow the seats' time, not only a good block's | 3 | 63.0 |
| And the last fifteenth of the validators put it first | 0 | 59.4 |

I did not measure the last rule without the loan. The 59.4 was a block of a shard that had been put back by 45 s before the outage.

## False readings

Grudgers were outvoted on every block, and still lost their places among the written off. They were then counted on, and good shards were charged for them.

- **A wrong guess:** that their suspicion lapses while censors close no block. Stopping that clock left 50 to 95 ([the patch](planning-for-classes-stalled-suspicion.patch)).
- **The cause:** a reading clears a name when it is logged, and is blamed only when its block closes. In a backlog that keeps a liar's habit under that of the honest whom censors make late. Clearing only for supporting readings gave 39 to 57.
- **Chosen:** an outvoted validator that the ledger has flagged comes first. That gave 31 to 46, and a restarted node knows it at once.

**I then broke it.** Relieving seats on the way to a refusal took this case to 250, and I landed that without running it. Liars vote first, so a refusal looked cheapest for good blocks, and idle liars looked like perfect stand-ins.
A refusal is now sought only if most trusted votes are against, and is relieved only on a staked block.

One seed in eight was still late, by up to 20 s. A good block from the attack's first seconds, before anyone was written off, had cost its shard up to 49 s of turns.
Refunding when its opponents are written off was not enough, since such a block often closes first. Refunding at its acceptance took that seed from 80 to 45. Relieving only half as readily gained nothing.

## Silence on chosen blocks

A simulated third that answers all good blocks and no bad one is never written off. Each round of stand-ins was a third short, and blocks took up to 122 s (`cartel --escape guarded --producers 4 --duration 150s --seed 740000`).
Hedging further down the order as the block ages gave 72 to 108. Hedges left out the slowest quarter of the lanes, and without them a walk gains nothing against a silent third. Letting those in too gave 40.

## Dissenters in a short dispute

A crew counted on liars who had voted against the block, so on heights of 4 s the last honest lanes were asked late. Of 600 runs, 12 rejected a good block; leaving dissenters out made that 3, and plain silence gives 5.
Asking everyone four heights sooner gave 10 and 5, so I dropped it. In the one remaining run that I traced, everyone was asked in time, and nothing honest was logged for the whole window.

## A quiet log that looked censored

D2 was then changed to keep a dispute open, for up to twelve terms, while the log hears no more validators than can lie. CI's `a_slow_disk_that_was_not_needed_for_a_minute_is_then_needed` failed on that.
Three of four had reported, the fourth was down, and nothing else was open. So no one had anything to say, and twelve slow terms outlasted the minute.

The ledger cannot tell that log from a censored one. It could wait only for those whom it has heard lately, but an idle honest validator is unheard too, and would lose the protection.
So the rule stays, and those who have reported now say hello in such a silence. One honest leader logs that, and the dispute ends by its usual rules.
