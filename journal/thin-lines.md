# Short queues drop whole messages

Date: 2027-01-06 · Kind: bug · Crate: ordering · Status: stands

The fault simulation's test of 1 Mbit/s lines with a 50 ms queue failed after a change to the lane that sends nothing in that test. It had been passing by luck: eight seeds all had standstills of 10 to 19 s, and
with a queue of 25 ms all eight missed P5.

I first took it for congestion collapse, since the pacer's rate rises with what is waiting. Two experiments on three seeds of each queue said otherwise:

| | 50 ms | 25 ms |
|---|---|---|
| Bursts spread over 1 or 3 s in place of a round trip | 1 of 3 fails | All fail |
| Pacing always on | None fails; standstills under 5 s | The same |

So the pace was right, and the trigger was wrong. A node paced only after a peer asked for a message's tail. A burst to several relays fills the queue with the first message, the others lose all of theirs,
and a peer cannot ask for what it has never seen.

Now two whole terms without a height also start it. With that, ten seeds of each queue pass, with standstills of 10 to 20 s and waits of at most 48 s. Pacing always would end the standstills, but adds up to a round trip
to each of a height's four bursts on every network.

With 40 validators and a round trip of 160 ms the log still stalls, probably because a burst then needs more than one round trip of the line. The time could grow with each failed term. I left that out, since a stalling third
fails three terms in a row about once a minute, and would then slow every height of a large network.
