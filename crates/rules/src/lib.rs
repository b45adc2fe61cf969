//! Lattice's verdict, sampling and calibration rules as pure functions.
