# A founder's first start deadlocked a restart

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), in 13 of 24 networks. Three of four founders began the log
and lost power. Two came back, the fourth started for the first time, and all waited for good.

**Cause.** The fourth vouched for its record, and then went into its second round of asking, where every node said that
it was in doubt. A peer that had yet to join lost its backing.

**Fix.** The second round keeps its own answers, and the node's credence goes on by the first's.

**The rules, checked whole** (`replica/rejoin/tests.rs`). The orders of answers are too many to play. One test shows, for
4 to 7 nodes, each claim and each mix of answers, that no step lowers a node's credence or takes a step from it. The
deadlock was a breach of just that. All orders then reach one end, and a second test plays each mix of claims to it. They
join exactly if a quorum is up, and either a quorum has its own records or over `f` are running or trusted. Exposure by a
witness is left to `pasts.rs`, and both tests keep fixed whether the log has begun.

| Claims | Outcome |
|---|---|
| `Released`, `Strayed`, `BesideStrays` | Read as `RolledBack` |
| `Lost` and `RolledBack` | They join alike, but `trust` takes only the first |
| `First` and `Own` | They vouch alike. The first sits out a term, in case `init` ran on a wiped machine |
| `Inherited` | It needs all to answer. So an upgrade from 0.1.0 or 0.2.0 with a validator down still waits for `trust`: its files are those of a restored copy (`no-forensics.md`) |

**Cost.** None.
