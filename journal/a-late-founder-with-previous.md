# A founder that has never run halts a cold start with `--previous` (open)

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code), on real processes, in 2 of 2 runs.

**How it showed.** A network of 0.5.0 had run on three of four founders. After a power cut, two of them and the fourth started with `--previous`. No verdict came in 110 s.

**Cause.** The founder [listens for 33 s](founders-on-first-images.md) before it starts its child. Release 0.5.0 does not count a founder that comes so late to a cold start, with or without a parent.

**Failed attempt.** The founder stopped listening once it had seen a certificate without its vote, and the others made a quorum with it. Its child then started 3.2 s after theirs, and the network halted all the same.
Only a start with no listening at all is known to pass.

**Choice.** The listening stays, since without it a verdict is replaced. A restart of the three without the flag ended the halt in 34 s.

**Test.** `a_late_founder_with_the_flag_completes_a_cold_start` is expected to fail.
