# A checker's timeout got no dispute

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes of `9accc8ae`.

**How it showed.** Of 12 validators, 5 were silent, 6 found a block valid and one signed a `timeout`. The block waited 301 s and ended as `unchecked`, with no `no-quorum` alarm.

**Cause.** An objection waited for the block's class. The class that exists for this case needed a backing, a backing needs a margin, and silent places in the order denied it one.

**Fix.** That class now needs only enough vouches, anywhere in the order. That mends the find, but not its kind: with `f` votes or fewer there is still no class. So an objection also opens its dispute once the block has had no answer for 12 s.
If a class comes later, the window begins again. The opener is benched unless the block proves bad, or one liar could force any number of rejections.

**Test.** `a_timeout_that_too_few_answer_ends_in_no_quorum_within_the_minute` sweeps 0 to 6 voters over every place in the order. It failed before the fix.

**Cost.** A liar's objection now rejects a block that no lane answers for 47 s, where that block used to wait. P3 asks for that, and the liar is benched.

My first draft moved only the deadline when the class came. Three older tests then failed: the rules that end a hopeless dispute by its block's minute count from the opening, so one such dispute ended at 75 s and not at 55 s. They now count from the class if that is later.
I chose 12 s without an answer over an age of 12 s, since on slow heights most blocks reach that age, and each truthful objection to an unbacked bad block would have made everyone run it.
