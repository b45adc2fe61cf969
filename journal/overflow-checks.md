# Overflow checks in release builds let one datagram end every node

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**The lead.** A reviewer noted that tests check overflow and release builds do not, so what panics in one wraps silently in the other. We turned the checks on in `1bd8b68`,
reasoning that a stop does less harm than a wrapped figure, and that the fault simulation's absurd messages had found every overflow that a peer can reach.

**Found by** a tester (a model that wrote none of the code), within twenty minutes. One validator sent each peer a ticket for term 2^64 − 1, and all exited: `ticket.term + 1` came before any check.
With 0.3.0, where it wraps, nothing happened. The simulated liar never sends an absurd ticket.

**Fix.** That sum is gone, and the checks are off again. One missed overflow would let any one validator halt the network at will, and no wrapped figure is known to do harm.
The ledger's arithmetic stays under its hostile-input tests, which do check overflow.

**Test.** `no_number_in_a_message_overflows_or_moves_the_view`, in `crates/ordering`, puts the largest numbers at every byte of every kind of message. It failed before the fix.
