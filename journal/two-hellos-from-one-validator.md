# Two lanes of one validator each said hello

Date: 2027-01-10 · Kind: bug · Crate: execution · Status: stands

**Found by** `new_lanes_say_one_hello…`, which now and then got [a further output](a-fine-clock-taken-for-coarse.md) after its hello.

**Cause.** The hello is said by the first lane that has a worker, and each lane remembered by itself whether it had said one. A lane counts as without a worker while it takes its first probe.
So if lane 5 was ready before lane 0, both said hello, one after the other. The test was right. On a real node it cost one needless entry.

**Fix.** The team remembers that the hello is said, and for which roll call. Any lane forgets that once its agenda asks for none.

At first only the lane that had said it could forget it. The new test showed that the first lane could then see a new roll call too early, say nothing, and go idle.

**Test.** `a_lane_that_gets_its_worker_late_does_not_repeat_anothers_hello` plays that order without threads, and failed before the fix.
