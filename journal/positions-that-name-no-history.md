# A position that names no history is one of the first

Date: 2027-01-10 · Kind: decision · Crate: api · Status: stands

**The problem.** On a continued network, a pager that sent no `Lattice-History`, or an event id of 0.5.0, could skip verdicts without an error.
[We had tried](positions-after-a-continuation.md) refusing those, and undid it, since a sound reader of the new history sends the same bytes.

That still holds, so a node must serve both or neither. We now serve neither: a skipped verdict is a wrong answer, and a refusal is not. Such a position counts as one of the first
history, and so passes only up to what every anchor keeps. That deleted the guess from an anchor's protocol and salt, and the wait for a confirmation before a refusal.

| How a sound reader names its history | Outcome |
|---|---|
| The header of its last page | As before |
| The history's whole id in that header, or `Client::in_history` | New, for a reader that has stored its position or jumps to one |
| The client names the history of its latest page for any `from` | Lost. A program that reads page 0 and then resumes from a stored number would skip again |
| A key in the query | Lost. Earlier nodes behind the same proxy refuse unknown keys |

**Cost.** A pager that follows 0.5.0's manual gets 410 on a continued network until it sends the header. The error says so. No other network notices.

**Test.** `a_position_that_names_no_history_skips_nothing` asks for every `from`. It replaces the expected failure of that name, and the test that such a pager reads on.
