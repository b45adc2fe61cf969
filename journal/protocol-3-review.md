# An independent attack on protocol 3

By a model that wrote none of its rules. It read the ledger, the planner and the lottery, ported the prototype review's attacks, and added new ones.

The runs are of `cargo run --release -p lattice-testnet --example cartel --` with the options shown. Unless they say otherwise there are 900 validators, 300 liars,
quiet machines, 240 s and **one seed**, so they show mechanisms and not rates. `NOISY` stands for `--unasked --jitter 0.12 --work 800ms --duration 600s --seeds 30`.
*Late* is a good block's verdict over 60 s after its submission. A dispute is *free* if it benches no liar. The quick attacks are
`crates/ledger/tests/ledger/cartel.rs` and `crates/testnet/tests/hostile_logs.rs`.

## What broke, and its mend

### Tries at an order multiplied

The docs counted 64 orders for each winning ticket. But every height's beacon went into the chain, a leader can end its term after 0 to 4 heights, and a cartel with `k` winning
tickets chooses one. So a lying term had `1 + 4k` continuations: 7 on average, at a chance of a third, and the expected number diverges. Liars know their own future beacons, so they
can search the tree of a run of terms and walk one path. These are 200 drawn days of 92,000 terms, by arithmetic; no search was run against the ledger.

| | Orders seen on the median day | Chance a day of a bad block |
|---|---|---|
| As the docs counted | 2.9 × 10^6 | 8 × 10^−5 |
| The tree | 5.7 × 10^9 | 0.24 |
| The tree, hashing at most 10^7 orders a term | 5.2 × 10^8 | 0.011 |
| Only a term's first beacon in the chain | 9.7 × 10^6 | 2.4 × 10^−4 |

The last was built, with a margin of 35, which makes 5 × 10^−5. A voter locks only on a batch that it holds, so a leader can also build its second view on the height before its term.
That doubled the tries, until a term's first beacon was kept out of the term's own seeds.

### The ledger

| Attack | Before | Mend | After |
|---|---|---|---|
| Liars approve far too long, and recentring takes their trims for the median. All honest trims run to their bound. `--validators 12 --seats grudge NOISY` | 676 of 6,000 good blocks refused | The median is taken twice, and a report over 2 × off teaches nothing | 0 |
| The same at 1.45 ×, which still counts as agreeing. `--percent 145 NOISY`, 12 and 30 validators | 854 of 6,000; 390 of 9,000 | That, and a lane's learned bias alone denies no vouch | 10; 0 |
| A false opener's fellows approve at 1.51 s, which bore it out. `--seats silent --objectors 300 --work 500ms --duration 90s` | 82 of 225 rejections free | Only objections bear it out, and over `f` approvals refute it | 0 of 271 |
| Its fellows object at the last moment. A silent third makes most of the sample's honest into backers, who were no fellows. `--seats silent --objectors 300 --escape late-fellows --duration 90s` | 69 of 314 free | Backers beyond the needed three count among the fellows | 2 of 241 |
| Liars pass late, so that a dispute ends `unavailable` and benches no one, though 596 reports refute the backers. `--producers 10 --escape unable --starved 4` | 1 of 7 free, and always in the ledger's test | A majority still benches | 0 of 8 |
| That mend spared the opener whenever passes made up the quorum, also liars' on a good block. `--seats silent --objectors 300 --escape unable --duration 90s` | 127 of 320 free | Not against over `f` approvals | 0 of 251 |
| A producer knows the sample, and starves all its honest members but the opener. `--producers 20 --their-slot 1s --escape lone-opener --starved 160` | 23 honest benched in 80 disputes | A starved sample spares the opener | 4 in 91 |

For the trims, the plain median of all left 180 refusals, and the median taken twice 108. Giving no length to a block with many silent positions cured 100 validators, but not 12, and cost 60% of the lengths.
For false openers, a fixed half of the sample cut the free rejections from 41 to 5, but doubled the honest openers that a flood benches. Making the sample's runs urgent did not help: I had wrongly guessed that its lanes were busy.

### The planner

Good blocks take 0.8 s here (`--work 800ms`), but for the objectors'. Against plain silence the longest wait was 19 s.

