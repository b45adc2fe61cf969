# A leader could spoil a rotation by copying its keys

**Found by** a reviewer (a model), by argument. It shows on real nodes: `rotate` exits with 2, and says that the key is in another motion.

**Cause.** A key may serve one seat, and belongs to the first motion that names it. A leader sees a motion before it is logged, and nothing in an identity names its seat.

**Fix.** `rotate` makes fresh keys when that happens, and goes on. A refused motion costs the seat nothing, and each try goes to the next leader, so a copy gains no more than dropping the motion would.

| Option | Why not |
|---|---|
| Let open motions reserve no keys | A liar's rotation of its own seat passes at once. It could then take a newcomer's keys at any time while consents are gathered |
| Make `possession` cover the seat | That stops a copy of the whole identity, and not of one key. Nodes find their seat by the signing key |
| A proof by each of the four keys | X25519 cannot sign, and `.pub` files know no seat. It helps only if motions without proofs are refused, which breaks 0.3.0's `rotate` and every program that follows its formats |
| Commit to the keys first, then reveal them | It would work, but needs a new petition, route and step for operators |

**Not closed.** The ledger's rule is as it was, and `known_issue_a_leader_spoils_a_rotation_by_copying_its_keys` still shows it. `propose --keys` and `--seat` do not hold the secret, so their operator must make new keys and propose again.

**No fix is left outside the ledger.** Protocol 4 gives the keys to the first motion that is logged, and a motion must show them to its leader. So only voters could stop a copy, by refusing its batch.
A copy and its original are equally valid, and a voter could only prefer the one that it heard first. A liar would then show its copy first to a third of the voters, and every honest leader that logged the original would lose its term. That trades a refused motion for a halt.
Nor can a command choose an honest leader, though only a lying one sees the motion early: with a third lying, about two tries in three get through.

**Test.** `a_rotation_outlasts_a_liar_that_logs_its_keys_first`, on real nodes, where a relay logs two copies.

**Cost.** None.
