# Live pages that said false things

Date: 2027-01-07 · Kind: bug · Crate: pages · Status: stands

A tester (a model that wrote none of the code) found these eight in a browser, on real nodes. Each page was right on a healthy network,
which is what the browser tests mostly ran. Tests named here are in `crates/api/tests/pages.rs`, which reads the pages of four real nodes
and signs every report itself. Each failed on the old pages. No fix changes a stored format or costs availability.

## A search showed another block

`verdict 2/16` showed verdict 16, which was accepted while block 2/16 was rejected. `verdict 1,005` showed verdict 5.
The parser split at `/` and `,`, and the pattern `["verdict", .., number]` dropped all but the last number. `validator 2/16` had the same fault,
`1,005` showed block 1/5, and `block 16` showed verdict 16.

Now every number must be part of the answer, and only a short list of filler words is skipped. A comma before three digits groups thousands.
A bare `3,170` could be a block or a verdict, so it matches nothing.

Tests: `a_search_finds_what_was_asked_for_or_nothing`, and the parser's `no_number_is_dropped_or_split`.

## A node with no state showed everyone at 100%

After two slashes, a wiped node that was cut off listed everyone "in good standing". The Validators page alone went around the API's check that
the node has caught up, so that it could name those who are down. It then drew the genesis ledger too.
Now it says that it has no current state, and lists only those who are down, which comes from the roll call.

Test: `a_node_without_a_current_state_shows_no_stakes`.

## Green on a halted network

A network that waited for `lattice trust`, or was overloaded, had a green "7 of 7 up, 2 to spare" under its warning. The colour came from the roll call
alone, and validators can all answer while none votes. Now any warning makes the line amber, and it points to the warning.
We did not list which warnings matter, since a new kind would then be green by default.

Tests: `a_shard_of_bad_blocks_is_held_which_is_no_overload_and_not_green`, and the line's `a_full_roll_call_is_not_green_beside_a_warning`.

## Ages froze in an outage

After 7 minutes with all nodes stopped, an alarm of 9 minutes ago read "2 min ago". An open dispute's age stood still above a table in which its block's age grew.
The pages worked out ages in three ways: log time, log time with past outages, and that with the present outage too. Only the last is an age.
One `Clock` now gives it for alarms, open disputes, verdicts, slashes, the bench, offences and past changes. It costs a page one more reading of the node's status.

A node counts only the outages that it has seen, since the log holds no wall clock. A node rebuilt after an outage therefore shows ages that are too
short by that outage. Each page's footer says which clock it uses.

Tests: `ages_go_on_while_nothing_becomes_final` (503 ms against 6.91 s before), and `an_outage_counts_in_ages_and_each_duration_names_its_clock`
("3 s ago" after 15 s before).

## Bad blocks passed for an overload

Nine tiny blocks with a wrong result gave "Blocks are coming faster than they get verdicts… add lanes", here and in `lattice status`, with idle lanes.
Each refused block holds one of its shard's eight places for 5 s, so the shard's next blocks got 503, and every 503 counted as a sign of overload.

Now a shard with half its places held is named as held for bad blocks, and its 503s are no sign of overload. The threshold is half, because one bad block
should not fail `lattice status` on every node, and a shard with one place held and seven open is crowded indeed.

The same mistake was in two more places. One old block alone also gave "coming faster", though it may wait for data beside idle lanes. That warning now gives only
the wait, and points to `lattice explain`. The `overloaded` alarm's text and its Prometheus alert now state the alarm's condition and guess no cause.

Test: `a_shard_of_bad_blocks_is_held_which_is_no_overload_and_not_green`.

## A tie read as six answers from three validators

With one of four dead, a block just over `back_limit` read "3 support it and 3 oppose it. It awaits validators 3". Such an answer both supports and
opposes (B1), and the account knew nothing of the tie-break (B4). Now each answer is counted once, as quick, just over or against. Once a quorum has answered,
the block waits for its tie, with the time left, and for no one. `lattice explain` and `/v1/blocks/{shard}/{slot}` share the change: `needs` is 0 and `awaits` is empty then.

Test: `a_block_just_over_the_limit_waits_for_the_tie_and_no_one_is_counted_twice`.

## One verdict took 68.8 s and 4.31 s

The figure was log time plus the pauses that this node had seen, and did not say so. A node that was stopped takes its own delay for an outage
until heights come promptly again, and a rebuilt node knows of none. Log time alone would be one figure, but hides a real outage from someone who waited through it.
So a verdict's page gives both and names each, and the tables give log time, which is the same on every node for good.

Test: `an_outage_counts_in_ages_and_each_duration_names_its_clock`.

## Three captions

| It said | The rule | It says |
|---|---|---|
| Ratios are against "the median checker" | They are against the reference machine, which the median may drift from | "the reference machine" |
| One with no stake is benched "for good" | A full bench releases even those, last of all (V2) | It ends "only if the bench is full". Others' pages say that a full bench may release them sooner |
| "No validator answered" on an `unchecked` block | B7 counts from the last answer, and there may be many | "no new answer for five minutes", also in the verdict's cause and the alert |

Test: `captions_say_what_the_rules_do`. Three browser assertions had pinned "for good" and "never", and now pin the new words.
