# Three fault seeds that fail in 0.5.0

Date: 2027-01-08 · Kind: measurement · Crate: faultsim · Status: stands

**Found by** a sweep of new seeds on `fd65fe49`. **All three are open,** and `tests/open_seeds.rs` in the fault
simulation runs them. We read the causes from traces and the code, and tried no mend.

## 20252189 forks

1. Four of five have snapshots from just after view 45. Their records already claim view 46, which saves a sync.
2. View 46 becomes final, with no new verdict. All lose power before they have synced that finalization.
3. In their hold they notarize views 49 and up on it. Then the four go back to their snapshots.
4. They notarize a rival on view 45. The witness gets through to three of them 12 s into that hold, and stops no one.

A witness shows its newest certificates, and the first beyond the asker's (rule T2). The newest are by then the rival's.
The first is that of view 46, which the restored records cover. The certificates from view 49 on would expose them, and
the witness holds those but does not show them. So this is a bug, and no limit.

| Option | Verdict |
|---|---|
| Answer with the first two or three certificates beyond the asker's | The likely mend. A record claims one view ahead, or two if its node is a spare |
| Let a question name the last view that the record covers | Exact, but it changes a message |

## 40020641 counts too much log time

Two of five move as an era begins, and the next height comes 3.6 s later. That step counts as 3.63 s, where the check
allows an outage 3.5 s. The run stops there, with no wrong verdict so far.

## 40021034 gives no verdict for a minute

Round trips take 2.4 s, and exactly a quorum is honest. One of those objects falsely, and the dispute waits for the
fifth, a forger whom some of the rest ignore. Voters then log that a proposal would reject the block without that
validator's answer, and heights come about 20 s apart. The block is open after 85 s. Such heights beside a liar are
outside the envelope, but we have not shown that the block ever gets its verdict.
