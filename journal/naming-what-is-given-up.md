# Passing an anchor names the verdicts that it gives up

Date: 2027-01-10 · Kind: decision · Crate: cli · Status: stands

**The problem.** A network could come back to life after the first `init` for its continuation. The other operators were then told that their folders were past the
anchor, ran `reset`, and lost served verdicts. `reset` could not tell that from the loss which the file's maker had accepted.

**It need not tell.** Both are losses, and the operator must know of either. So `init` and `reset` count them, and refuse until `--give-up` names that very number.
A bare switch would end up in runbooks. A number cannot, and it is wrong again if the network has gone on since.

**Why no loss is silent.** A served verdict has `q` finalize votes, and each voter first synced its notarization. A history begins only when `q` have run `init`.
The two sets meet, unless those folders are lost, and then it is not the continuation that loses the verdict.

| What is counted | Why |
|---|---|
| Notarized batches, not only final ones | A power cut can take a finalization from all but one node. `check_history` passes such a folder, so `init` used to as well |
| Not drafts | No one votes to finalize a draft without a notarization on top |
| From the anchor's final header, unless the batches lead through its notarized one | The old history may have passed that batch over, and have as many verdicts, but others |
| The archive's length | The journal may be lost |
| In `init`, the folders that are set aside | A `reset` under the old file sees no anchor |
| A history that the file does not name | Two runs of `genesis --continue` make two, and one may have served verdicts |

The count errs upward: a notarized verdict may never have been served. A rival's folder with no more verdicts than the anchor counts as none, and rule A4 stops it anyway.

**What failed first.** The count of folders that are set aside was always zero. They were listed only if their label matched the outer folder's, and `reset` removes that one.
`nor_does_a_file_that_only_the_others_have_overtaken`, on real processes, showed it.

**Cost.** An operator who runs `reset` first names the number twice. `init --give-up` sets the folder aside itself, so there is no need to.

## A journal that is damaged

A tester (a model that wrote none of the code) flipped one byte in each journal, and five served verdicts were given up with no flag. Recent verdicts are only in the journal, so nothing
could count them. `last-final` still shows that the node has served a height past the anchor, and that now needs `--give-up unknown`.

We first took the signing record's lock as such a sign too. But then every wiped node needs the flag if its lock is one view past the anchor, which is usual, and an operator
learns to give it blindly. The anchor's own folder is exempt, since `genesis --continue` has asked already.

**A start undid that.** The tester then started the damaged node once. It replayed what its journal still had, and wrote that older finalization over `last-final`. Five verdicts again went
unasked (3 of 3 positions of the flip), or were counted as one. The note now never goes down, and the tester's eight positions all need the flag. A journal that is visibly cut short needs it too
if there is no note at all.

**A height without verdicts was not noted.** Proofs name the newest final height, whether it has verdicts or not, and the journal gets its finalization only with the next sync. On a starved host, the check `commands` killed a node in between and continued the network from its folder.
The new file then refused a proof that this very node had served, though it kept the verdict. Such a height is now noted too, if its batch is synced already, as a voter's is. That costs one write and no sync.
