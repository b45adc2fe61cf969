# Under old rules a full bench let liars object again

Date: 2027-01-07 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), with `backers` = `q`.

**How it showed.** The same two liars got good blocks rejected without end.

**Cause.** The bench held at most `q − backers`, so that enough could vouch. Whoever it had no room for was released outright, and could open disputes again.
[New rules of that kind are refused](rules-that-break-promises.md), but a running network keeps those that it has.

**Fix.** Up to `f`, those for whom there is no room become unconfirmed: they may vouch, and may not open a dispute. Every forced rejection needs an opener, so the liars still run out.
The unconfirmed are released together once `f` have been slashed, since they must then be honest. That now leaves out those who are there for a slash.

**Test.** `liars_whom_the_bench_must_let_vouch_open_no_more_disputes`. It is a change of the ledger, in protocol 4, and changes nothing under rules that are accepted today.
