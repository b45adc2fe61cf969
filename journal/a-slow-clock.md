# One slow clock in a bare quorum stretched heights 25-fold

Date: 2027-01-09 · Kind: bug · Crate: link · Status: stands

**Found by** a tester (a model that wrote none of the code), with one clock 8% slow, as it can be while chrony slews.

**Cause.** A voter lets log time gain 5% on its own clock, and waits out the rest. If the quorum needs it, the leader counts that wait into the next
step, which the voter finds earlier still. So steps grew by 4% a height, up to their limit of 10 s.

| Option | |
|---|---|
| Allow 25% | Moves the cliff, and lets lying leaders shorten every window by as much. Not built |
| A voter tells the leader how long it waited | Any liar could then slow log time in honest terms. Not built |
| Allow more while leader after leader seems early | A run of liars' terms would earn it too. Not built |
| **Compare clocks with peers** | The link's datagrams already bear their sender's time. Liars gain nothing |

**Fix.** `crates/link/src/clocks.rs` compares each peer's stamps with the local clock over 20 s. A voter measures steps by the `f + 1`-th fastest of those
clocks if that leads by 3% or more, so some honest clock runs at least that fast. No message changes.

**Test.** `a_needed_voter_with_a_slow_clock_lengthens_no_height` runs whole nodes, three of four, for five minutes. It replaces an expected failure that
modelled one voter's arithmetic, and so had no peers to compare with.

| The slow clock's pace | Heights before | After |
|---|---|---|
| 1 | 1,052 | 1,052 |
| 0.917 | 417 | 981 |
| 0.8 | 139 | 887 |
| 0.6 | A block took 67 s | 492, and none is late |
| 0.917 on two of the three | 895 | 895 |

The tester's script, nine minutes on ten real seats, then passed in one run.

**A second round.** Another tester (a model that wrote none of the code) slowed two clocks of a bare four among six, so only two peers were faster where three were
needed. Each seat that is out of reach now lowers that number, since liars and the missing together are at most `f`. The test is
`in_a_bare_quorum_one_peer_can_show_a_lead`. A liar beside `f` dead validators, which is one fault too many, can now make log time run fast in its own terms.
That tester's script then passed in one run.
