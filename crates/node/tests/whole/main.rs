//! Whole nodes in virtual time, in what lies outside the fault simulation's promises and sizes.

mod cluster;
mod damage;
mod door;
mod dormant;
mod eras;
mod leavers;
mod left_out;
mod piles;
mod restored;
mod rivals;
mod snapshots;
