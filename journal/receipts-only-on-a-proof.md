# A follower answers 200 only on a proof

Date: 2027-01-10 · Kind: decision · Crate: follower · Status: stands

**The problem.** A follower passed a lone upstream's `counted` on as its own 200. On real processes, behind a proxy that
swallows submissions, `lattice submit --no-wait` of 0.6.0 printed `logged` and exited with 0. A producer would stop
sending that block. [An earlier attempt](forged-receipts.md) was undone since it broke documented behaviour. This release
takes that break.

**The rule.** Only a verdict that the follower has checked gives a 200. Until then the answer is 202 `pending`, with the
upstreams' word as `hint`. The same command now times out behind that proxy, and succeeds behind an honest one.

| Option | Outcome |
|---|---|
| 202 only if one upstream has answered | No. Two upstreams can be one operator, or two followers of one liar |
| A new `status` for it | No. Every client in this repository takes anything but `pending` for the last word |
| Hold the request until the verdict | No. Each follower of a line would hold it too, and a producer could not tell when to send its reports |
| A Merkle root of entries and outcomes in each batch | Sound, and it would prove reports and motions within a second. Not built: a leader would have to execute before it proposes, or the root must lag a height, and every upstream must keep those trees |
| `pending` with a `hint` | Taken. A client that repeats until 200 needs no change for blocks and reports |

**Two cases would have been 202 for ever.** An undisputed verdict lists no reports, so such a report gets `late` with
`uncertain`, which the verdict does prove. And a follower knows no former keys, so such an entry is answered from the
verdict once an upstream has taken it. Motions and approvals do stay at 202, and the answer says so in `advice`. The change
commands never worked through followers, which do not list motions.

**The combining of two answers stays.** We had meant to delete it. But refusals still need it, and without it one liar
of two would decide each hint.

**What stays.** A lone upstream can forge a hint or a refusal. No proof can show that something is *not* admitted, short of
the ledger. Such an upstream could as well drop the request.

**Cost.** A producer's 200 comes with the verdict, and it repeats its request until then. The audit through followers
(`lab.followers`) passes without a change to the checker, with 629 checks of blocks' receipts.

**Tests.** `a_lone_upstream_cannot_forge_a_receipt…` was expected to fail before.
