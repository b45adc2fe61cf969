# Outdated motions undid newer ones

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** two testers (models that wrote none of the code), on real processes of `9accc8ae`.

**How it showed.** A motion for a producer key that had been given up passed on one late approval, and locked out the newer key. And a motion for a leaver's keys, logged after its replacement had passed, gave it its successor's seat and stake.

**Cause.** A list said which kinds of change outdate which, and it lacked pairs. Motions that were logged between another's passing and its handover were checked for stakes only.

**Fix.** Each change has *subjects*: the things that it alters, and the tenure to which those belong (`premises.rs`). A motion is dropped when another passes that alters one of its subjects. While a seat is changing hands, a new motion about it is refused, since it could mean either operator.
At first I refused a new motion on any subject that was about to change. Two of the API's tests showed that programs queue one producer key behind another, and such a motion is newer, not outdated.
I had meant to store each subject's state in the motion. That is not needed: states change only when a motion passes, so comparing then gives the same answer, and also catches a key that is changed and changed back.

**Test.** `premises.rs` in the ledger's tests tries ten kinds of change against each other, in each order, on the same and on another target, and in the gap. Both tables failed before the fix. `old_motions.rs` covers the upgrade.

**Cost.** A motion about a newcomer must wait for its handover.

**The one exception.** A motion that takes a seat from its key outlives that seat's own rotations and moves. A thief who has the key could otherwise drop each rescue by rotating. An honest operator who has found its key looks the same, so the motion records the rotation, and `approve` shows it. A quorum's change of those keys does drop it.

**At the upgrade,** a motion's expiry tells when it was logged, and the counts of work tell when each tenure and protocol 5 began. So rules from before protocol 5, and motions older than a tenure that they name, are dropped. Nothing tells when a producer's or a seat's key last changed. Dropping all such motions would lose sound ones, so those stay.
