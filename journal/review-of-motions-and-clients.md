# Review: the pace of seats, proposals, and the clients' fixes

Date: 2027-01-08 · Kind: review · Crate: ci · Status: stands

**Reviewer:** a model that wrote none of the change. It read the difference from `37eef3b` to `66797d3c` in governance, the key proof, `src/changes`, `submit`, the client and the event stream, and ran nothing.

## Tests that were changed or deleted

| Test | Judgement |
|---|---|
| `known_issue_a_leader_spoils_a_rotation…`, now ordinary | Stricter: three kinds of motion, copied for each of four seats |
| `a_quorum_keeps_its_seats_through_every_handover` | Replaced by a stricter rule's test. The limit for one motion is still asserted |
| `no_key_is_promised_to_two_seats` | Looser by design, since open motions reserve nothing. The invariant that no key passes twice is still asserted, from both sides |
| `copied_keys.rs`, and the rotation with a fresh key | As strict. The first now demands that the key is kept |
| `a_proxy_whose_next_node_lacks_a_proofs_handovers…` | It asserted the bug. Both halves survive in two tests |
| `false_changes_leave_a_true_motion_its_turn_by_lot`, the mocks, and the helpers that rotate | As strict. Only their set-up changed |

None is looser without need.

## The logic

No way was found to lose history or to spoil a key. A custody statement of a seat's last holder cannot count for the next, since the handover makes the seat a novice after that height's petitions.
Each of the four keys signs the key proof. A seat's last arrival is checked against the novices again, so motions cannot pass together beyond the limit.

Three wrong answers remain possible, all rare.

| | Where | What happens |
|---|---|---|
| 1 | `Network::open` takes `first_era` from the page's `era` | A node's handovers may run ahead of its ledger. The page then lists a passed motion beside an era that is past it, `fate` skips its handover, and `pending --wait` exits 1 for a motion that took effect. The heights of the handovers would tell |
| 2 | `Client::motions` joins pages of different heights by offset | Past 1 MiB of motions, one that leaves the list between two pages hides a later one, which is then called dropped |
| 3 | `propose --replace` returns a standing motion that has the same changes | If that one has passed and the author has another open, the command exits 0 and the open one stays |

**Outcome.** The author mended all three, each with a test in `tests/cli/commands/motions.rs` that failed first.
