# Lying backers who were not drawn went free

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: undone

**Found by** runs of `large-peak`, which left 1 of 53 bad blocks unpunished, and of `large-cartel`, where 11 of 1,650 had three plain vouches and no dispute. Neither run was traced.

**Cause.** Plain vouches backed a bad block only at the front of its order, or once a quorum had voted. A block that is logged anew gets another order, and honest votes can break a doubted shard's margin.
[Leaders made up for that](backers-who-went-free.md) by holding the refusal back until a quorum had voted: for three blocks at a time, not in a storm, and only if they were honest.

**Fix.** The ledger now takes any three plain vouches. The old rule kept three liars from making everyone run any number of blocks. That needs only a smaller one: those who were not drawn back one open bad block at a time.
Each such dispute benches three, so a third can cause 100 in an hour. The leaders' wait for a quorum is deleted, with its crews.

**Tests.** `backers_who_are_far_down_a_new_order_are_slashed`, which was the known issue, and `three_liars_cannot_make_everyone_run_many_blocks`, now in the ledger.

**Rerun.** Simulated `large-cartel` punished 18 and 25 bad blocks on two seeds, where it had punished 13 and 21. `large-peak` was not run again.

**Cost.** A third can open those 100 disputes when it likes, where it had to wait for orders that drew it. They end within their blocks' minute, as in any storm.

**A bug of this fix.** Leaders then held a refusal back for vouchers who already backed another block. A flood among five validators waited 111 s to over 180 s on six seeds, against 121 to 165 s before.
It is now 124 to 164 s: `no_refusal_waits_for_liars_who_have_vouched…`. I first blamed other changes, since my control had switched off the new rule and not restored the deleted one.

**Still open.** One or two vouches back nothing, and a lying leader can log a refusal before the vouches.

## Undone

The check `resizing` then had 81 late blocks, of up to 70 s, on a crowded host. Run side by side, the fixed build had 18 disputed rejections in the
first 45 s where an earlier one had 10, and up to 82 open blocks where that had 27. Both kept the minute in that run. With `c4475039` and `088b9194` undone, at most 21
were open in the first 100 s of one run. The minute comes before punishing every liar, so both commits are undone whole, and the bug is open again.
Their other parts were not suspected, and can be tried again alone.
