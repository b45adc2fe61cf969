# `moved` stopped a node with `--previous`

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** reading. **Cause.** Both programs read the genesis file, and 0.5.0 refuses a key that it does not know.

**Fix.** The child gets a copy without `moved`, in memory, so that no file is written before the switch. **Cost.** None. The old release still cannot use those addresses.

**Test.** `it_gets_the_genesis_without_the_moves…`, which failed without the fix. Four nodes of the real 0.5.0 also switched with such a file, in one run.
