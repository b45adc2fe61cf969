# A full log carried each dispute twice

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a sweep of `silent-objectors` on heights of 2 s. With only 120 objectors, blocks waited 113 s, though the lanes had about 40 s of work. Figures are simulated, on seed 34.

**Cause.** A crew starts before its dispute has a band, so each lane gives a reading and later a report. Leaders logged all 600 readings, where a band needs about 40.
Such heights take 3,600 entries each, so the log was the limit.

**Fix.** While the log is full, it needs only the readings at the front of the order. That front grows with the readings that have failed to fix a band, so none is starved.

| Objectors | 60 | 120 | 299 |
|---|---|---|---|
| Longest wait before | 56 s | 113 s | 327 s |
| After | 48 s | 88 s | 207 s |

**Wrong guess.** I first spared only disputes under 12 s old. That changed nothing from 120 objectors on, since the log comes to a dispute later than that.

**Test.** `a_full_log_takes_a_younger_disputes_reports_before_readings_that_no_band_needs`, which failed before.

**Still open.** From about 90 objectors blocks are late on such heights, and undisputed ones wait about as long as the disputed. For 299 the lanes' arithmetic explains the wait. For 90 it does not, and the rest was not traced.
