# One release at a time

Date: 2027-01-10 · Kind: decision · Crate: cli · Status: stands

## The problem

With `--previous`, a node ran the earlier release as its child, and counted from unproved answers which release its peers
ran. Release 0.6.0 listed three halts and two ways to lose verdicts that came from that count or from the child. Each had
survived a fix, and several were made by one.

The root is that the old release did not stop at a switch. Its parent killed it about a second later, so the cut was at
no agreed height. Hence the counting, a switch that lapsed after 64 heights, and a way back.

## The options

- **Mend the five cases.** Three releases had done that. Not tried again.
- **Stop 0.6.0 at an exact height,** by a motion that gives every seat a key which its node lacks. It needs 601 rotations
  beside a lying third, and every later proof from the genesis would carry them. Not built.
- **Delete it all, and stop once.** From 0.6.0 the upgrade is an ordinary restart of all with the same signing records,
  which the rule of locks already covers. Later releases use [a staged program](staged-programs.md). Chosen.

## What went, and what had to stay

The child, its watcher, the table of courses, the census, the waiting node's HTTP server and the drills for them are gone.

One user of the census had nothing to do with releases. A node with a spare key asks the seats which era they are in,
before it takes that key. That is now `courier/era_poll.rs`. My first version took only answers that name their seat.
That is wrong where a rotation was given up, since all nodes may then be in doubt of their keys at once, and answer with
no seat. I saw it by reading the old code again, and not from a test.

## Measured

Seven nodes of the real 0.6.0 were killed under load with one paused, and started on this release
(`python -m lab.upgrade`, now the check `from-0.6.0`). All 29 verdicts, the stakes and the open motions were kept. Three
open blocks, two of them disputed, got the right verdicts. All nodes were ready 30.7 s after the last start. That is the
hold, and the price of this choice, paid once.
