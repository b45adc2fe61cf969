# The wasm example gave up on sound producers

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: replaced

**Found by** two testers (models that wrote none of the code). Each got good blocks rejected as `unavailable`.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| After two broken downloads, the producer was never asked for that module again | 8 MiB in vain barred an address for good | It rests: 25 s after wrong data, and half a second for each MB that broke off | `a_producer_whose_downloads_broke_off_is_asked_again` |
| A server that began its answers after 6 s, or took 22 s, never got through | The example's own limits of 5 and 20 s ended every try | The producer has the whole try | `a_producer_that_is_slow_to_answer_is_waited_for` |
| An added shard had no data until a restart | `sources.json` was read once | Each fetch reads it, and keeps the last that was sound | `a_producer_that_is_added_to_the_settings_is_asked_without_a_restart` |

**Cost.** Each validator downloads a corrupt module of 5 MB three times, not twice. One that waits for a silent producer does not turn to holders who appear meanwhile.
