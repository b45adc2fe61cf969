# `submit` and `explain` failed where they could have answered

Date: 2027-01-09 · Kind: bug · Crate: api · Status: stands

**Found by** testers (models that wrote none of the code).

| What showed | Cause | Fix | Test |
|---|---|---|---|
| `submit` stuck to the genesis file's only shard after its retirement | It read the handovers only after a 403 | It does after a 422 too | `submit_leaves_the_genesis_files_only_shard_once_that_is_retired` |
| Behind a proxy with one hung backend, it fetched the verdict six times and said that nothing was final | A timeout on the handovers began the pair of requests again, in step with the proxy | `once_sure` repeats a request that failed after connecting | `it_keeps_the_proof_too_if_every_other_request_hangs` |
| `explain` exited 2 on a follower for an open block | It stopped at the 501 for its first request | It goes on to `?current=true` | `a_follower_explains_an_open_block` |

**Cost.** `verify` and `explain` give up on a node that hangs after 45 s, where they took 15.
