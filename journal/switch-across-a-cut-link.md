# One cut link split a switch

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** Three of four were ready, and two of them reached each other only through others. The third heard both and switched, while they fell back. A verdict took 96 s.

**Cause.** A roll call uses no relays.

**Fix.** A node that knows of a switch follows a single upgraded peer, if it finds no quorum for the old release. While its child runs, it also counts the peers that the child reaches through others, so a cut link alone stops no child.

Relaying the roll call would be the whole fix, but 0.5.0 answers only at a question's source. Letting peers vouch for others would let one liar make up a quorum.

**Test.** `a_switch_passes_a_cut_link`. The tester's case now waits for 9 s, or 10 s with the fourth on the old release.

**Cost.** After a failed switch and before its lapse, an outage beside one upgraded node ends the others' way back.

**Open.** Without a switch, two nodes with the flag that cannot hear each other do not join one without it (`known_issue_a_mixed_upgrade_passes_a_cut_link`).
