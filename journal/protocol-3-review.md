# An independent attack on protocol 3

Date: 2027-01-06 · Kind: review · Crate: ledger · Status: stands

By a model that wrote none of its rules. It read the ledger, the planner and the lottery, ported the prototype review's attacks, and added new ones.

The runs are of `cargo run --release -p lattice-testnet --example cartel --` with the options shown. Unless they say otherwise there are 900 validators, 300 liars,
quiet machines, 240 s and **one seed**, so they show mechanisms and not rates. `NOISY` stands for `--unasked --jitter 0.12 --work 800ms --duration 600s --seeds 30`.
`HEAVY` stands for `--jitter 0.12 --median 550ms --workload memory`, and `AMBUSH` for `--seats silent --censor --upgraded 270 --objectors 3 --ambush 1.75 --escape pull --duration 120s`.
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

A [simpler rule](openers.md) later replaced these mends for openers.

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

### A second round: hints, the unconfirmed and floods

The figures after are of commit `569fc2e`, on seeds from 100 unless the options name others. Late blocks are those of honest producers.

| Attack | Before | Mend | After |
|---|---|---|---|
| A silent third hints at a far time, so every unsure lane leans, and the honest split into camps. `HEAVY AMBUSH --hints lure` | 182 of 800 late; 105 s | A lane leans only while its company is far short | None of 4,800; 59.5 s |
| Twenty producers send only runaway blocks, and refusing them fills the lanes. `--seats silent --producers 20 --escape silence --duration 200s` | 391 of 660; 125 s | A shard that is often refused goes last | None; 46 s |
| They send valid blocks, and keep the data from 160 of the honest. The same with `--their-work 950ms --starved 160` | 548 of 660; 375 s | So does a withheld block, and its shard | None of 400 in 120 s; 36 s |
| A passing third made good blocks look withheld under that mend. `--seats unable --unasked --censor --work 800ms --height 2s --duration 200s` | 160 s | Passes by the written off do not count | 104 s |
| The benched could open a dispute once over `f` opposed a block, and were most of the living. Censors shrink the living, and one honest reading over 1 s made up the count. `--seats unable --unasked --censor --relentless --escape silence --work 800ms --jitter 0.12 --duration 200s --seeds 4` | On seed 1, one liar opened 4 disputes and got a good block rejected | `q` must have answered, and supporters do not count | One dispute a seed, and no rejection |

Leaning only where a lane lacks the company that it needs did not mend the first: 10 were still late, and 337 of 1,000 at heights of 2 s. Never leaning left none late at the usual pace, but got an honest machine slashed.

## What still stands

This is commit `569fc2e`: 2,980 runs with 518,000 good blocks. None of those blocks was rejected without a dispute, or in a dispute that benched no liar.

**P6 breaks under the strongest attack on noisy machines.** `HEAVY AMBUSH --hints lure` got an honest machine slashed in 2 of 6 runs, and one of those runs also rejected a good block.
With `--hints skewed --percent 30` it was 0 of 6, and 1 of 6 on the commit before the last mends. Under forged hints 1.2% of honest approvals are 1.5 × off. An earlier run without them had 0.06%.

**P5 breaks inside the envelope, where its heaviest blocks meet a third that works against them.** Ordinary blocks at heights of 2 s beside silent censors took 28 s at most.

| Options | Late | Longest wait |
|---|---|---|
| `--work 800ms --height 2s --censor --seats silent --duration 200s` | 431 of 10,672, in 3 of 8 seeds | 96 s |
| The same with `--seats unable --unasked` | 830 of 5,336, in 4 of 4 | 104 s |
| `HEAVY --height 2s --censor --seats silent --duration 150s` | 1 of 4,000 | 64 s |
| The same with `--hints skewed --percent 50` | 522 of 4,000, in 4 of 4 | 108 s |
| Those hints without the censors | 19 of 4,000, in 4 of 4 | 79 s |
| `HEAVY AMBUSH --hints skewed --percent 30` | 3 of 4,800 | 69 s |
| `--work 800ms --height 2s --seats silent --objectors 300 --escape silence --duration 150s` | 10 of 4,000, in 3 of 4 | 64 s |
| `--work 800ms --seats unable --unasked --censor --objectors 300 --escape unable --duration 150s` | 120 of 3,000, in 3 of 3 | 80 s |
| `--producers 20 --their-work 950ms --starved 300 --escape silence --seats silent --duration 120s` | 34 of 400 | 70 s |

The rest:

