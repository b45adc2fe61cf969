# Telling a slow client from one that has gone

Date: 2027-01-10 · Kind: decision · Crate: api · Status: stands

## The problems

A tester (a model that wrote none of the code) made three finds on 0.6.0, with real processes.

| Find | 0.6.0 | Now |
|---|---|---|
| A client reads a page at 8 kB a second | Reset after 132,800 of 292,655 bytes, three times of three | Whole, three times of three |
| A client closes its sending side, as `nc -N` does | 4 to 11 answers to 20 requests, on routes that read the disk | 20 of 20 |
| A cache with default settings stands before a follower | `submit` gave up after 65 s on a kept 404 | Accepted after 1 s |

## Slow readers

`TCP_USER_TIMEOUT` of 10 s was meant for a client whose machine has vanished. But it also runs while the client's window is shut, and Linux opens a window again only when most of its 128 KiB have been read. The timeout on a blocked write had the same fault for answers larger than the send buffer.

| Option | Why not, or why |
|---|---|
| One long timeout | A vanished client would keep one of a validator's 128 streams for minutes. A test forbids that, rightly |
| A short timeout only on streams | A slow reader of a stream's backlog is then cut off in the same way |
| A timeout that grows with the bytes lately written | At 250 verdicts a second every stream is at the longest, so it is the first option again |
| TCP keep-alive | It does not run while data is outstanding |
| Ask the kernel, with `TCP_INFO` | Chosen. Only it shows the difference: a slow reader's machine answers the window probes, and a vanished one does not |

Only the last was built. Each connection looks once a second, and ends after 10 s in which something was awaited and nothing acknowledged. `TCP_USER_TIMEOUT` stays, at 150 s, for a client that has stopped reading. That replaced the crate `tokio-io-timeout`. The option is declared with `nix`'s macro, so the project still has no `unsafe`.

The cost is that a client which stops reading holds its share of the unsent bytes for 150 s and not 10. It could hold them before by calling again, and the share is by address.

## Half-closed clients

hyper's `half_close(true)` mends the find, but hyper then no longer notices a client that has left a quiet stream, since both send the same FIN. Such a stream would keep its place until a keep-alive met a reset, 10 s or more later. So the same look reports the FIN, the stream at once sends a comment, and the reset comes if no one is there.

## Caches

The server adds `Cache-Control: no-store` to every answer that has no such header, in one place, so no new route can forget it. Letting caches keep a final verdict was tempting, since it never changes. But a continued network gives verdicts up and uses their slots again, and a proof's handovers depend on the moment. A follower already serves as a cache that knows both.
