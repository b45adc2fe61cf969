# One spin of an executor could become an objection

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**Found by** a model's reading of [the rerun in short calls](lengths-of-calls.md), and by a tester (a model that wrote none of the code), whose worker lost 15 s of CPU time once on four real nodes.

**How it showed.** An executor spun once in a good block, by its own fault. The machine passed its test block, no checker had been heard yet, and it objected at once, at the cost of a tenth of its stake.

**Cause.** There were two ways in. A spin past the call limit earns a rerun in short calls, whose own cost can make a cheap block read 3 s.
A shorter spin needs no rerun: where units are uneven the filters take off only a fifth, so 3 s in one call were the block's time.

**Fix.** A run that went by mostly in one slice, or whose time is mostly in doubt, objects only in company (L7). All time in short calls counts as doubt.
An overlong block does the same on every machine, so its checkers are company for each other.

| Option | Why not |
|---|---|
| Go to short calls only after a second hang | Each lane would spend 8 s on a hostile block before it objects, and the shorter spin stays |
| Keep calls short only where the hang was | The supervisor knows only the slice, whose short calls can still take seconds |
| Company for every objection | [Chosen among few](objecting-alone.md) |

My first version counted a whole slice, and not what it ran over its budget. Under rules with an `overrun` of 41 ms every run was then a hiccup, which `drawn_rules.rs` caught.

**Tests.** `a_machine_that_spins_once_objects_only_in_company`, and the last assertion of `a_block_whose_cheap_opening_led_to_a_hang_is_run_again_in_short_calls`.

**Cost.** A block that hangs executors, or spends its time in one call, is disputed one round of hints later. With `f` lying backers and `f` validators down it can end as `unavailable`, with no one benched.
