# Numbers beyond what a double holds

Date: 2027-01-10 · Kind: decision · Crate: protocol · Status: stands

A tester (a model that wrote none of the code) gave one validator ten deposits, each under the limit of 10^15. JavaScript read the proved stake 10000000999999909 as …908. A liar's `estimate_us` can pass 2^53 too, and a copy of that verdict which has been through doubles fails `verify`.

| Option | Why not, or why |
|---|---|
| Cap stakes and estimates in the ledger | It leaves old proofs and stakes that are already larger, and changes a formula that every verifier recomputes |
| Add a second key with a string | Verdicts and proofs promise never to gain keys |
| Always write these fields as strings | It breaks every client on every answer |
| Write a string only from 2^53 on, and read both forms | Chosen. No hashed byte changes, and an ordinary answer is as before |

Only the last was built. Its cost is that a client of 0.6.0 which read large integers exactly now meets a string there, and one liar can cause that in a dispute's verdict, at the price of a slash. The changelog has the step.

`exact` is set on each field that a client, a producer or a quorum can make large. The test `no_answer_has_a_number_that_a_double_would_round` sends the largest `units` and `time_us`, and searches the answers of nine routes. It does not make a large stake.
