# A repair that overwrote sound verdicts

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** two testers (models that wrote none of the code), and in a third form by the test written for the fix.

**How it showed.** A node lost `tree` and `verdicts`, and was killed before it had committed its first page of repairs. From then on two runs of
verdicts were listed at the same bytes, and repairing one destroyed the other, without end. Reading the history gave 503 in 20 tries of 20.
The second tester reached the same state without a kill, by deleting `verdicts` and `index.redb` on a node that had filled a hole.

**The cause** was one mistake in three places: a write went to bytes that the node only believed to be free, or to be the verdict's own.

| Way in | The wrong belief |
|---|---|
| A kill after a page was written and before its commit | The next run found the page past the committed end, and listed it without moving the end. The next flush wrote over it |
| A lost index | The end was taken from the last listing. Fetched verdicts lie after newer ones, so any listing may be the last in the file |
| `verdicts` cut inside a dispute, `tree` lost, then a flush | The search for the old place read the dispute's head, then zeros and the new flush as its signatures. The repair "mended" that place |

## The options

| Option | Outcome |
|---|---|
| Move the end past every place that is found, as the tester suggested | Closes only the first way. Not built |
| Always append a repaired verdict | Safe, and the least code. But one flipped bit would put the file out of order for good, so that `tree` could no longer be rebuilt without peers. Not built |
| Commit new places before writing them, search only below the end, and take the end from all listings | Built first. We took it to be enough, and the test of every kill point then found the third way, at operation 62 with all three files cut |
| **That, and write in place only where a sound listing says so** | Kept. A place that a search finds is used only if it already holds the right bytes |

Folders that 0.3.0 left with overlapping listings must heal too. So a place is mended at most once in a run, and a verdict that is spoiled again
moves to the end of the file. That also gets a verdict off a sector that stays bad.

**Tests.** `crates/store/tests/store/repairs.rs` cuts a repair short at every disk operation, by a kill and by a power cut, for five sets of cut files. After each
later step it checks that no verdict that could be read has been lost. Two more tests there cover the filled hole and the overlapping listings.
Another mixes damage, holes and crashes over five lives; it passed 3,000 seeds, and runs 300.

**Cost.** A kill during a repair can leave one page of verdicts' worth of the file unused. Rebuilding a lost index reads the listings twice. The format is unchanged.
