# Three finds in the last fixes to `--previous`

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code), twice each on real processes, too late for a fix or a test. The manual's ordinary upgrades held in its runs.

| Find | Cause, by reading | Fix left to try |
|---|---|---|
| Restored nodes with the old genesis file stop their children on a continuation's proof. If the witness falls silent within about 2 s, they go on in the old history and replace a verdict | The proof lives in the roll call's courier, and the node makes a new one. `05f7a873` left that | Pass it on, as clients' proofs are |
| A first start never begins if its bare quorum is connected only through a third node | `6b58b241` counts only direct answers | Count those that others pass on |
| Nor does it with an outage of 4 s every 25 s | The same commit starts the 33 s anew, where a hold's clock only stops | Keep the time already listened |

`6b58b241` stays, since what it mended replaced a verdict. Its halts need records that have never voted.
