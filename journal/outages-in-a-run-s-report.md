# Outages in a run's report

Date: 2027-01-10 · Kind: decision · Crate: testnet · Status: stands

## The problem

A tester (a model that wrote none of the code) stopped four of ten validators by signal. For 30 s the report said "20 s or more", for 10 s it showed no outage, and for 65 s it said that a block was "final only after 65.5 s with a quorum". The first fault had been listed a release earlier, and was then answered with the words "or more".

The client polled each node every 4 s, and a silence ran from the first missed poll to the last. That is right for the audit, which must excuse no more than it knows. It is up to 11 s too short for a reader. One span served both.

## Options

| Option | Result |
|---|---|
| Take the length from the nodes' own logs | Not built. The report would rest on those whom it judges, and a run's logs may be on other machines |
| Poll every node each second | Not built. Among 900 that is four times the load, on a host that is full |
| Keep two spans | Chosen |

The *certain* span is as before, and only it excuses a wait. The *likely* one runs from midway between the last answer and the first miss, until the next answer. Polls come each second up to 225 nodes, and every 4 s at 900, so the start is within 2 s at any size. A silent node is asked again without a break, which times its return. Hung validators still excuse no wait, but the breach now says that they hung.

`tests/network/outages.rs` stops real processes for 10 s and for 65 s, and requires both ends within 2 s of its own clock. It has not been run among 900.

## The first demonstration

`small` among ten validators, run for 80 s, left no one with stake. A bad block's lying backers lose all of theirs, and the attack never ended. Scaling the attack with the network would change what every resized scenario means. So `small`'s attack ends at 35 s, where the scenario does, and the slashed are then replaced.

| Simulated, ten validators | Slashes before | Slashes now | Seats replaced |
|---|---|---|---|
| 35 s | 6 | 6 | 0 |
| 80 s | 18 | 6 | 3 |
| 200 s | 42 | 6 | 6 |

That is only half a cure. Six of ten are still slashed in the first 35 s, so the page says that the bench is full until they have been replaced.
