# A validator that was left out of a reset halted the new history

Date: 2027-01-07 · Kind: bug · Crate: ordering · Status: undone

**Found by** a tester (a model that wrote none of the code), on `35b2179`. A first fix was built and undone.

**How it showed.** Three of four ran `reset`, and made new verdicts. The fourth came back, and nothing was final again. Some nodes' loops spun, and they reported a hung disk.

**Cause.** A reset keeps the network's id and keys, so the old history's certificates stay valid. A node follows any valid handover or lock that is ahead of its own.
The loop spun because the old era's ending was found in conflict at every turn, and each conflict asked for another turn.

| Option | Why not, or why |
|---|---|
| Refuse a handover that contradicts the node's own final batches | Where the old history is the longer one, nothing contradicts it until the node has followed it |
| Refuse one while the node's own era is live | Any stall or restart opens the door again, and it does nothing for an old lock |
| Take a certificate that bears the node's own forgotten signature for a rival's | That is the very evidence by which a node finds that its disk went back, and a reset node that did not sign is misled all the same |
| Believe nothing ahead but from signers of the node's own last certificate | Of six, two laggards and two that are ahead look the same, and would halt. At first we thought this the most promising |
| Begin the new history in views above the old | Does nothing for handovers |
| Mix a count of resets into the link's keys | The one left out could no longer find the fork, nor a wiped node its peers |
| Count resets, and learn nothing from a lower count (built, and undone) | We first turned it down, since a wiped node has no count and a repeated command splits the network. We then thought that one rule answered both |

**Fix of the loop.** A conflict that is known already asks for no turn.

**The attempt** (c9dd669). `reset` raised a count in the signing record, which went with every message and letter. The tester's four cases then passed.

- A node takes nothing from a lower count but questions. It listens to a higher one, so the validator that was left out reports the fork as before.
- A node with no history takes the count of most of its peers, if they are `f + 1`. That serves one that was wiped, and one that was reset alone.
  A wiped node counts only peers that have a certificate, so that two resets and a wipe do not void the history of a fourth.
- A node whose own history grows, and is up to date, takes its peers' higher count: it has come into the new history.

**Why it was undone.** A second tester found six bugs in it within 20 minutes, on real nodes. Most needed only that the network had once been reset, and the first was worse than the halt. The second is there without it too.

| Steps | Effect | Runs |
|---|---|---|
| Three of four are wiped and trusted, while the fourth runs 50 to 300 ms away | They ignore it, and replace a verdict that it serves | 3 of 7 |
| Three of seven are reset, and three wiped | A new history begins without a quorum of resets | 2 of 2 |
| Two of seven lose their records, and hear each other first | They fix each other at count 0, and a bare quorum halts | 3 of 3 |
| A folder from before the reset is restored | Its handover goes out under the new count, and all halt | 4 of 4 |
| A second reset, after two lost their records | No count has `f + 1`, and it never starts | 2 of 2 |
| Resets one node at a time | Each is undone without a word | 2 of 2 |

Our first objection had been right: the count is one more thing that a node can lose, and nothing proves it.

## The fix

`reset` no longer begins a history. It empties a node, which is then in doubt like any wiped one, and a fresh start is a new genesis with another name. Votes, links, letters, folders and records are all bound to the genesis's id already,
so nothing of the old history can be replayed, and its void proofs no longer pass `lattice verify`. An emptied record binds no other network, so the same flags serve. Nodes that were reset do not take "all know no height" for a first start.

| Option | Why not, or why |
|---|---|
| Let a quorum of resets [jump](left-out-of-trust.md), as `trust` now does | No step changes. But a second reset ties with the first, a left-out node that never stops shows its lock before the jump, and resets in turn are undone. Each needs a rule of its own, as the count did |
| A label on `reset`, mixed into what is signed | That is a new genesis, which clients would need just the same |
| `reset --into NEW_GENESIS`, which lets a quorum begin | It would have to make a record on a container's host, for a node whose user and mounts it does not know. `trust` already begins a new network without some |
| A new genesis (chosen) | Deletes the only way in which an operator could get a record that begins the log |

Operators who insist on the old genesis can still `reset` and then `trust`. That jumps, and has the limits of `trust`.

**Tests.** `resets_begin_no_new_history_under_the_old_genesis` and `a_reset_begins_a_new_history_only_under_a_new_genesis`. `a_handover_from_before_a_reset_halts_nothing` and `a_record_that_was_left_out_of_a_reset_halts_no_one` keep the old genesis, which is the harder case.

**Cost.** A fresh start needs a new genesis file on nodes and clients, and all validators up or `trust` on over a third.
