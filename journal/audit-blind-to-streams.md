# The audit missed what a stream dropped

Date: 2027-01-07 · Kind: bug · Crate: checker · Status: stands

Found by a tester (a model that wrote none of the code). Through proxies that dropped every alarm without a block and emptied the penalties
of each streamed verdict, the Python audit exited 0.

Penalties were compared only between whole verdicts, and are now part of every form's outline. Alarms without a block were checked only for
repeats, and are now held to `/v1/alarms`. A listed one is owed once it has been listed for a minute, as verdicts are, or once the stream
has given a later one. A streamed one must be in each list that covers its time. No alarm is owed if a list was ever full, since the API
replays only the last 256.

A stream's position says no more than that: alarms are sent only when it has caught up with the verdicts, and ids are opaque. So a dropped
alarm of a record's last minute passes, unless a later one came.

Tests: the doctors "an event without its penalties", "an alarm without a block skipped" and "an alarm without a block made up".