| Attack | Late, and longest wait | Mend | Longest wait after |
|---|---|---|---|
| Liars pass just in time, so are never late or skipped. `--seats unable --overdue-ms 700`, and `--seats refuse` | 603 and 632 of 1,600; 145 s | A pass on an accepted block counts as lateness | 43 s |
| They claim slow machines, and answer as forecast. `--slowness 9.5 --overdue-ms 0` | 1,357 of 1,600; 338 s | So does a long backlog | 22 s |
| They pass on every block unasked, so lanes also try to show it unavailable. `--seats unable --unasked --duration 120s`, and with `--censor` | 514 and 546 of 800; 278 s | No lane is seated for that any more. Heeding only the asked who are not written off gave 35 s and 51 s | 37 s; **60.4 s, with 1 late** |
| Each objects as soon as it may, on usual blocks. `--seats silent --objectors 300 --duration 90s` | 269 of 600; 102 s | Old disputes get only a share of lanes that are behind | 52 s. The rejections that P3 forces rose from 148 to 235 |
| Ten producers keep valid blocks from half of the honest. `--producers 10 --their-work 950ms --starved 305 --escape silence` | 6 of 1,200 on other shards; 76 s | Not traced to one change | 57 s |

## What still stands

- **Censors who also pass on every block take the whole minute** when all blocks are 0.8 s: 1 of 800 waited 60.4 s in a run of 120 s. A longer run was not tried.
- **A valid block that 300 of the honest lack, while the liars are silent,** is neither accepted nor unavailable. It waits for B7, and each liar's answer restarts those 5 minutes.
  It holds only its own shard's places: other shards waited 20 s at most (`--producers 5 --their-work 950ms --starved 300 --escape silence`).
- **Disputes on a producer's own blocks can be free.** If fewer than a majority get the data, or the dispute is shed, nothing benches the backers: 91 of 91 in the flood above, whose own blocks waited up to 339 s.
  A flood of runaway blocks also benched the honest opener in 5 of 33 disputes.
- **A false opener goes free if liars are half of its sample** and at most `f` report. Such a log looks the same as a true objection in a flood.
- **Blocks that share an order share backers.** A leader that logs 320 blocks at once gets 20 backed by three stakes, or 6.7 for each. The prototype review's worst was 3.6.
- **Small noisy networks.** Among 4 validators, one refusing liar got 16 of 9,000 blocks of 0.8 s refused; among 12, liars at 1.45 × got 10 of 6,000. There liars can be most of those who set a length.
  Among 4 the margin needs only one honest approval, and 5 of 4,400 blocks of 4 s were accepted (`--validators 4 --producers 1 --their-work 4s --jitter 0.12 --censor --percent 68 --unasked --seeds 100`). Among 7 it was 1 of 8,800 in two such sweeps.
- **A lying leader can copy a new key into a motion of its own** before the true one is logged, which forces new keys. Argued only.

## What found nothing

No run slashed an honest validator.

| The prototype's hole, or a new try | Run | Result |
|---|---|---|
| Forged lengths | `--percent 40 --censor` | None of 404 was over 1.5 × off |
| Liars choose what teaches | `--percent 145 --censor`; without censors on noisy machines for 15 minutes | Honest trims moved 2%. In the second, 21 of 5,734 lengths were 1.5 × off, and no block was rejected |
| Blocks open for good | `--validators 7 --percent 40 --jitter 0.12 --objectors 1 --censor --seeds 1000` | None of 120,000 late. 305 seeds lost one block in a dispute, and none lost two |
| Honest suspects | `--seats silent --censor --work 800ms --duration 150s` | None; 30 s at most |
| The minute lost to late objections | `--validators 31 --jitter 0.12 --objectors 10 --from-age-s 2 --censor --seeds 40`; `--seats silent --censor --height 2s --objectors 2 --from-age-s 20 --duration 180s` | None late or rejected |
| Liars choose the backers | `--producers 10 --escape fellows` | 12 disputes cost 55 stakes |
| Backers understate, and another objects | `--percent 25 --objectors 8` | 26 rejections cost 244 stakes |
| Refusals in mid-sized networks | 6 validators with `--seats refuse --censor NOISY`, 7 with `--seats grudge NOISY`, 100 with `--percent 145` on 5 seeds | None of 20,000 |
| Wild readings, lists, steps and slots, for the ledger and the planner | `hostile_logs.rs`: 12,000 heights on 4 to 100 validators, with overflow checks | No panic |

The script acts a height after it sees the ledger. So a leader's choices within one height were tried only in the ledger's tests, and motions were only read.
