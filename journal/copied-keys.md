# No one spoils a key by copying it

Date: 2027-01-07 · Kind: bug · Crate: ledger · Status: stands

**The problem.** No key may serve twice, and a leader sees a motion before it is logged. It could log the same keys in a motion of its own, and the true one was refused.
`rotate` made fresh keys and tried again, but `propose --keys` and `--seat` needed a new key file from someone else. A test among the known issues showed it.

There are two ways to take a key. An open motion reserved its keys at no cost. And a seat's own rotation passes at once, with any public keys at all.

| Option | Verdict |
|---|---|
| Only let open motions reserve nothing | Worse than before: any validator could then end an open motion by rotating to one of its keys |
| Also bind `possession` to the network and the seat | The plan that I began with. It fails: only the voting key signs `possession`, so a liar makes its own voting key and borrows the link or draw key. Every `.pub` file would also have to be made anew for its seat |
| Keep only signing and voting keys unique | Nodes hold a register of all four kinds on disk, and old and new registers would disagree about a batch. Two seats with one link key would need a new argument too |
| Log a hash of the keys first | Two heights for each motion, and a leader can still put off the second |
| A rotation is signed by all four new keys, for this network and seat | Chosen |

Only a seat's own rotation needs the proof, since any other motion reserves nothing until a quorum has approved it. `rotate` holds the new secret anyway, so key files and `.pub` files stay as they are.
The proof travels in the proposal and not in the change, so handovers are no longer and released verifiers follow them. Release 0.4.0's `verify` and `client.py` did so on real nodes, across a rotation and a new operator.

X25519 keys do not sign. The link key signs as the Ed25519 key that it stands for, with the sign bit clear. That is eight lines of signing here, and the ordinary library verifies it.

**The cost.** Release 0.4.0's `rotate` is refused by new nodes, with a message that says to use the new one. Letting its rotations count would have left the hole open.
`rotate` lost its loop of fresh keys.
