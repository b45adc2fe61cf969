# Signatures: where the CPU goes

Date: 2027-01-05 · Kind: decision · Crate: protocol · Status: stands

## Problem

Every validator checks every signature, so on one host each check is paid 900 times. The first 900-process run
used about 20 of 32 vCPUs for the protocol, against a target of 16. `perf` put about two-fifths of it in BLS
pairings and a third in Ed25519. Under load each check also took up to twice its time on an idle host.

All times below are medians from `cargo run --release -p lattice-protocol --example signatures`.

## The beacon: BLS or a VRF

The design seeds draws with the leader's BLS signature, which is a third pairing check at every height.

| Option | Cost a height | |
|---|---|---|
| BLS signature (`2a299b4`) | about 1,100 µs | No new key |
| Fold it into the notarization's pairing | about 400 µs, estimated | Lanes would start on an unchecked seed. Not built. |
| One BLS signature a term, then a hash chain | about 140 µs, estimated | The chain can be ground until its end is shown. Not built. |
| sr25519 VRF (chosen) | 120 µs | A fourth key. RFC 9381 could reuse the Ed25519 key, but the one crate that we found for it is at 0.0.7. |

## Reports: a signature each, or one aggregate for like reports

| Signers | Ed25519 batch, curve25519-dalek with AVX-512 (`5d9a47c`) | Ed25519 batch, commonware's curve25519 (chosen) | One BLS aggregate |
|---|---|---|---|
| 30 | 375 µs | 329 µs | 1,140 µs |
| 130, a routine height | 1,375 | 1,221 | 1,220 |
| 300 | 3,148 | 2,491 | 1,400 |
| 600 | 6,291 | 4,334 | 1,410 |
| 900 | 8,909 | 5,923 | 1,105 |

We built and timed the aggregate check, but not a ledger that uses it, so its column is a floor. It wins only
above about 130 like reports in one batch, and reports are seldom alike:

- Routine reports each carry their own time, ratio and probe, and calibration needs all three. So do `valid`
  reports in a dispute, which are what clears an honest backer.
- `invalid` and `unfinished` reports could be made alike. But a dispute's reports arrive over three or four
  heights, so it would take three or four aggregates (4 to 5.6 ms) against 4.3 to 5.9 ms. Holding them back for a
  single aggregate saves about 3 ms a dispute on each validator, and hides progress from the ledger, which shares
  out the work by who has reported.
- One bad signature spoils an aggregate, and finding it costs the leader a pairing check for each halving.
- `lattice explain` could no longer show one validator's own signed report.

At five disputes a minute that saving is 0.2 cores. At 60 it is 2.7, and logging fewer stragglers
([overload.md](overload.md)) got about as much with no new format. So each report keeps its signature.

The chosen library is marked alpha by its makers. It is pinned, follows ZIP 215 like the one it replaced, and our
test vectors and the Python checker verify its signatures with another implementation.

We first used it on every processor, and that was a mistake. On a second 32-core host, which has no AVX-512 IFMA,
`steady` took 19.5 to 20.6 protocol cores where the baseline took 15.6 to 16.6, although it makes fewer heights. The
library has no AVX2 code. Batches now go to curve25519-dalek on such processors. Three alternating runs there:

| Signers | `496aead`, commonware only | `a83f9a2`, dalek without IFMA |
|---|---|---|
| 130 | 3,977 to 3,986 µs | 2,200 to 2,297 µs |
| 900 | 22,247 to 22,324 µs | 12,807 to 13,789 µs |

On such a host an aggregate would win by more: from about 60 like reports in a batch.

## Wrong guesses

- The new library first measured twice as slow (20 ms for 900). The cause was our quick build, without link-time
  optimization: its AVX-512 routines were not inlined. We nearly dropped it.
- We thought of having each validator check a random sample. With a quorum of 600 and 299 faulty, one forged report
  must stop 301 of 601 honest voters, so each would still check about two-thirds. Not worth a weaker promise.
- `blst`'s `verify` runs its two Miller loops apart. Running them as one product is kept, though we never timed it
  alone: it went in together with the VRF.

## One binary for every CPU

By default blst uses the instructions of the machine that builds it, and the binary died with SIGILL under emulated Haswell and `qemu64`.
Its `portable` feature chooses ADX at run time. The best of five alternating runs of the example `signatures` on a busy host, for one aggregate:

| Signers | Built for this CPU | Chosen at run time |
|---|---|---|
| 30 | 878 µs | 879 µs |
| 600 | 1,071 µs | 996 µs |

Single runs differed by up to 90%, so the second row shows no gain.
