# A verdict was served before any folder showed its batch to count

Date: 2027-01-09 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), in 0.5.0. The power failed just after a verdict was served.
All folders survived and no signing record did. `genesis --continue` dropped the verdict, in 3 of 3 runs.

**Cause.** The journal was synced for each new batch, and not for a certificate. Until the next vote, the notarization
was durable only in the signing records.

**Fix.** Before it shows verdicts, a node syncs its journal, unless a notarization or finalization of that view is
durable there already.

| Option | Why not |
|---|---|
| Refuse a folder with an uncertified batch that has verdicts | A network that dies under load nearly always leaves one, so operators would need `--accept-loss` |
| Anchor on that batch | It is journaled before it is checked, and folders may hold rival ones |
| Sync before each finalize vote | It is the only one that covers the loss of the serving node's folder too, with every voter's record. It puts a third sync in every view |

I measured none of the three.

**Test.** `a_folder_alone_keeps_what_its_node_has_just_served_through_a_power_cut` cuts the power in eight ways in the
millisecond in which each verdict shows. It failed before the fix.

**Cost.** At most one more sync for a height with verdicts, when its finalization comes before the node's next vote.
