# A roll call counted dead nodes, and a vacating halted the log

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes of `9accc8ae`.

**How it showed.** One motion vacated a seat and gave another to a newcomer, who then died. With 3 of the 5 who stayed up, it passed, and the log stood still. New keys that no node held did the same, as did a report that a client posted for a dead node.

**Cause.** An answer was any entry by the seat's number. That says neither whose node was alive nor when.

**Fix.** Only a hello that has seen the roll call begin answers it. A seat that is about to get new keys counts as absent. I did not ask newcomers for a fresh arrival, since an arrival names no time, and anyone could send the old one again.

**Test.** The three tests in `roll_calls.rs`, which all failed before the fix.

**Cost.** Every validator logs a hello in each roll call, where busy ones used to need none. If a quorum needs the new keys, they must come into force first.

**What stays.** A validator can die after its hello, in the 16 heights before the handover. A shorter call would narrow that, but could fail for ever on slow links. No call closes it: a death just after the last vote leaves the same halt, and the log goes on once that node returns.
