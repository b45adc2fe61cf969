# `genesis --continue` took a leaver for the folder's own node

Date: 2027-01-10 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes, in 2 of 2 runs. It did not show with the leavers left out of `--ask`.

**How it showed.** A newcomer continued the network from her folder, and named all nodes that were up. The command said that her seat's leaver "lacks its seat or its key", and offered only `--accept-loss`, which also waives true doubts.

**Cause.** The command checks that the folder's own node has heard the others. It found that node by its seat's number, which a leaver shares with its successor.

**Fix.** A node that lacks its seat in an era gets no batch of that era. So it is not the own node of a folder that holds one.

**Options.** We built only this one, and ruled these out by reasoning.

| Option | Why not |
|---|---|
| Compare keys | Neither a status nor a folder's label names a key, and the command is given none |
| Skip a leaver whenever a seated node has its number | The folder may be the leaver's. It would pass on the word of a successor that holds a later batch, whose verdicts may have been served |

**What remains.** A newcomer's folder with no batch of her own era looks like the leaver's, and is still refused while the leaver is asked. The error now says to leave the leaver out of `--ask`.

**Test.** `a_leaver_is_not_taken_for_the_node_of_its_successors_folder` fails without the fix.

On real processes, the tester's script then continued the network with the leavers asked, in one run.
