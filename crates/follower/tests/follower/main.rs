//! Followers in this process, behind upstreams that each test makes and corrupts.

mod block_bytes;
mod disks;
mod forwarding;
mod gaps;
mod mock;
mod positions;
mod rig;
mod rivals;
mod shards;
mod uploads;
mod upstreams;
mod witnesses;
