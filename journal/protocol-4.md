# Protocol 4

Date: 2027-01-07 · Kind: decision · Crate: ledger · Status: stands

Several bugs lay in what the ledger computes: disputes that ran out of time, liars who went free, the door's places, a reference that a third could move. A quorum has signed
protocol 3's results, so mending any of them needs a new protocol. All went into one.

| Option | Result |
|---|---|
| Keep protocol 3, and mend what can be mended in the planner and the lanes | Done first. It left wrong verdicts that only the ledger's rules cause |
| Switch rules by version inside one ledger | Not built. Each later edit could change old results, and only one golden log would notice |
| **Freeze a copy, as for protocols 1 and 2** | Chosen |

## The copy

The release had 3,782 lines of ledger and rules, and the copy has 2,003. It shares protocol 2's verdict rule, ratios, suspicion, governance, offences and legacy, and takes their few differences as parameters.
It also drops the reasons for refusals, since replay needs only what counts. So it is not the released text, and we checked it twice:

- It reaches the 14 digests of the release's golden log, and protocol 2 still reaches its own.
- Before today's ledger changed, we ran both side by side at every height of 269 tests (the ledger's, the planner's, the simulator's, hostile logs and drawn rules), and compared the encoded state and the effects. None differed.

Freezing showed that the ledger had already drifted. `Rules::validate` had gained three limits, and the ledger called it for each consent. So a log of 0.3.0 in which such a motion passed would not have replayed.
The frozen copy and today's ledger both call `validate_v3`.

## The conversion

Every field is carried over, with each block's order and answers. Only the waits begin again. Nodes that upgrade first are cut off until a quorum has followed, so the ledger takes them for dead just
when they alone can answer. So all count as just heard, and a dispute gets a whole window.

## On real nodes

We ran `python -m lab.upgrade` 26 times from the three releases, 11 of them with `--pace`, on a machine with up to four times as much work as cores. 22 passed, and one never got its dispute under the old build.
In three, a good block whose dispute was carried over was rejected. Twice the starved lanes ran younger blocks for its whole window (`no-quorum`), and once the dispute closed after 12 s without the last honest report (`inconclusive`).
Those builds lacked protocol 4's later rules for a dispute's window. With them, the stored folders of one of the three gave an acceptance, and three of the runs above passed.

## Wrong turns

- We first held version 4 genesis files and logged motions to the three new limits. `lattice run` builds its genesis from a scenario, and scenarios of 0.3.0 need not meet them. Test networks and logged motions keep protocol 3's limits.
- The version is part of a network's id, from which leaders and orders follow, so it would have given every fault seed another run. The fault simulation keeps a version 3 genesis, and each seed now begins with an upgrade.

## Cost

Release 0.3.0's commands work on a network that has upgraded: we ran `submit`, `verify`, `explain`, `status` and `rotate`, and its `client.py`'s verifier. They refuse the genesis file of a new network, and say why.
