# Commands that gave up, and limits that were not as documented

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

**Found by** testers (models that wrote none of the code).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `submit` with a new producer key exited 3 on a node's restart | Handovers were asked for once, outside `--timeout` | They are repeated under it, with or without `--shard` | `submit_with_a_new_producers_key_outlasts_…` |
| 14 of 300 submits exited 2 on a 429 | `health()` read any answer as a health report | It reads errors as errors. `/health` has points of its own | `submit_waits_out_a_rate_limit_…`, `an_address_that_has_used_its_points_…` |
| 200 bulk readers held `status` and `explain` for 5 s | Two cheap routes counted as bulk | A block's account is light. A validator's detail can search for 150 ms, so it has a third thread | `bulk_reads_hold_up_no_light_request_…` |
| `approve` gave up on a lost first request, in a real run with 30% loss | A node that had never answered got 10 s, and one lost answer takes 15 s | It also gets five tries | `approve_outlasts_a_request_that_is_lost` |
| A mistyped query key got a 200 | Most routes read no query | Every route refuses it | `every_route_refuses_a_query_key_…`, which walks the OpenAPI description |
| A 500 or a 503 `forked` was exit 2 | Only passing errors were exit 3 | They are exit 3, at once | `a_node_that_has_failed_is_no_bad_input` |
| A forked node's stream stayed mute, and its last page said "no more" | Only single verdicts asked whether the history grows | Both end in 503 `forked` | `a_forked_node_does_not_pass_the_end_…` |
| A node's text could clear the terminal | It was printed as it came | Control characters are escaped, in results and errors | `a_nodes_text_cannot_drive_the_terminal` |
| `/v1/reports` said `complete` before its first height | It compared with zero | It says false | `a_page_admits_to_heights_…` |

The last two were leads from reading, which the tests then showed.

My first test of the lost request answered it with a proxy's 502, and passed on 0.3.0 too. Only silence shows the bug.

**Cost.** `submit` with an unknown key and no node takes 10 s and exits 3, where it exited 2 at once: it cannot know that the key is wrong. An address may use three quarters of a core, not two.

## Left as it is

**A half-closed connection may get no answer.** hyper's `half_close(true)` would give one, but the server then cannot see a client leave. Each dead event stream would keep one of the 128 places until its second keep-alive, 20 s later, and each abandoned bulk read would still run. I reasoned this and did not measure it. The limit is now documented.
