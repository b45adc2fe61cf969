# One producer's backlog made a follower refuse others' blocks

Date: 2027-01-09 · Kind: bug · Crate: follower · Status: stands

**Found by** a tester (a model that wrote none of the code). While one address held its 112 places, a producer of 39 shards had four, and was refused up to 908 times for 312 blocks. Behind a second follower even one block at a time was refused.

**Causes.** Once half of an allowance was in use, every address had only its reserved share. And all clients of a follower are one address to its upstream.

**Fixes.** An address must leave as much free as it has, and a quarter at least, so a second gets 56 places. Connections follow the same rule, so a follower beside one greedy client gets 192 in place of 16.
A signer with fewer than two requests under way may also take one of 48 spare places. Naming the client in the forwarded request was rejected, since anyone could make up names.

**Cost.** A quarter of each allowance is reserved, in place of half. One address has 24 spare places, which a backlog on very many shards can fill.

**Tests.** `one_shard_s_backlog_leaves_a_place_for_another_shard_at_the_same_address` failed first. `a_second_address_still_gets_a_quarter` came with the fix.
