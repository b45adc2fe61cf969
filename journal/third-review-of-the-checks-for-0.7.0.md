# A third review of the checks that changed for 0.7.0

Date: 2027-01-10 · Kind: review · Crate: ci · Status: stands

A tester (a model that wrote none of the code) read the changes to tests, scenarios and CI from `24f34ae4` to `e039d34b`, and asked of each whether it is as strict as before. It ran none of them.
Of the large rewrites for carried data, it read the names and assertions. It did not read the deleted tests of a source's process and errands.

## Looser

| Check | How | Outcome |
|---|---|---|
| The stories of slow data | They kept the limits of the source's tests, but a fetch of 28 s had become a mean of 16 s, and one of 20 s a mean of 12 s | The old waits are back |
| K65 | Its row and test went with the data source, though its cause is in the ledger | Both are back |
| Forty shards that overload a line | It had no replacement. The new one fails the old limits of 80, 80, 170 and 360 s, at 55, 122, 232 and 436 s. Its bound of 1.15 times the line's own time was chosen after those figures were seen | **It stands as a new test of another model, and is no replacement.** Why the old harness was quicker was not traced |
| Withheld bytes in the fault simulation | It expected three rejections, one of them of a good block | It now expects as many as the same plan has without bytes |
| The wasmtime scenario | Its objection moved to the first seconds, so no dispute ran on the large code | A second objector is back. It opens no dispute if it has backed the bad block |
| The fault simulation's last reads | A client now asks again, also after wrong bytes, which used to fail the run | Wrong bytes fail the run again |

## As strict

| Check | Why |
|---|---|
| One honest holder in the fault simulation | The first plan had four faulty validators of ten. The limit is now 5 s over the same plan without bytes |
| Seed 0 in place of 2 | Seed 2 loses every folder, and still runs in CI's range |
| The lanes at twice their capacity | Both the capacity and the offer rose |
| The door, the outbox, the pace and the crews | They follow rules that changed on purpose, with the same or further assertions |
| K48 on four seeds, and K12 on three delays | Each still demands that the known failure shows |
| Prepared code that is locked away, and no longer lost | Losing the code must now stop a lane, which has its own test |
| A snapshot's last run of batches, the survey of distances, and a plot's marks to 0.01 px | Each still fails on the fault that it was written for, by our reading |

Seeds 45000023 and 45700071 were made passing tests once they passed. The second was late again in the next full run, and is now an expected failure on a dozen timings. So one timing that passes is weak evidence of a fix.
