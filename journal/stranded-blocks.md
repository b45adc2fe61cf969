# A block whose data some lacked waited five minutes

Date: 2027-01-07 · Kind: bug · Crate: ledger · Status: stands

**Found by** the `cartel` example, with `--starved 300 --escape silence --seats silent`.

**How it showed.** A valid block is backed. A sixth to a third of the validators lack its data, and another third is down or silent. Approvals reach no margin, and those who cannot run it are not more than can lie.
It was rejected as `unchecked` after five minutes, with a quorum up.

**Cause.** No rule ended such a tie after the backing. [An earlier entry](openers.md) called it beyond mending, since the log looks the same when a third lies that it lacks the data and an honest third is behind.

**Fix.** It does not look the same: a lane that is behind keeps answering other blocks, and one that waits for company has hinted. So B6 now also rejects a block when `q` have answered, some of them cannot run it, no answer has come for 28 s,
and it could not be accepted even if every silent validator approved who has been heard in that time or has hinted. A good block then needs a third that lies, and another sixth cut off or censored for nine terms in a row.

Twelve seconds, as in B4, would need only four censors in a row. Accepting on `f + 1` approvals would let a producer give the data to the one honest machine that reads lowest.

**What stays.** Liars who answer other blocks and withhold only on this one do look like honest lanes with a backlog, which P7 must wait for at any load. The block then waits for B7. Its own producer withheld the data, and it holds one of its own shard's places.
Such a block is [now accepted](bare-quorum-one-pass.md) if over `f` vouch for it.

**Cost.** A block that a paused validator could have saved is now rejected after 28 s, if others lack its data and no one else can make up the margin. It is a change of the ledger, in protocol 4.

**Tests.** `a_valid_block_whose_data_some_lack_has_its_verdict_within_the_minute`, and for the other side `a_block_waits_for_silent_validators_that_are_heard_or_have_hinted`.
