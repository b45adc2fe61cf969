# A continuation's own folder refused its file

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** Three of four were wiped, and one bit was flipped in the survivor's journal, just after its snapshot. `genesis --continue --accept-loss`
kept height 192. `init` refused that very folder and advised `reset`, after which no node had a ledger. With [the check for an overtaken
file](an-overtaken-continuation.md) it said "out of date" instead, of every file that the folder could give.

**Cause.** The anchor is the last height that the journal leads to. `last-final` still named a later one, and any such note made the folder count as past the anchor.

**Fix.** The note is passed over if the anchor was made from this validator's folder, the journal has a ledger at the anchor or later, it does not lead to the
note's batch, and the note is of a history in the file. The operator has accepted that loss, since the command names the lacking batch. "Or later" is for a
note that outlasts the journal's next snapshot. Other validators' folders are refused as before, since they can be reset.

**Not taken.** Refusing to write the file would leave the last folder of no use. Erasing the note would make the command write to a folder that it only reads.

**Test.** `a_survivor_whose_journal_has_lost_what_it_served_takes_its_own_file` failed at `init` without the fix.

**Open.** If the archive has verdicts that the journal lost, the network goes on, but this node takes the first new verdict for a fork, and answers 404 for new
ones until it is reset (`known_issue_a_survivor_whose_archive…`). Before the fix that network could not go on at all. The tester saw a like halt on a folder that had
lost its note too. The archive has no way to be cut back.
