# Every folder names its owner

Date: 2027-01-08 · Kind: decision · Crate: store · Status: stands

**Problem.** Only a journal named a folder's validator, and only a journal or `last-final` its network. Two known issues followed, both found by a tester
(a model that wrote none of the code). `reset --data` emptied another validator's folder that had lost its journals. And a node took another network's
folder that had lost `last-final` too, and reported a fork that was none. [The earlier fix](foreign-folder-without-journals.md) had weighed what was left
in the folder, and had rejected a label because released folders have none.

**Choice.** Two changes, of which each closes a different half.

| Change | Gains by itself |
|---|---|
| `lattice-data` holds the network and the validator | Folders that this release has started. Nothing for the two tests, which use released folders |
| History that neither label nor journal claims is refused until `--adopt` | Both tests. Alone, it would ask an operator's word of every node that loses its journals |

**Details, and the options that lost.**

| Option | Why not |
|---|---|
| A label without a checksum | One flipped digit would name another validator, and lock a node out of its own folder. With one, a damaged label is no label, and the journal rewrites it |
| The history's id in the label | Two runs of `genesis --continue` make sibling histories. A folder that was labelled with the unused one could only go on by a reset, perhaps of the last copy. Stored certificates name their history already |
| The label as one of the simulated disk's files | It shifts every fault seed's draws, and the simulation has no operator who mixes up paths |
| A label for a newcomer that waits for a seat | A first try with the wrong genesis file would bind an empty folder. Its handovers name their network anyway |
| `adopt` as a key of the configuration file | It would stay there, and switch the check off for good |
| `--adopt` overriding a label or journal | Then it is the flag that people add until the error goes away |

**A wrong guess.** We first took "history" to mean a journal, verdicts or a tree. The `reset` test still passed its folder: that node had been killed at
height 93, with every verdict still in the journals that the test deletes. Its index and `last-final` now count too.

**Cost.** A folder of 0.4.0 or earlier that has lost both journals needs `--adopt` once. A node's first start syncs one more small file.

**Tests.** `a_folder_that_names_no_network_is_refused_by_another` and `a_reset_spares_another_validator_s_folder_without_its_journals`, which were known issues;
`a_label_speaks_for_lost_journals_and_no_adoption_overrides_it`; `no_damage_makes_a_label_name_someone_else`, which flips every bit.
