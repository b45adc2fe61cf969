# Five leads on lost history and false alarms

Date: 2027-01-09 · Kind: review · Crate: store · Status: stands

A reviewer (a model that wrote none of the code) listed these, with these [numbers](leads-after-0.5.0.md).

| | Lead | Outcome |
|---|---|---|
| 10 | Fewer than `q` seats may have the history | True in the three cases of [pace-of-seats.md](pace-of-seats.md), and the manual's "always" was wrong. I found no loss in it, by reading: a leaver is released by fresh signatures of `q` holders, and not by the count of novices. `validators_that_vote_and_lack_its_verdicts…` has the lost disks. The other two cases were not run |
| 11 | Verdicts that are split over two generations of leavers | `verdicts_that_are_split_over_two_generations…` passes, with each leaver up alone and in both orders. It ran only after [salvage](salvaging-old-verdicts.md) was built |
| 12 | Damage to the last batch passes for a torn write | It does, since both leave the same bytes. But `last-final` names what was served. `no_damaged_page_of_a_journal…` spoils each page just after a verdict is shown: the folder keeps it, or is refused for continuing. A power cut at that moment too can lose `last-final`, and then the record or the other voters must show it |
| 27 | An index of handovers is logged as damaged after a kill | Mended before 0.5.0, by `96322f13`, two hours after the run that showed it. `no_kill_or_power_cut_is_logged_as_damage…` stops at every operation |
| 28 | A node in congestion says that history may be lost | Reproduced, by dropping the answers to a needed node. Silence passed for a lack. Now a peer must have refused something in the last 15 s: `a_node_takes_the_history_for_lost_only…` |

A wiped node's first warning also suggested `lattice init`, which would be a false statement there. It cannot yet know that it is wiped. Now only the wait for intact nodes names that command.
