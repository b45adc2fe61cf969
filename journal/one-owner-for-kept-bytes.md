# One owner for kept bytes

Date: 2027-01-10 · Kind: decision · Crate: node · Status: stands

It replaces "What is kept" and "A wiped node" in [the first entry](keeping-a-blocks-bytes.md).

## The problem

Three testers (models that wrote none of the code) broke P8 in 0.7.0 in ways that had one cause: no one owned it. The folder renamed files to note their times,
a task looked once in a process's life for what was owed, and the carrier and the store each had their own idea of damage.

| How it showed | Cause |
|---|---|
| A node that was paused or cut off held 0 to 2 of the 10 to 21 blocks that it had missed, and `missing_files` was 0 | It looked only in its first round, and the mark then moved past those verdicts |
| One immutable file kept all 27 others from expiring | The round returned at its first failed rename |
| After `lattice reset`, all 45 old files stayed for the old network's age | A name held a log time, and no network |
| A damaged or deleted file was never fetched again | Nothing compared the disk with anything |
| Wiping nodes in turn, each after the last one's `/health`, could lose bytes | `/health` did not wait for them |
| A leaver was released by its own clock | That runs on in an outage, and says nothing of what the seated hold |

## The design

One task (`keeping/owner.rs`) makes a round every 2 s. It reads the new verdicts, tells the folder what they keep, notes what is lacking, and sets the fetching to that.
At a start the same code reads back through all verdicts whose time is not over. So the times in the names, the renaming, the rule for a verdict that is stuck for a minute,
the folder's count of debts and the one-off restocking are all gone, and with them the bugs of the stuck rename, of the reset, and a race between renaming and restocking that a review had found.

## What a node owes

An undisputed verdict does not name those who ran its block. These options were weighed by arithmetic, and only the last was built.

| Option | For | Against |
|---|---|---|
| Always 35 in `n`, by lot | A pure function of the log, with no state at all | Runners and lot are independent, so a large network carries and stores each block twice. At the target that is 110 Mbit/s on a line of 100 |
| Always a smaller lot, such as 16 | The same | Still half as much again. And once all runners are wiped, only 16 hold a block, which is a weaker bound |
| The whole lot at each start, and none while running | No mark | Each restart at the target fetches up to 25 GB, and a switch restarts everyone at once. A refill that is interrupted would also forget that it is one |
| Ask peers who holds each block | Exact | A question to many for each block, and liars can say yes |
| Everything among up to 35, and the lot only for *gaps* among more | No cost in a large network that runs smoothly | One mark stays, and gaps must be found |

A gap is a stretch of blocks that may have lost holders. There are three kinds.

- **A start.** From the mark on, or all if there is none. A start that finds its folder older than its signing record deletes the mark before it catches up.
- **A leap.** Log time has outrun the clock by 6 s. That covers a pause, a cut and a frozen machine alike. A first idea was "no height for 8 s", but an outage looks the same,
  and all nodes would then have doubled their traffic just after the heal. Asking a quorum for the horizon tells the two apart, at `n²` messages. Log time stands still in an outage, so the leap needs neither.
- **Seats that go.** Newcomers have no mark, and take their seats' shares. But after 40 seats shrink to 4, no newcomer stands for the other 36. So those who stay draw `35 × (1 − new/old)` copies.

## `/health`

It steers proxies too, so only a folder without a mark withholds it, and only for blocks from before its return. The mark is written when that ends, so a restart goes on with the refill.

A file that no one has must not keep a node out of service for an hour. Peers now say that they lack a file. A quorum's word alone is not enough: among four, the one holder may be
the one that is restarting. Everyone's word is too much: after a disaster with one machine down, all the others would answer 503. So it takes all, or a quorum and two minutes.

## Leavers

A validator confirms a leaver's history only once it owes nothing for any block that the leaver can have seen. A file that is lost by its peers' word does not count as paid here, since newcomers
can all deny a file before any leaver has made itself known. The leaver's own clock stays as a second condition. Releasing it on the confirmations alone would be sooner, but of a quorum only a third
of all need be honest. That leaves about 12 expected copies, and one block in 100,000 with none.

## What it costs

- Among up to 35 validators each now holds every block. That is a third more among four, and about twice as much among 35.
- A start reads the verdicts of `data_kept`, 20,000 a round. At 200 blocks a second that is 72 s in the background, in which nothing is freed. This was not measured.
- A new node of any kind gives 503 until it has its share.
- Every data folder has `blocks/`, for the mark.

## What is left

- Among more than 35, a file that is deleted while its node is stopped is not missed, unless the mark went with it. Nor is an absence of under 6 s. Neither the block's other holders nor P8's bound depend on the latter.
- A lasting liar can keep a wiped node's lost files from counting as lost for two minutes, and no longer unless it serves a part.

## Tests

`crates/node/tests/whole/kept_bytes.rs` runs whole nodes on real folders, one test with 40 validators, and every block names code too. All nine failed on 0.7.0's code.
There the test of the file that cannot be deleted failed only for the missing warning, since a folder in a file's place can be renamed. The testers' scripts, on real processes, show the rest:
10 of 10, 20 of 20 and 21 of 21 files after an absence, no file left beside the immutable one, and 0 of 45 after the reset.
