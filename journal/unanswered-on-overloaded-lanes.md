# Load alone got a good block rejected as `unchecked`

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

**Found by** the audit of a simulated sweep that we ran for [floods of objections](objections-on-busy-lanes.md): 34 validators that all become eight times slower. P7 broke on 2 seeds of 24, and on 2 of 12 in release 0.3.0.

**Cause.** The ledger rejects a block that has had no answer for five minutes, and nothing in the plan knew of that deadline. The safety net runs one old block in 20 s, in turns, and dozens were old.

I first gave such a block the earliest turn, and 2 of 24 seeds still broke. Their blocks were long, of 0.54 and 0.77 s. Probably lanes had put them off for running past 1.5 × `back_limit`, which no turn overrides; I did not confirm that.

**Fix.** After 200 s without an answer, three lanes run the block before all else. P7 then held on 48 seeds. It costs three runs for each such block in 200 s.

**Test.** `overloaded_lanes_leave_no_good_block_unanswered_until_it_is_rejected` in `crates/testnet/tests/objections.rs`.
