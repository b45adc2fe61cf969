# A failed first start spoiled an upgrade with a linked key

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), 2 times of 2. 0.3.0 went on.

**How it showed.** Three of four upgraded from 0.2.0, and their first start failed on a port that was still taken. At the next, each record "may be a copy", and the network waited for the fourth.

**Cause.** The first start [moves the record](old-records.md) from beside the link. A rename changes a file's times, which were the only evidence for it, and nothing had been saved yet.

**Fix.** A record whose times speak for it gets a synced stamp before it is moved, as 0.3.0 would have left. Binding the port first would have covered one cause of failure, and moving at the second start would lose the record with the next deploy.

**Test.** `an_earlier_releases_record_stays_the_original_if_its_node_stops_just_after_moving_it`.

**Cost.** One sync, once.
