# A third could walk an unpinned reference

Date: 2027-01-07 · Kind: bug · Crate: ledger · Status: stands

**Found by** the simulator (`unpinned`, and `cold-start-cartel` without a pin). A 5 s block was accepted, or good ones were refused.

**Cause.** The reference followed the median of all probes at 2% an hour. A third that claims to be slow, and waits out its claims, puts that median at the honest machines' upper quartile.
With probes spread fourfold and every third seat lying, the reference had moved 1.43-fold after three days.

**Fix.** The slow drift is gone. The reference moves only while two-thirds of the probes lie to one side, and stops where that ends. Beside a lying third those are half of the honest, so it can only come nearer to their median.
In the same test it now stays within 3%. If the liars are the fastest third, the others' median is itself 1.3 times off, and the reference can go that far.

| Option | A third can move it | Besides |
|---|---|---|
| Follow the median | To the honest quartile: 1.7-fold at a fivefold spread | |
| **Move only for two-thirds** | To the honest median: 1.3-fold at most | Lags a real change by as much |
| The same, stepping toward the median | One step further: 1.04 in the test | Our first try |
| Pin it at the upgrade | Not at all | Not built. It keeps an earlier error for good, and no longer follows the hardware, which is what `--unpinned` asks for |

No rule that follows the hardware does better than 1.3. The fastest third may lie or may really have become slow, the log is the same, and the two true medians are 1.7 times apart.

**Not closed.** A new network has no reference to stay at. It takes the median of the first probes, which a third that lies from the start puts at the honest quartile, on either side. The log does not show which side, so any other choice is worse for one of them.
Only a pin helps, and `lattice genesis` gives one by default. `known_issue_a_third_cannot_move_a_free_reference` shows this case.

**Test.** `a_third_moves_a_running_reference_no_further_than_to_the_median_of_the_others`.

**Cost.** Protocol 4. After a real change that under two-thirds share, an unpinned reference may stay up to 1.3 times off, and `reference-adrift` says so.
