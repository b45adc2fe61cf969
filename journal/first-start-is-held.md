# A first start of all validators had no hold

Date: 2027-01-09 · Kind: decision · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes. Four founders went back to images from just
after `init`. A fifth validator, added since, started 5 s later, and a served verdict had been replaced. The same with only
a follower as the witness was a listed limit.

**Cause.** The first hold ended once every seat of the genesis file had answered. That says nothing of followers or later seats.

**Fix.** A first start is held like any cold one. No file can tell it from such a rollback, so the quick launch now rests on
the operator's word, `--first-start`. `lattice run` gives that word itself, before any block is sent.

| Option | Why not |
|---|---|
| Always hold, with no way out | Every test on real processes would idle for 30 s |
| `init` leaves a token in memory, for one start | It depends on the system, and an `init` after a wipe of all would renew it |
| Launch quickly only within seconds of `init` | It rests on a clock that may go back with the disk, and helps only scripts |

**Tests.** `a_first_start_of_every_validator_waits_for_a_follower` and `founders_wait_for_a_validator…`, which had been
expected to fail, and `a_follower_stops_validators_that_are_all_back…` on real processes. The first walkthrough runs
without the word. The tester's script and its control end rightly. The fault simulation cannot tell this story: it takes a
second beginning of all for another history. Its operators give the word unless their machines have gone back so.

**Cost.** A new or continued network is ready after about 30 s, in place of 2. `/health` answers 503 until then.
