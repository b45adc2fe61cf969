# Verifiers took forgeries: retired keys, and bytes moved between fields

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

**Found by** two testers (models that wrote none of the code).

## How it showed

- Three of four validators rotated. `client.py` had checked that handover, and still printed "the proof holds" for a header signed by the retired keys at height 1,064, where the era had ended at 64. `verify` did too if the forgery came first in its file, and `wasm-follow` after a restart.
- With no key at all, a verdict's penalties were moved into its last report's `signature`, and `client.py` accepted it. Shifting the borders of a handover's keys poisoned `era.json`.

## Cause

`client.py` dropped its noted era when a node named an earlier one, `verify` went by the file's order, and `wasm-follow` stored no handovers. Both Python verifiers joined hexadecimal fields of any length.

## Fix

The suggested fix was to store each era's last height, and refuse a higher header. That is the documents' rule, and it stops only a careless forger:
the same keys can sign a *lower* header over a tree of their own, with any slot in it.

| Verifier | Now |
|---|---|
| `client.py`, `wasm-follow` | Take no proof of an era before the latest that they have checked. A node proves every verdict under its latest header, so an honest one that lags is only waited for. `era.json` is unchanged; `wasm-follow` stores its handovers beside its books |
| `verify`, `explain` | A saved file may rightly mix eras. They follow all its handovers first, and refuse two different verdicts with one block or number |
| The audit | Had the rule on heights, and `same-verdict` |

Storing only the last handover's digest in the books was rejected: a rival line can install its own keys early, and then certify the true last header.

Every field now has its length in both Python verifiers. Two more forgeries came out of that reading: `"disputed": "false"` hashed as true in `client.py`, and a producer's change with a stray `validator` key was hashed under one shard and applied to another.

## Tests

`docs/vectors.json` has five `forgeries` and two `forgeries_with_retired_keys`, and all four verifiers are tested on them. Before, `client.py` took all seven. The audit took four of the five, and crashed on the other.

## What remains

A client that has seen no later handover cannot tell retired keys from present ones. Nor can `verify`, for a low header that nothing in its file contradicts. That is why operators destroy replaced keys.

## Cost

`client.py` waits for a node that is an era behind it, for up to 90 s.
