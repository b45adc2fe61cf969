# A follower's question takes a detour past a mute validator

Date: 2027-01-10 · Kind: bug · Crate: follower · Status: stands

**The problem.** Before a 404, a follower asks how far the log is. Followers share that question, so it cannot list where
it has been, and another follower's went only to upstreams that are nearer to a validator. If the only such one
[could not reach its peers](an-upstream-without-an-uplink.md), all followers behind got no answer.

| Option | Outcome |
|---|---|
| Forward each question to all, with its list, as a submission | No. Nothing would be shared, so a hundred followers behind one would use up its points at a validator |
| Share the nearer question, and let the detour join others' shared ones | No, by reading. Two followers beside a third start each other's rounds for good, since each shared round forgets the list |
| Share the nearer question. After 1 s also ask the others, with the list, and never share that again | Taken. Shared questions only descend, and the others end by their lists |

A detour's answer counts only once the nearer upstreams have had their 2.5 s, so a quick liar gains no say. Each detour
takes one of the 32 places for unsigned requests.

**On real processes,** with a proxy that holds each question for 5 s in place of the mute validator, 40 reads of a missing
verdict all got 503 after 5 s in 0.6.0. Now all get 404 after 2.5 s.

**Tests.** `a_follower_behind_one_with_a_mute_validator…` was expected to fail before. `no_question_goes_on_circling…`
guards the end.