- **A hostile producer's own blocks miss their minute.** Twenty shards of bad blocks waited up to 313 s. Valid blocks that a sixth to a third of the validators lack, beside a silent third, took up to 542 s,
  and many are rejected: [B7 is their only end](openers.md#what-cannot-be-mended). A shard that goes last also delays its own good blocks.
- **Disputes on a producer's own blocks can be free,** and they bench honest openers: 58 disputes benched 24, and no liar (`--producers 20 --their-slot 1s --escape lone-opener --starved 160 --duration 150s`).
- **A silent third that objects gets almost one rejection for each member** when blocks take 0.8 s: 1,199 by 1,200 liars in the table's run. P3 forces them, and no liar opened twice.
- **One lying backer can be behind two rejections,** if it backs both blocks before the first verdict. Each dispute still needs an opener of its own, who is benched.
  The audit reports it as a breach of P7 (`calibration --first-seed 4000186 --seeds 1 --minutes 5 forge`, on commit `979241d`).
- **Small noisy networks.** Among 7, 1 of 17,600 blocks of 4 s was accepted, and among 4 none (`--producers 1 --their-work 4s --jitter 0.12 --censor --percent 68 --unasked --hints skewed --seeds 400`).
  Beside a refusing censor, 2 of 60,000 blocks of 0.8 s were late among 4, by up to 109 s, and 1 of 9,000 among 6. That was not traced. B4's supporters ended the refusals: none of 200,000 among 4 and 12.
- **The unconfirmed return once `f` of the benched are slashed.** If one of those is honest, a last liar is freed after each of its disputes. Argued only.
- **Blocks that share an order share backers.** A leader that logs 320 blocks at once gets 20 backed by three stakes, or 6.7 for each. The prototype review's worst was 3.6.
- **A lying leader can copy a new key into a motion of its own** before the true one is logged, which forces new keys. Argued only.

## What found nothing

Also on `569fc2e`. None of these runs slashed an honest validator.

| The prototype's hole, or a new try | Run | Result |
|---|---|---|
| Forged lengths; liars choose what teaches | `--percent 40 --censor`; `--percent 145 --censor` | No length was over 1.5 × off, and no block was rejected |
| Blocks open for good | `--validators 7 --percent 40 --jitter 0.12 --objectors 1 --censor --seeds 1000` | None of 120,000 late. 492 seeds lost one block in a dispute, and none lost two |
| Honest suspects | `--seats silent --censor --work 800ms --duration 150s` | None; 21 s at most |
| The minute lost to late objections | `--validators 31 --jitter 0.12 --objectors 10 --from-age-s 2 --censor --seeds 40`; `--seats silent --censor --height 2s --objectors 2 --from-age-s 20 --duration 180s` | None late or rejected |
| Censors who also pass, at the usual pace | `--seats unable --unasked --censor --work 800ms --seeds 4` | None late; 32 s at most |
| A false opener whose fellows object late | `--seats silent --objectors 300 --escape late-fellows --duration 120s --seeds 2` | None of 600 disputes was free |
| Liars choose the backers | `--producers 10 --escape fellows` | 9 disputes cost 64 stakes |
| Backers understate, and another objects | `--percent 25 --objectors 8` | 31 rejections cost 271 stakes |
| Hints on a slow log without faults | `HEAVY --liars 1 --height 4500ms --duration 200s --seeds 4` | 27 s at most |
| Wild readings, hints, lists, steps and slots, for the ledger and the planner | `hostile_logs.rs`: 12,000 heights on 4 to 100 validators, with overflow checks | No panic |

The script acts a height after it sees the ledger. So a leader's choices within one height were tried only in the ledger's tests, and motions were only read.

## Did the ledger get small?

The aim was two pages of rules, a third of the 2,100 lines that scheduled, about a dozen constants, and no clock that rejects a block which is making progress.

| | `626e7df` | `569fc2e` |
|---|---|---|
| Lines for blocks, orders, margins, closing and producers, and for the queue, seats and clocks that went | 1,874 | 644 |
| With `sampling.rs`, where the walks now are | 1,953 | 828 |
| The first row with admission, the roster, sanctions and `ledger.rs` | 2,946 | 1,550 |
| Named constants in the ledger's crate | 90 | 41, of which 15 are in these rules |
| The planner's lines, which are not hashed | 1,474 | 2,744 |

So the lines meet the aim of 700 only on the narrowest count. The rules from O1 to R5 take 1,200 words, and the bench 230 more, which is nearer three pages than two.
B4 and B7 count from a block's last answer, so they reject none that is making progress. D2 does: it ends a dispute that is still gaining reports. P3 demands that window, but not its cut at an age of 55 s.

## Checks that changed

| Change | Verdict |
|---|---|
| The audit gives a backlog as long as its outage lasted (`bbb3b76`) | Looser than the flat minute just before it, and much stricter than the tenfold allowance of `626e7df`. The envelope promises only a minute's backlog. A block that is logged at once keeps 60 s |
| The fault simulation gives a backlog of over 30 s of work time in proportion (`af61670`) | Looser, for the same reason. It errs generous, since it counts runs that were done before the heal |
| A bad block without a gang finds fewer willing backers than could accept it | Looser: such runs cannot show a bad acceptance. Without the cap more than `f` would lie. Gangs and `cartel` are not capped |
| Two simulation tests count a refused block as stopped | Looser: 3 of 4 and 102 of 105 must be punished, where all had to be. An unbacked block has no backer to slash. `02a3a40` added the second bound |
| Two ledger tests no longer demand an honest opener's freedom (`9e0f2f0`) | Looser, with the rule, and stricter on false openers |
| A third that claims lanes may delay disputes by a half, not a quarter (`3616389`) | Looser, though on nine seeds for one. It admits a real delay |
| The Python audit admits backers up to 1.4 × `back_limit` if over `f` support (`96c07c4`) | Looser with B4, and it cannot see whether vouches were missing |
| One validator plays a block's false objector (`026e668`) | A lighter load. A second was a liar more than P7 assumes |
| The lone backer's test (`026326b`) | The same bound on the estimate, and now with no company. It allows 100 s for the answer, where it allowed no wait |
| An unsure lane without company signs after 15 s, not 10 (`393bd2b`) | As exact, for a changed rule |
| Small networks get their machines' full bias (`d861802`); the tests of the unconfirmed and of B4 | Stricter, or as strict |
