# A node that stayed broken after it had repaired `handovers`

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** After 512 changes, one bit flipped in a running node's last handover. The node fetched it again within a second, but went on answering 503 for proofs,
with `/health` at 200. At the next rotation it shunned an honest peer for "a forged petition", and with one more node down nothing was final for over a minute.

**The cause.** The API and the committee hold a clone of the succession until the era ends, and a clone relies on the index listing as many handovers as it did.
The rebuilt index listed only the sound ones, and the fetched rest were too few to be worth a commit. Every look-up of a key then failed, and a key that could not be looked up counted as used.

**The fix** is in the store, so that no holder of a clone has to be told. The index is committed as soon as it can regain its earlier length. While it cannot answer,
a key is looked for in `handovers` itself. That closes a second way to the same shun, in which the look-up for an honest motion is what first finds damage to the index.

**Tests.** `an_earlier_clone_is_whole_again_once_damaged_handovers_are_fetched` and `a_new_key_passes_while_the_index_awaits_its_repair`.

**Cost.** One commit after a repair, and a read of the whole file for each new key that is proposed before the repair.
