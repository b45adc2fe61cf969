# A child that had fallen silent was never replaced

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** reading the logs of the [seeded rolling upgrades](rolling-upgrades.md).

**How it showed.** Of six nodes, four had upgraded by plain restarts, and two of those were down. The last two came back with `--previous`, and no verdict came.

**Cause.** A stalled upgraded node shows old callers its newest certificate. 0.5.0 then sends nothing more, so neither parent could count the other, and two upgraded peers are not over a third.

**Fix.** Such a certificate proves that a quorum has upgraded. The parent reads that in its child's status, and goes on as if it had no flag.

**Test.** `two_with_the_flag_return_to_a_stalled_upgrade`, in `lab/switching/mishaps.py`. **Cost.** None.
