//! A Lattice validator: the log, the ledger, the lane and the disk, wired together.
