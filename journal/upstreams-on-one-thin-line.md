# Three upstreams starved each other on a thin line

Date: 2027-01-09 · Kind: bug · Crate: follower · Status: stands

**Found by** a tester (a model that wrote none of the code). At 400 kbit/s a new follower with three upstreams had no verdict after 200 s. With one upstream it was ready in 40 s.

**Cause.** It asks all upstreams for the same page of 1 MiB, and dropped each answer after 30 s. It then asked each twice at once, so six copies shared the line.

| Option | Outcome |
|---|---|
| Ask for smaller pages | Not built. Upstreams of 0.5.0 refuse a new key |
| Ask one upstream at a time | Not built. One that hangs would then cost time |
| Give a poll 30 s for each copy that may be under way | Taken |

**Test.** `upstreams_that_share_a_thin_line_do_not_starve_each_other` failed without the fix. The tester's follower is now ready after 120 s.

**Cost.** An upstream that drips its answer is called `down` later. One that falls silent still is after 5 s. On such a line, catching up takes as many times longer as there are upstreams.
