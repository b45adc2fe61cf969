# A node without data started with the wrong one of its key files

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), in 0.5.0. An operator who returned with a new key started
as the leaver whose retired key lay beside it. Another, whose rotation a continuation had given up, waited for good for
the given-up key to get a seat.

**Cause.** The node took the first key that had ever had a seat, and otherwise sought only the named one.

**Fix.** With `--join`, and with no file that names a seat, it seeks the named key. Once no handover has come for 15 s,
it turns to another key if that one holds a seat in the latest committee.

The files of the two cases look the same until peers are heard. At first a returning founder whose node heard no peer for
15 s still started as the leaver. Now over a third of the seats must first answer in the node's own last era. A node that
is needed for a quorum has that many, and liars are too few. It asks from its own port, which any firewall passes.

**Tests.** `an_operator_who_returns…`, `a_founder_who_returns…` and `a_node_without_data_goes_back…`, in `tests/cli/operators.rs`.

**Cost.** A start after a given-up rotation takes 18 to 33 s more.
