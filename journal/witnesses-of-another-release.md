# Testimony passed between releases in one direction only

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes. In each case three of four went back to
snapshots, and replaced a served verdict beside a running witness.

| The three ran | The witness | Cause |
|---|---|---|
| 0.6.0 | 0.5.0 | A holder read no lock or handover under the old seal |
| 0.5.0, as a child | 0.6.0, at a new address | The witness answered old calls, and made none |
| 0.4.0, as a child | 0.6.0, after an upgrade by a restart of all | The parent took only a switch's handover for proof of a rollback |

**Fix.** Under the old seal the courier now hears locks and handovers, and calls whomever it shows its lock. A parent hears
witnesses too. It does not start its child once it is shown a certificate of the new protocol, or, if the child has no hold, a
vote of its own that its record lacks.

| Option that lost | Why |
|---|---|
| One seal for both releases | The roll call tells releases apart by it |
| A parent heeds any one upgraded peer | One early operator, or one liar, would stop a cold start of the old release |
| A parent heeds any certificate beyond its files | A plain power cut leaves nodes a view apart |

**Tests.** The two stories `…witness_of_the_other` in `lab/switching/mishaps.py`, which fork without the fix, and
`a_witness_of_the_last_release_is_heard…`. `lab.switching.deaf_child` has the third case. The tester's script now ends
with a wait in all three.

**What stays.** A witness of 0.5.0 gives its marks only on its own link, and earlier releases show no lock at all.

**Cost.** A node whose log stands still sends 39 more bytes with each call to a silent seat.
