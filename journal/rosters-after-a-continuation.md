# After a continuation, a roster replaced a rotated operator's stake

Date: 2027-01-10 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** An operator with five times the usual stake rotated its key, and the roster listed the new one. The network was continued from backups from before that. Within a minute an election gave the seat to the same machine as a new operator, with the usual stake.

**Cause.** The roster's keys were true of a history that had been given up. In the new one, a rotated key and a stranger's look the same.

**Fix.** A roster can name its `history`. While that is not the network's present one, the node gives no occupied seat to another key, and its status says what to check and to write. A rotation always looks like such a change, so payments, shards and plain growth go on. So does an election that the kept log has approved, which is older than any rotation that was given up.

**Options.** None of these was built.

| Option | Why not |
|---|---|
| Ignore the whole file until it names the history | It stops payments for no reason, and would call off an election that is under way |
| Take a new key at a leaver's address for a rotation | Anyone can copy an address, and a rotated operator may also have moved |
| List the handovers that the continuation gives up | The folder that is continued does not have them, and a list stops nothing |

**What remains.** An operator who names the history and leaves the rotated key in the file still asks for a new operator, and gets one.

**Cost.** A network that has been continued must add one key to its rosters before its next election that replaces anyone.

**Tests.** `after_a_continuation_no_seat_changes_hands_until_the_roster_names_the_history` saw the seat change hands without the check. `an_election_that_was_approved_before_a_continuation_goes_on` holds its limit.
