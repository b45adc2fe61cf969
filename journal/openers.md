# Who pays for a dispute that ends without a quorum

Date: 2027-01-06 · Kind: decision · Crate: ledger · Status: stands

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

## A full bench released liars

The rule above has a price that I had missed, and a reviewer found it. The bench held `f`, and released the oldest. With 300 false openers on it, one honest opener released one of them. That liar objected again, was benched, and
released the next, until the honest opener was the oldest. So each honest opener gave every liar another rejection: 324 by 300 liars in one simulated run. A test even pinned this as a known limit.

| Option | Why it lost |
|---|---|
| Release the newest, or those with the fewest stays | The chain runs in the other direction. Any cap has one, since the log does not show which unconfirmed openers lied |
| Release those whose sample was most against the block | Liars get a margin of `m` in one block of 2^m, and can wait for it. Not built |
| Spare an opener on a margin of 33 | 33 runs for each shed dispute: by arithmetic, 400 of 900 lanes in `runaway-flood`. Not built |
| **No cap for the unconfirmed** | Kept |

The cap existed so that someone can always vouch and open. So the unconfirmed may now vouch, and a benched validator may open once opposition has the margin that would refuse an unbacked block. Liars cannot reach it on a good block.
`silent-objectors` and the review's flood then give at most one rejection for each liar.

That first version failed three ways within twenty minutes.

- **Exactly a quorum up, with a lying backer among them.** The honest are no majority of all, so they never had the margin, and the block waited 5 minutes: 3 of 210 fault seeds. I had seen the case and wrongly judged it too rare.
  Now over `f` opposers do, if they are most of the living.
- **That mend let a benched liar open on good blocks.** It needed only `f` passes, one honest reading just over `back_limit`, and censors to make the rest look dead. Now a reading that also supports the block does not count, and `q` must have answered.
- **A flood with more than `f` lying backers benched every honest opener.** Each block then needed 33 runs before its dispute, and waits reached 105 s among 90 validators. Within the fault budget liars back one bad block in 64, so this
  cannot happen. Beyond it the ledger can tell: once `f` of the benched have been slashed, the unconfirmed are released. Releasing them only when the bench overflowed left 75 s. It is now 56 s on 16 seeds, as before the change.
