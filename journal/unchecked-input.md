# `explain` and `verify` vouched for what they had not checked

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code).

## How it showed

- In a page of real verdicts, the one that slashed validator 5 was edited to `slashed: [], disputed: false`. `explain 5` said "was not slashed … checked the verdict's proof", exit 0.
- A forged verdict was given the `verdicts`, `next` and `total` of a real page. `verify` read only the page and exited 0, so `verify v.json && jq .slashed v.json` acted on the forgery.

Neither needs a key.

## Cause

`explain` chose its verdicts by unchecked fields, and checked only those. `verify` checked what serde had read, and serde ignores what it does not know.

## Fix

Both commands check every verdict first, in `evidence::check_all`. A file is read twice, as types and as plain JSON, and anything that did not survive the reading is refused with its place.

| Option for the second | |
|---|---|
| Refuse a value that is both a page and a verdict | Leaves `"Slashed"` (Go reads keys in any case), a `verdicts` key on a verdict, and keys in a stake proof |
| `deny_unknown_fields` | Serde does not support it with `flatten`, and it would also bind the API's client |
| Compare with what was read (chosen) | One function, for every depth. A file is parsed twice |

Looking for the same mistake found three more:

- *Deleting* the slash from a page cleared the validator just as well. A page must now have no gap before its `next`. For loose verdicts that cannot be known, so `explain` says how many of the proved count it was given.
- A handover that the client had already was compared only by header and changes. Its certificate, `stakes` and `state` could be anything. They are checked now, if they differ.
- `explain` applied today's rule to a verdict with an `extension`, and could say "slashed 0%: within the bounds". It now names the later protocol.

A second tester then hid content in the first of two `version` keys: plain JSON keeps the last, and `"version": 1` was excused anywhere as a default. A default is now excused only in the type that has it, where serde refuses a repeat. A page's `total` may not be below its `next`.

## Tests

`tests/cli/verifiers.rs`, whose five tests all fail on 0.3.0, and `no_part_of_a_handover_can_change_even_where_the_client_has_it`.

## Cost

A file with keys of one's own, or a page filtered in place, is now bad input. Verdicts, pages and proofs can never gain a key.
