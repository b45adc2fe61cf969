# Among four, a quicker processor and a liar got an overlong block accepted

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: replaced

**Found by** a tester (a model that wrote none of the code), as a lead: since objections need company, slower processors might fail to object. A simulation showed it.

**How it showed.** A liar backs a block of 4.1 s, and one honest machine runs it in 22% of that. In 9 of 40 runs the block was accepted, with no validator down.

**Causes.** The objectors were not the cause: the quick lane signed too soon.

- After 4 s it was the larger camp beside the liar and one objector, while the slowest machine was still running the block.
- Two vouches against two refusals signed, whatever the refusers would have found.

**Fix.** A lane that reads over 0.6 s, and whose company may all be liars, waits 12 s if a voice has found no end and a live validator is still silent. A tie needs [a time from the slower half](even-splits.md).
Among four two refusals will still do after 12 s, for a reading within 0.8 × `back_limit`, unless both have hinted that they ran out of time. Without that, busy lanes lost 2 good blocks of 312.

None of 600 such blocks is accepted now. With 7, 13, 22 and 40 validators, a lying third and a quarter of quick machines, none of 160 each was before or after.

**Tests.** `one_quicker_processor_and_a_liar_get_no_overlong_block_accepted` and `a_quick_processor_and_a_liar_do_not_outvote_one_objector…`.

**Cost.** Just after a validator of a bare quorum has died, a block that another refuses takes 8 s longer. With that wait for shorter readings too, a kept fault seed took 61 s.

**What is left.** Two honest machines that both read the block within 3 s still get it accepted with the liars. Among four that is nearly every block for two quick processors, and 6 of 1,500 for one, when noise supplies the second.
No lane can mend that. The third honest one sees three voices against its own, just as a slower processor does on a good block, where an objection costs its stake.
`known_issue_nor_do_two_quicker_processors_and_a_liar` shows it.
