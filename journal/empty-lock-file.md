# An empty `lock` made a folder a node's

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), who attacked the fix in [commands-on-foreign-files.md](commands-on-foreign-files.md).

## How it showed

`--data` named someone else's folder, which held an empty `lock` and files named `tree`, `verdicts` and `index.redb`. `reset` deleted all three, and `node` overwrote one.

## Cause

A node must open its own folder even if both journals are spoiled, so an empty `lock` also counted as proof. Many programs leave one.

## Fix

A node leaves an empty file named `lattice-data`, and that is the second proof. Writing a mark into `lock`, as the tester proposed, would itself have changed a stranger's file.

## Test

`an_empty_lock_file_does_not_make_a_folder_a_node_s`, which was an expected failure before.

## Cost

A folder of an earlier release that loses both journals before its first start on this one was refused as foreign. That is [mended](released-folder-without-journals.md) for all but 0.1.0.
