# Disputes misjudged validators that waited for data

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes of `9accc8ae`.

**How it showed.** With a store that took 22 s, one false objector got several good blocks rejected and was never benched. Such a dispute also closed at 28 s, while two honest validators were 4 s from their data. And in an idle network, a bad block with three lying backers and an objection was refused with no dispute.

**Cause.** A dispute that ended for missing data excused a short block's opener. A validator that waits for data says nothing, so after 28 s it counted as dead. And a bad block took backers from anywhere in its order only once a quorum had voted.

**Fix.** The opener is benched if over `f` have run the block and are for it. A validator that a dispute still awaits says hello after 18 s of silence. And a block whose dispute is open takes its backers from anywhere, since that costs no further run.

**Test.** The last three of `objections.rs` in the ledger's tests, which each failed before its fix.

**Cost.** A dispute that needs a living validator whose data never comes now lasts for its whole window.

At first that hello was due on any heights. `a_lying_leader_beside_long_delays_and_a_bare_quorum` then took 64 s, since a liar that withheld its report said hello too. It is now due only on heights of up to 2 s. On slower ones, a validator that waits for data can still be given up.
