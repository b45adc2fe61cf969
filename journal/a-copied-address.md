# A copied address kept a running newcomer out

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a test that was expected to fail.

**How it showed.** Two newcomers in a roster gave one address. Only the one with the lower signing key was offered a seat, though the other ran there. A seated operator could do the same with any key, by listing the newcomer's address as its own.

**Cause.** [A shared address was a clash](newcomer-that-clashed.md), which the file alone had to settle. It cannot.

**Fix.** That rule is deleted. Both are offered seats, and each must arrive. One that gave the address by mistake never gets its welcome, and the status names the address as for any absent newcomer. A liar can sign its arrival without a node, as it always could, and is then one of the faulty. Links go by keys, so its seat takes nothing from the other.

**Tests.** `a_copied_address_keeps_no_running_newcomer_out`, which was the known issue, now with seated copiers and copiers who arrive. `a_newcomer_with_anothers_address_is_named…` replaces the case that expected a clash.

**Rerun.** On real processes the newcomer had no seat after 200 s before the fix. With it, it was seated and ready.

**Cost.** The true newcomer waits 64 heights for the copier, as for any who is absent. A mistaken address is named only then.

## A copied entry still delays payments

Two entries have one seat's keys and address. One lists a deposit as payment 0, and the other a withdrawal. Either may be the copy, and the file is the same, so a rule that pays one takes a stake in the other case. Paying only deposits is no better: a copy's deposit of 1 would use up the number of the true one, which would then never be made.
So no rule on the file can do better than wait and warn. The chain that writes the file must refuse a second entry with the same keys. `known_issue_a_copied_entry_delays_no_payment` keeps the case.
