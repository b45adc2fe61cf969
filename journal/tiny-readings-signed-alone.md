# A tiny reading was signed alone

Date: 2027-01-08 · Kind: bug · Crate: execution · Status: replaced

**Found by** a tester (a model that wrote none of the code), on seven healthy nodes with the default rules.

**How it showed.** A good block took 260 ms, and 29 ms on one validator whose processor suited it. That validator vouched alone, and one liar objected. The backer lost its whole stake, and the block was rejected.

**Cause.** When [every lane came to need company](signing-against-the-voices.md), readings under 0.44 × `floor` were excepted, to keep their hints out of the log. A backer signed one if no one had spoken against it.
Such a reading is slashed only if it is five times too low, but a processor that is so quick also ends first, before anyone can speak.
A checker needed one near voice, which a single liar can give.

**Fix.** The exception is gone, so a tiny reading needs the same company as any other (L3). Only its hints are rationed (L4). From 18 validators, the first seven positions hint, which are company for each other and for the rest.
The rest hint once someone disagrees, or after ten heights, within 2 to 20 s. While none of the first hints has come they wait twice as long, since the log is then most likely behind.

The options were tried on `forty_validators_on_thin_lines_with_short_queues_carry_a_steady_load`, whose blocks of 20 ms nearly fill the log. Each figure is a run's longest wait.

| Who hints | The test's seed | Four other seeds |
|---|---|---|
| Before: no one, for 8 s | 21 s | 20 to 26 s |
| Everyone | No progress | |
| Seven, and more every three heights | 155 s | |
| Three, with a company of two, and more every three heights | 102 s | |
| Seven, and never more. A silent one among them would stop the block | 25 s | 42 to 50 s |
| Seven, and all after ten heights | 25 s | 46 to 88 s |
| **The same, and twice that while none has come** | Kept the minute | 51 to 63 s |

I first took the seven hints for the load that broke the test. It was the further ones: a backlog makes hints late, and late hints called for more.

**Tests.** `a_false_objector_costs_no_stake_to_a_processor_that_finds_the_blocks_tiny`, in `crates/testnet/tests/two_kinds.rs`, failed before the fix.
Two tests in `crates/execution/tests/execution/checking.rs` replace `no_backer_waits_on_a_block_that_is_far_under_the_floor`, which asserted the bug.
`a_network_accepts_a_block_whose_data_comes_late_to_everyone` dropped its lanes' hints, and passed only by the exception. It now logs them.

**Cost**, simulated with blocks of 20 ms, in one or two runs each. A tiny block takes about seven more entries of the log, so a log that such blocks nearly fill falls behind sooner: two of those four other seeds miss the minute, by 1 and 3 s.

| Network | Before | After |
|---|---|---|
| 7, 40 or 300 validators, no fault: the median wait | 1.3 to 1.5 s | 1.4 to 1.5 s |
| 40 or 300, a third withholds its reports: the median wait | 1.6 to 2.0 s | 4.0 to 4.2 s |
| 22 to 300, heights of 2 s, a third down or withholding: the longest wait | 10 to 18 s | 26 to 40 s |

**Left**, and as it was before this fix. A bare quorum of 4 or 7 that needs a processor 20 times quicker on blocks of 0.6 s missed the minute in 9 of 16 simulated runs. At 50 times it did in all, and at 15 times in none.
By arithmetic that is where the correction which would spare it (L6) takes a ratio under the ledger's least, 0.1. Signing its own reading would risk its stake. The test is `known_issue_a_bare_quorum_keeps_its_minute_with_a_far_quicker_processor`.
