# The advice to reset hid the way back

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), in 2 of 2 runs.

**How it showed.** The source's `init` passed while two of four were down. They returned, and the old history served two more verdicts. `init` then told the other three to reset, and one of those verdicts was replaced.

**Cause.** Their folders look like any that is past an anchor, and the source's had stopped. No file can tell whether the operators mean to give those heights up.

**Change.** The refusal and the runbook now say to keep the old file if the network has gone on under it. That is advice and no fix. The verdicts stay in `set-aside-N`.

**Open** (`known_issue_nor_does_a_file_that_only_the_others_have_overtaken`). One fix is left to try: an anchor could note the greatest height that the survey saw, and
whether loss was accepted, so that `reset` refuses a folder beyond that. We did not build it. The nodes that were down may rightly have more, so it needs an override too.
