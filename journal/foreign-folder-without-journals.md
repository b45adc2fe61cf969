# `reset` emptied another network's folder that had lost its journals

Date: 2027-01-08 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A folder lost both journals, and `--data` named it for another network. `reset` exited 0 and deleted its verdicts. `node` started on it, and reported a fork that was none.

**Cause.** The label or the index showed that a folder was a node's, but only a journal showed of which network. No journal passed for no objection.

**Fix.** `FolderView::ownership` decides for `node`, `reset` and `trust`. It uses what releases since 0.2.0 already store.

| The folder has | `node`, `trust` | `reset` |
|---|---|---|
| A journal, or else a `last-final`, of another network | Refuse | Refuses |
| One of this network, or else its first handover | Go on | Deletes |
| No history | Go on | Deletes |
| History, and none of these | Go on | Refuses |

| Option that lost | Why |
|---|---|
| The network's id in the label | It changes a stored format, and released folders have no label |
| Refusing a handover that fails this network's checksum | One flipped bit looks the same |
| Refusing to start in the last row | A node must repair its own folder, which may hold the last copy of a verdict |

**Not closed.** A verdict names no network, and only a journal names the validator. So `node` takes another network's folder that has lost `last-final` too,
and `reset` takes a folder of another validator of this network that has no journal. The first is `known_issue_a_folder_that_names_no_network_is_refused_by_another`.

**Tests.** `another_network_s_folder_is_left_as_it_is_without_its_journals`, and for the other side `a_reset_knows_its_own_folder_by_its_last_certificate_or_its_handovers`.

**Cost.** In the last row the node must start once before a reset.
