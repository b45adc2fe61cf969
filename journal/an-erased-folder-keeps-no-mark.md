# An erased folder keeps no mark

Date: 2027-01-10 · Kind: bug · Crate: store · Status: stands

A tester (a model that wrote none of the code) erased `blocks/` under running nodes, ten of 40 at a time, and restarted each up to 10 s later. Each then held nothing, gave `/health` 200,
and never fetched its share. Two runs lost 91 and 100 of 100 accepted blocks.

## The cause

A missing mark is the only evidence of a wipe that outlasts the process. When the rename of the mark found no file, the store made the mark anew.

## The fix

That rename now reports the loss, and the folder stays without a mark. The owner begins a refill at once, as after a start: it lists the folder, reads all kept verdicts again, and draws its share.
The mark is renamed every 10 s even if its name stays, since a quiet log would otherwise hide the wipe. Memory now takes a new mark only once the disk has it, or a failed write would look like a wipe.

Only not making the mark again would have protected the next start, but left a node that runs on at 200. That was not built.

It costs one rename without a sync every 10 s on a quiet network.

## What is left, by reading

- A running node gives 200 for up to 12 s after the erasure, and for longer while it still counts its debts.
- Files that are deleted after the refill's listing are found by the next, at least 20 s later. Among more than 35 validators, a restart between the refill's end and that listing misses them.

## Tests

`a_folder_that_is_erased_under_a_running_node_has_no_mark_until_it_is_refilled` failed without the fix. The tester's script then lost 0 of 100 blocks in one run, in which each of the 40 was erased twice.
