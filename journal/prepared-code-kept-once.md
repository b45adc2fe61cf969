# Prepared code was copied, dropped and made again without end

Date: 2027-01-10 · Kind: bug · Crate: execution · Status: stands

## How it showed

A tester (a model that wrote none of the code) found five faults on four real validators of 0.7.0.

| Trigger | Seen |
|---|---|
| A shard names twelve other shards' codes, and keeps back its data | Over 1,000 threads and 800 MB/s of writes. Nodes ended |
| 129 shards share a code of 16 MB, or old code fills the cap | One shard never got a verdict. A node compiled one code 2,013 times |
| 1,024 shards upgrade a few times | All 4,096 files were open, and good blocks had no verdict |
| Six shards send data and leave out their code | Another shard waited 270 s for room |
| Ten shards roll out one code that is too slow | Another shard's quick code waited 75 s |

## The cause

All five start work without asking whether there is room. The shelf was keyed by shard and code, so equal code was counted, hashed and written once for each shard, each time on a new thread. It trimmed after each put, with no knowledge of what was wanted, so the wanted code could go at once and be made again. The larder gave room to bytes that no lane could use.

## The fix

- **One entry for each code.** A shard has only a list of its last four. Naming another shard's code costs nothing.
- **Claims.** Each lane, and the log's open blocks, tell the shelf what they want with each `ask`. What a lane could run now never goes. What open blocks only name gives way to that alone.
- **Admission.** A try begins only if the claimed code leaves room for the largest output that it and the tries under way may give. Foresight counts all claims, so it pushes out nothing that is named. A block whose data has not come, or that rests after a failure, claims only as foresight does.
- **Files.** Up to 512 codes stay in memory, and the others on the disk. Loading is admitted like a try.
- **Threads.** One for each place, one for short tries, one for the background and one for loading, all started with the workshop.
- **The larder** holds only the data of blocks whose code is ready, and no code at all: a try reads its code from the node's disk. Among equal duties, shards take turns.
- **Slow code.** What exceeds a limit does so for all shards. Code that finds the places taken gets short tries beside them, of a tenth and then half of the limit.

## Options

| Question | Option | Why or why not |
|---|---|---|
| What may not go | All that open blocks name | A producer could fill the cap with blocks that it never completes, for five minutes |
| | What was asked for in the last seconds | A lane can be in one call for longer, and a claim that outlasts its use limits the rate |
| Data whose code is not ready | Rank it last | It would be read and set aside again each time another block comes and goes |
| | Hold it if its code is on the disk | That can deadlock: codes that are open wait for room for their data, and the data that has the room waits for a file |
| Slow code that differs by shard | Move each try to the background after a second | Each keeps its process, so ten shards could have ten times `MEMORY_LIMIT` |
| | Short tries in one more place | Chosen. In the schedule's own test, behind ten slow codes, one of 10 ms is done within 10 s and one of 3 s after 43 s. I had guessed under 40 s. One place takes 100 s for either |

## What it costs

- One more compiler can run at a time, with its core and its memory. Short tries that are cut off are wasted: up to 6 s for each slow code.
- A new code's bytes are read from the disk once more. So is the data of a block that waited for its code.
- The rejections of ten distinct slow codes still take 100 s on one lane, since each needs a whole try.
- After a new release, twenty shards' codes of 3.5 s now fit the minute on one lane. Forty do not, which is what is left of K80.

## Tests

These failed on 0.7.0's code, in `crates/execution/tests/isolated/code.rs`: `a_shard_that_names_many_codes_at_once_has_each_prepared_once`, `a_full_shelf_starves_no_shard`, `prepared_code_keeps_few_files_open`, `data_that_waits_for_its_code_keeps_no_other_out` and `code_that_is_too_slow_is_tried_once_for_all_shards`. The shelf and the schedule have unit tests of their new rules.
