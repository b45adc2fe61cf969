# A staged program takes over at a handover

Date: 2027-01-10 · Kind: decision · Crate: node · Status: stands

## The problem

[Without `--previous`](one-release-at-a-time.md), every new protocol would need a stop of all and a hold of 30 s. The old
release has to know how to end, so this had to ship one release before its first use.

## The design

A node takes no seat in an era after a handover that names a later protocol. That is the *fence*, and the only rule that
safety rests on. The node is then dormant, as one without its key is, and so still a witness. The rest is convenience: a
thread tries the files in a folder, the node signals and approves, and a task calls `exec`.

## The choices

**Where the program lies.** I first meant to add `lattice stage`, which would copy it into the data folder. But that
folder is restored, wiped and copied between operators, and the service can write it. A backup would have become a way to
run code. A file beside the installed program fails at the second upgrade, when the installed one is two releases old. So
it is a folder beside the settings file. The unit and the container see that already, root owns it, and it needs no command.

**Who calls `exec`.** The plain way is an error that ends the node's loop. Then a failed `exec` costs the witness too. So
the dormant node only publishes that it is at the fence, and a task on its own runtime executes the program.

**How the new program begins.** Among seven, on a host with a load of 50 on 32 cores, under four blocks a second:

| Start | Longest gap between verdicts, or longest wait |
|---|---|
| As any restart of all (the story `all-killed`, among four) | 31.0 and 31.1 s |
| Joined at once, with one of seven down | 1.05, 1.19 and 0.85 s; 1.12 s among 34 |

A third way skips only the hold. It must listen for 3 s whenever one seat is down, which among 900 is always, so I did
not build it. Joining at once is what every node does in any other new era. It is allowed only to a process that was ready
at the handover, at most 10 s ago, and whose files still have that height. The word travels on standard input, so no
start script can say it by accident. In one log, the 0.8 s were 0.11 s of lingering for clients and peers, 0.25 s to
start, and 0.44 s to the next final height.

**The genesis keys.** While sizing the drill for 900 I found that each start spends 1.95 s of CPU on their proofs of
possession. That would have been inside the pause, and no run among seven showed it. The old program now hands over the
id of the network that it has checked. Checking the settings of such a node then took 0.09 s in place of 1.77 s.

**When nodes approve.** At the ledger's threshold of `q + f ÷ 2`, a lying third can signal, stay away, and leave too few.
That used to end in a lapse, and now it would be a halt. So nodes wait for every present seat, and for at most three
days. They approve the oldest signal, since a liar who takes its own back then goes to the end of the line.

My wrong guess was that the ledger's `absent` says who is down. It does only where the log has needed the seat. In the
first run a node had been dead for 95 s and 390 heights, was not absent, and would have cost the three days. Now a node
also asks its link, and calls the roll for 10 s in each minute while stragglers hold a switch up. The agreement then took
2.7 to 4.7 s from the staging.

**The next release for tests.** A switch in the environment would ship in the program. A script cannot vote. So CI
compiles a scratch copy with `PROTOCOL_VERSION + 1`, which took 2 to 2.5 minutes on the busy host with its libraries
cached. It keeps the link's version, so only the fence keeps the two releases apart. It also
[cannot execute](verdicts-in-the-journal.md) this release's batches. A real release will have another link version too, so I
ran all stories once against such a build. They passed, with a pause of 1.01 s, and 1.14 s for a chain's own program.

## What else the drills and the reading found

- A node at the fence answered 503 for verdicts that it held, since only a leaver was allowed to serve while dormant.
- A key from a pipe would have been gone after `exec`. What came through pipes is now handed over.
- The old program's workers become the new one's children, and a data source may still hold its locks. The new program
  waits for them first.
- With the data folder lost, the installed program would have opened a signing record that the later release wrote. So
  the record has a mark of its own.
- The plain `lattice`, staged on a chain by mistake, would run its blocks as the built-in workload. The trial refuses it.

## What it costs

After the three days, liars who signal and stay away halt the log until a quorum of honest nodes has the program. In the
story `liars` it went on 1.2 s after the last one was staged. There is no way back from a broken release but a mended one.

## A newcomer at a switch

Only a node with a seat had a fence. A tester (a model that wrote none of the code) elected a newcomer after a switch: it fetched the next release's batches, executed them with the old
ledger, and stopped at each start with "computes another result". Now the search for a seat ends at a handover that names a later release, and the process executes its staged program.
The story `newcomer` of `lab.staging` runs it.

## A program that is started too early

A later release's program that was started by hand marked the files as its own at once. The earlier one then refused them, so that node was out until the switch, and if all did so the network
stood for good (K6). The manual only warned of it.

| Option | Why not, or why |
|---|---|
| Refuse unless a node has executed this program | A node that was down at the switch, and has since installed the new program, could never start |
| Wait for the switch, with the files untouched | The node is out just the same, and a supervisor shows it as running |
| Execute the earlier program | The operator has usually replaced it |
| **Ask the peers for handovers, and refuse if none names this protocol** | Chosen. It reuses the poll of the eras, and takes 3 s. A program that a node executes skips it, so the pause is no longer |

The check does nothing in 0.7.0 itself, since no earlier release can stage. It is here so that the next release has it without anyone remembering. The story `too-early` runs it on the stand-in for that release: one node
is started early, then all four, and last one that was down at the switch.

## Among 900

The story `smooth` ran once at each size on an idle virtual AMD EPYC with 32 cores, with release builds of `0e96f225` (since rebased) and 3% of the validators down.

| Validators | Pause | From `exec` to serving, on one node | From there to the next final height |
|---|---|---|---|
| 100 | 1.32 s | 0.10 s | 0.60 s |
| 300 | 1.79 s | 0.45 s | 0.62 s |
| 900 | **9.61 s** | 3.51 s | 3.52 s |

Among 900 that is over the story's 5 s, so it failed there. All else in it held: no node that ran through the switch was held, and no verdict was lost or wrong. Two-thirds had called `exec` within 1.2 s of the first.

We think that the host's cores set this figure. 873 programs start at once on 32 cores, at a load average of 380, and the two stages then come to about 0.26 s of a core for each. That is arithmetic, and no run on 900 separate cores has
confirmed it. Each start reads 900 keys and derives 900 link keys, so on one host the work grows with the square of the size. Handing the link keys over would save a part, and would put secrets into the handoff for the sake of a test bed.
