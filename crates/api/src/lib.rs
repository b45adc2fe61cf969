//! The HTTP API and live page of a Lattice validator.
