# The proof of a later era was forgotten at a restart

Date: 2027-01-08 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on `aed5faa`.

**How it showed.** Three of four validators went back to snapshots from before an era's end. The fourth had lost its folder and [showed its lock](dormant-witness.md), so they waited.
Then it stopped and they were restarted, or it came back with a new disk. They went on within 5 s and replaced a verdict, with no `trust`.

**Cause.** The proof lived in the courier's memory and only prolonged the listening, which ends once all have answered. It holds the receivers' own votes, but never reached the check that every other certificate passes.

**Fix.** It now does, so each signer saves that its record was rolled back. Too few are then left to back one another.
Storing the proof itself lost: it needs another stored format, and a rule for when to drop it.

**Test.** `their_own_votes_in_the_lock_keep_them_in_doubt_once_the_witness_is_gone` failed after 4 s without the fix. On real nodes both cases now answer 503.

**Cost.** The wait beside [a lock of a history that was given up](lock-without-a-jump.md) now takes `trust` to end, besides the reset. A restart of all without its owner used to do, which was this bug.
