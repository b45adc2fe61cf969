# Reads that waited for a 404 shut out final verdicts

Date: 2027-01-09 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code). In a halt, 1,200 pollers behind nginx took all 384 connections of its address on both validators, and 91% of the reads of a final verdict got 502.

**Cause.** [Confirming each 404](denials-by-laggards.md) held it for 5 s.

**Fix.** A node without a height for 10 s answers 503 at once. That alone cannot do: 260 polls a second fill the connections in 1.5 s. So waiting reads also have an allowance, two-thirds of that of the
connections, and the rest get 503 `busy`.

**Cost.** One address can have 256 reads waiting on a validator.

**Test.** `reads_that_wait_in_a_halt_leave_their_address_connections_for_others` failed first.
