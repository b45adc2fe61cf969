# Changing the rules under a running network

Date: 2027-01-06 · Kind: decision · Crate: frozen · Status: stands

## The problem

0.1.0 gave wrong verdicts inside the fault budget, and no rule could be mended: the protocol version was part of the
network's id, so a new version meant a new network with no history. Three things were
signed or stored with no version on them: headers, verdicts, and the ledger inside each 64th header's snapshot digest.

A network had to be able to stop at any moment, by SIGKILL, and go on under new rules. At that moment its journals hold
up to 64 heights past the last snapshot, some of them notarized and not final, and a client may hold a proof that only
one node ever saw.

## Where protocol 2 starts

These were settled by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A height in a flag or a file | Operators must agree on a number above all that was signed, and the new build must *extend* protocol 1 up to it. That needs the old agenda and lanes too |
| The next snapshot height | The same, for up to 63 heights, under the rules known to be wrong |
| A new genesis that names the last old header | A new id. Old proofs and signed blocks stop counting, and after SIGKILL no one knows which header was last |
| **The first header that says 2** | Chosen. New nodes propose and approve only 2, and execute a 1 only under a certificate. Ordinary consensus picks the height, and nothing is configured |

## How much of the old ledger to keep

| Option | Lines | Why not |
|---|---|---|
| Branches on the version inside the new ledger | not built | Every later change could alter an old digest |
| Trust a certified header's snapshot digest, and drop the work plan | 353 fewer | No node could then build the snapshot that such a header names, and an empty node anchored on it would wait. With exactly a quorum left, so would the network |
| **A frozen crate that reaches the same digests** | 1,958 | Chosen. It has no agenda, head start, standings or refusal texts, which nothing hashed depends on |

It repeats parts of today's ledger on purpose. It shares only `Log2` and the protocol's types, and golden digests hold those.

Trimming admission to yes or no was a rewrite, so I ran one hostile log generator against the released crate and against
the frozen one, hashing the state after every height. They agreed at once, which says little about the generator. So I
changed each of the frozen crate's 36 constants by a quarter: the digests caught 31. Long logs never revisit the start
or the warm-up, and the hardware steps were too large. With 24 short logs for each small network, a late joiner and two
more speeds, they catch 35. The one left is the limit of 24 open blocks in a shard.

## Telling the versions apart

Postcard has no tags, and old bytes had to stay. A header or verdict of protocol 1 starts with its height or sequence, so
later ones start with 2^64 − 1 and then a version: 11 bytes more each. A flag hidden in the decision's tag would cost
none, but headers have no such field, and one mechanism is easier to state. A verdict's version is whether it has
`penalties`. With a number beside a list, a protocol 1 verdict could have carried penalties that its leaf does not cover.

A node stops only at a *certificate* of a later protocol. At a header alone, one lying leader would stop everyone. For that
the datagrams' version had to come apart from the protocol's, or an old node would refuse the very message that tells it.

## What the conversion got wrong at first

Log time moves only 3 s across an outage, so I first took the downtime to be harmless. But lanes lose their work, a third
may come back late, and the old network may have limped while it was stopped node by node. Open disputes got a new window.
Undisputed blocks did not, and my first test of them passed, on one seed. On 50 seeds, with 900 validators and a third
still down, a good block that had waited 34 s for backers expired 6 times. With its 50 s anew it never does.

## Live upgrades

`python -m lab.upgrade` against the release build of `8a24b84`, with 4 to 22 validators, on a shared machine with 32 cores.

| Commit | Runs | Old verdicts | Blocks carried over | Disputes among them | Slowest return | Failed |
|---|---|---|---|---|---|---|
| `6d456b5`, the new voter on the old rules | 32 | 1,827 | 149 | 37 | 3.8 s | 2, in the harness: no old verdict to verify, and no dispute provoked |
| `f5dbcfd`, the new rules | 40 | 1,473 | 221 | 53 | 5.1 s | 3: good blocks rejected |
| `3a656a0`; some runs upgrade a node too early, or kill the new build too | 48 | 1,610 | 345 | 78 | 5.9 s | none |

The sums are over the runs that passed. The return is from the last start until every node is ready.

I first blamed the three failures on the machine's load. The verdicts of one showed otherwise: six blocks sat in backing for
their whole 50 s and held the queue's room. In a network of 7 a block was unbacked only when all 7 had been drawn, and
the benched liar never is. It had nothing to do with the upgrade, and the backing rule had been rewritten by the time I found
it. `a_block_that_all_pass_on_does_not_wait_for_the_benched` fails on `f5dbcfd`.

Runs of 64 and 100 validators on `349c0c8` both rejected good blocks, at a load average of about 240. There the load was
to blame: the old build was already taking up to 35 s a block, and rejecting, before the upgrade. The run of 64 passed
unchanged on `3d9512a` at a load of about 50, carrying over 8 blocks and 4 disputes. No larger network has been upgraded live.

## Protocol 3

### Two frozen ledgers

Protocol 2's ledger is 4,100 lines, nearly all of which feed the hashed state, so a replay needs them. Standings, refusal
texts, readers and the checks that a quorum has already made of a motion went; protocol 1 now shares the calibration, draws and
offences that were the same. The frozen crate has its own entries and motions, since protocol 3 changes
passes and governance. 0.2.0's golden log, and its digest of the conversion from protocol 1, hold unchanged.

Protocol 1 reaches protocol 3 through protocol 2's conversion. That had to stay anyway, for a journal with heights of both.

The new ledger gets plain data and no seats: its orders are drawn anew, and reports keep their roles. My test of old blocks
found one fault in that. Protocol 3 does not wait for a validator that has been silent for 12 s, and earlier protocols heard
nothing from an idle one. So an inherited dispute closed at its first quorum, while the honest were still restarting, and its
lying backer went free. All who were not absent now count as heard at the upgrade.

### A reason under the proof

0.2.0's verifiers hash a fixed list of fields, so anything new in a leaf breaks them.

| Option | A verifier written from 0.2.0's docs | Why not |
|---|---|---|
| A version and a new layout for every leaf | Refuses everything | |
| Derive `refused` and `disputed` from fields that are hashed already | Passes nearly all | A node could label an old rejection for overload `refused`, the very confusion that the reason is to end |
| A second tree for reasons, under the header's `body` | Passes nearly all | A second archive and a second path in every proof, for one byte |
| **A tail that is left out when empty** | Passes all but new rejections | Chosen |

I ran 0.2.0's `examples/client.py` on an upgraded network. It passed old verdicts and new acceptances, disputed or not, across
handovers, and refused a new rejection. 0.2.0's Rust verifier refuses any later header, whatever the layout. Today's does not.

The tail ends in an opaque `extension`. Rules also reach clients inside handovers, where a new parameter would break them just
as well, so changes got an opaque kind too. Headers needed nothing: `body` and `snapshot` are already taken as given. The
vectors hold a proof of an invented protocol 9, which all three verifiers pass.

### Live upgrades to protocol 3

`python -m lab.upgrade` with 4 to 10 validators, on a host with a load average of about 45. Under 0.2.0 each run is killed with
one motion passed and one open, and some after a seat has changed hands. No larger network has been upgraded live.

| Commit | Runs from 0.2.0 | From 0.1.0 | Old verdicts | Blocks carried over | Disputes among them | Slowest return | Failed |
|---|---|---|---|---|---|---|---|
| `3a31946` | 8 | 4 | 563 | 54 | 14 | 5.3 s | none |
| `25609b6`, with the new governance | 6 | 2 | 316 | 23 | 9 | 4.3 s | none |
