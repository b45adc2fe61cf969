# An election halted the log if a newcomer started on an empty folder

Date: 2027-01-10 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes, in 9 of 9 runs.

**How it showed.** An election passed with a bare quorum of the elected, since one newcomer was late. In the last seconds another newcomer lost its folder, or a validator who stayed crashed. The late one was then started. A quorum of both sets was up, and the log stood for good at the height before the handover. Restarts and a continuation did not help.

**Cause.** The era's last batch becomes final only once a quorum of the elected has stored it. A newcomer fetched only after `f + 1` welcomes. But the ledger after that batch had no candidates to welcome, and a validator that restarted was not ready to welcome anyone until a later finalization.

**Fix.** It has three parts.

1. A node without a seat always asks. It begins to fetch once `f + 1` validators have given it a token, which they give only to the elected. So one liar cannot make it open its folder.
2. A welcome also says that the key has had no seat, which makes the newcomer's record intact. After the last batch, a validator gives one if it has joined on its own record, is out of any hold, and has cast no finalize vote for that batch. `f + 1` such validators show that the era had not ended when the newcomer started.
3. A newcomer's word says whether it was welcomed. A voter counts an unwelcomed word only after 5 s outside a hold.

**Options.** We built only the whole, and ruled these out by reasoning.

| Option | Why not |
|---|---|
| The first part alone, as the tester suggested | The late newcomer takes its seat in doubt. If one who stays is dead and all have restarted, fewer than `f + 1` are then intact, and the log halts just after the handover |
| Welcome whenever the tip names the key | A validator may have voted for finality and not have heard of it. A wiped newcomer that has voted in the next era would be told that it has not |
| Without the third part | Newcomers fetch during a hold, and at its end the finalization outruns the welcomes |
| Always wait for welcomes | A node that joins takes the newest notarization as its lock. After a second restart it cannot tell that from a vote, so too few may be able to welcome |

**What remains.** In that last case a newcomer without a record takes its seat in doubt. If the new set then has too few intact nodes, it waits as any such network does, and says so.

**Cost.** Up to 5 s at a handover that has waited for an unwelcomed newcomer. A node without a seat sends two more small datagrams a tick.

**Tests.** `newcomers_on_empty_folders_end_the_wait_for_the_elected`, `a_late_newcomer_stands_in_for_a_founder_who_crashed_before_the_handover` and `the_wait_for_the_elected_ends_though_no_founder_can_welcome_them` all stood at height 383 without the fix.

| On real processes, once each | The next verdict came after |
|---|---|
| A wiped and a late newcomer | 4 s |
| A crashed validator and a late newcomer | 5 s |
| The first, with a restart of all | 34 s |
| The second, with a restart of all | 38 s |
| The first, continued before the newcomers start | 33 s |
