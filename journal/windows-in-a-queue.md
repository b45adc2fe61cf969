# A dispute's window ran out while it waited for lanes

Date: 2027-01-07 · Kind: bug · Crate: ledger · Status: stands

**Found by** a run of `objector-flood` on 900 processes, by sweeps of `silent-objectors`, and by a tester (a model that wrote none of the code) on 34 nodes short of CPU.
[The planner's loan](objections-on-busy-lanes.md) mended the first. This is what it left.

**How it showed.** 299 validators each object to a good block and report on nothing. All 601 honest validators are up, and 177 of the 299 blocks are rejected by `no-quorum`. Both audits called that "forced by P3".

**Cause.** A window was 35 s of log time from the objection, and less for a block over 20 s old. It ran whether or not any lane had come to the dispute.

## No plan can keep both the minute and the answer

Slashing an objector takes 600 reports against it, so all but one of the honest must run the block. The second slowest takes 2.24 times the median, and 299 blocks of 0.37 s are 250 s of its time.
The objections come within 45 s. So at most about 125 of those blocks can be accepted within a minute of their submission. Closing the door on other blocks frees no time on that lane, which runs only disputes already.

Refusing to open disputes on a busy network would keep both. But a checker's timeout must lead to a dispute, and P3 forbids accepting over an objection that is not slashed. So time gives way.

## The rule

The ledger must tell a dispute that is waiting its turn from one that will never have a quorum, and liars must not be able to pass one off as the other.

| A window is renewed | Why it lost |
|---|---|
| While reports arrive on this or an older dispute | One liar's trickle holds every dispute open. Not built |
| While enough of the missing have reported on other disputes lately | A liar reports on all disputes but one, and ordinary traffic keeps that one open. Not built |
| Whenever an older dispute ends | With 301 silent, `k` disputes take `k` windows. Not built |
| Whenever an older one reaches its quorum | 299 liars and the faster 301 honest give every dispute its quorum at once. The slower 300 are then needed with no renewal left |
| **That, or when an older one has the reports that accept it** | Kept |

Either event takes `q` validators' reports, and there are only so many older disputes. The state is two fields of a dispute, and nothing for each validator.

Bad blocks must not be renewed, or a flood of runaways would be late too, for the sake of slashes. The note that we started from proposed "while most reports approve". Liars answer first, and can each object to every block.
Half of the sample is theirs in one block of 30. So to stop renewals it takes what refusing a block takes: over `f` reports against it, or a margin of 33.

At first every dispute could renew the younger, and the planner got that margin for each bad block. Among 90 validators that is 31 runs of 2 s, and at 100 runaways a minute more than all lanes have: waits reached 100 s.
Now only a dispute that is not discredited renews others, so a flood of bad blocks alone needs no margins. The cut at 55 s applies on weaker evidence too: most of the sample against the block, and none of it for. One honest approval undoes that.

A wait for reports that would save a block gave up on validators unheard for 12 s, which four censors in a row can cause. It is now 28 s.

## What we tried in the planner

One seed each, at 900 validators. Cells are good blocks rejected; longest wait; p99 of undisputed blocks.

| | `silent-objectors` | `runaway-flood` (punished of 400) |
|---|---|---|
| Before | 177; 45 s; 33 s | 0; 42 s; 5 s (31) |
| Renewals, and an urgent crew in a window's last 18 s | 10; 223 s; 65 s | 0; 56 s; 21 s (42) |
| Everyone in place of that crew; margins only where the sample is against the block; a discredited block loses its renewals | 0; 218 s; 29 s | 0; **86 s**; 76 s (10) |
| A block that looks bad gets only its margin in those 18 s | 0; 224 s; 33 s | 0; 50 s; 22 s (10) |
| **And bad blocks renew no others** | 0; 212 s; 31 s | 0; 42 s; 4 s (31) |

- The ten that were still rejected were the oldest, which nothing renews. Their crews were picked by forecast, and silent liars who had not yet been found out held the places of the slowest honest lanes.
- Asking for a margin against a good block walks through everyone, ahead of undisputed blocks. That was the 65 s.
- Taking the shortest disputes first saved the most blocks when some had to be lost. It is deleted, since renewals count on the oldest going first.

## Other runs

- Lanes eight times too slow, 34 validators: no good block rejected on 48 seeds, where there were 3.
- The tester's 34 nodes on 7 shared cores: none of 47 rejected, in one run. One dispute took 82 s.
- 200 validators of which 197 check every block, 40 shards and a silent objecting third: 3 good blocks rejected on 4 seeds before, and none now. They are minutes late either way, since each lane has about four times the work that it can do.
  With 8 shards they keep their minute. So a high `checkers` is a matter of load, which the rules do not fix, and we refuse no value of it.

## Slow heights

A wait for a slash went on until the block was 40 s old, and on heights of 4 s the verdict was then served after its minute. Such waits now end once six more heights would use the minute up, going by the shorter of the last two.
Liars whose dispute opens late on such a log are more often only benched. The test is `on_slow_heights_a_wait_for_a_slash_leaves_the_block_six_of_them`.
The fault seed `a_silent_third_and_lying_backers_on_slow_heights` is in time now, but it already was before this rule, by a change of its trace.

Keeping early objections made another seed late: its dispute opened with a quorum at an age of 27 s, and waited two heights for the dead as if they were idle. With a quorum's answers in, all have been asked, so that wait no longer applies.

## Cost

- The blocks that such a third disputes are late, by up to about 160 s: `known_issue_the_blocks_that_such_a_third_disputes_keep_their_minute`. This is inside the stated envelope.
- With fewer than `q` validators reporting, a dispute about a block that may be good has its whole window. If it opens after the block is 20 s old, its verdict is late.
- It is a change of the ledger, in protocol 4.

**Tests.** `nor_does_one_that_objects_and_withholds_its_reports` and `overloaded_lanes_report_on_a_few_disputes_before_their_windows_end`, in the simulator. In the ledger, `a_dispute_keeps_its_window_while_it_waits_for_lanes_that_finish_older_ones` and the three after it.
The audit now excuses an unslashed objection only if the verdict holds `q` honest reports. The fault simulation does not tell it who was down, so there that excuse stays. The Python audit no longer lets a window be cut short with too few reports against the block.
