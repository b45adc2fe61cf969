# Batches piled up in memory while none was final

Date: 2027-01-07 · Kind: bug · Crate: ordering · Status: stands

**Found by** a reviewer (a model), by argument.

**How it showed.** Fewer than `q` honest validators are up, and a liar makes up the quorum that notarizes but never votes to finalize. Every height was then held until one was final. Liars and the missing together are over `f` there, so no verdict is owed, but a node should outlast it. At 900 validators and the usual load, about 35 entries of 120 bytes for each of 6.7 blocks a second come to about 100 MB an hour. A lying leader's full batches of 496 KiB fill memory much faster.
A liar that votes only to nullify does the same with proposals, more slowly: such terms come to take about 48 s each.

| Option | Why not, or why |
|---|---|
| Stop notarizing past some depth | Only a newly notarized view can become final, so the log would halt for good once the honest came back |
| Allow only empty batches past some depth | Headers still grow. Worse, log time would run on with no reports, and close good blocks' disputes as `no-quorum` |
| Drop old bodies, and fetch them when needed | Every honest node would drop the same ones |
| Keep old bodies only in the journal | Four paths take every batch at once, and all are on the way of every vote |
| Map the bodies from a scratch file | It needs unsafe code, turns a read error into a crash, and does nothing for the replay |
| Repeat the newest batch (chosen) | Views go on and nothing is added. An era's last batch is repeated already, so no message, record or signing rule changes |

**Fix.** A node that holds 512 batches, 512 views after the last finalization, takes no new proposal, and repeats the newest notarized batch when it leads. It still fetches any batch that a quorum has notarized.
Voters take a repeat from 256 views on, whatever they hold. Our first sketch went by the batches there too. A node that came back with few would have refused repeats while the others refused all else, for ever.

Before an era's first batch there is nothing to repeat, and a liar can end an era by rotating its key. Leaders then propose empty batches, and nodes take no others.

We first also dropped the beaten proposals when a repeat became final. The tests passed without that, since the next batch drops them.

**Tests.** The three in `crates/node/tests/whole/piles.rs` fail without the limit, and each ends with a restart and a recovery. They replace an expected failure that fed batches straight to the chain, below the limit.
No real process can be made to withhold its votes, so it has not run on one.

Seeds 0 to 23 have the same traces with and without the fix. To put repeats under faults we ran 96 seeds with limits of 2 batches and 8 views, which changed 22 of those 24 traces. All passed but 10000023, which is late without it too.

**Cost.** None until 256 views pass without a finalization. From then a lying leader can spend its term on repeats.

**What still grows.** The journal gets each view's certificate until a snapshot is final, and before an era's first batch a node holds one empty batch for each failed term.
