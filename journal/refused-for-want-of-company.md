# Two honest lanes of a bare quorum refused a good block

Date: 2027-01-07 · Kind: bug · Crate: ledger · Status: replaced

**Found by** the `fault-seeds` check, on seed 414. It was a regression in protocol 4's lanes.

**How it showed.** Of four validators one was paused, and a liar objected before the backing. The good block was `refused`, so the objection never opened a dispute and the liar was not benched.

**Cause.** We had guessed that the lanes took the objection for a voice and lacked a second one. A trace showed otherwise: the two honest lanes read 296 and 445 ms, just over the 1.5× that makes voices near.
Such a pair used to meet on common ground. Since [a refusal has no upper end](refusals-are-no-company.md), no ground holds a quorum with one. Each lane was then a camp of one, and passed after 20 s.

**Fix.** The larger camp is counted among the voices within 1.8×, which cannot slash it. Nearness asked more of the honest and nothing of a liar, who can copy a hint exactly.

Leaving the refusal out of the common ground was not built. One voice would then be all that a lane moves toward, and a liar could draw it any distance.

**Test.** `two_of_a_bare_quorum_that_cannot_slash_each_other_do_not_refuse_a_good_block`, and the seed.

**Cost.** None measured. Two honest lanes that are over 1.8× apart after two runs each still pass, beside one refusal and one dead validator.
