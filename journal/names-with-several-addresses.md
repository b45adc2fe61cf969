# Host names with several addresses

Date: 2027-01-10 · Kind: decision · Crate: link · Status: stands

## The problem

The link kept the first address of a name that had its socket's IP version. A tester (a model that wrote none of the code) gave two of four validators two addresses each, with the node on the second. All were up, and there was no verdict in 70 s. Names with an A and an AAAA record did the same, if some nodes listened on `[::]` and others on `0.0.0.0`.

## Options

Only the last was built.

| Option | Fault |
|---|---|
| Take the next address at each look-up of a silent peer | Silent peers take turns, one a second. With hundreds of them a start would take minutes, and both ends must be right at once |
| Send everything to every address | A liar that lists 16 addresses makes each proposal to it cost 16 times the uplink |
| Keep the address that datagrams come from | Anyone can forge a source. A machine that listens on all addresses sends from any, and need not take datagrams there |
| Send small datagrams to all, and knock at each | Chosen |

Until a peer has answered, datagrams of up to 256 bytes go to all its addresses. That covers pings and votes, so a quorum forms at once. Each echo is then followed by a sealed knock at every address, which names that address, and the first answer wins. A dead peer sends no echo, so it costs no knocks. When the peer falls silent, or the address leaves its name, all are tried again. The choice is by validator and not by name, since two validators behind one name may listen on different addresses.

A socket on `[::]` now sends to IPv4 peers too.

## Result

The tester's script has its verdict after 2.5 s, on real processes, beside 0.6.0's none in 70 s.
