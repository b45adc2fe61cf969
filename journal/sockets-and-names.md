# Four faults at the socket

Date: 2027-01-08 · Kind: bug · Crate: link · Status: stands

A tester (a model that wrote none of the code) found the first two on real network namespaces. A review of our assumptions about libraries found the others.

## A port that is forwarded late

A Linux router decides at a flow's first datagram where the flow goes. Peers ping a silent validator every second, from the listening port, so a flow that began before the
forward was never forgotten. The node heard no one for the 90 s tried.

| Option | Result |
|---|---|
| Pause the pings for longer than the router's 30 s | Not built. Every validator that returns would be found up to 30 s later, and other routers remember for longer |
| Switch a silent peer between two source ports | Not built. Where a firewall passes only the listening port, half of the time is then dead |
| Send everything from a fresh port at each start | Not built. It helps only if the peers restart |
| **Knock from a fresh port as well, and use the port whose knock is answered** | Chosen. It never leaves a port that works for one that does not. The network was ready 7 s after the node started |

The trial port is replaced every 8 s, since it gets a dead flow of its own. A kept port is let go after ten minutes, when the first flow has long been forgotten. It has no segmentation offload.

## Silent name servers

A look-up gave up its place after 100 ms, so that a few hung names would hold up no others. But it kept its thread and sockets, and 900 silent names took over 500 threads and all 1,024 descriptors.
Now at most 40 run at all. The same script shows at most 46 threads and 151 descriptors, and `/health` answers at once.

A bound lets hung names delay good ones again, so names that were slow last time get only 16 of the places. The first round after a start cannot know which those are.
With 300 hung names of 10 s each, the last good one would be resolved after 75 s, by arithmetic, and until then its validator is reached by detours. That was [mended later](hung-names-at-a-start.md).
A resolver library that can call a query off would end that. It would also read names differently from the system's own resolver, which operators test with, so we did not take it.

## One `EINVAL` ended offload for all peers

`quinn-udp` takes that error as a sign that the network card cannot segment. A route that discards one destination gives it too. After such an error the socket now sends one plain datagram
to that destination. If this fails as well, the card was not the cause, and offload is set up again.

## Datagrams could starve clients

The node's loop looks at its socket before its clients, and a stream of datagrams keeps the socket ready. In the test, a client's answer came only after the last of 500,000 datagrams.
The loop now takes up to 16 requests in each turn. An unbiased `select!` would be shorter, but it draws at random, and the fault simulation must repeat exactly.
