# Snapshots from before a continuation replaced verdicts

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** A network was continued without loss. Three of four machines then went back to older disk snapshots, with the old genesis file.
They replaced a verdict that both histories had, although the fourth validator and a follower ran throughout.

**Cause.** Links and letters are sealed with the history's id, so neither side could read the other. A follower showed nothing to an upstream of another history.

**Fix** (rule A6). The anchor was signed under the old id. A node answers a call of any earlier history with it, or with the end of the caller's era, in the formats of
0.5.0 and 0.6.0. While its log stands still it also calls in those, since it may have moved. A follower posts the same proofs. Neither needs a data folder for the anchor's own era.

**Tests.** `ancestors.rs` of the whole nodes sweeps the snapshots' age, one or two anchors, and a witness that moves before or after them.
`a_follower_stops_validators_that_are_all_back_before_a_continuation` has real processes. Both failed without the fix, and the tester's script now holds. No test has a caller of 0.5.0.

**Cost.** While a continued network stands still, each call comes with two more small datagrams for each anchor.

**Open.** Snapshots that reach the anchor have forgotten nothing of their history, so nothing exposes them (`known_issue_so_it_does_if_their_snapshots_reach_the_anchor`).
They go on only if a quorum of them is intact, and so only where the network was continued beside an intact quorum. The new file refuses their proofs.

| Option for that case | Why not |
|---|---|
| Show a certificate of the new history, with its id | Keys are reused under another `--name`, so anyone could stop a cold start with another network's certificate |
| Show the anchor too, from which the id follows | Sound, but not built. An anchor has 32 bytes for each era, so it needs a transfer in parts |
