# One pass in a bare quorum cost a good block

Date: 2027-01-07 · Kind: bug · Crate: ledger · Status: stands

**Found by** two testers (models that wrote none of the code), on four real nodes with one down, and by the `cartel` example at 900 validators.

| How it showed | Verdict |
|---|---|
| Another node's worker stalled once, and it passed | `unavailable` |
| Another lacked the data | `unavailable`, after 63 s |
| At 900, a quarter lacked the data, and a third answered every block but this one | `unchecked`, after five minutes |

**Cause.** A block was accepted only by a margin along its order, or by over half of all validators. A bare quorum with `f` passes has neither, unless the order is lucky. The backing had a tie-break for that, and the acceptance had none.
Each earlier fix had added a way to reject such a block sooner, and the last of them could not tell liars from lanes with a backlog.

**Fix.** It need not tell them apart, since acceptance is right in both worlds. With `q` answers and at most `f` against, a network of `3f + 1` has over `f` approvals. One of those is honest, so the block is valid.
B5 now accepts it, 12 s after the backing, if over `f` approvals are within `back_limit`.

| Choice | Why |
|---|---|
| Within `back_limit`, not 1.4 times that as in B4 | An overlong block then needs an honest machine that is 4 times off, or 2.7 under the tightest rules. P6 assumes 2 |
| `q` answers | A producer that gives the data to one honest machine gets over `f` passes first, unless `f` more honest validators are silent |
| At most `f` against | More than that include an honest one, who may yet object |
| 12 s from the backing, not from the last answer | Those who refused to vouch get time to object, and a liar's trickle of answers delays nothing |

[An earlier entry](stranded-blocks.md) turned this down, since a producer could give the data to the one honest machine that reads lowest. That machine must be fourfold off, find company among liars alone, and have a third of the honest missing besides.
Among four or seven, a lucky order already accepted a block on `f + 1` approvals of up to `overrun`.

A block whose approvals are just over `back_limit` is still `unavailable`. That came 28 s after a pass which itself waits 30 s for the data. The 28 s now shrink to 12 once the block is 45 s old.

**Tests.** `one_pass_in_a_bare_quorum_does_not_cost_a_good_block`, `so_it_has_if_the_silent_answer_other_blocks`, `without_a_margin_it_takes_a_quorum…` and `a_block_whose_data_came_too_late_for_some…`.

In the simulator, `a_lane_that_cannot_run_blocks_costs_no_good_one`. On real nodes the stalled worker's block is accepted after 25 s, and six of six whose data one lacked after 45 s. Simulated at 900, with a silent third and 150 to 300 lacking the data, all 48 such blocks were accepted within 55 s.

**Cost.** A block can be accepted though only `f + 1` validators have its data. Beyond the fault budget, `f + 1` liars now need no lucky order, if no honest validator objects within 12 s:
two of four, with a third down, got 10 of 19 invalid blocks accepted. A fault seed with an equivocator beside a lying backer showed that, so the simulator's audit now adds such backers to the liars.
It is a change of the ledger, in protocol 4. The Python audit allows such an acceptance, and checks its count and its wait.

## What no rule can mend

**At most `f` vouch, at most `f` lack the data, and the rest are heard on other blocks.** The same log fits three worlds:

| The liars are | The block | What is owed |
|---|---|---|
| Those who say that they lack the data; the silent are behind | Good | No rejection, at any load |
| Those who vouch; the silent are behind | Invalid | No acceptance |
| The silent | Valid, its data partly withheld | A verdict within the minute |

Time gives way, so it waits. Making such a block urgent for the silent would bound an honest lane's delay only for one block at a time, and turn a throttled lane into a wrong verdict.
The test is `known_issue_so_it_has_if_those_who_vouch_could_all_be_lying`.

**Of four, one is down and one votes with a stuck lane.** Two lanes work, which is under a quorum. Each hears one voice, which may be a liar's copy of its own hint. If it signed on that, a machine that is twice off would lose its stake when the others return.
The only verdict within the minute would be to reject a good block. So it waits for either to return, or for B7's five minutes. The test is `known_issue_nor_does_a_stuck_lane_delay_one`.
