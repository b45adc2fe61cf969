# An outside test of followers, switching and narrow lines

Date: 2027-01-08 · Kind: review · Crate: docs · Status: stands

A tester (a model that wrote none of the code) had an hour to break d5e4cc4b on real processes, beside the released 0.4.0. It read the docs and
then the code, and ran the mended finds again on a0d4a77f. What this entry calls open was open on that commit.

There were nine finds. One replaced final verdicts, one put a replaced producer's key back, and one is a collapse of throughput on narrow lines.
The late blocks of soaks were traced too: they wait at the door, behind their own shard's refused blocks.

## Method

Networks of 4 to 16 validators ran on four cores, several at a time, each in its own network namespace. Clients sent blocks and signed lies, read every
node, and compared each answer with all earlier ones. Cuts and losses were nftables rules, lines were `tc` classes, and a snapshot was a copy of an ext4 image.
The scripts are not in the repository. Each figure is from one run unless it says otherwise.

## The promises, and what came of them

| Page | Promise | Tried | Result |
|---|---|---|---|
| Followers | It serves only what it has checked | Five followers, four of them behind a mock that garbled, cut or replayed 214 answers, with kills and wipes | Held, with no false fork |
| | It never answers 404 for what it merely lacks | Six pauses of 25 s, with 360 requests as it woke, also to a follower below it | Held |
| | Damage gets 503 and is repaired; shard pages leave nothing out | 429 files zeroed, garbled, cut, removed or put back, while running or stopped; 264 more on a validator | Held. Seven starts asked for `--adopt` (see below) |
| | A full disk exits with 3, and loses nothing | Four times | Held |
| | Resumed streams skip and repeat nothing | 1,913 resumptions over seven validators and a chain and circle of four followers, with and without filters, beside 46 faults | Held, for disputes too |
| | A rival replaces nothing; a continued network is handled as described | Two forks, with and without handovers | Held |
| | It is a witness | Its only upstream wiped or a laggard, with and without a rotation; after a switch | Held, but for **find 5** |
| | An upstream that hangs costs no time | A mock that answers only `/v1/history` | **Find 1** |
| | Forwarding is bounded | 77,000 badly signed blocks in 30 s from 200 addresses | It stayed ready. Meanwhile 51 of 69 good blocks got 503 |
| Switching | A node may be killed or down at the switch | Nine runs with 4 to 7 nodes, each node with a drawn fault within 3 s of it, beside lies | Held |
| | A node that missed it catches up | Upgraded late, with and without the flag; cut off; waiting for a seat | The first held. **Finds 2 and 3** |
| | The signal changes no key | A rotation, and a change of producer, at the switch | The rotation held. **Find 4** |
| | One can go back before it, and not after | Both | After it, 0.4.0 changes no file. **Finds 6 to 8** |
| Shards and stakes | Limits, repeats and rivals; slashes; retired shards | Amounts of 10^15, rival deposits, a slash of a raised stake, retiring and reopening, all shards retired | Held |
| Work | Proofs cover every field | 237 altered proofs of stakes and work | `verify` refused all. `client.py` refused all but those that only add a key, which were not held against it |
| | Counts only rise, and no honest node is flagged | Twelve snapshots beside faults; `reports` counted from the verdicts | Held |
| Promises | Overload gives 503s, loses nothing and ends by itself | Three times the lanes' capacity for 30 s, with kills | Held: 751 of 751, at 7 to 10 a second throughout |
| | No good block is rejected, and no honest node slashed | 69 disputes among four, beside 35 cuts, pauses and throttles | Held; the longest wait was 14.7 s |
| | Nodes catch up on narrow, lossy lines | 16 nodes on 2 Mbit/s with 8% loss and 17 blocks a second, with up to a third killed | Held; 7.4 s |
| | | The same on downlinks, with 5% loss, 4% garbling and 33 a second | All 4,000 right; four took over a minute, up to 73 s |
| | Past its capacity a network delivers nine-tenths of it | 13 nodes on 0.7 Mbit/s | **Find 9** |

## The finds

