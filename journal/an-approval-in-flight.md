# `approve` exited 2 if its motion ended while the approval was under way

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), behind a proxy that answered 502 for a while.

**Cause.** The command sorted motions into pending and gone before it sent, and took any later refusal for bad input. `send` had its own copy of the mistake.

**Fix.** Both now call `approve_all`, which reads the motions again after a refusal, and lets the fate of one that has ended decide.

**Test.** `an_approval_whose_motion_ends_while_it_is_under_way…` holds the request in a relay, for both commands and both ends. It failed without the fix.

**Rerun.** What first showed it passed once on real processes after the fix.
