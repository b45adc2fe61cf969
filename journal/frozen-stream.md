# A frozen node's stream went on with keep-alives

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

Found by a tester (a model that wrote none of the code). With a node's syncs hung and `/health` saying `frozen`, its stream sent only keep-alives
for 60 s while 36 verdicts passed, and a new stream got 200.

A stream ended when the node stopped being ready, which only the node's own loop could say. It is now cut by a timer at the moment at which `/health`
turns `frozen`, and a new one gets 503. A check between events would not do, since the stream may itself be waiting for the disk. Other reads stay open on a
frozen node: what it has is still true.

Test: `a_stream_ends_when_its_nodes_loop_stops_turning`.
