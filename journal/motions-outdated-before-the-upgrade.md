# A motion that was outdated before the upgrade could still pass

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** reading the code, after [outdated motions](outdated-motions.md) were mended.

**How it showed.** In a test of the upgrade. Protocol 5 kept a motion for a key, an address or a producer when a newer one passed. Protocol 6 took it over, so one late approval could bring back an abandoned key.

**Cause.** The old state has no time for such a change. The handovers have it, but a ledger must follow from its snapshot alone.

**Fix.** The upgrade drops such a motion if one that has passed changes the same thing. It drops one on a validator's keys or address if any era has ended, and one on a producer if the shard's reserve of slots shows a change of key.

**Test.** `one_that_could_bring_back_a_replaced_key_or_address_is_dropped`, which failed before.

**Cost.** Some current motions must be proposed and approved again.

**What is left.** A change of key before a shard's first block leaves no trace. I first dropped the motions of shards without blocks too. But the stored networks of 0.2.0 to 0.5.0 each have a current motion of just that kind, which must still pass, and two of their tests failed. The two states are the same, so there is no test.

[The handovers closed that](outdated-before-the-first-block.md).
