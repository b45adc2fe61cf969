# Calls are answered at their source

Date: 2027-01-08 · Kind: decision · Crate: node · Status: stands

**The problem.** Handovers went only to addresses from the log, for fear of reflection ([missed-moves.md](missed-moves.md)). A node that had missed a move therefore could not be answered by the mover, which pushed handovers blindly instead.
Two known issues showed the limits: a mover 200 eras ahead, or 300 forgeries beside each push, did not get through while restored nodes listened. Leavers and newcomers each had another exception, as *guests*.

| Option | Why not, or why |
|---|---|
| Push faster, or check more forgeries | Each moves the limit, and pushes had already crowded out votes on [thin lines](pushes-on-thin-lines.md) |
| TCP or the HTTP API | No detours, no one-way links, and outside the fault simulation |
| **Answer the source with no more bytes than came, and a token bound to it** | Chosen. QUIC validates addresses so. The old fear was of amplification, and there is none |

## The details that mattered

- **An answer goes where its token was sent.** A token is for a source, or for a seat's logged addresses. A liar that held a seat's token and forged a source could otherwise aim a burst of 630 KB.
- **Letters have a head of fixed length.** With variable integers, an answer from era 200 was a byte longer than a call from era 0.
- **A passed-on call is answered at one of its seat's addresses, drawn at random.** All six would amplify it. Padding the call instead was worked out and dropped: each node passes on up to eight calls a second to 33 peers, which at 250 bytes is 0.6 Mbit/s.
- **Strangers share one validator's budget.** With the old budget for each source, four hosts could have made a node send 115 Mbit/s. A validator that finds the strangers' share used up is called at its logged address, where it has its own.
- **Forgeries are charged to proven addresses:** one for each address and four for each host in a minute, and 128 a second in all. One for each host would let a liar silence an honest node on the same machine.
  A host was first an IPv6 /64. A review pointed out that one machine may own a /48, and with it 65,536 of those.
- **Replies bypass `quinn-udp`.** It ends segmentation offload for all peers after one `EINVAL`, and a forged source with port 0 would cause one.
- **A seat's token changes with its operator.** That replaces guests: a leaver cannot get its successor ignored for a forgery.

## What failed

I first took the seat of a token from the sender that the letter names. Two nodes that had both lost the handover of their own keys name no seat, so each dropped the other's answers.
`so_it_does_to_another_that_has_lost_its_own` found it. A token now begins with the seat that it was sent to, and the answer repeats that.

## What it gained, by itself

| | Pushes | Calls |
|---|---|---|
| A mover 200 or 400 eras ahead | Not within the wait | One exchange |
| Beside a flood | Lost with 300 forgeries for each push | Heard after letters replayed from 5,000 sources, and in the second second of 300 forgers on 50 real hosts |
| A mover's traffic in a standstill | Up to 12 kB/s for each address | Under 400 bytes/s for each address. Nodes that have not moved now send that too |
| The courier's code | 963 lines in five files, one of 556 | 937 in eight, the longest 214, with the leavers' letters |

On real nodes, three were put back to era 0 and trusted. The fourth had moved, changed keys and lost its folder, and started 20 s after them. All three knew era 3 within 1.4 s, and did not replace its verdict.

**What is left.** Anyone who knows the network's id can fetch its handovers, and take up to 7 MB/s of a node's uplink with enough hosts. A flood that fills the line is a cut. Nothing was run on 900 validators for this entry.
