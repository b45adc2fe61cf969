# Files that were found gone

Date: 2027-01-10 · Kind: bug · Crate: store · Status: stands

A tester (a model that wrote none of the code) deleted the files of one running node among 40, and killed it once it showed them as missing. After the start it showed none, and fetched 0 of 127 and 0 of 131.

## The cause

Among more than 35 validators the log does not say which files a node had. That it had these was known only in memory, and their debts did not move the mark back.

## The fix

| Option | Against |
|---|---|
| Drop the mark, or move it to 0 | One lost file makes the next start fetch a whole share, up to 25 GB at the target. And the lot gives back only 35 in `n` of the lost ones |
| An empty file in the place of each | A sync for each, and a race with the fetch that puts the right one there |
| One list, `blocks/gone` | A second note in the folder |

Only the list was built. The round that finds more damage writes it, before the status shows that. A start takes each listed file that is absent as damaged, and the usual debt follows.
The list is deleted when no file is damaged. A stale line does no harm: its file is there, or no verdict keeps it.

It costs one file and two syncs in each round that finds damage. A start reads 64 MiB of it at most, which is about 800,000 names.

A file that is deleted while the node is stopped, or between its last listing and the stop, is still not missed among more than 35.

## Tests

`among_many_a_restart_forgets_no_file_that_was_found_gone` has 36 validators. Without the fix the node got back 0 of its 3 files.

With the list alone the tester's script still failed: the node showed 92 files missing, got those back, and never missed the other 36. By the count, the scrub's reads had found the 92, and its listing
was not yet due. Now any new damage brings a listing in the same round, which costs one listing for each such round. `one_file_that_is_found_gone_shows_all_the_others_at_once` failed without that,
and the script then got back 124 of 124.
