//! Executing and timing Lattice blocks on one lane.
