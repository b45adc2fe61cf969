# Hold back finality after a cold start, not work

Date: 2027-01-08 · Kind: decision · Crate: ordering · Status: stands

**Problem.** A quorum that comes back from snapshots of one moment cannot tell that from a power cut. Only a witness can, and it had 3 s to get through.
Each tester's find added a *sign* that stretched that to 20 s: an unreadable datagram, a peer's word that it had had a sign, two-thirds having moved, a lock that
no one could check. The README still had four rows of witnesses that came too late, and one row of verdicts that the signs made late (72 s).

## Options

The fault simulation cut the power of seven validators, and five came back on links of 1.2 s. These are the longest waits of six seeds, from a prototype.

| Design | Wait | A witness has |
|---|---|---|
| Signs, as in 0.4.0 | 49.9 to 60.9 s | 3 to 20 s, by luck |
| Listen for a fixed 20 s | 63.3 to 78.6 s | 20 s |
| Listen for 3 s, then work, and cast no finalize vote for 30 s | 49.8 to 51.6 s | 33 s |

One finalization covers all earlier batches, so the third waits for the longer of the hold and the work. The second waits for their sum.
"Until all have answered, or 30 s" was rejected: when all seats go back and only a newcomer knows better, all answer at once.

## What the prototype lacked

`overlay/tests/holds.rs` runs real overlays of 4 to 7 nodes with real votes. It varies the laggards, the length of the lost history, what the witness has kept (a finalization,
a lock or marks), and whether it starts late or has been running unheard. `pasts.rs` shows, for every past, that whoever joins without having heard of the batch holds.
Each rule below was taken out alone, and the model then failed as shown.

| Rule | Without it |
|---|---|
| Ask from where the log stood at joining | Held views outrun a short lost history, and the witness has nothing "newer" to show. 5 tests fail |
| Answers carry the first certificate beyond the asker's | A witness with only a lock has replaced it by a held notarization. 5 fail |
| That is any certificate since the last finalization, not only the lock at the start | The same, for a witness that kept running. 3 fail |
| A holder that finds out has *strayed*, and is not just rolled back | With one laggard and one witness of four, `f + 1` are intact. It rejoins on their word, takes the held batch as its lock, and finalizes it. 2 fail |
| Held votes are journaled | After a restart the record covers the held views, and so the lost votes in the same views. 1 fails |
| A joiner takes over the end of `f + 1` peers' hold | With one restart every 9 s, no node ever finishes its own 30 s. Nothing becomes final, though a quorum is nearly always up |

The fourth was found by thinking through what happens *after* the stop, which the prototype never ran with laggards.

Held votes went into the journal, and not the signing record. In the record they would need a bound, and a lost folder would leave a list without its batches.
Each run's list speaks only for the views between its start and its last entry, so a journal that is cut short or restored can miss evidence, but never makes any up.

Trusted nodes now answer `Intact`, not `Sure`. Otherwise two of four would have ended the hold for the other two.

## What the fault simulation found afterwards

| Seed | What happened | Fix |
|---|---|---|
| 234 | An era's last batch was repeated every 45 ms for the whole hold. Repeats need no sync of the journal, and holders save no lock. After a power cut the records forbade views up to 239, and the newest certificate was of 157 | Repeats are 500 ms apart, and a held repeat syncs the journal |
| 225 | That wait counted as log time, against open disputes' windows | It is an outage |
| 218, 234, 490, 505 | A hold runs about 120 mostly empty heights, so it reached every scheduled change, and then nothing could be logged: 60 to 65 s | Leaders spread the heights that are left over the hold. Three of the four then passed; 218 took 60.045 s, since earlier holds had used its heights up |
| 20000050 | The witness took the held notarizations for a fork, and its status told its operator to reset it | Only a finalization makes a fork |
| 20000038, 51, 52 | A holder was ready on the witness's old finalization, and would have answered 404 for a later verdict | No node is ready before a finalization from the hold's end on |

The fourth fix broke the report of real forks, as a test of the API showed. A node dropped all certificates of a batch once it had disowned its notarization, so the finalization never came.

A wrong guess: we first let an outrun node answer questions while it was deaf, so that it could still be a witness. Once notarizations made no fork, that was needless.

Letting a leader put off a handover would remove the last stall, but it changes when a motion takes effect, which operators are told in advance.

## Cost

The first verdict after any restart of two-thirds comes after 30 to 38 s. On links of 0.9 s the log stood still for 37.6 s, where it was under 17 s.
Forty real processes were killed together under load, and started 5 s later. All promises held, and the longest wait from their return was 30.6 s.
The test of a deaf laggard on slow links, which took 72 s, now keeps the minute.

At 900 validators a holder asks only those that it has not heard, and eight others a round. Asking all every second would have been about 300,000 datagrams a second in all.

## What stays

A witness that is not heard within the hold. And one case that the model confirms: of six nodes, two laggards and two witnesses with only locks are a quorum, and finalize the held batch.
They would see the same if the locked batch had never been final, and the two others had gone down.

## A newcomer's first start

Disaster seed 20002455 halted. A new operator's first start was held, with an empty record, so its list of held votes claimed to cover every view from 0.
After a power cut it replayed the handover that had seated it, found its seat among the signers, and did not remember that vote. It was its predecessor's.
The node called itself strayed, which `trust` does not clear. Such a list now begins with the node's era. The seed fails without that, and is kept as a test.
