# An election halted because a voter could not hear the newcomers

Date: 2027-01-10 · Kind: bug · Crate: node · Status: stands

**Found by** a sweep of new fault seeds, in 2 of its first 84 elections' seeds: 45700069 and 45700082.

**How it showed.** Exactly a quorum was up, and one of it reached the others only through detours. The election's last batch was notarized, and the log then stood still for good.

**Cause.** No one [votes to finalize that batch](an-election-is-one-handover.md) until a quorum of the elected has said that it has stored it. Newcomers say so in bare datagrams, since they have no link yet, and so no detours. One voter never heard
them, and its vote was needed. P5 counts validators that are connected through others, and the design had only asked whether the words could be *lost*.

| Option | Why not, or why |
|---|---|
| Follow `f + 1` voters who say that they have heard a quorum | A cut can leave fewer in reach of the newcomers, and each may hear only some of them |
| Pass each word on to all | 900 voters would each send 900 words to 900 peers |
| Ask a peer for the missing words | It takes two kinds of message and a budget for answers |
| **While the batch waits, pass 64 of the signed words to the next voter in turn, twice a second** | Chosen. One kind of message, 16 kB a second from each voter, and only while an election's end is stuck |

By arithmetic, a voter among 900 that hears no newcomer at all needs about ten rounds, or 5 s. A forged word ends its message's reading, so a liar costs one signature's check for each message.

**Test.** `a_voter_that_no_newcomer_reaches_still_helps_to_end_the_era`.

**What is left.** A newcomer must still be greeted directly by over a third of the validators. In seed 45700010 one reached only one of four, and its election waited while verdicts went on. That is K68.
