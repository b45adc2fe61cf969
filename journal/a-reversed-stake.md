# `propose` took a reversed change of stake for done

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** `--producer 0=p.pub --stake 1=+7` passed, and then `--stake 1=-7`. The first command, given again, exited 0 and proposed nothing.

**Cause.** The search for an earlier success knew of nothing that undoes a change of stake. [Running it first](a-repeated-proposal.md) brought that to `--producer`.

**Fix.** A later change of that stake in the other direction undoes it, and so does its operator's leaving. One in the same direction does not, or a repeated command would propose its payment twice.

**Test.** `a_change_of_stake_stands_until_it_is_reversed_or_its_operator_leaves`, which failed before. On real processes again, the repeated command opened its motion.

**Cost.** An unrelated withdrawal also counts as reversing a deposit, so a command repeated after it opens a new motion.
