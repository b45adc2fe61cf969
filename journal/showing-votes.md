# What clients see of votes

Date: 2027-01-08 · Kind: bug · Crate: api · Status: stands

Under protocol 5 a routine block has no reports at all, only readings. Several views were built on reports, and would have gone blank or turned false.

| View | Options | Chosen, and why |
|---|---|---|
| `GET /v1/reports` | One list with a `kind` on each row; or a second list | A second list, `readings`. A client that checks P4 counts rows by validator and block. In one list an honest witness, who gives a reading and then a guarded report, would look like a double reporter |
| Who backed and checked an accepted block | An `extension` in the verdict; or the node's account of the block | The account. Released verifiers stop recomputing a verdict that has an extension, and undisputed verdicts never named anyone |
| The warning "near a slashing bound" | Delete it; or keep the figure and change what it says | Kept. No lane can be slashed now, so the old words were false. A machine far from the others is still worth mending, since its votes are outvoted |
| Whom a verdict benched | Name only the slashed for old verdicts; or retell the old rule from the frozen ledger | The old rule. The first was built, and two tests rightly failed: `explain` had lost an answer that it gave in 0.4.0. A verdict does not name its protocol, and a proof's header can be of a later one. But a guarded report shows protocol 5 and the class, and so does a lack of backers. Only a dispute that an upgrade carried over, and that closed before any lane reported, is retold by the wrong rule |

The margin used to be worked out from up to 16,384 reports at each request for the status. It is now worked out once for each closed block that this
validator read, so `/health` and the status share one function.
