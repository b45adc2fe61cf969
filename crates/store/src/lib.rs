//! A Lattice validator's journal and verdict archive.
