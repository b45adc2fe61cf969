# Shards that began to hang at once cost the others their minute

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: stands

**Found by** [an earlier fix's test](rest-used-up-by-hangs.md), and by a tester (a model that wrote none of the code), whose shard of hanging blocks barely kept its pace.

**How it showed.** Six shards hang a machine that is three times slower than the reference. A good block behind them waited for six hangs of 12 s. One shard that hangs every 6 s cost 4.5 s of each lane for each block, so it fell behind on a busy host.

**Cause.** Every call had 4/3 of `overrun`, which suits any block that may be accepted. But only blocks within 0.8 × `back_limit` are promised that.

**Fix.** While a shard is charged for a second or more, a backer's or checker's call gets 1.5 × `back_limit`: 1.5 s in place of 4. Disputes keep the whole limit, and so does sleep on the reference machine.

**Test.** `shards_that_begin_to_hang_at_once_leave_the_others_their_minute`: 35 s in place of 72. On a host with a load of about 70, the tester's hanging blocks took up to 6 s in three runs.

**Cost.** In that time, a block with one call of over 1.5 s gets a pass, as one of short calls does at first. The contract allows a call 200 ms.

**Left.** Twelve such shards still take 60 s. No order can help, since a block shows nothing until it runs, and a call cannot be set aside.
