# One BLS aggregate for a dispute's alike reports

Date: 2027-01-06 · Kind: decision · Crate: protocol · Status: stands

## The problem

Every validator checks each of a dispute's 600 to 900 Ed25519 signatures: 6 to 13 ms, against 1.4 ms for one aggregate.
They are also most of the archive. [The first look](signatures.md) timed only a lone aggregate. The choice belongs to the
protocol, so it had to be made with protocol 3.

## What was built

`34b8cb0` has the other design, as the example `aggregation`: signing, the leader's packing and its search for bad shares, the
voters' check, and the evidence that a verdict would keep. It was not wired into the ledger or run on nodes. It takes a
run's verdicts, and puts each dispute through both designs with the reports that each height really held.

Aggregation gets its best case. All `unfinished` reports are alike, as are all `invalid` ones. `valid` estimates are
rounded to four steps in a doubling. All of a block's groups in one height share one signature and one product of pairings.
In the *mixed* form validators sign both ways, and a leader aggregates only groups of 60 or more.

The disputes are from simulated runs of 0.2.0 with 900 validators, up to 40 from each scenario. Times are the least of five, on a
busy AMD EPYC. Ed25519's is what the reports add to a routine batch of 130. "Without IFMA" is the AVX2 library that such
processors use, on the same host; BLS runs the same code on both.

## What a dispute costs each validator

| Scenario | Heights | Ed25519, ms | All BLS | Mixed | Without IFMA: Ed25519 | All BLS | Mixed |
|---|---|---|---|---|---|---|---|
| `mixed` | 5.2 | **3.1** | 5.5 | 3.8 | 10.8 | 6.0 | **4.6** |
| `cheap-storm` | 5.7 | 3.5 | 4.7 | **3.1** | 10.3 | 5.0 | **3.7** |
| `peak-failure` | 8.7 | **3.4** | 8.9 | 4.3 | 10.7 | 9.8 | **5.6** |
| `storm-40` | 14.5 | **3.8** | 14.2 | 6.3 | **9.1** | 14.4 | 10.1 |

The 1.4 ms is paid for each *height*, and the busier the lanes, the more heights a dispute takes. A threshold of 150 was
level with Ed25519 with IFMA (3.4 to 4.1 ms), and gained less without (5.3 to 9.9).

| | Ed25519 | All BLS | Mixed |
|---|---|---|---|
| Evidence in a verdict | 49 to 54 KB | 3.9 to 5.5 KB | 6.9 to 19 KB |
| Signing a report | 0.01 ms | 0.15 to 0.21 ms | Both |
| A leader with 1 bad share among 600 | 48 to 66 ms | 36 to 49 ms | As BLS |
| With 10 | 53 to 81 ms | 195 to 288 ms | |
| With 200 | 52 to 85 ms | 1.1 to 1.8 s | |

Rounding changed no verdict at 8, 4 or 2 steps in a doubling. But it spends the margin of P1 and P6: the spared report nearest
to a bound was 1.58 times away in `mixed`, and 1.54, 1.41 and 1.41 times once rounded. A rounded report also has no time, ratio
or probe, so it teaches calibration nothing; accepted disputes give about 6% of its readings in `mixed`, and 57% in `cheap-storm`.
And `explain` could show only the signer's place in a set.

## The choice

Each report keeps its own Ed25519 signature.

- Aggregation gains nothing with IFMA, or in the storms where CPU matters. Its best gain is 6.6 ms a dispute without IFMA: at 20
  disputes a minute, 0.2% of a validator's core, or two cores where 900 share a host.
- A lying third could hold an honest leader up for two or three heights with bad shares.
- A verdict's `reports` would lose their signatures and readings, which every client of 0.2.0 reads and hashes.

The price is the disk: the mixed form would have cut a day's 650 MB to about 200. Half-aggregating Ed25519 in the verdict
would halve the signatures with no rounding, but breaks the same clients, and was not built. A later protocol can still put
aggregates in a verdict's `extension`.

## Wrong guesses

- I expected Ed25519 to cost 6 ms. Inside a batch that is there anyway, and with about 640 reports, it adds 3 to 4.
- I expected one bad share to hurt BLS most. Halving finds it sooner than today's check of one sender after another.
