//! BFT ordering of Lattice's log over an authenticated overlay.
