# One intact laggard spoke for a restored quorum

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** the authors, who kept it as a limit. A tester (a model that wrote none of the code) showed it on real processes.

**How it showed.** One of four was down while a verdict was made. The other three were restored from an earlier backup, and all four started. The slot was decided again, and both proofs verified.

**Cause.** Once all `n` had answered, one intact node would do. Nothing tells one that saw everything from one that lagged.

**Fix.** That exception is deleted ([the rule](rejoining.md)). The network waits for `f + 1` intact nodes, or for `trust`.

**Tests.** `an_intact_laggard_does_not_speak_for_a_restored_quorum` in the fault simulation, and `one_intact_node_will_not_do_though_all_have_answered`.

**Cost.** After two-thirds are restored, operators must run `trust` even if an intact node saw everything.
