# A network that held questions used up the listening time

Date: 2027-01-08 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), on `aed5faa`.

**How it showed.** Three of four validators went back to snapshots, and started 25 s before their network, which delivered the last 3 to 5 s of datagrams as it came up.
The fourth had never stopped, and was 1.2 s away. They replaced a verdict in about one try of four.

**Cause.** The 3 s [count from the question](listening-to-no-one.md) that a quorum answers, on the ground that the network was up when it left. A held question left before that.

**Fix.** They count from the answer if it took twice as long as a later one from the same peer, and 0.5 s more. At most 2.5 s before it count, which leaves that later one time to come.
Always counting from the answer had lost before, since it adds a round trip to every restart.
A limit alone lost too: a question that is held for 2 s looks like one to a far peer, and leaves the witness 1 s.

**A wrong guess.** The first build took any answer of over 2.5 s, or 0.5 s slower than the next, for a held one. All 928 fault seeds passed.
But with round trips of 1.9 s it fired at an ordinary restart, and a block of `no_one_waits_out_the_term_in_which_all_restarted` waited 79 s.

**Test.** `the_time_for_which_a_question_was_held_does_not_count` failed without the fix.

**Cost.** A restart of two-thirds beside a silent validator takes longer by the time that an answer was held. A liar among the first quorum can cause that once.

**What is left.** A hold of less than the quorum's own round trip goes unnoticed, and so can one whose later answer comes after the 3 s. By arithmetic that matters only if the quorum's round trip is over 0.5 s. It was not run.
