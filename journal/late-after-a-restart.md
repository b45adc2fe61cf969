# A report that counted was told `late` after a restart

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** reading, as [what an earlier fix left open](late-between-two-requests.md). On four real processes, all 36 reports that had counted were told `late` after their node was killed and restarted.

**Cause.** An undisputed verdict lists no reports, and only the API's memory had them.

| Option | Outcome |
|---|---|
| List them in the verdict | Not built. It is exact on every node, but gives ordinary verdicts an `extension`, which released verifiers do not recompute |
| Keep them in the ledger | Not built. It would need a bound, as the memory did |
| A new file | Not built. Backups, repairs and `reset` would have to know it |
| A fingerprint of each in the archive's index | Taken. It is committed with its verdict, and the journal's replay covers the time until then |

Lanes vote by readings, so only other software's reports leave a fingerprint. The API's copy is deleted.

**Cost.** A key of 24 bytes for each such report, for good. A network of lanes writes nothing more.

**Tests.** `so_it_is_on_a_node_that_has_forgotten_the_block` was an expected failure. `the_reports_that_counted_outlast…` tests the store. The 36 reports now get `repeat`.

**Open.** A node that never executed the block's last height, or has rebuilt its index, still says `late` (`known_issue_so_it_is_on_a_node_that_caught_up_from_a_snapshot`). Nothing certified holds those reports, so a peer's word could not be checked.
