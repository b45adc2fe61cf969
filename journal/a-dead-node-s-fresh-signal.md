# A dead node's fresh signal

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** the check `switching-0.5.0`, in `a_ready_node_dies_before_the_last_is_ready`. Of four nodes, node 0 signalled, and died 3.6 s later. Node 2 signalled 3.5 s after that.
Nodes 1 and 2 approved, and the switch passed. Too few came to it, and finality paused for 43 s.

**Cause.** A motion counts as its author's approval, so [only signals of the last 10 s are approved](a-switch-that-dead-nodes-completed.md). Among those the lowest seat's was preferred.
The story's three restarts take about 10 s, so node 0's signal was sometimes just fresh enough. The story was right, and had passed by a fraction of a second.

| Option | Judgement |
|---|---|
| Let the story wait until the signal is stale | It hides a pause that can be avoided |
| Shorten the 10 s | The race remains, and a large network has less time to approve |
| Approve no signal older than the one that made the count enough | Chosen. The whole quorum then ran after enough were ready, whatever the timing. The newest signal always qualifies, so renewals are as before |

**Tests.** `a_signal_from_before_enough_were_ready_is_not_approved_however_fresh` in `src/upgrade/readiness.rs`. The story is unchanged. It passed five times of five on a crowded host, with waits of up to 6.0 s.

**Cost.** A sort of the open signals every 3 s, once enough are ready. The last to be ready can still die just after its signal: see [a failed switch](a-failed-switch.md).
