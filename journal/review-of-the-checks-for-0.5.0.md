# Review of the checks for 0.5.0

Date: 2027-01-08 · Kind: review · Crate: ci · Status: stands

When a fault test fails, the system is to be fixed. A test that is itself wrong is replaced by one as strict. A reviewer
(a model that wrote none of the code) held each check that changed after `89e8937d` to that rule, and read the risky
changes to the product. It worked from the diff and by arithmetic, and built and ran none of the code.

## Checks that were looser

The reviewer named a way to tighten each, and read the mends.

| Check | What it had come to allow | Now |
|---|---|---|
| The fault simulation's `has_a_rival_drawn_level` | A network of any size could wait if more restored machines than the fault budget had strayed as far as the newest final view | **Still looser,** but only among a multiple of three, where the product now waits too. A fork still fails, and so does a continuation that loses a verdict |
| `those_who_log_nothing_get_no_good_block_rejected` | Any seed whose keys give the censors five terms in a row could go 180 s without a verdict, in place of 60 s | **Still looser,** but only for seed 0, and up to 96 s. [That seed had begun to fail](censors-who-won-a-minute.md). The change that tipped it was not found, and the system was not fixed |
| `lab/upgrade` | Its checks are the same, but validator 1 is always paused before the upgrade | **Still narrower.** No run upgrades with all nodes level. It should pause one only where the old release needs that |
| `a_silent_seat_is_hedged_and_then_written_off…` | It checked the first three who are called, and no longer how many are | As strict: it asserts the whole list. The planner now calls eight where it called three |
| `a_shard_gets_its_turn_back…` | It turned the rescue off | As strict: the rescue is on, and the assertions are the same. Its answers come in 20 s in place of 80 s, since an older block is now rescued whatever its turn |

## Checks that are as strict, or stricter

| Check | Change | Finding |
|---|---|---|
| `under_a_third_stops_no_hold…` | It has 4, 5 and 7 validators, in place of 4 | Stricter. Six validators now fail it, as a known issue |
| `known_issue_a_quorum_of_laggards…` | Its old story is now an ordinary test | Stricter |
| `a_prodded_spare_votes_until_the_shift_ends…` | Its huge view is one in which the node is a spare | As strict |
| The canvass's unit tests | Moved to a new interface | Stricter |
| `messages_change_only_with_their_version` | A new digest for an unreleased version, with two more messages | As strict |
| `slow_heights_make_up_no_large_debt` | Renamed | As strict |
| Punished and unbacked bad blocks | The example `waits` prints two more counts | The summaries count them as before, and the audits are unchanged |
| `nodes_silent` and `unexcused_outage_s` | They show nodes that hung | Those still excuse no wait |
| `slow.test.js` | It names who is awaited, in both branches | Stricter |
| `operator.test.js` | It reads the total from the first row, and checks that the list stands still | Stricter |
| The tests that run the manual | They pick shell blocks by heading. One motion became two, and the growth to ten moved to `resizing.sh` | As strict. That script has the old commands, and the manual's shorter example has a new test |
| `faulty_chain`, `holds`, `released`, the captions test, `wasm-chain` | Shared set-up, or more to check | As strict or stricter |

The renames of `55bcdbea` change no meaning and no JSON key. The scenarios changed in one comment. `golden.txt`,
`vectors.json`, the frozen ledgers and the Python audit did not change.

## The product

The reviewer found no lost data and no wrong verdict, beyond the known issues.

**Strays.** [The mend](exactly-a-third-strayed.md) heeds exactly a third only after a start, or a stall of 3 s. That
does not protect a healthy network, since a lying third can cause the stall with one or two silent leaders. So 300 liars
among 900 can stop the log until operators continue it. So many could already fork it.

**No vote while catching up.** A node that lacks a finalization's batches could not have voted on the true line anyway.
So the rule adds no halt, other than beside a rival.

**The sampled canvass.** A censor among 900 needs 300 honest votes. Once one voter finds the censored report and tells
others, the censor gets about 50 to 80 more, even if it shows its batch to one voter at a time. So it wins only if
nearly all of the 300 miss the report's author. With one censored report and three asks of 16, the chances that all do
were these.

| Missing | No loss | 30% loss each way | Only the first ask is answered in time |
|---|---|---|---|
| 300 | 4 × 10^−22 | 5 × 10^−11 | 7 × 10^−8 |
| 900 | 1 × 10^−7 | 4 × 10^−4 | 5 × 10^−3 |

The second row can occur, since the missing of all blocks that a batch gives up are asked together. The last column
needs an author whose round trip is 0.2 to 0.3 s over the usual one. The old canvass had no such chance to speak of.
So the asks now go to 100, 32 and 32. With all missing, 30% loss and only the first ask in time, the chance is
5 × 10^−8. The test that counts the questions follows that, and is still exact.

**Spares that skip batches.** A spare notarizes only a batch that it has checked. It executes an unchecked one only once
a quorum has certified it, as a node that catches up does. So no vote or answer rests on signatures that no one checked.

**The planner.** A leader that puts off votes against a block does only what a censor could, and stops by the block's
30th second. The sampling bound already assumes that no honest vote is heard.

**Data on demand.** A failed fetch leads only to a pass, which has no stake. No data is released while an open block or
an owed reading names it.

**The switch's lapse.** Its margin of 16 heights lasts at least 2.4 s under honest leaders of 0.4.0, and a node leaves
within about 1.25 s. So it suffices, but it has no test.

## The promises

The words of P1 to P7, the envelope and the API's promises mean what they did, with three new exceptions.

- P5 assumes that under `2q − n` validators say falsely that they have strayed. Before, `q` honest nodes with their own
  records always went on. This is the price of mending the fork.
- P7 assumes that liars are under a third of an open block's own set, where a growth also gives seats away. That hole is
  older, and was only now found.
- Censoring leaders in a row can get a good block rejected if no voter finds the answer that they left out. That is the
  price of the sampled canvass.

The shorter manual had dropped three details of continuing a network, which are back. No promise was lost.
