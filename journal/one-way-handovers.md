# A change of era behind one-way cuts halted a connected quorum

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on `35b2179`.

**How it showed.** Of four validators one was down, and another heard only the second and was heard only by the first. The log went on through detours until a key changed. Then nothing was final for as long as the cuts lasted.

**Cause.** Link keys belong to an era, so detours end at its border. Handovers travel outside the link, and needed a direct line both ways, to exchange a token.

**Fix.** In a connected network some node that is ahead reaches some node that is behind. Only the way back is missing. So a node whose log has stood still for 3 s, and that hears a peer whose datagrams do not open,
has its call spread by everyone, whatever their era. The answer and the handovers come directly, under the same tokens as before.

| Option | Why not, or why |
|---|---|
| Keep the last era's link keys | It fails for a node that missed two eras, and where the relay is the one whose key changed and was deleted |
| Push the latest handover to silent peers | The dead would get it for ever, the sender cannot know which era is lacking, and forgeries would cost a pairing without any token |
| One random relay | Enough for a ring of three groups, and no longer one |
| **Spread the call** | Chosen. It is under 100 bytes, and the rest of the courier is unchanged |

Only the last was built.

**What is left.** Anyone who can send datagrams can start such calls. A node passes on eight a second, to 33 peers each, so a flood costs it about 40 KB a second, and can crowd out true calls while it lasts.
In a network of over 32, a single line among many cut ones is found only by repeats.

**Tests.** `a_node_without_a_two_way_neighbour_learns_the_handover_that_it_missed` and `a_handover_goes_round_a_ring_in_which_several_in_a_row_have_missed_it`, in `crates/faultsim`. Both failed before the fix.

**Cost.** None while the log moves.
