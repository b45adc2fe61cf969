//! Whole nodes in virtual time, in what lies outside the fault simulation's promises and sizes.

mod ancestors;
mod canvass;
mod cluster;
mod damage;
mod door;
mod elections;
mod eras;
mod floods;
mod forks;
mod kept_bytes;
mod leavers;
mod lost_verdicts;
mod marks;
mod piles;
mod restocking;
mod sheets;
mod snapshots;
mod spares;
mod tosses;
mod volume;
