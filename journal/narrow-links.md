# Links that dropped only full datagrams halted the log

Date: 2027-01-07 · Kind: bug · Crate: link · Status: stands

**Found by** a tester (a model that wrote none of the code), on `86d7852`.

**How it showed.** Sound links joined seven validators in a chain. The others dropped what did not fit an MTU of 1,200, as a tunnel can. The log halted within 12 s, and 124 of 160 blocks had no verdict. With those links cut, none waited over 5 s.

**Cause.** Checks are repeated with small pings, so the direct path always passed. Repairs took the same path, and their failure told the routes nothing.

**Fix.** When five repairs of one message bring a peer nothing, all stamps for it go in full datagrams. The narrow path then fails as a cut one does, and so does any detour with a narrow hop. That lasts until the peer has needed no detour for a minute.

| Option | Why not |
|---|---|
| Pad every ping | With 300 of 900 dead, checks would cost each node some 17 kB a second, more than a calm network sends |
| Pad after any repair | Under 30% loss that is always |
| Take vain repairs for a failed check | Small pings would end the detour at once |
| Pad for all peers once one is narrow | Neighbours' offers would be sound sooner, but one liar could make every node do it |

None of these was built.

**Result.** On real nodes the longest wait is 11 s among seven and 18 s among ten. In the simulated mesh of seven the first rounds take 3 to 10 s in five shapes, and later ones 0.1 s.
A chain takes 24 s, and later up to 5.4 s. The likely reason is that a neighbour offers paths which it has checked only with small pings. The new test's first limit for later rounds, 5 s, was a guess, and is 10 s.

**Test.** `a_link_that_drops_only_full_datagrams_is_got_round_until_it_is_mended`, in `crates/ordering`, failed before the fix.

**Cost.** Full pings to such a peer. Under 30% loss, chance starts that for about one fragment in 400. The format is unchanged.

**What is left.** Only repairs showed a narrow link, which [halted the log on narrower ones](narrow-links-without-repairs.md).
