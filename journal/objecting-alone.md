# An older processor objected alone, against two approvals

**Found by** a tester (a model that wrote none of the code), on four real nodes of the WebAssembly example, with no liar.

**How it showed.** A hashing block of 0.95 s took a machine without SHA extensions 3.2 times as long. One validator was down. The machine signed `unfinished` at 3 s, and lost a tenth of its stake when the fourth came back, in 3 of 3 runs.

**Cause.** An approval needed company, but an objection needed only a machine that passes its test block, and two runs that agree. Neither shows how one block suits one processor.
A lane stayed out only against a majority, which two of four are not.

**Fix.** With up to 17 validators every objection needs over `f` other voices, as `invalid` does. A dispute needs those runs anyway.
With more, it needs company once the far lower voices have a margin of 6. An honest backer waits for just that, so those voices are usually in the log before anyone may object.

**Tests.** `a_processor_that_a_block_does_not_suit_does_not_object_alone_among_few` and `nor_among_many_where_the_approvals_have_company`.

**Cost.** Among few, an overlong block's dispute opens a round of hints later. With `f` lying backers and `f` validators down it ends as `unavailable` after about 25 s, where no one could have been benched either.

**What is left.** From 18 validators, such a machine still objects alone if liars back the block and fewer than a majority of its other seats are heard. `known_issue_nor_does_such_a_processor_object_where_only_backers_are_heard` shows that.
