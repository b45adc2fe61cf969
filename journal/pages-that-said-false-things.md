# Pages and the report said false things

Date: 2027-01-09 · Kind: bug · Crate: pages · Status: stands

**Found by** a tester (a model that wrote none of the code), in a browser, on ten real nodes of `9accc8ae`.

| It said | Cause | Fix | Test in `tests/browser` |
|---|---|---|---|
| "That costs no stake", of the block that took all of it | The margin is made of readings, but a plain report is a reading too | The page looks at that block's verdict | `truths`, seen failing |
| "Oldest open block 0 ms" after 39 s of outage, and later "3.08 s" for 31 s | The shards' pages used log time, and the others real time | They use the node's clock, also to rank. The API keeps log time, on which all nodes agree | `truths`, seen failing |
| Nothing about a stake of 0 | Flags came only from conduct | The pages flag `no-stake` | `truths`, seen failing |
| "Still waiting for a leader" in a retired shard, which also led the ranking | Neither looked at retirement | Both do | `truths`, seen failing |
| "Nothing matches" for 8 digits of a digest | They were not taken for one | It says that 16 are needed | `truths`, seen failing |
| 338 shards in 341 rows | The ranking changed between two pages | One page has all. The paging is deleted | `shards`, on a log that stands still, so it did not show the bug |
| "No quorum for 20 s" for 30 s | A silence counts from the first to the last poll that it fell on | "20 s or more", and "at least 3 validators" | `hang`, not run without the fix |
| "Backers 0" below "Backed by validator 7" | The plot counts reports, and a backer who only voted has none yet | The page says how many backers have sent one | `dispute`, added later and not run without the fix |

**Cost.** With 1,024 shards, `/shards` has that many rows in each refresh.

The pages are still untried with 900 validators, and with a block that waits for a real executor's data.
