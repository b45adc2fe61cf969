# Late verdicts on heights of about 4 s

Date: 2027-01-07 · Kind: bug · Crate: faultsim · Status: stands

**Found by** the fault simulation: two written plans, seven wide seeds, and `with_long_delays` on seeds other than its own. A minute is 12 to 15 such heights, and getting logged and made final takes four or five of them.
I printed every open block's answers and duties at each height. There were four mechanisms.

| Where the heights went | Mend | Longest wait |
|---|---|---|
| A backlog went through eight places, three heights each | [Spare places](spare-places.md) | Seeds 10000407, 10000567 and 10000866: 62, 69 and 62 s, now 37, 39 and 43 |
| A settled rejection waited for a sanction, and then a whole height for the one second of stragglers | Those waits end six heights before the minute (D3) | The plan with a silent third and lying backers took 68 s, and passes |
| With `f` lying backers and `f` dead, the honest lack company to object, and waited 20 s from the backing before they passed | Among few they pass three heights sooner, but not before 8 s | `with_long_delays` on 12 seeds, at 4, 7 and 16 validators: 56, 60 and 66 s, now 47, 49 and 53 |
| Those who had refused a backed block hinted, which the planner took for the silence of a long run. It gave the rest a head start, in which they say nothing | On slow heights such a block is asked of three samples at once | At 31 validators 78 s, now 63 |

I had expected skip lists to matter here. They do not: slow links keep four heights to a term.

## Still late

| Case | Wait | Where it goes |
|---|---|---|
| Seeds 10000085 and 10000119 | 67 and 82 s | Nearly all nodes restart on slow disks or links, with old or lost folders. When traced, the first height came 34 and 18 s after verdicts were owed. The second also has a silent third, and half a minute of work for each lane |
| Seed 10000023 | 68 s | Not traced. It has 33 s of work after an outage of 77 s |
| A silent third and a newcomer on slow disks | 65 to 70 s | Three of six answer, and a doubted shard's block needs four. The newcomer answers after 44 s, and no plan can add anything before |
| `with_long_delays` at 31 validators | 62 and 63 s, on 2 seeds of 12 | A third is dead and up to a third lies. Not traced. On `77c27b6` the same 12 seeds take 49 to 55 s |

Seed 10000727 passes with a second to spare. The lever for the first three rows is the time from a start to a first answer, which no change here touched.

## Tighter limits

With half of the shards withholding data, the others waited just over 45 s, against a test's 45. Twice the surcharge gave 46 s, and a smaller free share 51. The test passes since the lanes' rules for company changed, with 42 s, so it has little margin.
I tried nothing for a third that claims lanes which it lacks.
