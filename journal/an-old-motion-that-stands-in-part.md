# A withdrawn motion was in force by a part of an identical one

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** reading, as the cost of [an earlier fix](a-standing-deposit-called-undone.md).

**How it showed.** A deposit of 500 was withdrawn, proposed again and made. Eight small withdrawals by the same proposer followed. `pending ID` then called the withdrawn motion "in force", and exited 0.

**Cause.** The ledger knows a seat's last eight motions that passed, and none from before 0.6.0. For an older one the commands go by its changes. If those stand only in part, both earlier answers were guesses: first "undone", and then "in force".

**Fix.** The commands say that they cannot tell, when the changes were made, and that a part stands. They exit 2, as 0.5.0 did for every motion that was not pending. Exit code 3 would invite a retry that can never help.

**Test.** `nor_is_an_old_motion_called_in_force_because_a_part…` got 0 without the fix.

**Cost.** An old motion that did pass, and has since been changed in part, gets that answer too. The script that showed the earlier bug demands 0 there. No better answer exists, since both pasts leave the same handovers and the same serials.
