# One liar could split any election

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** reading the code, for a reviewer's lead that an election passes through sets with too many liars.

**How it showed.** In a test with a real ledger and clerks. Three of ten seats were to change, which fits one motion. A liar proposed one of the three changes first, and every clerk approved it. So liars could seat their newcomers and keep their leavers for an era.

**Cause.** A clerk approved any part of what its roster asked for.

**Fix.** Where the seatings or the vacatings fit one motion, a clerk approves only the whole, less the newcomers whom it has seen asked in vain for 64 heights. Those are missing, so each is one of the elected set's `f`, and the leaver who stays for it adds nothing.

**Test.** `a_liar_cannot_split_an_election_that_fits_one_motion`, for replacing, growing and shrinking. It failed before.

**Cost.** A clerk that restarts forgets who was absent, and may wait 64 heights to see that again. Operators whose files list different newcomers no longer pass the common ones.

## Elections of several steps: no rule can make them safe

Six seats have two liars before and two after, and three operators are replaced. G11 lets one handover take two seats at most, since a quorum must stay to hold the history, and P2 comes first. So some set on the way keeps `a ≥ 1` leavers and has `b ≥ 1` newcomers: with no newcomer, the three stayers alone are fewer than a network may have.
It has `3 + a + b` seats, and up to `min(a, 2) + min(b, 2)` liars. That is over a third for each of the nine pairs. Nothing shows who lies, so no choice of steps avoids it. [A search](a-blocks-judges.md#elections) found the same for 387 of 503 elections.
`known_issue_an_election_of_several_steps…` keeps the case. Only a design in which newcomers fetch the history before they are seated could close it.

## Two quick elections: the ten minutes are not the cause

I wrote a test that a change of the first election must not pass after one of the second, and meant to have clerks withhold their approvals meanwhile. That would have cost up to ten minutes and gained nothing.
Liars can always complete the first election in its own time. Its leaver's keys are then spent, and the second election makes just the set that the late change would have made. `a_change_that_passes_after_the_next_election…` plays both orders to the same set.

## One handover for a whole election: tried, and not kept

I lifted G8's and G11's limits, and replaced three of six real validators in one motion. The log went on, also with two of those who stayed dead.

Then I let the three leavers and one stayer end the era while the others were down, killed those four, and started the others. Five of the six new validators ran, and none had anything past height 7. The log stood still, and all that had become final since was on machines that were gone.
With two seats replaced, the same story lost nothing, since a second stayer had signed.

So the limit is what lets the history outlast the leavers and one fault. Those who lose an election can be expected to switch off, and a lost verdict is worse than a set with too many liars. Safety would need a quorum of the new set to sign the old era's last batch as well. That is a second certificate in the log, and a motion's 16 changes would still not hold a large election. I did not build it.
