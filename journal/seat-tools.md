# What operators touch when seats change hands

Date: 2027-01-06 · Kind: decision · Crate: cli · Status: stands

The ledger and the node could change a committee. This is about the commands, files and routes round that. Figures are from a draft of `394be30`
(a release build without LTO, on a loaded 32-vCPU host) unless they say otherwise.

## A rotation must not lose a key

The command can die before the motion is sent, after it is logged, or after it is in force, and it cannot tell the first two apart.

| Option | Why not, or why |
|---|---|
| Overwrite the key file, then send | A refused motion leaves the seat with a key that no file holds |
| Send, then overwrite | A crash between the two loses the seat |
| Numbered files, never renamed | Safe, but `alice.key` and its backups go stale without a sign |
| **`KEY.next`, then a rename, with the old key copied first** | Chosen. The node and the commands try every file beside the key, so each state in between works, and a second run resumes with the same key |

Only the last was built. A test kills the command after its motion has passed, wipes the node and runs it again. One rotation on four
idle nodes took 30 s, all of it the wait for height 64.

Two things came from reading the systemd unit and the formats, not from a test. Root's new file would have been unreadable to the service, so it takes the old
file's owner. And I first told operators to keep retired keys, so that a wiped node could find its seat; but two-thirds of a past era's keys can forge
a proof, so the manual says to delete them.

## A key that is not in the genesis

0.1.0 promised exit code 2 for such a key, and the unit does not restart on 2. A node that silently waited for a seat would hang on a
mistyped path, and one that gave up after a while would stay down after an outage. So a newcomer says `--join`.

`submit` has the same problem, but a node to ask. It asks only for a key that the genesis does not list, so the usual case costs no request.

## Proofs grow for ever

Each proof carries every handover: 729 bytes of JSON with 10 validators, and about 600 for each new key. I first left that unbounded. The
day below gave 2,837 handovers and 30,159 keys, which would be about 20 MB in every proof, and the API never sends an answer over 8 MiB: it
would have said `busy` for ever. Now a proof carries at most 2,048 parts, and clients page `/v1/handovers`.

What is left: `lattice verify SHARD/SLOT` fetches and checks all handovers at each call, and a saved verdict holds them all. A cache beside the
genesis file would end that. It was not built, since a real network should change far less often than this scenario.

## Replacing the slashed in a scenario

| Who is the newcomer? | |
|---|---|
| An honest stranger | The 30 false objectors would be gone in half an hour, and the rest of the day would be easier than `steady` |
| **The seat's machine and groups, with new keys and stake** | Chosen. The load stays the same all day, and the plan, by which the audit tells lies, stays fixed |

| Simulated | Liars seated, at most | Slashes that took nothing | `bench-full` alarms | Disputed p99 from submission |
|---|---|---|---|---|
| `steady`, 30 min | 548 | 64 of 625 | 12 | 9.6 s |
| `steady`, 1 h | 772 | 436 of 1,255 | 40 | 8.8 s |
| `turnover`, 24 h, seed 2 | 80 | 63 of 30,233 | 0 | 8.9 s |
| `turnover`, 24 h, seed 3 | 80 | 63 of 30,233 | 0 | 8.9 s |

Each day had 576,000 verdicts, all 5,759 bad blocks punished, no good block rejected and no honest slash. It took 11 core-minutes and 0.9 GB.
The ideal log hands over for free, so this says nothing of what a handover costs 900 real nodes.

A wrong guess: my first test of this shrank the network to 90, to be quick, and found 37 liars seated. `--validators` keeps the 21 slashes a
minute, and a replacement takes up to 80 heights, so a tenth of the seats cannot stay under a third. The test now has the real 900.

A scenario cannot change `back_limit`, `check_limit` or `overrun`. Its blocks and lies are planned from those, and which rules a block gets is known only once it
is logged.
