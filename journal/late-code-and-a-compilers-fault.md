# The wait for late code used up a compiler's time to recover

Date: 2027-01-10 · Kind: bug · Crate: execution · Status: stands

## How it showed

A tester (a model that wrote none of the code) sent a good block's code 35 s late to four real nodes, whose compilers then panicked for 12 s. The block was rejected as `unavailable` 5 to 9 s after its code came. With the code on time it was accepted. 0.7.0 does the same.

## The cause

A compiler's crash counts once the block is 30 s old. `Job::is_overdue` counted from the block's logging, though parked time is no part of a block's age (B8). So five quick tries were enough.

## Options

| Option | Why or why not |
|---|---|
| Count 30 s from the first failure | A validator that is asked late would pass late, and a block that always crashes the compiler would miss its minute |
| Take the ledger's parked time | The ledger adds a spell only when it ends, and the block is still parked when its code comes. It also parks a block whose code keeps crashing, since lanes say `stuck` between tries |
| Leave out the time from the lane's own `no-data` until the bytes come | Chosen, and the only one built. Nothing changes for a block whose bytes come before the lane says so |

The same holds for late data, and an error that names a lack of memory.

## What it costs

Late code that always crashes the compiler is rejected about 22 s after it comes, and not after 5 to 9 s. The first 8 s of the wait still count as age, as in the ledger.

## What is left

A lane knows only of its own wait. One that is first asked after the code has come, or whose node has restarted since, still counts from the logging.

## Tests

`the_wait_for_late_code_is_no_part_of_a_compilers_time_to_recover` failed without the fix: the lane passed at an age of 18 s. The tester's script now ends in acceptance.
