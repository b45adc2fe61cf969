# A leaver's folder passed for the newest

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A seat changed hands, and three more verdicts were served. Three validators lost their folders, and the fourth was down. The three
fetched from the leaver, so all had its height. `genesis --continue` on the leaver's folder exited 0 without `--accept-loss`, and verdict 2 was replaced.

**Cause.** A status shows no batch past the final height. The command relies on the folder's own node to have heard the others' locks and journalled them.
A node without its seat or key hears none, and `doubt_of_folder` let that state pass under a wildcard.

**Fix.** That state is a doubt, and the match names every wait. Comparing the view in the others' `history` wait with the anchor would have mended the tester's
case only. A status has one wait, so validators that wait for a quorum name no view.

**Test.** `a_leaver_s_folder_does_not_pass_for_the_newest` asks one emptied validator, and then three. Without the fix the command wrote its file.

**Cost.** Going on from a leaver's folder always takes `--accept-loss`.
