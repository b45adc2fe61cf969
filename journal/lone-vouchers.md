# Liars who were too few, or too far down the order, went free

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a reviewer (a model that wrote none of the code), and by runs of `large-cartel`.

**How it showed.** In three seeds of `cartel-flood`, 1,541 of 2,199 bad blocks were refused although one to three unbenched liars had staked a vouch on them.

**Cause.** A bad block was disputed only for `backers` plain vouches that were drawn, or after a quorum's votes. [The last fix](backers-far-down.md) added disputes in a storm, and was undone.

**Fix.** Any plain vouch backs a clearly bad block while the network is calm: no dispute is open or coming, and no open block is 12 s old. The planner is unchanged. So a storm gets no further disputes, and a liar loses its stake for the one that it causes.
Blocks from before protocol 5 are left out, since honest lanes signed plain vouches then. So are blocks near the limit and missing data, where the voucher may be right.

| `cartel-flood`, three seeds | Bad blocks punished | Disputed in vain | Longest wait |
|---|---|---|---|
| Before | 149 | 0 | 33 s |
| Any three vouches, beside up to seven disputes | 154 | 0 | 33 s |
| Any vouch, beside any number | 342 | 583 | 45 s |
| **Any vouch, in the calm** | 192 | 0 | 33 s |

The third row also made fewer slashes than the first, 578 against 659. A trial of the last changed nothing in `chaos`, `cheap-storm`, `storm-40`, `large-cartel`, `small-chaos` or `small-resizing`.

**Tests.** `any_who_vouch_for_a_bad_block_are_slashed_while…` replaces two expected failures, and `lone_liars_make_everyone_run_only_one_block_at_a_time` bounds the cost. The test that five scattered vouches open no dispute now uses a block of 12 s.

**Cost.** Such a block waits for a dispute, where it was refused at once. `cartel-flood` has 6% more runs.

**Still open.** Beside another dispute or an old block these liars go free, and a lying leader can log the refusal before their vouches.
