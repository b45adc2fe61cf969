# `genesis --continue` took a bare status for an empty folder

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A newcomer in `--ask` made the command refuse after 70 s, for two false reasons. A validator that waited for a release showed height 0, so `--accept-loss` went past the only copy of three verdicts.

**Cause.** A node that has not opened its folder has no height, and the survey counted it as a validator that takes part.

**Fix.** Such a node is a doubt of its own, at once and with advice. If it has a seat, `--accept-loss` refuses too. One without a seat stays a doubt, since it may be a validator that has lost its handovers.

**Test.** `a_node_that_has_not_opened_its_folder_is_not_taken_for_an_empty_one`.

**Cost.** None.

## A node of another history

The same tester had the command give up three served verdicts without a word. A follower had them in a continued history, at a lesser height, and only heights were compared.
A node whose history is not in the genesis file is now a doubt (`a_lesser_height_proves_nothing_of_a_node_in_another_history`). The tester's script passes.
