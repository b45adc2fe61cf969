# Deaths after the roll call

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a test that was expected to fail.

**How it showed.** Of six validators one was dead, and another died after its answer. A seat was vacated all the same, which left three of five.

**Cause.** An answer stood for 16 heights, whatever the log showed meanwhile.

**Fix.** Eight heights before the handover, those whom leaders have begun to skip are called again.

**Test.** `one_whom_leaders_begin_to_skip_after_its_answer_must_answer_again`, for each of those eight heights, dead and alive. It failed before.

**Cost.** A living validator whom a leader names has seven heights for its second hello, or the vacating may wait an era.

**The gain is small, and the rest cannot be closed.** Leaders skip only those who owe them answers, so an idle network shows no death. And every rule has a last sign of life, after which its author can die. That is the same as a death just after the handover: under `q` are up, and verdicts wait.

| Option | Why not |
|---|---|
| A roll call of four or eight heights for all | On quick heights that is about a second, and starved lanes have put vacatings off with 16 |
| Count the skipped as absent | A lying leader could block every vacating |
| Only stayers vote for the era's last batch | From seven to five, all five would be needed, and the log would halt where it now goes on |

## Why the old set cannot take over again

Of six seats, seat 3 is vacated. Seat 5 is silent throughout, and seat 4 falls silent after the era's last vote. Seats 0 to 3 are still a quorum of the old set, so they could take the vacating back.
But the handover is final, and clients may hold its proof, after which they accept only the new set's signatures. Its quorum is four of seats 0, 1, 2, 4 and 5. So going back would change what is final (P2), and P5 says to wait.
No wait before the handover helps, since up to seat 4's last message the log is that of a run in which it lives, and there the vacating must pass. The case is now listed under what no design can do.
