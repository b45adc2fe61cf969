# Taking, rationing and keeping a block's bytes

Date: 2027-01-10 · Kind: decision · Crate: store · Status: stands

[The plan](one-statement-for-a-block.md) fixed how a statement names its data. This entry is about the two ends: how the bytes get in and out by HTTP,
and who keeps them for how long. The options were weighed by argument and arithmetic. None of the losers was built.

## The problem

In the trial of 0.6.0, validators deleted a block's data within 15 s, so a producer could have a block accepted and then hide it. Keeping data
makes disk a shared resource: at the target, one shard that sends 8 MiB ten times a second would fill 300 GB in an hour.

## The request

The signed block goes in a header, and the bytes are the body.

| Option | Why not |
|---|---|
| Base64 in the JSON | A third more bytes, and all must be read and parsed before the signature is known |
| `multipart/form-data` | It is as easy in curl, but Python's standard library cannot make it. The server needs a parser, and learns the bytes' length only at their end |
| JSON, a newline, then the bytes | `curl` needs a pipe, and `Expect: 100-continue` cannot refuse a bad signature |
| A second request for the bytes | The block would be logged before its bytes are there, or bytes would be kept before any block is signed |

A server that refuses early and closes makes a client that is still sending see a broken pipe, and Python's `urllib` sends all before it reads. So a refused
body is read and thrown away for up to 10 s. The Rust client needed a pool of its own: reqwest's read timeout runs from the start of the request, so its 15 s would have failed
every block of 8 MiB on a line under 4.5 Mbit/s.

A repeat needs no bytes, and `lacks_bytes` asks for them only once the block is parked. The obvious rule, to ask whenever this node lacks them, would
have a producer behind a proxy send a copy to every backend.

## The quota

It is in the ledger. A quota at the door alone is multiplied by the number of doors, and those who run the blocks could not refuse them.

| Option | Why not |
|---|---|
| So many bytes in any `data_kept` | It gives the tightest cap. But a shard that used it up in a minute would be shut out for 59 |
| A bucket that must hold the next block's length | Short blocks starve a long one, and the planner's free places would depend on the block |

So a shard may run into debt by one block, and then has no free place. Its free places are also capped at the number of blocks like its last that it can pay for, or a leader
would pack a whole backlog of which the ledger takes one. The planner and the door needed no change. Every block names its code, and
3.2 MB at ten blocks a second would be eight times the quota, so the shard's last four codes are free. They are on the disk once.

`Rules` has a layout that released verifiers hash, so the three rules stand beside it: an optional key that wraps the network's id, and an extension in a motion.

The door also caps a shard's bytes that no block in the log names. The first cap was a minute's quota for all blocks alike. A tester (a model that wrote none of the code)
sent a chain's backlog with its first block last. The children filled the cap and kept it full by their repeats, so their parent got 503 for good. Now a block that the ledger
would take at once has a higher cap, by more than all uploads under way can add.

## What is kept

The hard case is a validator that runs a block, loses power, and learns the verdict after its restart, perhaps beyond a snapshot.

| Option | Why not |
|---|---|
| Keep every file for `data_kept` after it was written | It keeps rejected blocks, and drops code that blocks still name |
| At a start, keep all for one more `data_kept` | A node that restarts hourly never frees anything |
| Follow the heights as the node announces them | Those that a snapshot skips are never announced |
| A table in `index.redb` | That file is dropped and rebuilt after damage, and a second source of truth must be squared with the folder |
| The time in the file's modification time | A copy of the folder turns it into a wall-clock time, which as log time is decades away |

The folder reads the archive's verdicts in order, and renames each file to carry its time. An empty file's name marks how far it has read, and moves only
after the names are synced. So there is one path for a running node and a restarted one. If a verdict cannot be read for a minute, everything is kept for one more period.

Lanes run a block before its height is final, so the folder could delete a file that a lane has just read. Letting each read put off the deletion would let a peer keep
every file for good by asking for it. So a file goes in two steps: it first counts as gone, and is deleted a minute of log time later unless a block has named it by then.

## Through each interface

Four nodes and a follower ran on one busy machine, in a development build, so the figures only show gaps. Each is the range of four runs, in seconds from the start of the
command to the verdict. Getting 8 MiB back took under 0.1 s everywhere.

| Interface | 1 kB, node | 1 kB, follower | 8 MiB, node | 8 MiB, follower |
|---|---|---|---|---|
| `curl` | 0.43 to 0.48 | 0.46 to 0.49 | 0.63 to 2.16 | 0.39 to 0.66 |
| `lattice submit` | 0.47 to 0.50 | 0.72 to 0.73 | 0.67 to 1.28 | 0.92 to 1.20 |
| The Python client | 0.52 to 0.70 | 0.99 to 1.24 | 0.80 to 1.10 | 0.73 to 1.49 |

Through a follower both clients slept after its 202, though the verdict was a moment away. They now ask for it at once. In a later run `submit` took 0.42 to 0.49 s there, against `curl`'s 0.37
to 0.51. The Python client took 1.05 to 1.51 s, but 0.70 to 1.63 s at a node, so the load hid any gain.

All four nodes were then killed amid 30 blocks of 2 MB, of which 6 had been accepted, and again after the last. All 30 were accepted, and every node and the follower served each. `strace` showed the
file's sync, its renaming and the folder's sync before the receipt. Power cuts are tested only on the simulated disk.

## What else the tester found

| Find | Cause | Change |
|---|---|---|
| After an election of four newcomers, no node served a block of 75 s before | Leavers could not reach validators' carriers, and were told that they could delete their folders. We had taken that for a limit to document | Validators fetch from leavers, and a leaver with any file is not released before `data_kept` has passed on its own clock |
| After a change of producer, a parked block's bytes were dropped in silence | The door wanted the present key | The key under which it was logged counts too |
| Uploads without bodies from 60 addresses kept another shard out for over a minute | Room was taken for the stated length, and a shard's cap was for each address | Room is taken as bytes come, shards share it as addresses do, and a quick start earns no long pause |
| A second upload left a damaged file in place | It was held, as far as anyone knew | It is read first |
| A disk that refused bytes gave no warning | The warning's reserve knew nothing of the folder's | It is the larger of the two |

## A wiped node

The tester wiped four nodes in turn, each healthy before the next as the runbook asked, and lost a block's data. An undisputed verdict does not say who ran its block, so a node cannot
know what it had. It now draws by lot, at 35 in `n`, from the accepted blocks that are in their time and that its folder's mark has not passed.

We first thought that this needs a durable note that the node was wiped. The mark is one already: a wiped folder has none, a restored one has an old one, and it stays where it is until
nothing is owed. The price is that a plain restart also fetches a share of what it missed. Reading the whole period at every start would heal deleted files too, but would double every node's share at an upgrade.
`/health` does not wait for the bytes, since bytes that are lost would then keep a sound node out of service for an hour. `lattice status --wait` does.

## What is left

- Nothing compares the sum of the quotas with a node's disk. A first version had only a reserve, so one shard inside its quota could fill a small disk for all.
  Now each shard leaves free a third of what it holds, as a switch shares its buffers. Many large shards together can still leave little.
- Nothing checks that a validator still holds what it must, and a damaged file is not fetched again unless a block needs it. A block that only liars ran has no honest holder, but such a block's verdict is wrong anyway.
- A node that is owed bytes which no one has goes on asking, and warning, until their time is over. Fetching back was tested among four validators only.
- Newcomers are not handed what leavers keep, so a block that only leavers ran depends on their running on as they are told.
- A validator that reads a block late, after its verdict, keeps its bytes for only two minutes.
