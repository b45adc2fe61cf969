# A cut-off node's stream never ended

Date: 2027-01-08 · Kind: bug · Crate: api · Status: stands

Found by a tester (a model that wrote none of the code). Cut off for 48 s, a node streamed 0 of 53 verdicts and kept sending keep-alives, so no client went elsewhere.

A stream ended only if its node was not ready, forked or frozen, and a cut-off node is none of these. It now ends once the node has shown no height for 10 s, which is also when the status warns.
Such a node answers 503 to a stream that has no verdict to replay, so that a proxy tries the next. Asking a quorum instead lost: it fails in a halt just the same, and costs messages.

The first version also counted the time in which the node's loop stood still. It then ended a hung node's stream just before `/health` said `frozen`, which failed `a_stream_ends_when_its_nodes_loop_stops_turning` in one of two runs.

Cost: a node cannot tell a halt from being cut off, so in a halt of over 10 s all streams end, and clients retry until it is over. They resume by id and lose nothing.

Test: `a_stream_ends_when_its_node_is_cut_off`.
