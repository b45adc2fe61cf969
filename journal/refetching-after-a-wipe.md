# A wiped node also fetches back undecided blocks, by the rules that held at each verdict

Date: 2027-01-10 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on real nodes at `2a8ee064`. The refetch after a wipe had landed last, and no one else had tried it.

| Find | Cause | Mend |
|---|---|---|
| A child that waited for its parent was accepted with no holder, after four nodes were wiped in turn as the runbook says | The node read verdicts once, when it was first ready. A block that had been run and had no verdict was in no one's share | It also owes the open blocks that the log says it has run, and its drawn share of those that wait for a parent |
| Bytes were lost at 255 s of a promised 300, after two changes of the data rules | The search stopped at the promise's end less the time of the last change, and a second change moved that time | Each verdict's promise comes from the handovers |
| After `data_kept` was raised, expired blocks gave a 503 for a 410, and a wiped node owed their deleted files for the whole new time | The ledger applies a longer rule backwards, and disks cannot | The same |
| From 32 validators up, a node got nine closed blocks a second that it lacked | Each search asked 32 validators at once, against a limit of 300 questions a second that was meant for data that never comes | A client's search begins with `2 + 2n/35`, and a search that finds its bytes gets its questions back |

In virtual time, one node of 100 now gets 300 small closed blocks in 1.0 s, where the limit alone would take 32 s. Among 1,023 a search still asks 32 at once, so nine are under way at a time and the round trip sets the rate. We did not measure that.

## Options that we did not take

- **Owing every open block that anyone has run.** A liar's vouch for withheld bytes would then keep `missing_files` above zero on every restarted node for five minutes. A vote that was signed before a wipe and logged after the node is ready again still loses one holder.
- **Asking the producer for a waiting child's bytes.** In a large network nearly every node lacks them, so nearly every receipt would ask.
- **Reading back without a bound while an old promise runs.** That was our first mend of the second find, with the longest `data_kept` ever as its bound. The third find showed that the ledger's one number errs both ways.
- **Keeping the rules' times in the handovers' index.** It is a stored format. A node reads its handovers once, at the first request for bytes.

## A follower's long body

A follower read up to 32 MiB before its upstreams refused a block over `longest_data`, since it holds no proof of that rule. It now sends the block with an empty body first, if it is longer than 64 KiB and than any that
its upstreams have allowed. A validator gives that request every refusal that the real one would get, and logs nothing. It works through chains of followers, which could not poll `/v1/motions`, and costs a steady producer nothing.
After a motion lowers the rule, one body is still read before the follower learns of it.
