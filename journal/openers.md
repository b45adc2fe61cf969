# Who pays for a dispute that ends without a quorum

P7 says that one liar forces at most one rejection before it is benched. A dispute that overloaded lanes do not finish rejects its block, and R3 slashes no one. Its opener is either
an honest checker of a runaway block or a liar, and the log can look the same for both.

## What was there

`3616389` tried to tell them apart, with three tests for an opener and a second way for B6 to end a dispute. Half of the sample's objections bore an opener out, spare backers counted against it,
and passes from most of the sample spared it. The review had added each of these for one attack, and still left this: liars are half of the sample in about one block of 30, they can see
which, and there a false opener went free as often as it liked. The manual listed that as a limit. It was a broken promise.

## The options

| | False openers | Honest openers |
|---|---|---|
| The sample decides (`3616389`) | Free where liars are half of it | Spared, but for a few |
| A margin of 33 objections decides | Never free | A shed dispute has only the sample's reports, so nearly all are benched. Not built |
| Only over `f` objections or passes spare an opener | Never free | Benched in every shed dispute |

The last deletes about 35 lines and two paragraphs of rules. Simulated, three seeds from 7100 at 900 validators, first option → last:

| Scenario | Punished | Honest benched | Longest wait |
|---|---|---|---|
| `runaway-flood` | 103 → 104 of 1,200 | 0 → 136 | 39.8 → 41.2 s |
| `overload` | 357 → 358 of 399 | 0 → 4 | 38.4 s in both |
| `objector-flood`, `silent-objectors`, `withheld-data` | The same | 0 in both | The same |

I chose it because the bench costs no stake and lasts an hour, while a free false opener breaks a promise. The price is real: producers with lying backers can now bench honest validators at will, up to the
bench's size, by a flood or by starving an opener's fellows. Benched validators still vote, approve and report, and the bench leaves enough to back a block. Two ledger tests that demanded an
honest opener's freedom in those cases went with the rule, and one now demands a false opener's benching.

## What cannot be mended

A valid block whose data 300 honest validators lack, while 300 liars say hello and nothing else, has 300 approvals and 300 passes. So has a good block on which 300 liars pass while 300 honest lanes
are behind. P7 wants the second to wait at any load, so the first waits too, for B7. Accepting on `f + 1` approvals is no way out, since the producer could give the data to the one honest machine that reads lowest.
