# The listening time ran out while a node heard no one

Date: 2027-01-08 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), on `77c27b6`.

**How it showed.** Three of four validators went back to snapshots, and started 5 s before their network came up. The fourth had never stopped, was 1.2 s away, and was connected at the same instant as the rest.
They went on 1 to 3 s after the first datagram, and replaced a verdict. With the network up first, they waited.

**Cause.** Both the 3 s and [the 20 s](restored-before-a-move.md) counted from the first tick. A node that had been alone for that long vouched for its record as soon as its nearest peers answered.

**Fix.** Both count from the question that a quorum has answered, since the network was up when it left. A question's nonce gives its time, so no message changed.
The quorum also ends the back-off between questions, which by then is 1.2 s.

| Option | Why not, or why |
|---|---|
| From the first answer | Two machines at one site would start each other's clocks while the site is cut off |
| Anew at each new answer | Peers that start one by one would put off the end by 3 s each |
| From the answer that completes a quorum | Built first, and the script passed. But it adds a round trip to every restart: with 1.9 s of it, a block of `no_one_waits_out_the_term_in_which_all_restarted` waited 61 s |
| **From the question that a quorum answers** | Chosen. The witness was asked at the same time |

**Tests.** `the_time_counts_from_the_question_that_a_quorum_answers` and `the_silent_are_asked_as_that_time_begins`, in `overlay/tests/listening.rs`, failed without the fix.
On real nodes the verdict now stays when the network comes up after 4, 5, 7, 11, 16, 25 or 30 s, and after 25 s with a witness that has moved.

**Cost.** Where two-thirds restart and a validator stays silent, and their network or the last of them comes up late, they wait up to 3 s that they used to skip.
Nothing changes while `f + 1` have kept running, or when all answer.
