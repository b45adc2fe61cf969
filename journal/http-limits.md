# Keeping clients from the vote, and from each other

Date: 2027-01-05 · Kind: decision · Crate: api · Status: stands

## The problem

A validator's HTTP port is open to producers, checkers and browsers. It has 64 MiB in all, and with
900 processes on one machine about 15 ms of CPU a second. One client must not delay votes or lock out
the rest. But the test network's own client sends hundreds of requests a second from one address, and
each submission holds its connection until it is final. So a small fixed share for each address would
refuse the main honest user.

## Options

| Question | Chosen | Not built, and why |
|---|---|---|
| Where HTTP runs | Its own thread. It checks signatures and answers replays from the final ledger | On the node's thread, where every page of JSON would delay a vote |
| Sharing connections, streams and unread bytes | Half to whoever asks, half in small shares | One cap, which one address can fill. Equal shares, too small for the load client |
| Who records heights for metrics and the page | A task on the node's thread | A task on the HTTP thread, woken twice a second in 900 processes for nothing |

## What the first version got wrong

It answered 429 at once (commit 41039a8), on the guess that a refusal is too cheap to matter. It is
cheap, but a client that ignores it asks again at once, so the thread's load is set by the client.
Holding each refusal for 250 ms bounds an address at its connections × 4 refusals a second.

`wrk -t1 -c300 -d10s 'NODE/v1/verdicts?limit=1000'` against one node of
`lattice run small --validators 16`, while a second address asked for `/v1/status` 40 times. Debug
build, one run each, on a shared 32-vCPU machine that was far busier during the second.

| | Refused at once | Refused after 250 ms |
|---|---|---|
| Requests in 10 s, and those served | 188,894; 1,195 | 8,991; 1,178 |
| HTTP thread's CPU | 4.3 s | 0.72 s |
| The other client's wait, median and worst | 17 ms, 77 ms | 2.8 ms, 380 ms |
| Heights a second meanwhile | 2.0 | 1.9 |
| Peak memory, before and after | 18 MiB, 23 MiB | 19 MiB, 27 MiB |

Voting kept its pace either way, which is the separate thread's doing. The delay stays because it
serves as much for a sixth of the CPU. The worse worst case is not explained: the machine's load
average was about 300, but held refusals also come back in waves.

With only the run's own client polling it, the HTTP thread used 0.7 ms of CPU in 10 s.

## What is left

What a request costs is in [http-costs.md](http-costs.md).

Twenty-five addresses can hold every connection. Stopping that takes knowing who the clients are,
which is a proxy's job.
