# Lanes are handed a block's bytes, and `DataSource` is gone

Date: 2027-01-10 · Kind: decision · Crate: execution · Status: stands

This is the lanes' side of [carrying a block's data](one-statement-for-a-block.md#carrying-the-data). It replaces [data on demand](data-on-demand.md),
[the tries at a store](tries-at-a-store.md) and [the source's process](source-that-ended-its-node.md).

## The problem

A chain's `DataSource` was foreign code on hostile input, which talked to a store of which we knew nothing. So it had a process of its own, a triage of
the blocks that ended that process, time limits that doubled, places for each shard, and a guess at which fetch held a lock. That was 1,660 lines without
tests, and seven known issues still came from it. The wasm example needed 382 more, and a server on every machine.

Once the node carries the bytes, a fetch is our own code. It can be cancelled at once, holds no lock and checks what it gets. What is left for
the lanes is to say which bytes they want, to wait visibly, and to get them into a confined process.

## The decision

A node gives its lanes a `Supply`, whose one method returns a future of the bytes. A validator's `Larder` has one such future for each
content that its duties need, and drops it with the duty. A lane treats a block without its data as it already treated one without prepared
code: it runs others, and says `no-data` by the same timer. The worker gets the bytes as a sealed memory file beside the request.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The seam | A future that gives the bytes | A list of wants with `has` and a blocking `read` was written first. The fault simulation has no thread to block, and the node would have had to keep a second table of what is wanted |
| Who polls | Whoever comes to the larder after a waker has rung: a lane, or the node at a height | A task on the node's loop waits for that loop, which is busy for 100 ms in a large height. Polling inside the waker needs a lock that the polling itself may hold |
| Hiding duties | Lanes see a duty whose data is on its way | The old fetcher hid it and posted the agenda again. That took a second `no-data` timer, a channel for its passes, and a runtime to send them |
| Into the worker | A sealed memory file for each run | A path would give the worker a folder of all shards' data, and a file can change after its check. Packets on the socket would be copied inside the worker, whose CPU time is the block's |
| Memory | 256 MiB for bytes that have come, the most urgent first | Counting bytes as they are asked for is simpler. But then 32 withheld blocks of 8 MiB take all the room, for the price of their signatures |
| Code | Through the same supply, and `find_code` is deleted | Keeping both would have left each chain a transport for its code alone. `find_code` was never released |
| The error for an old source | An empty trait `DataSource`, whose private supertrait has a `diagnostic::on_unimplemented` message | Without the name, the compiler says only that an import is unresolved. A deprecation is a warning, and is lost among the errors |

**The old rule for spare duties made a network collapse.** We first kept it: an idle lane that is invited to a stalled block fetches it once anyone has run it. With a chain's
own store that had never been measured at size. Among 150 processes at 20 blocks of 1 MB a second, any slowness made every idle lane fetch, which made it slower: about 90 fetches a block in place of 35, 114 Mbit/s in
place of 42, and waits of 8 to 25 s. Now only a front of the block's order fetches for a spare duty. It grows with the block's age, and a validator that already awaits four blocks stays out.

**Foresight needed a limit.** Every validator prepares new code as soon as any open block names it. While the chain brought the code, that cost a process. Now it
makes all validators fetch up to 8 MiB, where a block's data goes to one in 25. So a shard gets foresight for four codes in ten minutes, and after that
its code is fetched only for duties. Forty shards that all abuse it cost each validator 18 Mbit/s at most, by arithmetic. Waiting until someone has run the block
would need no limit, but that block is decided a moment later, and the next ones would each find a sample that is not ready.

**An error on bytes that were handed over counts against the block,** as one did on data that a source had found sound. The old caution stays: not before the
validator has run some block, since an executor that breaks its confinement fails on all of them.

**The fault `data` lost its evidence.** It used to need five missed blocks and a failed try, and a fetch now never fails. Five misses alone would blame a
validator whose bytes always come just after the verdict. It now also needs one wait of 20 s for bytes that others have had. The reading that
such a validator comes to owe supplies that wait.

**Only computing counts against code.** A tester (a model that wrote none of the code) stalled one read in `find_code`. The sleep counted toward
`PREPARATION_LIMIT`, the failure was remembered, and good blocks were rejected for ten minutes. Deleting `find_code` ends that trigger, but `prepare` can still
wait for a disk or be stopped. So a try that sleeps for the limit is now repeated without end, while its shard is charged for the place. Code that deadlocks a
compiler therefore parks its blocks, where it used to have them rejected. Treating the second such try as final, like a second crash, would have kept that, but
a stall of 20 s would again have given wrong verdicts.

**Prepared code is not enough.** At first a validator that had a code prepared did not want its bytes. The tester let `data_kept` pass, and sent the next block without its code. It was accepted with
that code held by no one, so a wiped validator could never run the shard again, and one false objection then got a good block rejected. A lane now runs a block only while its node keeps the code's bytes.
Otherwise the block parks, and its receipt asks the producer for them. The same steps then gave an acceptance in 11.7 s, with the objector slashed and the code on all four nodes.

**Equal code is prepared once.** The same tester gave 20 shards one runtime and restarted the nodes on a new program. Each shard's was compiled anew, and the last block
waited 65 s. `prepare` is told nothing but the code, so a success now serves every shard that wants equal code, and no second try begins beside one in the foreground.
Failures are still not shared, since a limit depends on the need. Distinct codes remain as K80. Preparing them as the node starts would gain little, since the 65 s are all CPU and
a switch takes no pause. The real remedy is for the staged program to prepare them before the switch, which we have not built.

## Two finds at a follower

The tester's reader, going through blocks in turn, got 503 on 90 of 172: each of a follower's 16 places was held for 250 ms, so that readers could not use up its points at a
validator. Shortening that alone would have let them. So bytes now have points of their own there, a place is held for 40 ms, and a request waits up to a second for one. That allows 400 a second from
a near upstream. From one that is 200 ms away it is still 80, since the follower has no more connections to spare.

A follower also read a body over `longest_data` before an upstream refused it. That stays, and only the docs were corrected. The follower's index of handovers does not hold that rule, and it is a stored format. The body must be signed for, and has 32 MiB at most.

## Scenarios

`traffic.bytes` gives every block a size, and the event `withhold-data` sends blocks without their bytes. `data_for` keeps its meaning, which is that only some
validators' executors can read the data. We did not make it real, since one honest holder now feeds everyone, and each existing scenario would then have
tested something else. Both audits count a block as served from the moment at which any validator is given its bytes.

The simulator moves no bytes. A fetch there takes the validator's longest round trip, and then its line for a quarter more than the block, one block after
another. It leaves out what serving costs, so take figures on data from real processes.

The source's tests also held the planner to its waits beside slow stores, so those moved to the simulator. Their first form was looser, with drawn waits whose longest equalled the old ones, and K65 was
deleted although its cause is the planner's places. The tester found both. One test could not keep its limits: forty shards on lines of 5, 4, 3 and 2 blocks a second wait 55, 122, 232 and 436 s, where the old store allowed 80, 80, 170 and 360 s.
The simulator's line needs 56, 112, 205 and 392 s by arithmetic, so the test now holds the waits to that. We did not trace how the old model came in under it.
