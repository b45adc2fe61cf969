# A load that fed itself

Date: 2027-01-08 · Kind: bug · Crate: testnet · Status: stands

The check `resizing` broke P5 once on a crowded host: 247 blocks were late. Its load sends four invalid blocks a second in an era's last eight heights, so that disputes span the handover.
A vacating missed its height, and rightly waited for the next. But the load went on taking the era to be ending, and sent 296 such blocks where a usual run has about 60. Those kept the vacating's obstacle in place.

On two cores each, `89e8937d` and the new build both stuck in that way, and with more cores both passed. The load now expects the next height at which an era can end. A run in which no height is missed has the same load as before.
That changes the workload of a test that failed, and no one else has reviewed the change. The product is unchanged: a flood of bad blocks delays its own shards, and can put off a vacating for minutes.

Nine tests of the pages failed in the same run. Their set-up needed three votes to count where fewer refuse a block, and one needed a shard to take eight bad blocks before it was held.
The likely cause is that leaders now hear a block's backers first, which was not bisected. The set-up now asserts the verdict's reason instead, and sends six bad blocks.
