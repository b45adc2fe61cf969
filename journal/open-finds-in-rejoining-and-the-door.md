# Eight finds that are open

Three testers (models that wrote none of the code) found these on real processes at e9d4be8. The causes are theirs, and no fix has been tried.

| Steps | Effect | Runs | Cause | In 0.3.0 |
|---|---|---|---|---|
| Of four, one lags and one is down. One goes back to an old folder, and one has its record deleted, copied or wiped | A served verdict is replaced | 6 of 6 | `note_own_signature`: a node whose record is lost casts no doubt | Yes |
| Restore a backup of 0.1.0 or 0.2.0 with `cp -r` in place, or copy 0.1.0's journal slowly | The same | 6 of 6 | `is_untouched` takes it for a file in use | Yes |
| A producer with gaps between slots has an outage of 118 s, and then keeps its shard full | 27 to 121 of 250 good blocks get a final 422 | 3 of 3 | The door splits the free slots, and the limit of 1,024 gaps forgets them | Yes |
| Change a producer's key, and submit to a node behind a link of 1.2 s | A final 403 | 3 of 3 | `confirmed` and `await_news` take old heights that are still arriving for fresh ones | Yes |
| Mount the record as a single file or link it, and make all containers anew | The network waits for `trust` | 3 of 3 | `seal` takes the first folder that it can write, which does not last | No |
| Upgrade 0.2.0 with a linked key, and let the first start fail | The network waits | 2 of 2 | The moved record counts as a copy (`signing_record.rs`) | No |
| Two newcomers restart between their motion's passing and the handover, with two of six down | The network waits | 2 of 2 | They are in doubt (`seat.rs`) | Yes |
| Damage `verdicts` on a node of a bare quorum whose syncs take 2 s | A verdict takes 73 s or more; 18 s without damage | 2 of 4 | `repair` and `restore` sync on the node's loop | 46 s |

## Leads

- About 2,750 simulated runs gave one honest slash: four noisy validators, `slash_factor` 1.6. Three runs with 197 checkers broke P5, one also P7.
- Thirty validators on lines of 1 Mbit/s with 40 shards: most blocks took over 60 s. It may be the stated capacity.
