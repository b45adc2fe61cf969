# Sixteen readers shut everyone out of all blocks' bytes

Date: 2027-01-10 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code). Sixteen addresses each read a block of 8 MiB at 50 kB a second, or kept asking for one that was withheld. Every request for a block of 20 kB then got 503.

**Cause.** An answer leases its whole length from 128 MiB before the fetch, and keeps it until the last byte is sent.

**This is mended only in part.** Blocks of up to 1 MiB have a further 32 MiB, which longer ones cannot take. Sixteen slow readers of long blocks still shut out every other block of over 1 MiB, and 32 more, who read blocks of 1 MiB, shut out all.

| Option, not built | Objection |
|---|---|
| A smaller reserved share in the one pool | Two addresses could then shut out all long blocks |
| Readers of one block share a copy | Sixteen different blocks do the same, and one address could hold what others are charged for |
| A newcomer displaces the slowest reader | A client may read at 1 kB a second. In an honest overload, those that retry would cut each other off for good |
| Stream from the file, and lease only a window | It is the whole fix for a validator, but needs reads of parts of files. A follower has no file, and would have to write one, or fetch ranges and check each |

In both of the tester's scripts, every request for the short block is now served.

**Cost.** 32 MiB more at worst.

**Tests.** `readers_of_long_blocks_leave_room_for_those_of_short_ones`. `known_issue_k135_slow_readers_of_long_blocks_leave_room_for_a_newcomer` shows what is left.
