# An older processor objected alone, against two approvals

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: replaced

**Found by** a tester (a model that wrote none of the code), on four real nodes of the WebAssembly example, with no liar.

**How it showed.** A hashing block of 0.95 s took a machine without SHA extensions 3.2 times as long. One validator was down. The machine signed `unfinished` at 3 s, and lost a tenth of its stake when the fourth came back, in 3 of 3 runs.

**Cause.** An approval needed company, but an objection needed only a machine that passes its test block, and two runs that agree. Neither shows how one block suits one processor.
A lane stayed out only against a majority, which two of four are not.

**Fix.** With up to 17 validators an objection that would open a dispute needs `f` near voices. Any objection needs full company once over `f` voices could slash it.
Among few, an honest backer has waited for so many. Without them a backer has lied, and so one of the `f` is honest.

| Tried first | What failed |
|---|---|
| Among few, over `f` voices, as for `invalid` | Under rules with an `overrun` of 12 s the fastest lane gave up on the slowest, and lying backers went free |
| An objector hints the time at which it stopped | Witnesses who ran further took those hints for a majority against them, and passed. Others met them halfway, and approved a block of 4.4 s at 1.5 s. Such a hint now has no upper end, and a reading over `overrun` is never corrected |
| Among many, company once the lower voices have a margin of 6 | A doubted shard's lying backers have just that. In storms, 10 of 105 escaped and verdicts came late |

**Tests.** `a_processor_that_a_block_does_not_suit_does_not_object_alone_among_few` and `nor_among_more_where_an_honest_validator_must_have_approved`.

**Cost.** Among few, an overlong block's dispute opens a round of hints later.

**What is left.** From 18 validators, such a machine still objects alone while at most `f` voices, and under a majority of the block's seats, are against it. So does a witness among fewer, where liars both back and dispute a block. [Both are mended since](objections-need-company.md).
