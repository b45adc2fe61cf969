# Changing shards and stakes

Date: 2027-01-08 · Kind: decision · Crate: ledger · Status: stands

**The problem.** A trial launch on 0.4.0 could not add a shard, retire one, top up a stake or refund it. The chain would have kept a second ledger of stakes that disagreed with this one.

## The encodings

Released verifiers must go on working while a network keeps its size, and must refuse once it has changed. They hash an `extension` without reading it, and stop at any kind of change that they do not know.

| Change | Options | Chosen |
|---|---|---|
| A stake | A kind of its own reads well in JSON, but the first deposit would stop every old client | An extension. Commands and pages put it into words, and a program packs 19 bytes |
| A shard | As an extension, an old verifier would go on, and then fail at some later change of that shard's producer or of the rules | Kinds 6 and 7, so that it stops at once |

The released 0.4.0 was tried against four nodes that it had started, and that were then upgraded with a motion open.

| After a handover with | Its `verify` (online, files, `--stakes`) and `submit` | Its `client.py` |
|---|---|---|
| Two changes of stake and new rules | Exit 0, with the new stakes | Exit 0 |
| A new shard | Exit 2: unknown variant `add-shard`. Proofs saved before still verify | Exit 1, with a `KeyError` |

Its `approve` calls a change of stake "a change that only a later protocol knows", and signs it if asked.

## Shards

`rules.shards` is the size of the space of numbers, and the ledger keeps the retired ones. The committee keeps a retired shard's key. I first meant to drop it, but the producer would then
hear "bad signature", and the committee's stored form would have changed. A retired shard can be added again, so 1,024 numbers cannot be used up. Its table of slots stays, so P2 holds across that.

A change of the rules names `shards` too. Should a new shard drop the open motions of rules, as other rules do? Those gather approvals for weeks, and a chain that resizes often could never pass one.
So a change of the rules must name the coming number when it is logged, which keeps old verifiers content, and leaves the number alone when it is made. No limit on the rules depends on it.

`--add-shard` names its number, and does not take "the next". That makes the command safe to repeat, and two rivals for one number drop each other.

## Stakes

| Option | Verdict |
|---|---|
| Set a total | It undoes a slash that comes between the reading and the handover, which is at least 16 heights |
| A signed amount alone | A serial stops one motion counting twice. It does not stop two validators proposing the same deposit, which is what nodes that follow a chain will do |
| An amount and the operator's key | A rotation would void it, and it still counts twice |
| An amount and a revision of the seat | Chosen. The revision rises with each change that passes and each new operator, and not with slashes |

Between a seat's passing and its handover, "the operator" is ambiguous, so changes of that stake are refused then.
`propose` reads the revision once, and takes that of a like change which has passed. Otherwise its own retry would be the second deposit.

A slash multiplied the stake by a percentage in 64 bits, which was safe only while no stake could grow. It now uses 128.

**What is left.** A motion holds 16 changes, so new stakes for 1,023 seats take 64 motions. A withdrawal does not wait for its operator's open disputes: unbonding is the chain's business.

## Checks

In a scenario a new shard's blocks begin a minute after its event, and a retired shard's end before its motion, since every planned block is owed a verdict.
The fault simulation has no such care. Its producers send into the retirement, and a block that was refused must never get a verdict. Two authors stand behind each change of stake.

`small-resizing` on 13 real nodes, with 13 disputes and four nodes killed, kept P1 to P7 by both audits. The Python one followed 164 stakes through slashes and handovers.

None of those disputes was open at a handover, since they last about a second. So ten nodes with unequal stakes were started by hand, under the Python audit's load. Two were paused before each of three handovers,
to hold disputes open. One height before it, two were killed and one of those was wiped. Each time one or two disputes were open. A shard was added, retired and added again, and no check broke.
Of that shard's 122 blocks, the 68 that `submit` called accepted had verdicts, and the 54 that it refused had none.

That run first reported late blocks, which were the audit's own forgeries: it signed them for "a shard that does not exist", by the number that the motion then added. It now uses 1,024.

A simulated network of 900 grew from 40 shards to 1,024 and changed every stake, and kept the promises. My first try broke P5, since 62 motions take longer than the minute after which the scenario's producers began.

Of 160 fault seeds with these changes, 158 passed. Seed 15000023 was late by 0.26 s, in a run with a handover on syncs of 1.8 s. Seed 15000037 halted: of four, one was dead, and one became a copy just as a newcomer took another's seat.
The network must wait then, and the simulation's excuse for that missed it by 80 ms. Neither is mended.
