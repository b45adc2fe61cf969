# Inodes, and the volume of `blocks`

Date: 2027-01-10 · Kind: bug · Crate: store · Status: stands

## How it showed

Three testers (models that wrote none of the code) reported it.

- Blocks of 1 kB took every inode of a disk with two-thirds of its bytes free. No node warned. After a crash none could start, since a
  start makes a new seal, and only a running node deletes files.
- With `blocks/` on a volume of its own, nodes refused bytes with 1,916 MiB free there, because the journal's volume was small.

By reading, writes at the same time each saw the same free room, so together they could take the reserve.

## Cause

`space_of` read only bytes, and only from the file `verdicts`. A write measured, and then wrote, with nothing in between to tell the others.

## The fix

- Inodes follow the rule for bytes: a twentieth of the volume stays free, at most 10,000, and a shard leaves one free for every three that it has.
  So the largest shard runs out first. A file system that reports no inodes, such as Btrfs, has no such reserve.
- A write measures `blocks/` itself. The reserve stays on a volume of its own too. Dropping it there needs a comparison of devices, and gains a twentieth at most.
- A write counts itself among those under way *before* it measures. Each earlier one is then either in that count or already on the disk.
- The status and the metrics have the inodes, and the warning names the disk: the data folder's, that of `blocks`, or the record's.
- If another program has taken all inodes, the start deletes the record's stamp to make its seal. A stamp may be missing after any power cut,
  and the record has been saved by then. A lasting spare file was the other option, but every tool that lists or moves a record would have to know it.

A start could not free inodes by deleting expired files: their times are log time, which it does not know yet. So a folder that 0.7.0 has filled, and that
has no stamp, still needs two free inodes from its operator.

## Cost

One `statvfs` by path in place of one by descriptor for each write. A disk holds up to 10,000 files fewer, and one shard alone can take three-quarters of the rest.

## Tests

- `a_disk_with_few_inodes_left_is_a_warning_too_and_takes_no_more_blocks_bytes` in the API's tests.
- `writes_go_by_the_room_of_their_own_volume_and_many_at_once_cannot_take_its_reserve` and `the_folder_of_blocks_is_measured_where_it_lies` in the store's.
- The three scripts pass. One waited until all but 30 inodes were taken, which the reserve now prevents, so a copy waits for all but 120.
  A further copy fills every inode with other files before the restart, and all four nodes start. That needs a mount, so the repository has no test of the stamp's deletion.