| | What happened | On a0d4a77f |
|---|---|---|
| 5 | All four validators went back to snapshots from before the switch, and started with `--previous`. Their first step had no HTTP socket, so a follower with 114 verdicts could not testify. Release 0.4.0 then **replaced verdicts**, from the sixth on | Mended, also with a rotation after the switch |
| 4 | A change of shard 0's producer passed while the approvals of the switch were under way. The signal then **put the old key back**, and `pending --wait` exited 0. It took a stall of 4 s; two tries without one missed the race | Mended. The new signal repeats the rules, and the same race with a motion of rules held twice |
| 2 | A node missed the switch, and was mute for 70 s. Its wait between questions grew fourfold each time, so a quorum that needed it had no verdict for 149 s after the heal | Mended if the node may use a second UDP port |
| 3 | A new operator that waited with `--join --previous` never switched, since its child has no API to watch | The same |
| 1 | A follower's first upstream hung on all but the history. Stakes and work stayed 503 beside two honest upstreams, and each receipt took 6 s | Mended |
| 7 | A missing `--previous` program was refused only after 33 s. The new program was taken for the old, and converted the signing record for good | Mended |
| 6 | Once the signal has passed, the documented way back still exits 0, and the switch comes. One of four that went back halted the network. If all go back, a later start with the flag switches alone | Only documented |
| 8 | After a restart without the flag, signals stay open: `status` awaits a switch, and `propose` is refused. In one of 13 runs a second signal passed | The first is only documented. The second has a fix, which was not tested |

The fix for 2 and 3 has a price. Where only the validators' own ports may be used, as in this rig, a node that missed the switch now waits for a restart.
Before the fix it came back late; after it, it had not come back in 220 s. `switching.md` says so.

### Find 9: a narrow line collapses

Thirteen validators had uplinks of 0.7 Mbit/s with queues of 200 ms, which is far below the envelope. Blocks of one unit came on 256 shards, and clients repeated a 503 after 0.7 s.

| Offered a second | Conditions | Delivered a second |
|---|---|---|
| 20 | 15% loss | All; the longest wait was 16 s |
| 20 | 15% loss, and a few kills and wipes | 4, and hardly any in the last 80 s |
| 20 | 15% loss, 4% garbling and an MTU of 1,280 | 6 |
| 40 | 15% loss | 3, and none in the last 30 s |
| 42 | No loss | 8 |
| 20 | No loss, a0d4a77f, cores a quarter busy | 19.5 |
| 42 | The same | 14, and 9 in the last 20 s |

The last two rows rule out the host. Readings for each verdict did not rise (7.6 and 7.2), so hedges are not the cause. Bytes sent for each verdict rose about 2.4-fold,
heights went from 0.6 to 1.8 s, and ten terms were abandoned. No verdict was wrong. The cause was not traced.

## The late soaks

Two soaks with outages and holds in a row missed the minute, by up to 21 and 62 s. All 49 late verdicts that were traced belong to the hot shard, and no other shard's block waited over 29.6 s.
In the second soak, twelve more of that shard's blocks were still waiting when their clients stopped. The sampled ones got 86 to 120 answers of 503, "backers have refused too many of the shard's blocks lately", and then took under a second in the log.

The soak's mix has about 30% refused blocks. By E1 each keeps its place for 5 s, and those waits add up, so such a shard passes about 0.65 blocks a second. It was offered 0.75, and the outages
piled up the rest. With only good blocks and the same kinds of fault, including eight power cuts, the longest wait was 29.5 s.

So this is the limit that a flood of bad blocks delays its own shard. It begins at one refusal in 5 s, long before a shard sends "nothing but bad blocks", as the README has it.
Three earlier late soaks came from the same rig. Their records were not at hand, so for them this cause is inferred.

## Faults of the rig, and wrong guesses

- Four runs at the switch seemed to reject good blocks. Those blocks took 2.9 s by the runs' reference. They were made shorter for the nine runs above.
- The damaged follower asked for `--adopt` seven times. The rig had probably damaged its journal and its label in turn: no single lost file has that effect.
- A tenth run at the switch, on a0d4a77f, ended while 98 blocks still got E1's 503. The log had stood still for 40 s, while restarted nodes listened for a witness.
- A paused follower was expected to take a stale answer for a new height, and deny a verdict. It did not.

## Not tested

There was no censoring leader, so the canvass was met only through cuts and pauses, and nothing shows that it ran. The kernel had no `netem`, so there were no long delays or reordering.
A slash between a stake's proposal and its effect was not checked by arithmetic. Nothing ran on over 16 validators, or for over eight minutes.
