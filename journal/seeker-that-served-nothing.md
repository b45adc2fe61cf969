# A node that had lost its key's handover served none of the earlier ones

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** Of three running nodes, two had damage in the first handover. The third had it in the second, which names its key, so it stayed in `find_seat`. Each handover had a sound copy, and nothing was final in 65 s.

**Cause.** The first guess was that a seeker answers no calls. It does, but in the name of its key, and peers that lack the same handover drop a letter from a key that they do not know.

**Fix.** A seeker whose journal or signing record names a seat gives that seat beside its key. A peer goes by the key if it knows it, and else by the seat. Anyone can claim a seat, since answers go only to that seat's addresses. The seeker also pushes its own move, as a dormant node does.

| Option | Why not |
|---|---|
| Call in the seat's name alone | A newcomer on the leaver's folder would be answered at the leaver's address |
| Answer in the name by which it was called | Two seekers never hear each other's first call |
| Start the node dormant | The link needs a key of the committee |

**Tests.** `a_node_that_lost_the_handover_of_its_key_serves_the_earlier_ones` and the two after it. On real processes the tester's case has a verdict 6.5 s after the start.

**Cost.** One more kind of caller, of up to three more bytes.
