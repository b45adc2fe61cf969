# A node that waits for nothing but its disk

Date: 2027-01-06 · Kind: decision · Crate: api · Status: stands

## The problem

Logs were written straight to standard error by whichever thread had something to say. With a reader that stayed open and
stopped reading, the next line froze the node's loop. That loop also received SIGTERM, so the node could not be stopped, and
`/health` only read a flag that the loop had last set to ready. Two such nodes of four stopped the network.

The fault is wider than logs: a sync that never returns does the same to SIGTERM and `/health`.

## Logs

| Option | Outcome |
|---|---|
| Make standard error non-blocking | The flag belongs to the open file, which the shell and other programs share, and it does nothing for a file on a hung disk |
| A queue and a thread that writes | Chosen: 1,024 lines, then drop and count |

It is written here, on the standard library's channel, because most of it is policy: failed writes count as dropped too, the
writer says how many once the reader has caught up, and three threads need a flush that gives up. The newest lines are dropped and
not the oldest, since the first lines of an incident usually name its cause.

The last message of a fatal error or a panic still goes straight to standard error, so the signals' thread ends the process if that
blocks. The first version made a new thread for this, and exited at once if it could not: a panic for lack of threads then left no message.

## Signals

| Option | Outcome |
|---|---|
| Handle them on the HTTP thread | It reads verdicts from the disk, so a hung disk stops it too |
| Leave SIGTERM's default action | Always works, but the status is not 0 and nothing is logged |
| A thread of their own | Chosen. It asks the loop to stop, and ends the process after 3 s if it has not |

Ending in mid-write is safe, since the node is built to survive SIGKILL. Both new threads sleep, and use no CPU while nothing happens.

SIGHUP could stop the node cleanly or be ignored. A handler that stops would undo `nohup`, and log rotation sends SIGHUP to daemons
as a habit. So it is ignored, with a line in the log.

## Health

The loop notes the time after each turn, and `/health` is 503 once that is 10 s old. The age of the last final height would have
needed no new figure, but it grows on every node when a quorum is down, and a load balancer would then drop nodes that still
serve verdicts rightly.

The first version noted the time on the loop's 100 ms tick. With syncs of 1.6 s on all four nodes, ticks came up to 17.5 s apart while
verdicts still came, so a working node was called frozen. Turns were at most 3.3 s apart in three runs of 80 s.

## Result

With both logs stuck on two nodes of four, a block took 2.2 s against 2.0 s before they stuck, and SIGTERM gave status 0. With a sync
that never returns, `/health` said `frozen`, and SIGTERM gave status 0 after 3.0 s.
