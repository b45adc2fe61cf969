# A hello that was under way stood in for the answer to a roll call

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), by reading. Its run on real processes did not show it.

**How it showed.** In a test of the lane. A living validator would count as absent, which can put a vacating off by an era.

**Cause.** A lane said one hello for as long as one was due. One that was signed before the roll call began is no answer, and no other followed.

**Fix.** The agenda names the roll call, and each new one gets a hello. That covers one that begins again after a lost batch.

**Test.** `a_hello_that_is_under_way_does_not_stand_for_the_answer_to_a_roll_call`, which failed before.

**Cost.** None.
