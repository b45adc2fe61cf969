# A withdrawn motion was called "in force"

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code). A shard was retired and opened again, and a second motion to retire it was withdrawn. `pending ID --wait`
and `approve` said that it was in force, and exited 0.

**Cause.** Nothing recorded which motions had passed. The commands, new in this release, hashed each old handover's changes with each serial, and took
a match for proof. But a later motion with the same changes matches too.

| Option | |
|---|---|
| Disbelieve a match whose changes were undone | Then a motion that did pass is called dropped once the next one has |
| Keep the ids of dropped motions | One validator can flush any such list by proposing and withdrawing |
| **Keep each seat's last eight enacted serials** | 12 bytes each. Only a quorum or a rationed change of its own can add one |

**Fix.** The ledger keeps those, and the serial from which it knows them all. A match counts if the record has it, if the record is too short to say, or
if the changes still stand. So the old guess remains only for motions from before 0.6.0, or from before their seat's last eight.

**Test.** `a_change_that_was_made_and_undone_does_not_put_a_withdrawn_motion_in_force`.

**Rerun.** What first showed it passed once on real processes after the fix.

## Older motions

The remaining guess was still a false answer, as a motion that 0.5.0 had withdrawn showed on real processes. Nothing records whether such a motion passed. But either way its changes have been undone, so the commands now say just that, and exit 1.

**Test.** `nor_does_it_if_the_motion_is_older_than_the_record_of_those_that_passed`, which failed before.

**Cost.** A command on an old motion that did pass, and has since been undone, exits 1 too.
