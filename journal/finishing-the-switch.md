# Finishing the switch of releases

Date: 2027-01-08 · Kind: decision · Crate: cli · Status: replaced

[The first design](upgrades-without-a-halt.md) ran the old release as a child, and signalled with a motion on shard 0. Read against its promises it had five gaps, and a tester
(a model that wrote none of the code) then found six faults with the real 0.4.0. One lost verdicts, and one gave a wrong answer.

## The signal

Shards can now be retired, so shard 0 may be gone. The ledger also could not tell a signal from another motion, so two-thirds could switch by hand and strand the rest.

| Option | Judgement |
|---|---|
| A field in the ledger for each seat's release | It needs a new petition and a new hashed field, and 0.4.0 would still need the old way |
| One motion, which needs `q + f/2` approvals | An approval cannot be taken back, so going back would not be harmless |
| Keep one open motion for each ready seat, and name the release in an extension | Chosen. The ledger refuses approvals while too few are open, and gains no field. Nodes use one mechanism with two spellings |

I had believed that the spelling for 0.4.0, a marked key for shard 0 and then its present key, could change nothing. The tester let a real change of that key pass while approvals of the signal were under way.
The handover then put the replaced key back, and its blocks were accepted. A node's check reads a page that is old by the time that its approval counts, so no check by nodes could close that.
Every change that 0.4.0 takes names some state. But its ledger drops open motions of rules when other rules pass, so the signal now states the coming rules three times. Twice could happen by chance.
The price is that an operator's open motion of rules is dropped at the switch, and that a network whose old rules 0.4.0 would not take as new ones cannot signal.

## The 33 s at each start

A node listened that long for a witness, in case its files were a snapshot from before the switch.

| Skip the wait if | Judgement |
|---|---|
| The record was written a moment ago | It trusts a clock, which goes back with a snapshot |
| `q − 1` peers run the old release | My first choice, and wrong: this node would complete the quorum, so its wait is the very one that counts |
| `q` peers run the old release | Chosen. They finalize with or without this node |

Peers show their release by refusing a datagram. That is not authenticated, so each answer must come from its seat's address. Whoever can forge those can also silence the witness.
A start now takes 0.1 to 0.6 s among seven, against 33.3 s, and 3.5 s among 900. A peer answers one stranger a second, so 150 that restarted at once fell back to the wait, and took 60 s.

During that wait the node had no HTTP socket, so a follower could not testify. The tester put all four validators back to snapshots, and they replaced verdicts that their follower had served.
The waiting node now takes `/v1/proofs`. In the same scene all four then stop.

## A node that missed the switch

Its parent stopped the child to ask from its port, and so had to ask ever more rarely. After 70 s of one-way loss a quorum waited 149 s for it. A newcomer's child has no API, and never caused a question at all.
The parent now asks from a second port for as long as the child shows no height, which deletes the backoff. The first verdict came 1.2 s after the heal.
I weighed a capped backoff instead. It works behind any firewall, but a forged mismatch could then restart a child before each hold of 30 s ends.
The tester's own firewall dropped other source ports, so its two scenes pass only with that rule narrowed to their cuts. Behind such a firewall the node needs a restart.

A node of this release that is not upgraded says `outdated` as soon as it has the handover. It does not stop, since it must pass the handover on. Without the handover it says so after 10 s among peers with later messages.

## Going back

The old release was refused only because it could not read the new record. The handovers could say so too, but a later release may change their file, and an upgrade without the flag has no handover.
Each release now leaves an empty file whose name has its versions. `--previous` is also tried at once, since the new program in the old one's place took the files for good.

If a quorum went back between the passing and the handover, the old release went on, and each later start with `--previous` switched alone. A switch now lapses once the old release is 64 heights past it.

## The drill

One run each. The small ones shared a busy machine, and the large one had 32 cores to itself.

| From | Validators | Disputes, and those open at the handover | Longest wait | With a lie |
|---|---|---|---|---|
| 0.4.0 | 7 | 17, 2 | 8.3 s | 16.0 s |
| This release | 7 | 10, 1 | 6.8 s | 8.8 s |
| 0.4.0 | 900 | 13, 1 | 24.0 s | 26.3 s |

Further runs among seven gave at most 9.5, 13.6 and 15.4 s from 0.4.0, and 15.1 and 16.0 s from this release. In two of those five, no dispute was open at the very handover.
In the first, the disputes waited for a lane that was paused and then killed. Every liar was slashed. On 900, the ready nodes stopped their children within a second of each other, and were up 2.4 s later.
They then took 14 s to hear one another, as in any cold start, while sharing those cores. So the minute holds from 0.4.0, but the 15 s for later switches is not shown at that size.

## A lapse that split the nodes

A tester (a model that wrote none of the code) woke three paused nodes two heights before a lapse, and three just after it. Four of seven then ran one release and three the other, and the log halted.
Any threshold has such an edge, so there are now two. A running node takes a switch only within 48 heights, and a stranded one within 64. If the first kind halts the old release, the rest still follow. Ignoring the lapse when stranded would have let a node switch alone in any later halt.
