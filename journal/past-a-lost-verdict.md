# A verdict that is lost everywhere hid later ones

Date: 2027-01-09 · Kind: bug · Crate: store · Status: stands

**Found by** reading, after [the salvage](salvaging-old-verdicts.md). Each test below but the last failed without its fix.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A new follower served nothing, not even new verdicts | It fetched only in order | After 10 s it asks for the next run that the upstream can prove, and leaves a hole. It keeps asking for what it lacks | `gaps.rs` of the follower |
| A node that rebuilt its index found no later verdict | Indexing stopped at the first lost listing | It passes over such runs, and the checkpoint lists them. They hide slots as holes do | `a_node_that_rebuilds_its_index…` |
| It then had no proofs either | The spare hashes and old certificates were in the lost index | It fetches the verdicts on either side of each run again, whose proofs have them all | The same |
| A node that refused a backup's certificate got none of the next 2,000 verdicts | A peer offered only the first run that it had. A test of [the proofs after a fork](proofs-of-a-short-backup.md) showed it | A peer offers first what it can prove in the asker's tree | `a_certificate_that_is_refused…` |

A hole could hide a fork from a follower. So the upstream must also prove the follower's last verdict in the new tree (`a_gap_hides_no_rival`).
A lying upstream can make a hole only while no other brings a new height, and an honest one fills it later.

**Cost.** A field in the checkpoint, and `until` in `/v1/history`. Not measured.

**What is left.** A follower takes no verdict on a backup's certificate alone (`known_issue_a_follower_gets_what_only…`). While it has a hole, it answers 503 for a slot without a verdict, and at `/health`.
An upstream of 0.5.0 cannot lead it past one.
