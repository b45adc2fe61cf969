# A cut-off node never refused a stream that resumed after its last verdict

Date: 2027-01-08 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code). A client that had read every verdict resumed on a cut-off node, and got 1,179 empty streams with status 200 in 10 s. It was promised a 503, on which it would have changed node.

**Cause.** Each verdict has three places: its dispute, itself and its alarm. A verdict's id points at the third, so the cursor counted as one verdict behind, and the node skipped the checks for a stall and a fork.

**Fix.** Those checks ask whether the cursor has passed the last verdict itself.

| Option that lost | Why |
|---|---|
| Give a verdict without an alarm the next verdict's place as its id | Ids that clients have stored would still never be refused |
| Change `verdicts_behind` | It also weighs the stream's steps, and from that place a step does read the disk |

**Test.** `a_stream_ends_when_its_node_is_cut_off` now resumes by a verdict's id too, and failed before.

**Cost.** A client that broke off between the last verdict and its alarm gets that alarm from another node, or later.
