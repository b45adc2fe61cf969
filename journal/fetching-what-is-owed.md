# Fetching what is owed, on thin lines and full disks

Date: 2027-01-10 · Kind: bug · Crate: carrier · Status: stands

Testers (models that wrote none of the code) found the first four, and a review by reading found the last.

| How it showed | Cause | Fix | The same script now |
|---|---|---|---|
| A wiped node on 10 Mbit/s stored 0 to 24 MiB of the 142 to 309 that it received | Eight fetches shared the line. Each was given up after 20 s whatever had come, and its parts were dropped before its next turn | A fetch ends only when no part has come for 10 s and all have been asked. Its parts stay for ten minutes. No further fetch begins while 16 MiB are under way | 120 of 139 MiB |
| A node without room received 170 MB a minute, and kept nothing | It fetched before it knew of room | It asks the folder first. After a failed write, all fetching rests for up to a minute | 0 MB |
| Restarted leavers on 20 Mbit/s served 0 of 40 blocks | A leaver has no link to sound its line with, so it sent at 100 Mbit/s, and nothing repairs its slips | See below | 40 of 40 in 41 s |
| Peaks of 1.3 GB, against a cap of 896 MiB | The door's copy for the carrier was outside every room, and so were reads under way | The upload keeps its room until the porter has copied it. Reads for peers stop at 32 MiB, which count toward the stock | At most 812 MiB, where 0.7.0 had 1,286 on the same busy host |
| A block that had waited long at the door was logged, and no one offered its bytes | The carrier forgot its consignment with the file, and a repeat revived only the file | A loose file is offered when its block enters the log, however it came | There is no script |

A search for an owed file has its own budget of questions, and asks after lanes and clients.

## Parts for guests

A smaller window at the asker, as the tester proposed, is not enough by arithmetic. One part of 64 KiB at 100 Mbit/s overflows a queue of 20 ms at 20 Mbit/s by a tenth, it has 5% of spares,
and each copy loses the same tail. So the sender must pace single slips. A guest now acknowledges each part, and the rate rises with those that arrive and falls by 30% when one does not.
It starts at 3.2 Mbit/s and never goes lower, so a lossy line or a guest that acknowledges nothing makes a leaver slow, and cannot stop it. One rate serves all guests, since they share the uplink.

Newcomers now give 503 until they are filled, so the script's wait for `/health` removed its trigger. A copy that waits for `ready` has it again: 0.7.0 served 0 of 40 and its lines dropped
1,565,000 datagrams, against 13,800 now. Lossy lines were not tried.

## Offers

The review proposed to offer every loose file at each height. But a runner's copy is loose too until its vote is logged, and in a jam all runners would then spread it. Only a file that is there when the block enters the log can be a door's.

## Parked blocks

A further tester parked 4,000 blocks, and another shard's good blocks then got no data. Each search walked all open blocks at each height, and the porter always took a new log before any call or arrival.
The holders are now found by an index, and the porter takes up to 32 of each kind of input after every log. With the index alone the script still failed, with a wait of 72 s, on an overloaded host.
It still did with both, on a host with ten tasks for each core. So this bug is open: these two causes are mended, and at least one more is not known.
The porter then used 43% of a core, and the first good block had two of its three votes, so its bytes had reached some lanes. The next places to look are the lanes' room for data and the cap on a peer's questions.

## Tests

`a_node_without_room_fetches_nothing_until_it_has_some` failed on 0.7.0's code. The carrier's tests of offers, of an upload's room and of heights without a break failed with their fixes taken out.
The first test of kept parts passed with its fix taken out, since its bound was too loose, and was tightened. It, and the tests of the guests' pace, of the peers' word and of 299 peers in the stock, were not seen to fail.
