# Two loops that kept thin lines full

Date: 2027-01-08 · Kind: bug · Crate: link · Status: stands

## Past the capacity of thin uplinks

A tester (a model that wrote none of the code) ran 13 real nodes on uplinks of 0.7 Mbit/s. Offered 20 blocks a second they delivered all, and offered 42 they delivered 8.

Counting bytes by kind showed that half were entries, sent again and again. A batch had room for about 300, thousands waited, and each node offered all of its own every 0.7 to 2.8 s.
They stood in the uplink's queue ahead of the pieces that the node had to relay. So heights grew from 1 s to 4 s, which drew more copies.

Offers now leave after votes and pieces, and take at most an eighth of the uplink. On 100 Mbit/s that never binds. The two were not measured apart.

| Offered, a second | Verdicts in each 20 s, before | After |
|---|---|---|
| 20 | 136, 704, 360, 360 | 196, 524, 480, 381 |
| 42 | 126, 450, 192, 26 | 190, 542, 452, 584 |
| 40, with 15% loss | 3 a second, falling to none | 83, 303, 380, 496 |

Each is one run. The first 12 s go to finding the lines' rate.

## A narrow downlink, after its node has led

A node whose downlink has 1.4 times what the log needs [fell behind again](room-for-history.md) in one run of six. I ran nine at a time, and listed what it received.

A leader gets all entries, which fill such a line. With history on top, its queue overflowed and cut the next proposals. The link then repaired up to 50 old proposals at once, each fragment twice, and those repairs cut the new ones.
When an old proposal was whole at last, the overlay dropped it, since its view was over.

| Change, each on top of the last | Relapses | Of those, not back within 80 s |
|---|---|---|
| None | 2 of 8 | 2 |
| A node that fetches batches gives up repairs from before its view | 4 of 9 | 0 |
| It shows no ticket while history fills a thin line | 0 of 9 | |
| For comparison, a node that never stopped, over 75 s | 0 of 6 | |

I expected the first change to be enough. It ends the loop, but a node with so little room still needs a snapshot after each overflow.

A wider rule, that a node which has lately lacked batches does not lead, would be unsafe. Liars can withhold proposals from honest nodes, and would then win more than their share of the terms. They cannot make a node lack history.

## Thin uplinks that also lose 15%

The last row of the first table is 15.8 verdicts a second, where the tester's script asks for 18. Three more runs gave 17.0, 17.7 and 18.1. That rate is noisy, so I compared the entries logged in a second, in one run each.

| Change, each alone | Entries a second | Verdicts a second |
|---|---|---|
| Repairs are sent once, not twice | 160 | 17.0 |
| Repairs end with their view | 159 | 16.7 |
| Batches a third larger | 159 | 17.9 |
| The signers of the last finalization carry pieces too | 181 | 17.7 |
| Everyone carries pieces | 182 | 20.7 |
| That, with a quarter of spare pieces for a half | 174 | 18.0 |

I had blamed the repairs, but the lines were only about 70% busy. A leader gave pieces only to the signers of the last certificate, since those are known to be up. That is 8 of 12 peers, so each had three pieces to pass on where two would do.

Using everyone would put the dead back into the routes. So the carriers are now the signers, and after them whoever has sent the leader a vote or a piece since the last notarized view began.
Liars gain nothing by that: they could already be half of the signers. Three runs then gave **19.1, 20.1 and 21.2** verdicts a second.

The nodes also sent about 120 trains in each run to sound their lines, which by my estimate is a fifth of all bytes. Fewer soundings were not tried.
