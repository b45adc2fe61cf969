# The last runs before 0.6.0

Date: 2027-01-09 · Kind: measurement · Crate: testnet · Status: stands

None was on the released commit itself. Later commits changed how a data source is given up, how a node starts with `--previous`, and the change commands.

## New fault seeds

We had planned 5,000 of each kind, and had the CPU for about 2,100. They ran on `ef153a40` (600 of each), `f4d92e2c` (1,300 and 1,200) and `7ddb8595` (the rest).

| From seed | Kind | Run | Failed |
|---|---|---|---|
| 20,400,000 | Disasters | 2,100 | 1 |
| 41,100,000 | Resizing | 2,097 | 3 |

None forked, lost a verdict or gave a wrong one.

| Seed | Failure | What we found |
|---|---|---|
| 41100053 | Late, 70.4 s | A growth needs a newcomer that starts on syncs of 1.6 s, as in [seed 41000293](rows-that-stay-late.md). Open |
| 41101879 | Late, 62.4 s | Slow heights, a liar, three resizings and 26 s of work for the slowest lane. Not traced |
| 41100545 | `log time` | The check seems wrong. A height's first vote came 2 ms after the outage, and the next one's 3.775 s later. That step counts 3.825 s, about what passed, but is held to an outage's 3.5 s |
| 20401736 | `reach` | The check seems wrong. A newcomer signed that it had the history 0.2 s after its fetching was let through, in a hold, and was killed before the hold's end. The check reads a node only at a new height, so it never saw that. A second newcomer did the same, lived, and was read in full |

Both checks are unchanged, since no one else has reviewed these readings.

## 900 processes

| Run | Commit | Result |
|---|---|---|
| `chaos`, seed 9301, on 24 cores beside other work | `7ddb8595` | Held. The longest wait was 50.9 s, and 40 of 41 bad blocks were punished |
| `peak-failure` and `realistic`, three times each | `f4d92e2c` | [Held](what-0.6.0-cost.md) |
| Lines behind one `tc` root, three seeds, beside other work | `7ddb8595` | [All halted](one-queue-for-all-lines.md) |

## The scripts of 0.5.0's bugs

On `f4d92e2c`, 61 of the 64 were right, in one run each. Two of them expected the version "0.5.0", which we changed in a copy. The five upgrades start from 0.4.0, as written.

- One lacked a Python module, and was right once it had it.
- `stale_keys_motion.py` shows the rescue that must outlive a rotation.
- `motion_hits_next_operator.py` stops in its set-up, since its stale motion is now refused.

## Records of requests

A tester (a model that wrote none of the code) checked 198,788 requests under 414 faults on `1d0bc39a`, and another 91,852 on `7ddb8595`. Neither record broke a promise.
They had at most 13 validators, and no cheating in log votes, real fork or test of capacity. The same testers found bugs by other means.

## What the last fixes taught

Each new tester broke a fix of the one before. Of the last day's fixes, five were undone for what they caused: `5826377f`, `0e8441e1`, `da4ed4bc`, `642acb7b` and half of `f2cc2a0c`. One stays though it brought a halt (`2500db46`), and one though it brought a delay (`6b4e6043`).
Most lay in two places. A node guesses from timing whether a store is slow or a block is missing, and guesses from a census which release to run. Each rule that we added there moved the error to a neighbouring case.
We think that both need a design that does not guess, such as a source that says "missing", and not more rules.

The CI check `resizing` was late once more, at a load of over 100 on 32 cores beside builds and testers, and passed on the same build at a load of about 20. It needs the CPU that P5 assumes.
