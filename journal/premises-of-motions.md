# A motion says what it takes for granted

Date: 2027-01-08 · Kind: decision · Crate: ledger · Status: stands

**The problem.** A tester (a model that wrote none of the code) raced commands against the last approval of a motion, with a window of about one height.
`propose --withdraw` reported success for a motion that then took effect, within 3 races. `propose --rule depth=3s` copied a `slash_factor` that was just being replaced, and put it back, within 8.
`pending --wait` exited 0 for a dropped motion, and `move` beside `rotate` exited 2 over a shared serial.

The first two have one cause. A command reads the ledger, decides and signs, and nothing in the signed motion says what it read.

| Option | Verdict |
|---|---|
| Look again after the receipt, as the tester suggested | The stale rules are then in the log already. A command that is killed leaves them there, open for approval |
| Raise every seat's serial when rules pass, or a motion leaves the list | No new message, but every rotation under way fails too, and a client must read its serial before the rules |
| A motion names only the rules that change | Handovers carry whole rules, and released verifiers hash them. Two sets that each meet the limits may not meet them together |
| New fields in `Motion` | Stored batches and states hold its binary form, and approvals name it by its hash |
| A `Proposal` around the motion, signed under its own namespace | Chosen. It names the open motion that it replaces and the rules that it amends. Ids, approvals and handovers stay as they are, and a leader cannot cut the premises off |

A bare motion still counts, so programs for 0.4.0 keep working. A bare withdrawal is refused if nothing is open, which mends that race for them too.
Their stale rules cannot be told from a deliberate undoing, so commands and pages now describe new rules against those that they would replace.

**In the commands.** When a proposal is refused and the serial has moved, it goes again with the next serial and the *same* premises, so the ledger still judges what the operator saw.
My first plan was to let `propose --rule` fail when other rules had passed. The tester's script takes that for a failure, and rightly: the operator asked for one rule, so the command now makes the motion again from the new ones.
`move` waits for a rotation of its seat, since the ledger refuses it meanwhile.

Every command that shows a motion now finds its fate: pending, in force or dropped. Handovers name no motions, so it looks for the changes, in the handovers since the command began.

**The tests** in `tests/cli/races.rs` hold one request in a relay while the rival command runs on real nodes, so each race happens every time. All six fail with release 0.4.0's binary.

**What is left.** `pending --wait` knows only of motions that were listed when it began. One that was dropped earlier leaves no trace in the ledger, so a leaver goes by its own node's word that it is safe to stop.

## Behind a proxy

The same tester put a proxy before one current and one lagging node. A proof needs two requests, and `submit` repeated the pair, so it stayed in step with the proxy until it timed out.
Each request is now repeated by itself, for at least three tries and 3 s. Looking for others of the kind found three: the stakes, later pages of motions, and the first request of `explain`.
For the stakes, repeating `Client::stakes` would have stayed in step too, since an old proof also fetches its handovers. So the height is checked first.
