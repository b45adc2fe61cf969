# A refused proposal wasted a view's timeout

Date: 2027-01-09 · Kind: bug · Crate: link · Status: stands

**Found by** fault seed 40021034, whose verdict took 94 s. A reviewer traced it, and [its story](stories-of-two-seeds.md) is a test.

**Cause.** Before a block is rejected for want of reports, voters ask the missing validators (D4). A voter that found an answer kept it to itself
until a proposal left it out, and then refused. With exactly a quorum voting, that view could not be notarized. But one refusal ends no term, and the
leader, which had voted already, did nothing with the answer that it was shown. All waited out the timeout: once for the liar's reading, and once for its report.

**Options.** The block's wait in seconds, over 12 seeds of the story, by the delay each way:

| | 20 ms | 400 ms | 1.2 s |
|---|---|---|---|
| Before | 37 to 42 | 50 to 59 | 60 to 82 |
| A leader resigns if it refuses its own proposal | 37 to 42 | 50 to 59 | 62 to 82 |
| It also resigns if it is shown the answer after its vote | 37 to 39 | 45 to 49 | 49 to 62 |
| Voters pass on what they find at once, and no one resigns | 37 to 42 | 26 to 31 | 31 to 50 |
| **Both** | Not run | 26 to 31 | 31 to 40 |

I had expected the second row to do it, but a leader's own canvass ends first. The third row also shows what a liar gains by answering too late to be
passed on: at round trips of 2.4 s it may still cost 62 s. No simulated liar does that.

**Fix.** A voter offers the leader the answers of the first two validators that a canvass finds. A voter that refuses always tells the leader. The
leader checks the answer as any voter does, so its resignations count against the same twelve refusals.

**Tests.** `an_answer_that_one_voter_alone_finds_costs_no_block_its_minute` was the expected failure. `a_leader_that_is_shown_such_an_answer_resigns`
bounds the standstill at 17 s. Without the resignation, three of its seeds stand still for 21.5 s.

**Cost.** For each canvass, up to 16 signature checks at a voter and two datagrams from it to the leader.
