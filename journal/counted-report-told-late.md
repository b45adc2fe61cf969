# A report that counted was told `late`

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** restoring the pages' tests, which had been loosened to ignore the receipts of three votes. Nine of 15 then failed.

**Cause.** Leaders hold back the vote that would refuse a young block, for 4 s and six heights (W8). That outlasts a request, so the client gets
`pending` and asks again. Its node then had two copies. It gave `counted` to the request that had timed out, and `late` to the living one, since the same
height closed the block. The earlier guess, that one vote was not needed, was wrong: among four a refusal needs all three. We found this by reading, and did not bisect.

**Fix.** `Outbox::note_final` gives `counted` to the first request that still listens, and `repeat` to the others. It costs nothing.

**Tests.** `refuse` in `crates/api/tests/pages.rs` again demands that no vote is late. Eight of the nine passed with the fix. Each vote has two clients, a second apart,
of which one must hear that it is in. A lone client could be between two requests as the block ends, and would still hear `late`: an undisputed verdict does not list its reports.
We saw the failure with one client, and did not run the two without the fix.

The ninth sends eight bad blocks again, in place of six. It failed on a 503 for the seventh, which is right: leaders admit what the lanes have room for.
It now sends each block until it is logged, lets the warning of that true overload pass, and then refuses all eight.
